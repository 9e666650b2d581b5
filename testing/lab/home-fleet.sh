#!/bin/bash
# One machine's share of the measurements on home links: journal/before-the-release.md has the steps.
#
#     found IP                makes $KIT, for a network whose machine 0 is at IP
#     found-like IP FILE      the same, with the nodes at the addresses that `lab addresses` wrote to FILE
#   On each volunteer's machine, numbered from 0:
#     host NUMBER IP          starts its node
#     shape NUMBER IP [MBIT]  puts that behind a home link, with MBIT up on every fifth machine
#     shape NUMBER IP mixed   or behind the rates of a mixed home
#     distance NUMBER         prints what the fleet must add for that mixed home
#     sent                    prints the bytes that have gone up the link
#     fill                    saves its part of the data that a storm has to move
#     faults|drop|storm NUMBER IP    plays its part in the run of that name
#   On the gateway's machine:
#     save                    waits for all nodes, and saves the records
#     measure FIGURE IP       calm, slow, faults, drop, storm, ranges, crowd or ceiling
#     cold                    starts a new gateway for each read, and lists the times in $WORK/cold.csv
#     save-collection         saves what readers.sh needs
#     readers IP FIGURE...    measures figures of readers.sh, each with its bytes on the wire
#
# Machines share nothing but $KIT and their clocks: a run begins at the Unix time $START.
# Nodes with different $PORT and $WORK can share a machine.
# Delay and loss are left to the fleet. PROTOCOL=6 shapes TCP instead of UDP, for another store.
# Needs Linux, iproute2, curl and jq, and root for `shape` and `measure`.
set -eu
: "${BIN:=$PWD/target/release}" "${SECTIONSTORE:=$BIN/sectionstore}" "${NODE_FLAGS:=}"
: "${KIT:=$PWD/kit}" "${WORK:=$PWD/work}" "${PORT:=4919}" "${MACHINES:=60}" "${SEED:=1}" "${LOCAL:=127.0.0.1}"
: "${RECORDS:=300}" "${RATE:=10}" "${LENGTH:=315}" "${BALLAST_MB:=25}" "${CACHE_MIB:=0}" "${START:=$(date +%s)}"
: "${PATIENCE:=600}" "${TOKEN:=TheTokenOfTheLabsOwnGateway00000}"
export SECTIONSTORE_MAP_DIR=$WORK/map SECTIONSTORE_TICKET=$KIT/ticket
mkdir -p "$WORK"

found() {
    umask 077 && mkdir "$KIT" && cd "$KIT"
    SECTIONSTORE_TRIAL=true "$SECTIONSTORE" steward init --address "$1:$PORT" >ticket
    "$SECTIONSTORE" steward grant >grant
    "$SECTIONSTORE" steward invite --count "${2:-$((20 * MACHINES))}" >invites
}

addresses() { "$BIN/lab" addresses --kit "$1"; }

# An address is a hash, so it can only be drawn until it fits. The founder's shares 8 leading bits
# with the one in the file, and every other node's 12. Among 60 nodes that is nearly the same order.
found-like() {
    local wanted && wanted=$(<"$2")
    until (found "$1" 1) && [[ $(addresses "$KIT") = ${wanted:0:2}* ]]; do rm -r "$KIT"; done
    cd "$KIT"
    for _ in 1 2 3 4 5 6 7; do "$SECTIONSTORE" steward invite --count 10000; done >invites
    addresses . | tail -n +2 | paste - invites | awk '
        { bits = substr($1, 1, 3) }
        NR == FNR { drawn[bits, ++left[bits]] = $2; next }
        FNR > 1 { if (!left[bits]) exit 1; print drawn[bits, left[bits]--] }' - <(echo "$wanted") >chosen
    mv chosen invites
}

# Each call starts a new volunteer, with the machine's next invite and an empty disk.
host() {
    echo >>"$WORK/lives" && rm -rf "$WORK/node"
    local line=$(($1 + ($(wc -l <"$WORK/lives") - 1) * MACHINES)) flags=$NODE_FLAGS
    if ((line)); then
        flags+=" --invite $(sed -n "${line}p" "$KIT/invites")"
    else
        cp -a "$KIT/founder" "$WORK/node"
    fi
    # shellcheck disable=SC2086
    "$SECTIONSTORE" node --dir "$WORK/node" --listen "$2:$PORT" $flags >>"$WORK/log" 2>&1 &
    echo $! >"$WORK/pid"
}

