#!/bin/bash
# Usage: make-forgotten.sh RELAYCHAIN SCRATCH_DIR NEW_FOLDER. It needs what make.sh needs. See README.md.
set -euo pipefail
binary=$1 dir=$2 out=$3

"$binary" up --dir "$dir" --primaries 1 --relays 1 --replicas 1 & up=$!
until primary=$(jq -r '.nodes[] | select(.name == "primary-1").http' "$dir/cluster.json" 2>/dev/null); do sleep 0.2; done
sleep 3
"$binary" forget --node "$primary" replica-1
mysql --defaults-file="$dir/primary-1/my.cnf" -e "CREATE DATABASE atlas"
kill -INT $up
wait $up

mkdir "$out"
openssl x509 -in "$dir/ca.pem" -noout -subject | awk '{printf $NF}' >"$out/cluster"
tar -C "$dir" --owner=0 --group=0 --sort=name -c {primary-1,relay-1,replica-1}/data | zstd -19 >"$out/data.tar.zst"
