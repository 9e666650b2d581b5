#!/bin/bash
# Times `put` over a limited uplink, directly and through a gateway behind the guide's nginx: see docs/performance.md.
#
#     MBIT=100 FILES=1 KB=200000 testing/lab/put-via.sh via direct via
#
# All that the publisher sends is counted, with the packets' headers. Needs root, iproute2, nginx, openssl and jq.
set -eu
: "${BIN:=$PWD/target/release}" "${MBIT:=100}" "${FILES:=1}" "${KB:=200000}"
PATH=$BIN:$PATH
[ "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"

guide=$(realpath "$(dirname "$0")/../../docs/staff.md") dir=$(mktemp -d)
cd "$dir"
trap 'kill "$(cat pid)"; sectionstore dev down --dir net 2>/dev/null; rm -rf "$dir"' EXIT
ip link set lo up mtu 1500
sectionstore dev --detach --dir net --nodes 8 --spares 0 >/dev/null 2>&1
export SECTIONSTORE_TICKET=net/dev.json SECTIONSTORE_GRANT=net/dev.json SECTIONSTORE_MAP_DIR=map SSL_CERT_FILE=fullchain.pem
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=archive -addext subjectAltName=IP:127.0.0.1 \
    -addext basicConstraints=CA:false -keyout privkey.pem -out fullchain.pem 2>/dev/null
gateway=$(jq -r '.gateways[0].url | ltrimstr("http://")' net/dev.json)
site=$(sed -n "/^\`\`\`nginx/,/^\`\`\`$/{ /\`/d; s|127.0.0.1:8080|$gateway|; s|/etc/ssl/archive|$dir|; p }" "$guide")
echo "pid pid; events {} http { access_log off; $site }" >nginx.conf
nginx -p "$dir" -c nginx.conf -e stderr -g 'master_process off;'

# The uplink takes what goes to nginx, and UDP from every port that is not open yet.
into() { tc filter add dev lo parent 1: protocol ip prio "$1" u32 "${@:2}" flowid "1:$1"; }
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:2 htb rate "${MBIT}mbit" burst 64k cburst 64k quantum 1514
for port in $(ss -Huln | awk '{ sub(/.*:/, "", $4); print $4 }'); do
    into 1 match ip protocol 17 0xff match ip sport "$port" 0xffff
done
into 2 match ip protocol 17 0xff
into 2 match ip dport 443 0xffff
sent() { tc -s class show dev lo classid 1:2 | awk '/Sent/ { print $2 }'; }

for way; do
    rm -rf scans copy && mkdir scans
    head -c "$((FILES * KB))KB" /dev/urandom | split -a 5 -b "${KB}KB" - scans/
    [ "$way" = via ] && flag=--via=https://127.0.0.1 || flag=--direct
    before=$(sent) began=$EPOCHREALTIME
    link=$(sectionstore put scans "$flag")
    jq -nc --arg way "$way" "($EPOCHREALTIME - $began) as \$s | { \$way, MB_per_s: ($FILES * $KB / 1000 / \$s),
        files_per_s: ($FILES / \$s), sent_per_byte: (($(sent) - $before) / $FILES / $KB / 1000) }"
    sectionstore get "$link" -o copy >/dev/null 2>&1
    diff -r scans copy
done
