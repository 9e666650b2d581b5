#!/bin/bash
# Reads of 2 MiB from thousands of mixed homes on many machines: docs/scale.md has the results.
#
#     found          makes $KIT. Copy it to every machine
#     share NUMBER   plays one machine's part, as root: first come the hosts, then the gateways
#
# $MACHINES lists each machine's IP:PORT for `lab overlay`, and the run begins at the Unix time $START.
# With a number of hosts that is no multiple of five, a blackout hits all of them alike.
# Needs Linux, iproute2 and curl.
set -eu
: "${BIN:=$PWD/target/release}" "${KIT:=$PWD/kit}" "${RESULTS:=$PWD/out}" "${DISKS:=$PWD/data}"
: "${HOSTS:=31}" "${GATEWAYS:=5}" "${SEED:=1}" "${LANES:=2}" "${INVITES:=6000}" "${SCANS:=16000}"
: "${SET_UP:=grow=100:30,grow=600:40,grow=2500:60,grow=5600:90,plant=30:70,idle:30,names:50@0x0,idle:50}"
: "${RATES:=new:20@12x5,calm:40@12x1,calm:60@48x1,calm:40@62x1,calm:40@125x1,calm:30@250x1,calm:30@12x1}"
: "${CHURN:=calm:60@50x5,churn=60:120@50x5,churn=30:60@125x1,calm:20@50x5}"
: "${LOSS:=storm=560:1@50x5,calm:29@50x5,calm:120@50x5,census:30@12x1}"
: "${BLACKOUT:=dark=2772:120@62x1,calm:60@62x1,calm:90@62x1,census:30@12x1}"
: "${INGEST_SECONDS:=40}"
phases=$SET_UP,$RATES,$CHURN,$LOSS,$BLACKOUT,finish:60
export SECTIONSTORE_TICKET=$KIT/ticket SECTIONSTORE_MAP_DIR=$DISKS/map
PATH=$BIN:$PATH token=TheTokenOfTheLabsOwnGateway00000

found() {
    lab found --kit "$KIT" --founder 10.200.0.1:10000 --invites "$INVITES" --scans "$SCANS" --parameters '--chunk-kib 1024'
}

# The network grows before the homes get their limits, which is far quicker.
share() {
    mkdir -p "$RESULTS/$1" "$DISKS"
    lab overlay --mixed --machines "$MACHINES" --number "$1" --lanes "$LANES" \
        --homes-from $(($(end_of "$SET_UP") - 40)) -- "$0" inside "$1" >"$RESULTS/$1/links.jsonl"
}

end_of() { tr , '\n' <<<"$1" | awk -F '[:@]' -v time="$START" '{ time += $2 } END { print time }'; }

# Sleeps until $2 seconds after the end of the phases $1.
after() {
    local left=$(($(end_of "$1") + $2 - $(date +%s)))
    sleep $((left > 0 ? left : 0))
}

inside() {
    local out=$RESULTS/$1
    lab fleet --binary "$BIN/sectionstore" --kit "$KIT" --out "$RESULTS" --data "$DISKS" --ip "10.200.$1.1" \
        --share "$1" --start "$START" --hosts "$HOSTS" --gateways "$GATEWAYS" --seed "$SEED" --phases "$phases" \
        --crawled 1 --rate 1 --joining 16 --node-flags '--capacity 10GB' --leave-running 2>"$out/fleet.log" &
    (($1 != 0)) || name_the_region >"$out/region.log" 2>&1 &
    (($1 != HOSTS + GATEWAYS - 1)) || names 2>"$out/names.log" &
    (($1 != HOSTS)) || ingest >"$out/ingest.txt" 2>&1 &
    wait
    after "$phases" $((INGEST_SECONDS + 60))
    grep -hso '"pid": *[0-9]*' "$DISKS"/*/node/status.json | cut -d : -f 2 | xargs -r kill
}

name_the_region() {
    after "${SET_UP%%,*}" 0
    sectionstore steward home --dir "$KIT/steward" --abroad 0 --abroad 1
}

# Starts a new gateway at port $1, and waits until it is ready. Sets $url and $gateway.
start_gateway() {
    sectionstore gateway --listen "127.0.0.1:$1" --map-dir "$DISKS/map-$1" --cache-mib 0 "${@:2}" >>"$out/gateway-$1.log" 2>&1 &
    gateway=$! url=http://127.0.0.1:$1 SECONDS=0
    curl -sf --retry 90 --retry-delay 1 --retry-connrefused "$url/readyz" >/dev/null || echo "not ready" >&2
    echo "waited $SECONDS s for the gateway at port $1" >&2
}

# Reads by name through the blackout, at a gateway that starts before it and at one that starts in it.
names() {
    after "$SET_UP" 0
    mkdir "$DISKS/named"
    for name in census letters maps; do sectionstore get $name -o "$DISKS/named/$name" >&2; done
    mapfile -t paths < <(find "$DISKS/named" -type f -printf '%P\n')
    by_name 8081 -25 >"$out/by-name.csv" &
    by_name 8082 30 >"$out/by-name-new.csv"
    wait
}

# Prints for each read: its second in the run, the status, the redirects, its seconds, and `right` if its bytes are.
by_name() {
    after "$SET_UP,$RATES,$CHURN,$LOSS" "$2" && start_gateway "$1"
    after "${phases%,*}" 0 &
    local timer=$! read=0 reads=()
    while kill -0 $timer 2>/dev/null; do
        read_by_name "$DISKS/read-$1-$read" "${paths[read % ${#paths[@]}]}" &
        reads+=($!) read=$((read + 1))
        sleep 0.5
    done
    wait "${reads[@]}"
    kill "$gateway"
}

read_by_name() {
    local second=$(($(date +%s) - START)) answer
    answer=$(curl -sL -m 30 -o "$1" -w '%{http_code},%{num_redirects},%{time_total}' "$url/c/$2") || true
    echo "$second,$answer,$(cmp -s "$1" "$DISKS/named/$2" && echo right)"
}

ingest() {
    after "$phases" 0 && start_gateway 8083 --token $token --grant "$KIT/grant"
    lab load --gateway "$url" --token $token --clients 64 --writes 1 --records 1 --unread 0 --same-size \
        --phases "calm:$INGEST_SECONDS" || true
    kill "$gateway"
}

"$@"
