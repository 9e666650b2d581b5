#!/bin/bash
# Measures figures of readers.sh on a network of real processes behind home links: see docs/performance.md.
#
#     LINKS=--mixed testing/lab/home-links.sh links paths turns
#
# Needs Linux with /dev/net/tun, iproute2, curl and jq.
set -eu
: "${BIN:=$PWD/target/release}" "${READER:=$BIN/sectionstore}" "${NODES:=60}" "${DEV:=}" "${LINKS:=}"
PATH=$BIN:$PATH
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --map-root-user "$0" "$@"

scratch=$(mktemp -d) readers=$(dirname "$0")/readers.sh
trap 'sectionstore dev down --dir "$scratch/net" 2>/dev/null; rm -rf "$scratch"' EXIT
ip link set lo up
# The emulator goes first and the nodes last. If it waits for a core, its own delays are what gets measured.
# shellcheck disable=SC2086
nice -n 19 sectionstore dev --detach --dir "$scratch/net" --nodes "$NODES" --cache-mib 0 $DEV >/dev/null 2>&1
export DIR=$scratch/readers TICKET=$scratch/net/dev.json READER
SECTIONSTORE_TOKEN=$(jq -r .token "$TICKET") "$readers" save "$(jq -r '.gateways[0].url' "$TICKET")"
sleep 45 # for the spares to get their copies
for figure; do
    echo "== $figure"
    # shellcheck disable=SC2086
    lab homes --dir "$scratch/net" $LINKS -- nice -n 15 "$readers" "$figure"
done
