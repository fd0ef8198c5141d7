#!/bin/bash
# Usage: make-mirror.sh RELAYCHAIN SCRATCH_DIR NEW_FOLDER. It needs what make.sh needs, and dolt. See README.md.
set -euo pipefail
binary=$1 dir=$2 out=$3

mkdir -p "$dir-source"
(cd "$dir-source" && dolt init --name source --email source@example.net && dolt remote add origin "file://$dir-remote" && dolt push origin main)
"$binary" up --dir "$dir" --primaries 1 --relays 1 --replicas 1 & up=$!
until primary=$(jq -r '.nodes[] | select(.name == "primary-1").http' "$dir/cluster.json" 2>/dev/null); do sleep 0.2; done
"$binary" mirror --node "$primary" --follow "file://$dir-remote" atlas
sleep 3
kill -INT $up
wait $up

mkdir "$out"
openssl x509 -in "$dir/ca.pem" -noout -subject | awk '{printf $NF}' >"$out/cluster"
tar -C "$dir" --owner=0 --group=0 --sort=name -c {primary-1,relay-1,replica-1}/data | zstd -19 >"$out/data.tar.zst"
