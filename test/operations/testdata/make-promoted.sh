#!/bin/bash
# Usage: make-promoted.sh RELAYCHAIN SCRATCH_DIR NEW_FOLDER. It needs what make.sh needs. See README.md.
set -euo pipefail
binary=$1 dir=$2 out=$3
declare -A pid
trap 'kill -9 "${pid[@]}" 2>/dev/null || true' EXIT

config() { echo "$dir/$1/relaychain.toml"; }
sql() { mysql --defaults-file="$dir/primary-1/my.cnf" --batch -N -e "$1"; }
tell() { "$binary" "${@:2}" --node "$(jq -r ".nodes[] | select(.name == \"$1\").http" "$dir.json")"; }
serve() { for node; do "$binary" serve --config "$(config "$node")" 2>>"$dir/$node.log" & pid[$node]=$!; done; sleep 5; }
end() { for node in "${@:2}"; do kill "-$1" "${pid[$node]}"; wait "${pid[$node]}" || true; unset "pid[$node]"; done; }
add() { sql "INSERT INTO atlas.places VALUES ($1, 'place $1')"; sleep 2; }
promote() { "$binary" promote --config "$(config primary-1)" --yes; }

"$binary" up --dir "$dir" --primaries 1 --relays 1 --replicas 2 --set gc_interval=0 --set min_history=1s --set hold=2s & pid[up]=$!
until cp "$dir/cluster.json" "$dir.json" 2>/dev/null; do sleep 0.2; done
end INT up
serve primary-1 relay-1 replica-1 replica-2
sql "CREATE DATABASE atlas; CREATE TABLE atlas.places (id INT PRIMARY KEY, name TEXT)"
add 1
tell primary-1 seed "$dir/backup"

# Only replica-2 keeps place 2, and it stays away.
end TERM replica-1
add 2
end TERM replica-2 relay-1 primary-1
rm -r "$dir"/{primary-1,relay-1}/data
mv "$dir/backup" "$dir/primary-1/data"
promote
serve primary-1 relay-1 replica-1
add 3
end TERM primary-1
promote
serve primary-1
add 4
sleep 6
tell primary-1 gc --full; tell relay-1 gc --full
add 5
end KILL replica-1 relay-1 primary-1

mkdir "$out"
openssl x509 -in "$dir/ca.pem" -noout -subject | awk '{printf $NF}' >"$out/cluster"
tar -C "$dir" --owner=0 --group=0 --sort=name --hard-dereference -c {primary-1,relay-1,replica-{1,2}}/data |
  zstd -19 --long=27 >"$out/data.tar.zst"