shape() {
    local uplinks=(2 5 5 10 10 20 20 20 50 100) up down=100
    if [ "${3:-}" = mixed ]; then
        up=${uplinks[$1 % 10]} down=$((5 * up < 20 ? 20 : 5 * up > 200 ? 200 : 5 * up))
    else
        up=$(($1 % 5 ? 20 : ${3:-20}))
    fi
    divert "$2" egress sport && limit egress "$up"
    divert "$2" ingress dport && limit ingress "$down"
}

# Each ten homes give these to other uplinks, as in `lab homes --mixed`.
distance() {
    case $((($1 + 3 * ($1 / 10)) % 10)) in
    1) echo "50 ms more for a round trip" ;;
    4) echo "140 ms more for a round trip" ;;
    7) echo "up to 30 ms more for a round trip, at random, and 2% more loss each way" ;;
    *) echo nothing ;;
    esac
}

sent() { cat "/sys/class/net/egress$PORT/statistics/rx_bytes"; }

# Passes this network's packets at address $1, in direction $2, through a device of their own.
divert() {
    [ ! -e "/sys/class/net/$2$PORT" ] || return 0
    local device && device=$(ip -o address show to "$1" | awk '{ print $2 }')
    tc qdisc show dev "$device" | grep -q clsact || tc qdisc replace dev "$device" clsact
    ip link add "$2$PORT" up txqueuelen 10000 type ifb
    tc filter add dev "$device" "$2" protocol ip u32 match ip protocol "${PROTOCOL:-17}" 0xff \
        match ip "$3" "$PORT" 0xffff action mirred egress redirect dev "$2$PORT"
}

# Gives direction $1 a rate of $2 Mbit/s and a queue of 100 ms, as a home router has.
limit() { tc qdisc replace dev "$1$PORT" root tbf rate "$2mbit" burst $(($2 * 300 + 1500)) latency 100ms; }

fill() {
    head -c "${BALLAST_MB}M" /dev/urandom | "$SECTIONSTORE" put - --grant "$KIT/grant" >/dev/null
}

at() { sleep "$(awk -v now="$(date +%s.%N)" "BEGIN { left = $START + $1 - now; print (left > 0) * left }")"; }
signal() { kill "-$1" "$(cat "$WORK/pid")"; }

# The machine's place in the seed's order of victims. The founder, whom the invites name, has none.
turn() {
    for machine in $(seq $((MACHINES - 1))); do
        echo "$(cksum <<<"$SEED $machine" | md5sum) $machine"
    done | sort | awk -v own="$1" '$3 == own { turn = NR - 1 } END { print own ? turn : 9999 }'
}

# Every 15 s one node is killed or, in turn, frozen. After 20 s it is replaced, or goes on.
faults() {
    local turn && turn=$(turn "$1")
    ((15 * turn < LENGTH)) || return 0
    at $((15 * turn)) && if ((turn % 2)); then signal STOP; else signal KILL; fi
    at $((15 * turn + 20)) && if ((turn % 2)); then signal CONT; else host "$@"; fi
}

# Every 30 s three nodes are killed, and 10 s later each is replaced.
storm() {
    local turn time && turn=$(turn "$1") && time=$((turn / 3 * 30 + turn % 3 * 2))
    ((time + 30 < LENGTH)) || return 0
    at $time && signal KILL
    at $((time + 10)) && host "$@"
}

# Within a minute a tenth of the nodes are killed, and none comes in their place.
drop() {
    local turn && turn=$(turn "$1")
    ((turn < MACHINES / 10)) || return 0
    at $((turn * 600 / MACHINES)) && signal KILL
}

# Options: those of `gateway`. Sets $url and $gateway.
start_gateway() {
    "$SECTIONSTORE" gateway --listen "$LOCAL:$PORT" "$@" >/dev/null 2>>"$WORK/log" &
    gateway=$! url=http://$LOCAL:$PORT
    curl -sf --retry 9 --retry-connrefused "$url/healthz" >/dev/null
}

