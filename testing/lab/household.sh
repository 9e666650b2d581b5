#!/bin/bash
# Measures what repair adds to a household's round trips, with no limit set: see journal/uplinks.md.
#
#     testing/lab/household.sh --up 2 --down 20    # or any other options of `lab homes`
#
# Seven nodes each have every chunk, and NEW more fetch them all. Needs what home-links.sh does.
set -eu
: "${BIN:=$PWD/target/release}" "${MB:=100}" "${NEW:=3}" "${LENGTH:=60}"
PATH=$BIN:$PATH
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --map-root-user "$0" "$@"

DIR=$(mktemp -d)
trap 'sectionstore dev down --dir "$DIR/net" 2>/dev/null; rm -rf "$DIR"' EXIT
ip link set lo up
sectionstore dev --detach --dir "$DIR/net" --nodes 7 >/dev/null 2>&1
head -c "${MB}MB" /dev/urandom >"$DIR/scans"
sectionstore put "$DIR/scans" --ticket "$DIR/net/dev.json" --grant "$DIR/net/dev.json" --map-dir "$DIR/map" >/dev/null 2>&1
sleep 5 # for the spares to get their copies
# A restart makes the nodes forget loopback's speed.
lab homes --dir "$DIR/net" "$@" -- sh -ec "
    sectionstore dev restart 0 1 2 3 4 5 6 --dir $DIR/net >/dev/null 2>&1; sleep 3
    sectionstore dev add $NEW --dir $DIR/net >/dev/null 2>&1; sleep $LENGTH"
cat "$DIR"/net/nodes/*/status.json | jq -sc '{ chunks_fetched: map(.custody.fetched_chunks) | add }'
