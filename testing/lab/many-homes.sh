#!/bin/bash
# The main job among $HOMES mixed homes on many machines. journal/where-the-time-goes.md has the method.
#
#     plan           prints the phases and their length
#     found          makes $KIT. Copy it to every machine
#     share NUMBER   plays one machine's part, as root: first come the hosts, then the gateways
#     table [--each] prints where the time went, once $RESULTS has every machine's folder
#     rehearse       does all that at a tiny size on this machine. Run it under testing/isolated
#
# $MACHINES lists each machine's IP:PORT for `lab overlay`, and the run begins at the Unix time $START.
# With a number of hosts that is no multiple of five, a blackout hits all of them alike.
# If $RIVAL names a program, every second gateway runs that in the place of `sectionstore`. Machines differ,
# so after the calm each gateway changes to the other program, and the calm is played again.
# Needs Linux, iproute2, curl and Python.
set -eu
: "${BIN:=$PWD/target/release}" "${KIT:=$PWD/kit}" "${RESULTS:=$PWD/out}" "${DISKS:=$PWD/data}"
: "${HOMES:=5000}" "${HOSTS:=27}" "${GATEWAYS:=6}" "${SEED:=1}" "${LANES:=2}" "${RIVAL:=}"
: "${SCANS_EACH:=30}" "${CACHE_MIB:=512}" "${POPULAR:=32}" "${PARAMETERS:=}" "${MINUTE:=60}"
# At each gateway. In all, 25,000 homes get 2,000 reads a second, and a quarter of that in a blackout.
: "${READS:=$(((HOMES * 2 / 25 + GATEWAYS / 2) / GATEWAYS))}"
: "${CRAWL:=$((5 * READS))}" "${LEAVERS:=$((3 * MINUTE))}" "${PLANT_SECONDS:=$((60 + HOMES / 400))}"
half=$((MINUTE / 2)) few=@$(((READS + 3) / 4))x$GATEWAYS

# The network grows fourfold in each step.
growth() {
    local size
    printf grow=100:30,grow=600:40
    for ((size = 2400; size < HOMES; size *= 4)); do printf ,grow=%d:%d $size $((50 + size / 200)); done
    printf ,grow=%d:%d "$HOMES" $((60 + HOMES / 200))
}

: "${GROWTH:=$(growth)}"
: "${SET_UP:=$GROWTH,plant=$SCANS_EACH:$PLANT_SECONDS,idle:$half,names:50@0x0,idle:$half}"
: "${CALM:=new:30$few,calm:$MINUTE,calm:$MINUTE,idle:$half}"
: "${CHURN:=churn=$LEAVERS:$((3 * MINUTE)),calm:$half}"
: "${CRAWLING:=crawl=$CRAWL:$MINUTE,calm:$((MINUTE / 4)),calm:$half}"
: "${LOSS:=storm=$((HOMES / 10)):1,calm:$half,calm:$((2 * MINUTE)),census:$half$few}"
: "${BLACKOUT:=dark=$(((HOMES - HOMES / 10) * 55 / 100)):$((2 * MINUTE))$few,calm:$MINUTE$few,calm:$((3 * half))$few,census:$half$few}"
before_the_dark=$SET_UP,$CALM${RIVAL:+,$CALM},$CHURN,$CRAWLING,$LOSS
phases=$before_the_dark,$BLACKOUT,finish:$((MINUTE < 30 ? 30 : MINUTE))
export SECTIONSTORE_TICKET=$KIT/ticket SECTIONSTORE_MAP_DIR=$DISKS/map SECTIONSTORE_GATEWAY_DISK_CACHE_MIB=0
PATH=$BIN:$PATH times=$(dirname "$0")/times.py

plan() { echo "$phases: $(START=0 end_of "$phases") s, with $READS reads a second at each gateway"; }

found() {
    lab found --binary "$BIN/sectionstore" --kit "$KIT" --founder 10.200.0.1:10000 --invites $((HOMES + LEAVERS + 5)) \
        --scans $((HOMES * SCANS_EACH / 10)) --parameters "--chunk-kib 1024 $PARAMETERS"
}

table() { "$times" table "$RESULTS" "$@"; }

