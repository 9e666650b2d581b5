#!/bin/bash
# Measures what readers do besides opening a link: see docs/performance.md.
# Each figure starts gateways of its own with empty caches, so to them nobody has read anything.
#
#     export TICKET=ticket DIR=scratch                         # home-links.sh does all this on one machine
#     SECTIONSTORE_TOKEN=... testing/lab/readers.sh save URL    # once, through a gateway that takes uploads
#     testing/lab/readers.sh links paths other-paths turns short-runs masters beside-masters tiles restart
#
# Needs `sectionstore` and `lab` in the PATH, curl and jq.
set -eu
: "${TICKET:?}" "${DIR:?}" "${READER:=sectionstore}" "${RECORDS:=660}" "${MASTERS:=6}" "${BOOKS:=2000}"
: "${RATE:=10}" "${SETTLE:=60}" "${LENGTH:=60}" "${PORT:=9001}"
URL=http://127.0.0.1:$PORT
mkdir -p "$DIR/gateway"

# Options: a name, then those of `lab collection`.
list_paths() {
    lab collection --gateway "$UPLOADS" --keep "$DIR/records" --books "$BOOKS" --paths "$DIR/$1" "${@:2}" >"$DIR/collection"
}

save() {
    local keep=(lab load --gateway "$UPLOADS" --same-size --writes 0 --first-reads 0 --phases calm:0 --keep)
    [ -e "$DIR/records" ] || "${keep[@]}" "$DIR/records" --records "$RECORDS" --data-seed 2 >/dev/null
    [ -e "$DIR/masters" ] || "${keep[@]}" "$DIR/masters" --records "$MASTERS" --kib 65536 --data-seed 3 >/dev/null
    list_paths pages
    list_paths links --by-link
    list_paths runs --run 10
    list_paths short-runs --run 2 --uneven-runs
}

# Options: those of `gateway`.
start() {
    "$READER" gateway --ticket "$TICKET" --map-dir "$DIR/gateway" --listen "127.0.0.1:$PORT" "$@" \
        2>>"$DIR/gateways.log" >/dev/null &
    GATEWAY=$!
    sleep 3
}

stop() {
    curl -s "$URL/metrics" | awk '/^sectionstore_(served|fetched|read_ahead|disk_cache)/ { printf "%s %s; ", substr($1, 14), $2 } END { print "" }'
    kill -9 "$GATEWAY" && { wait "$GATEWAY" 2>/dev/null || true; }
    GATEWAY=
}

# Options: a name for the rows, a list of records, then those of `lab load`.
load() {
    lab load --gateway "$URL" --keep "$DIR/$2" "${@:3}" >"$DIR/$1.table" 2>&1 || { cat "$DIR/$1.table" >&2 && exit 1; }
    sed -n -E "/ reads /d; s/^calm {9}/$(printf '%-13s' "$1")/p; /^miss/p" "$DIR/$1.table"
}
once() { load "$@" --once --phases calm:900; }
# Options: as for load, but the third and fourth are the numbers of records and of seconds.
repeat() { load "${@:1:2}" --records "$3" --take "$3" --phases "calm:$4" --skew 0 --writes 0 --first-reads 0 "${@:5}"; }

# A gateway's first reads also open its connections, and learn how fast the nodes are.
warm_up() { once warm-up "$1" --take 30 --rate 5 >/dev/null; }

measure() {
    case $1 in
    links) # the records that `paths` opens
        start && sleep "$SETTLE" && warm_up links
        once links links --skip 30 --rate "$RATE"
        ;;
    paths)
        start --collection "$(cat "$DIR/collection")" && sleep "$SETTLE" && warm_up pages
        once paths pages --skip 30 --rate "$RATE"
        ;;
    other-paths) # in a tree that the gateway learns of from its readers
        start && warm_up pages && sleep "$SETTLE"
        once other-paths pages --skip 30 --rate "$RATE"
        ;;
    turns)
        start && warm_up runs
        once turns runs --skip 30 --rate "$(jq -n "$RATE / 10")" --pause 3
        ;;
    short-runs) # of two pages on average, with pauses that vary
        start
        once short-runs short-runs --rate "$(jq -n "$RATE / 2")" --pause 1 --uneven-pauses
        ;;
    masters)
        start --cache-mib 0 && warm_up links
        repeat masters masters "$MASTERS" "$LENGTH" --ranges 0 --clients 1
        for link in $(jq -r '.[].link' "$DIR/masters"); do
            TIMEFORMAT='get: %R s'
            time "$READER" get "$link" -o "$DIR/master" --ticket "$TICKET" --map-dir "$DIR/gateway" >/dev/null 2>&1
            rm "$DIR/master"
        done
        ;;
    beside-masters) # what one master every 5 s costs other readers
        start --cache-mib 0 && warm_up links
        repeat masters masters "$MASTERS" "$LENGTH" --ranges 0 --rate 0.2 &
        repeat beside records 300 "$LENGTH" --ranges 0 --rate "$RATE"
        wait $!
        ;;
    tiles) # 64 KiB from anywhere in a master
        start && repeat opening masters "$MASTERS" 10 --ranges 1 --rate "$RATE" --seed 2 >/dev/null
        repeat tiles masters "$MASTERS" "$LENGTH" --ranges 1 --rate "$RATE"
        ;;
    restart) # 30 favourites come to a cache that is full already, and the gateway is killed
        export SECTIONSTORE_GATEWAY_DISK_CACHE_MIB=256
        start --cache-mib 64 && once filling records --skip 30 --take 130 --clients 8 >/dev/null
        for read in first second third; do once "$read" records --take 30 --rate "$RATE"; done
        stop && start --cache-mib 64
        once crawl records --skip 160 --take 256 --clients 8
        once favourites records --take 30 --rate "$RATE"
        unset SECTIONSTORE_GATEWAY_DISK_CACHE_MIB
        ;;
    *) echo "there is no figure $1" >&2 && exit 2 ;;
    esac
    stop
}

if [ "$1" = save ]; then
    UPLOADS=$2 && save
else
    trap '[ -z "${GATEWAY:-}" ] || kill "$GATEWAY"' EXIT
    echo "             kind     requests failed     MB/s   p50 ms   p99 ms p99.9 ms"
    for figure in "$@"; do
        rm -rf "$DIR/gateway/gateway-cache"
        measure "$figure"
    done
fi