# Options: records or scans, and those of `lab load`.
load() {
    local which=(--records "$RECORDS" --ranges 0 --data-seed "${SEED}0")
    [ "$1" = records ] || which=(--records 6 --kib 20480 --ranges 1 --data-seed "${SEED}1")
    "$BIN/lab" load --gateway "$url" --token "$TOKEN" --keep "$WORK/$1" "${which[@]}" --same-size \
        --writes 0 --first-reads 0 "${@:2}" 2>&1 | grep -v '^[a-z]* *\(popular\|range\|for\) '
}

# Prints the time, the chunks, those that a holder lacks and the copies that spares lack, again and
# again until $1 seconds are over and nothing is missing, or $PATIENCE more have passed.
follow_repair() {
    local found='' time=0
    until { ((time >= $1)) && [[ $found = *,0,0 ]]; } || ((time >= $1 + PATIENCE)); do
        sleep 5
        found=$("$SECTIONSTORE" audit --quick --json 2>/dev/null |
            jq -r '.copies | "\(.chunks),\(.short | length),\(.missing_spares)"')
        time=$(($(date +%s) - START)) && echo "$time,$found"
    done
}

save() {
    until "$SECTIONSTORE" status --json | jq -e "[.sections[].adults[]] | length >= $MACHINES" >/dev/null; do
        sleep 2
    done
    start_gateway --cache-mib 0 --token "$TOKEN" --grant "$KIT/grant"
    for which in records scans; do load $which --phases calm:0 >/dev/null; done
    kill $gateway
    follow_repair 0
}

readers() {
    local before ip=$1 && shift
    for figure; do
        before=$(received "$ip")
        run_readers "$figure"
        echo "bytes received: $(($(received "$ip") - before))"
    done
}

save-collection() {
    start_gateway --cache-mib 0 --token "$TOKEN" --grant "$KIT/grant"
    SECTIONSTORE_TOKEN=$TOKEN run_readers save "$url"
    kill $gateway
    follow_repair 0
}

run_readers() {
    PATH=$BIN:$PATH READER=$SECTIONSTORE TICKET=$KIT/ticket DIR=$WORK/readers PORT=$PORT "$(dirname "$0")/readers.sh" "$@"
}

received() { divert "$1" ingress sport && cat "/sys/class/net/ingress$PORT/statistics/rx_bytes"; }

measure() {
    local before samples=$WORK/$1.csv
    rm -f "$samples"
    start_gateway --cache-mib "$([ "$1" = crowd ] && echo 512 || echo "$CACHE_MIB")"
    [ "$1" = crowd ] || load records --rate "$RATE" --seed 0 --phases calm:10 >/dev/null
    at 0 && before=$(received "$2") && metrics before
    case $1 in faults | drop | storm) follow_repair "$LENGTH" >"$WORK/$1-repair.csv" & ;; esac
    case $1 in
    ranges) load scans --rate "$RATE" --seed "$SEED" --phases "calm:$LENGTH" --samples "$samples" ;;
    crowd) RECORDS=1 load records --clients 1000 --phases calm:0.2 ;;
    ceiling) load records --clients 64 --skew 0 --phases calm:15 ;;
    *) load records --rate "$RATE" --seed "$SEED" --phases "calm:$LENGTH" --samples "$samples" ;;
    esac
    echo "bytes received: $(($(received "$2") - before))"
    metrics after
    kill $gateway
    wait
}

cold() {
    rm -f "$WORK/cold.csv" && at 0
    for read in $(seq $((RATE * LENGTH))); do
        (
            LOCAL=127.1.$((read / 256)).$((read % 256)) && start_gateway --cache-mib 0
            load records --seed "$read" --clients 1 --phases calm:0.05 --samples "$WORK/cold.csv" >/dev/null
            kill $gateway
        ) &
        at "$read / $RATE"
    done
    wait
}

metrics() {
    local seconds && seconds=$(awk -v hz="$(getconf CLK_TCK)" '{ print ($14 + $15) / hz }' "/proc/$gateway/stat")
    curl -s "$url/metrics" | awk -v line="$1: processor $seconds" -F '[_ ]' '
        /^sectionstore_(served|fetched|hedges)/ { line = line " " $2 " " $NF } END { print line }'
}

"$@"
