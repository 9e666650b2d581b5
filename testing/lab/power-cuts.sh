#!/bin/bash
# Plays the power cuts of journal/lab.md on one machine, and judges the records.
#
#     testing/lab/power-cuts.sh OUT SEED [SECONDS]
#
# Each of three hosts has an ext4 file system. A cut shuts that down without a flush, which drops whatever
# was not synced. It cannot show what a real disk does with its own cache, or with half a sector.
# Needs root, nftables, loop devices, Python, and the release programs in $BIN (target/release).
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --mount --pid --mount-proc --kill-child "$0" "$@"
: "${BIN:=$PWD/target/release}"
PATH=$BIN:$PATH out=$1 seed=$2 length=${3:-480} hosts=(0 1 2) starts=(0 0 0) groups=() lost=0 cuts=0
mkdir "$out" "$out/work"
work=$out/work
mount -t tmpfs work "$work"
ip link set lo up

power_on() {
    for host; do
        # A new device, as the old one stays with the dead file system until its last file is closed.
        device=$(losetup --find --show "$work/image$host")
        mount -o commit=600 "$device" "$work/disk$host"
        losetup --detach "$device"
        ((starts[host]++ == 0)) || [ -s "$work/disk$host/unsynced${starts[host]}" ] || ((++lost))
        # Each start adds a node, so that there are entries to decide.
        setsid lab host --binary "$BIN/sectionstore" --kit "$work/kit" --out "$out/host$host" \
            --data "$work/disk$host/data" --ip "127.0.0.1$host" --first $((100 * host)) --count $((29 + starts[host])) &
        groups[host]=$!
        disown
    done
}

power_off() {
    # Nodes are stopped first, as they must not see their disk fail.
    for host; do kill -STOP -- "-${groups[host]}"; done
    for host; do echo bytes >"$work/disk$host/unsynced$((starts[host] + 1))"; done
    # EXT4_IOC_SHUTDOWN, with EXT4_GOING_FLAGS_NOLOGFLUSH.
    python3 -c 'import fcntl, os, struct, sys
for host in sys.argv[2:]: fcntl.ioctl(os.open(f"{sys.argv[1]}/disk{host}", 0), 0x8004587D, struct.pack("I", 2))' "$work" "$@"
    for host; do kill -KILL -- "-${groups[host]}"; done
    for host; do
        while kill -0 -- "-${groups[host]}" 2>/dev/null; do sleep 0.1; done
        umount --lazy "$work/disk$host"
        ((++cuts))
    done
}

cut_off() {
    nft "table ip cut { chain in { type filter hook input priority 0; ip saddr 127.0.0.1$1 ip daddr != 127.0.0.1$1 drop;
         ip daddr 127.0.0.1$1 ip saddr != 127.0.0.1$1 drop; }; }"
    sleep 30
    nft delete table ip cut
    lab healed --out "$out/host$1" --data "$work/disk$1/data" --seconds 30
}

lab found --binary "$BIN/sectionstore" --kit "$work/kit" --founder 127.0.0.10:10000 --parameters '--split-at 30 --merge-at 22'
for host in "${hosts[@]}"; do
    mkdir "$work/disk$host"
    mkfs.ext4 -q -b 4096 -i 8192 "$work/image$host" 8G >/dev/null
done
power_on "${hosts[@]}"
lab clients --binary "$BIN/sectionstore" --kit "$work/kit" --out "$out/clients" --nodes 90 --seconds "$length" \
    --calm 150 --seed "$seed" >"$out/clients.log" 2>&1 &
clients=$!
timeout 600 sh -c 'until grep -qs "the load starts" "$0"; do sleep 1; done' "$out/clients.log"

SECONDS=0
for ((turn = 0; 40 * (turn + 1) <= length; turn++)); do
    while ((SECONDS < 40 * turn + 20)); do sleep 0.2; done
    if ((turn % 2 == 0)); then
        power_off "${hosts[@]}"
        power_on "${hosts[@]}"
        ((turn != 4)) || cut_off 1
    else
        power_off $((turn / 2 % 3))
        sleep 20
        power_on $((turn / 2 % 3))
    fi
done
sleep 120
for host in "${hosts[@]}"; do lab census --out "$out/host$host" --data "$work/disk$host/data"; done
wait "$clients"

echo "$cuts times a host lost its power, and $lost times that took a file that was not synced"
checker judge "$out"/*/record
((lost > 0)) || { echo "the cuts have shown nothing"; exit 1; }