rehearse() {
    export HOMES=24 HOSTS=2 GATEWAYS=2 LANES=1 MINUTE=8 READS=2 CRAWL=4 LEAVERS=2 SCANS_EACH=40 CACHE_MIB=16 POPULAR=2
    export GROWTH=grow=8:15,grow=24:25 PLANT_SECONDS=10 UPLOADS=0.1 PARAMETERS='--elders 7'
    export MACHINES=127.0.0.1:9000,127.0.0.1:9010,127.0.0.1:9020,127.0.0.1:9030
    "$0" found
    local number shares=() soon=$(($(date +%s) + 5))
    for number in 0 1 2 3; do
        START=$soon DISKS=$DISKS/$number "$0" share $number &
        shares+=($!)
    done
    for number in "${shares[@]}"; do wait "$number"; done
    "$0" table
}

# The network grows before the homes get their limits, which is far quicker.
share() {
    mkdir -p "$RESULTS/$1" "$DISKS"
    ulimit -n "$(ulimit -Hn)"
    tr , '\n' <<<"$phases" >"$RESULTS/$1/phases"
    echo "$START" >"$RESULTS/$1/start"
    lab overlay --mixed --machines "$MACHINES" --number "$1" --lanes "$LANES" \
        --homes-from $(($(end_of "$SET_UP") - half)) -- "$0" inside "$1" >"$RESULTS/$1/links.jsonl"
}

end_of() { tr , '\n' <<<"$1" | awk -F '[:@]' -v time="$START" '{ time += $2 } END { print time }'; }

# Sleeps until $2 seconds after the end of the phases $1.
after() {
    local left=$(($(end_of "$1") + $2 - $(date +%s)))
    sleep $((left > 0 ? left : 0))
}

# A node divides what is left of its allowance among the hours that are left of the month.
# So this much gives each hour what 300 GB give it on the month's first day.
allowance() {
    local first end
    first=$(date -ud "@$START" +%Y-%m-01) end=$(date -ud "$first +1 month" +%s)
    echo $((300000 * ((end - START) / 3600 + 1) / ((end - $(date -ud "$first" +%s)) / 3600)))MB
}

# Of the reads, 77% are of any record and the others of a few, so that about three quarters miss the cache.
# With 0.011 uploads of 1 MiB for each, 2,000 reads a second come with 23 MB/s of writes.
inside() {
    local out=$RESULTS/$1 program=$BIN/sectionstore
    if (($1 >= HOSTS)) && [[ $RIVAL ]]; then
        local programs=("$program" "$RIVAL")
        program=$DISKS/sectionstore
        ln -s "${programs[$1 % 2]}" "$program"
        after "$SET_UP,$CALM" -2 && ln -sf "${programs[1 - $1 % 2]}" "$program" &
    fi
    "$times" watch "$out" "$DISKS" --emulator $PPID --until "$(end_of "$phases")" 2>"$out/watch.log" &
    lab fleet --binary "$program" --kit "$KIT" --out "$RESULTS" --data "$DISKS" --ip "10.200.$1.1" \
        --share "$1" --start "$START" --hosts "$HOSTS" --gateways "$GATEWAYS" --seed "$SEED" --phases "$phases" \
        --reads "$READS" --crawled 0.77 --popular "$POPULAR" --cache-mib "$CACHE_MIB" --uploads "${UPLOADS:-0.011}" \
        --rate 1 --joining 16 --node-flags "--capacity 10GB --monthly-traffic ${TRAFFIC:-$(allowance)}" \
        --leave-running 2>"$out/fleet.log" &
    local fleet=$! status=0
    (($1 != 0)) || name_the_region >"$out/region.log" 2>&1 &
    (($1 != HOSTS + GATEWAYS - 1)) || names 2>"$out/names.log" &
    wait $fleet || status=$?
    echo $status >"$out/status"
    wait
    after "$phases" "$MINUTE"
    grep -hso '"pid": *[0-9]*' "$DISKS"/*/node/status.json | cut -d : -f 2 | xargs -r kill 2>/dev/null || true
    return $status
}

name_the_region() {
    after "${SET_UP%%,*}" 0
    sectionstore steward home --dir "$KIT/steward" --abroad 0 --abroad 1
}

# Starts a new gateway at port $1, and waits until it is ready. Sets $url and $gateway.
start_gateway() {
    sectionstore gateway --listen "127.0.0.1:$1" --map-dir "$DISKS/map-$1" --cache-mib 0 --grant "$KIT/grant" >>"$out/gateway-$1.log" 2>&1 &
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
    by_name 8081 $((-MINUTE * 5 / 12)) >"$out/by-name.csv" &
    by_name 8082 "$half" >"$out/by-name-new.csv"
    wait
}

# Prints for each read: its second in the run, the status, the redirects, its seconds, and `right` if its bytes are.
by_name() {
    after "$before_the_dark" "$2" && start_gateway "$1"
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

"$@"
