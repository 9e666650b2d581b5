#!/bin/bash
# Measures a gateway past its capacity, under a crawler and with stalled readers: see journal/measurements.md.
#
# The network gets the cores in $CPUS and the readers those in $READER_CPUS, so that readers can ask for
# more than it can give. Needs Linux, curl and jq, and 22 GB in $TMPDIR.
set -eu
: "${BIN:=$PWD/target/release}" "${CPUS:=0-3}" "${READER_CPUS:=4-15}" "${RECORDS:=1000}"
: "${RATE:=3000}" "${STALLED:=2000}" "${CACHE_MIB:=128}"
PATH=$BIN:$PATH DIR=$(mktemp -d)
trap 'sectionstore dev down --dir "$DIR" 2>/dev/null; rm -rf "$DIR"' EXIT
ulimit -n "$(ulimit -Hn)"
taskset -c "$CPUS" sectionstore dev --detach --dir "$DIR" --nodes 16 --cache-mib "$CACHE_MIB" >/dev/null 2>&1
read -r URL PID TOKEN < <(jq -r '[.gateways[0].url, .gateways[0].pid, .token] | @tsv' "$DIR/dev.json")

# Options: a label, how many records, the seconds, then those of `lab load`.
load() {
    taskset -c "$READER_CPUS" lab load --dir "$DIR" --keep "$DIR/records" --same-size --skew 0 --writes 0 \
        --first-reads "${NEW:-0}" --ranges 0 --records "$2" --phases "calm:$3" "${@:4}" 2>/dev/null |
        awk -v label="$1" '$2 == "reads" { print label ":", $3, "reads,", $4, "failed,", $5, "MB/s, p99", $7 }'
}
metric() { curl -s "$URL/metrics" | awk -v name="$1" '$1 ~ name { sum += $2 } END { print sum + 0 }'; }
peak() { awk '/VmHWM/ { printf "peak %d MiB\n", $2 / 1024 }' "/proc/$PID/status"; }

load saving "$RECORDS" 0 >/dev/null
sleep 5 # for the spares to get their copies
load favourites 20 1 --clients 4 >/dev/null
NEW=1 load crawler 20 $((RECORDS / 250)) --rate 200 >/dev/null
misses=$(metric cache_misses)
load favourites 20 1 --clients 4 >/dev/null
echo "a crawler: $misses misses; the favourites then: $(($(metric cache_misses) - misses))"

load capacity "$RECORDS" 4 --clients 32
load "favourites meanwhile" 2 8 --rate 50 &
load "$RATE a second" "$RECORDS" 8 --rate "$RATE"
load "right after" "$RECORDS" 2 --rate 100
wait
echo "$(metric 'seconds_count.*503') refused, $(metric 'seconds_bucket.*"0.016".*503') within 16 ms; $(peak)"

link=$(head -c 1000M /dev/urandom | curl -sf -H "Authorization: Bearer $TOKEN" -X POST -T - "$URL/upload" | jq -r .address)
address=${URL#http://}
for reader in $(seq "$STALLED"); do
    exec {socket}<>"/dev/tcp/${address/://}"
    printf 'GET /a/%s HTTP/1.1\r\nHost: x\r\nRange: bytes=%d-\r\n\r\n' "$link" $((reader * 7 % 990 << 20)) >&"$socket"
    sleep 0.005
done
load "after $STALLED stalled readers" "$RECORDS" 4 --rate 100
peak
