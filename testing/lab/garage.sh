#!/bin/bash
# garage.sh LAB GARAGE SECTIONSTORE...: plays the rows of `lab objects` at Garage and at each build in turn.
# Each store gets five new nodes for each row, with their folders in $TMPDIR, and syncs every write to that disk.
# It needs root or user namespaces. ROUNDS (1) repeats it all, and ROWS has the options of each row, between commas.
set -euo pipefail
[[ ${GARAGE_SH_ISOLATED-} ]] || GARAGE_SH_ISOLATED=1 exec unshare --map-root-user --net --pid --fork --kill-child --mount-proc "$0" "$@"
ip link set lo up
lab=$(realpath "$1") garage=$(realpath "$2")
shift 2
IFS=, read -ra rows <<<"${ROWS:---writers 1,--writers 200 --rivals 3 --seconds 20}"
top=$(mktemp -d)
trap 'rm -rf "$top"' EXIT
export HOME=$top XDG_CACHE_HOME=$top XDG_STATE_HOME=$top

# Garage keeps three copies and answers after two. Sectionstore keeps five and answers after four.
at_garage() {
    local secret key node pids=()
    secret=$(openssl rand -hex 32) key=GK$(openssl rand -hex 12)
    for node in 1 2 3 4 5; do
        cat >"$dir/$node.toml" <<END
metadata_dir = "$dir/$node/meta"
data_dir = "$dir/$node/data"
metadata_fsync = true
data_fsync = true
replication_factor = 3
rpc_bind_addr = "127.0.0.1:391$node"
rpc_public_addr = "127.0.0.1:391$node"
rpc_secret = "$secret"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "127.0.0.1:390$node"
END
        "$garage" -c "$dir/$node.toml" server &>"$dir/$node.log" &
        pids+=($!)
    done
    ask() { "$garage" -c "$dir/$1.toml" "${@:2}" 2>>"$dir/commands.log"; }
    insist() { for _ in {1..100}; do ask "$@" >/dev/null && return; sleep 0.2; done; tail "$dir/commands.log" >&2; false; }
    for node in 1 2 3 4 5; do
        insist "$node" status
        [[ $node == 1 ]] || insist 1 node connect "$(ask "$node" node id -q)"
        insist 1 layout assign -z "zone$node" -c 100G "$(ask "$node" node id -q | cut -d@ -f1)"
    done
    insist 1 layout apply --version 1
    insist 1 bucket create sample
    insist 1 key import --yes "$key" "$secret"
    insist 1 bucket allow --read --write sample --key "$key"
    for node in 2 3 4 5; do insist "$node" bucket info sample; done
    "$lab" objects --s3 "us-east-1:sample:$key:$secret" http://127.0.0.1:390{1..5} "$@" 2>&1 || true
    kill -KILL "${pids[@]}"
    wait "${pids[@]}" 2>/dev/null || true
}

at_sectionstore() {
    local words
    "$store" dev --dir "$dir/net" --nodes 5 --gateways 5 --detach &>"$dir/dev.log"
    read -ra words < <(jq -r '["us-east-1:sample:\(.s3.access_key):\(.s3.secret_key)", .gateways[].url] | join(" ")' "$dir/net/dev.json")
    "$lab" objects --s3 "${words[@]}" "$@" 2>&1 || true
    "$store" dev down --dir "$dir/net" &>>"$dir/dev.log"
}

letters=({A..Z})
for row in "${rows[@]}"; do
    echo "$row"
    read -ra options <<<"$row"
    for _ in $(seq "${ROUNDS:-1}"); do
        turn=0
        for store in "" "$@"; do
            dir=$(mktemp -d -p "$top")
            if [[ $store ]]; then
                echo "${letters[turn++]} $(at_sectionstore "${options[@]}")"
            else
                echo "Garage $(at_garage "${options[@]}")"
            fi
            rm -rf "$dir"
        done
    done
done
