#!/bin/bash
# Measures reads from a network of real processes behind home links: see docs/performance.md.
#
#     testing/lab/home-links.sh calm ranges slow crowd faults storm
#     LINKS=--mixed testing/lab/home-links.sh calm faults
#     LINKS=--mixed LENGTH=60 testing/lab/home-links.sh calm publish
#     testing/lab/home-links.sh links paths turns    # or any other figure of readers.sh
#
# Needs Linux with /dev/net/tun, iproute2, curl and jq, and 15 GB in $TMPDIR for the storm.
set -eu
: "${BIN:=$PWD/target/release}" "${READER:=$BIN/sectionstore}" "${NODES:=60}" "${DEV:=}" "${LINKS:=}"
: "${RECORDS:=300}" "${RATE:=10}" "${LENGTH:=310}" "${GATEWAYS:=1}" "${STORM_MB:=1500}" "${PUT_MB:=$((12 * LENGTH))}"
PATH=$BIN:$PATH

# Options: which gateways, then those of `lab load`.
load() {
    lab load --gateway "$1" --keep "$DIR/records" --records "$RECORDS" --same-size --skew 0 \
        --writes 0 --first-reads 0 "${@:2}" | grep -v '^[a-z]* *\(popular\|range\) '
}

# Options: a round of faults that takes a minute. Afterwards it times the repair.
disturb() {
    local rounds=$1
    for _ in $(seq 2 $((LENGTH / 60))); do rounds+=,$1; done
    lab load --dir "$DIR/net" --records 1 --kib 1 --rate 1 --first-reads 0 --phases "$rounds" >/dev/null
    SECONDS=0
    until sectionstore audit --quick --json --ticket "$DIR/net/dev.json" --map-dir "$DIR/map" 2>/dev/null |
        jq -e '.copies.short == []' >/dev/null || ((SECONDS > 600)); do sleep 2; done
    echo "seconds from the last round to five holders: $SECONDS"
}

# Saves as much as a terabyte a day comes to while the reads last, and as fast as `put` can.
publish() {
    local TIMEFORMAT="seconds to put $PUT_MB MB: %R"
    time "$READER" put "$DIR/scans" --ticket "$DIR/net/dev.json" --grant "$DIR/net/dev.json" \
        --map-dir "$DIR/map" >/dev/null 2>&1
}

# Runs one figure behind the links, through gateways that have never seen loopback's speed.
measure() {
    local ports cache=0 urls='' pids=() ranges=0 faults=
    ports=$(seq 9001 $((9000 + GATEWAYS)))
    [ "$1" = crowd ] && cache=512
    for port in $ports; do
        "$READER" gateway --ticket "$DIR/net/dev.json" --map-dir "$DIR/map" --cache-mib $cache \
            --listen "127.0.0.1:$port" 2>>"$DIR/gateways.log" >/dev/null &
        pids+=($!) urls+=${urls:+,}http://127.0.0.1:$port
    done
    sleep 3
    if [ "$1" = crowd ]; then
        RECORDS=1 load "$urls" --ranges 0 --clients 1000 --phases calm:0.2
    else
        [ "$1" = ranges ] && ranges=1
        load "$urls" --ranges $ranges --rate "$RATE" --seed 2 --phases calm:10 | sed -n 's/^calm  /warmup/p'
        [ "$1" = faults ] && { disturb kill=2:20,freeze=2:20,add=2:20 & faults=$!; }
        [ "$1" = storm ] && { disturb kill=3:10,add=3:20,kill=3:10,add=3:20 & faults=$!; }
        [ "$1" = publish ] && { publish & faults=$!; }
        load "$urls" --ranges $ranges --rate "$RATE" --phases "calm:$LENGTH" ${SAMPLES:+--samples "$SAMPLES/$1.csv"}
    fi
    for port in $ports; do curl -s "127.0.0.1:$port/metrics"; done |
        awk '/^sectionstore_(served|fetched|hedges|cache_m)/ { sum[$1] += $2 } END { for (m in sum) printf "%s %.0f\n", m, sum[m] }'
    for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done |
        awk -v hz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print "gateway_cpu_seconds", ticks / hz }'
    kill "${pids[@]}"
    [ -z "$faults" ] || wait "$faults"
}

case $1 in
--measure) measure "$2" ;;
--inside)
    DIR=$(mktemp -d) && export DIR
    trap 'sectionstore dev down --dir "$DIR/net" 2>/dev/null; rm -rf "$DIR"' EXIT
    ip link set lo up
    # The emulator goes first and the nodes last. If it waits for a core, its own delays are what gets measured.
    # shellcheck disable=SC2086
    nice -n 19 sectionstore dev --detach --dir "$DIR/net" --nodes "$NODES" --cache-mib 0 $DEV >/dev/null 2>&1
    TICKET=$DIR/net/dev.json && uploads=$(jq -r '.gateways[0].url' "$TICKET") token=$(jq -r .token "$TICKET")
    for figure in "${@:2}"; do
        if [ "$figure" = storm ]; then
            head -c "${STORM_MB}M" /dev/urandom >"$DIR/ballast"
            sectionstore put "$DIR/ballast" --ticket "$DIR/net/dev.json" --grant "$DIR/net/dev.json" \
                --map-dir "$DIR/map" >/dev/null 2>&1
        fi
        [ "$figure" = publish ] && head -c "${PUT_MB}MB" /dev/urandom >"$DIR/scans"
        if [[ $figure =~ ^(calm|ranges|slow|crowd|faults|storm|publish)$ ]]; then
            command=("$0" --measure)
            [ -e "$DIR/records" ] || SECTIONSTORE_TOKEN=$token load "$uploads" --phases calm:0 >/dev/null
        else
            command=(env DIR="$DIR/readers" TICKET="$TICKET" READER="$READER" "$(dirname "$0")/readers.sh")
            [ -e "$DIR/readers" ] || SECTIONSTORE_TOKEN=$token "${command[@]}" save "$uploads"
        fi
        sleep 15 # for the spares to get their copies
        echo "== $figure"
        links=$LINKS && [ "$figure" = slow ] && links="--fifth-up 5"
        # shellcheck disable=SC2086
        lab homes --dir "$DIR/net" $links -- nice -n 15 "${command[@]}" "$figure"
    done
    ;;
*) exec unshare --net --map-root-user "$0" --inside "$@" ;;
esac
