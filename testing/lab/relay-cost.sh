#!/usr/bin/env bash
# What an idle node costs with a relay and without, and what it costs the relay.
# As root: unshare --net testing/lab/relay-cost.sh BINARY NODES RELAYS [SECONDS]
set -euo pipefail
binary=$(realpath "$1") nodes=$2 relays=$3 seconds=${4:-60}
dir=$(mktemp -d) && cd "$dir"
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
ip link set lo up

# Prints processor nanoseconds, PSS in KiB and threads, summed over some processes.
usage() {
    for pid; do
        echo "$(awk '{ sum += $1 } END { printf "%.0f", sum }' /proc/"$pid"/task/*/schedstat)" \
            "$(awk '/^Pss:/ { print $2 }' /proc/"$pid"/smaps_rollup)" "$(ls /proc/"$pid"/task | wc -l)"
    done | awk '{ a += $1; b += $2; c += $3 } END { printf "%.0f %d %d\n", a, b, c }'
}
report() {
    awk -v what="$1" -v n="$2" -v s="$seconds" '{ printf "%s: %.4f%% of a core, %.0f KiB, %.1f threads\n",
        what, ($4 - $1) / s / 1e7 / n, $5 / n, $6 / n }' <<<"$3"
}

"$binary" steward init --address 127.0.0.1:4919 --founder-dir 0 >ticket 2>/dev/null
relay_pids=() node_pids=()
for i in $(seq "$relays"); do
    "$binary" relay --dir relay"$i" --ticket ticket --address 127.0.0.1:$((5000 + i)) \
        --guests-per-source 100000 >word"$i" 2>/dev/null &
    relay_pids+=($!)
    until [ -s word"$i" ]; do sleep 0.1; done
done
((relays == 0)) || "$binary" steward relays word* >ticket 2>/dev/null
"$binary" node --dir 0 2>/dev/null &
sleep 1
"$binary" status --ticket ticket --map-dir map >/dev/null
# PSS would share the program's pages with the nodes, so only the relays' own memory is compared.
own() { for pid; do cat /proc/"$pid"/status; done | awk '/^RssAnon:/ { sum += $2 } END { print sum }'; }
empty=$(own "${relay_pids[@]}")
for i in $(seq "$nodes"); do
    "$binary" node --dir "$i" --invite "$("$binary" steward invite 2>/dev/null)" 2>/dev/null &
    node_pids+=($!)
done
until (($(cat ./*/status.json | grep -c '"Adult"\|"Elder"') > nodes)); do sleep 1; done
# The connections of joining are closed after half a minute.
sleep 45

nodes_before=$(usage "${node_pids[@]}") relays_before=$(usage "${relay_pids[@]}")
sleep "$seconds"
report "each node" "$nodes" "$nodes_before $(usage "${node_pids[@]}")"
if ((relays > 0)); then
    echo "$relays_before $(usage "${relay_pids[@]}") $empty $(own "${relay_pids[@]}")" | awk -v n="$nodes" -v s="$seconds" \
        '{ printf "all relays, for each node: %.4f%% of a core, %.0f KiB\n", ($4 - $1) / s / 1e7 / n, ($8 - $7) / n }'
fi
