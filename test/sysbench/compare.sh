#!/usr/bin/env bash
# Measures reads on each RelayChain binary that is given, and on MariaDB and PostgreSQL, in turn. Each server has CPUs
# 0 and 1. It prints thousands of queries for each second of the server's CPU, one figure a round, and the busy cores.
#
#   test/sysbench/compare.sh bin/relaychain [OTHER_BINARY...]
#
# It needs sysbench, jq, mariadbd, and PostgreSQL's programs on the PATH, and a user other than root.
set -euo pipefail
: "${QUERIES:=point range order distinct index join box oltp_read_only}" "${MODES:=prepared text}" "${ROUNDS:=3}"
script=$(dirname "$(realpath "$0")")/reads.lua
dir=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT
servers=()
declare -A pid reads writes

mysql_at() { echo "--db-driver=mysql --mysql-host=127.0.0.1 --mysql-port=$1 --mysql-user=root"; }
create_at() { mariadb -uroot -h127.0.0.1 -P"$1" -e "CREATE DATABASE sbtest"; }
patiently() {
	for _ in $(seq 100); do "$@" >/dev/null 2>&1 && return; sleep 0.3; done
	"$@"
}

for binary in "$@"; do
	name=relaychain-$((${#servers[@]} + 1))
	"$binary" up --dir "$dir/$name" --primaries 1 --relays 0 --replicas 1 --set cpus=2 >/dev/null &
	patiently jq -e .nodes "$dir/$name/cluster.json"
	read -r primary replica pid["$name"] < <(jq -r '.nodes | "\(.[0].sql) \(.[1].sql) \(.[1].pid)"' "$dir/$name/cluster.json")
	create_at "${primary#*:}"
	servers+=("$name") writes[$name]=$(mysql_at "${primary#*:}") reads[$name]=$(mysql_at "${replica#*:}")
done

mariadb-install-db --no-defaults --datadir="$dir/mariadb" --auth-root-authentication-method=normal >/dev/null
mariadbd --no-defaults --datadir="$dir/mariadb" --socket="$dir/socket" --bind-address=127.0.0.1 --port=25306 \
	--innodb-buffer-pool-size=512M --character-set-server=utf8mb4 --collation-server=utf8mb4_bin 2>/dev/null &
pid[mariadb]=$! reads[mariadb]=$(mysql_at 25306)
patiently create_at 25306

initdb -D "$dir/postgres" -U postgres -A trust --locale=C >/dev/null
taskset -c 0,1 postgres -D "$dir/postgres" -p 25432 -k "$dir" -c listen_addresses=127.0.0.1 -c shared_buffers=512MB 2>/dev/null &
pid[postgres]=$! reads[postgres]="--db-driver=pgsql --pgsql-host=127.0.0.1 --pgsql-port=25432 --pgsql-user=postgres"
patiently psql -h 127.0.0.1 -p 25432 -U postgres -c "CREATE DATABASE sbtest"
servers+=(mariadb postgres)

loads=()
for name in "${servers[@]}"; do
	read -ra to <<<"${writes[$name]:-${reads[$name]}}"
	(sysbench "${to[@]}" oltp_read_only --table-size=1000000 prepare && sysbench "${to[@]}" "$script" prepare) >/dev/null &
	loads+=($!)
done
wait "${loads[@]}"
psql -q -h 127.0.0.1 -p 25432 -U postgres sbtest -c "VACUUM ANALYZE"
for name in "${servers[@]}"; do taskset -apc 0,1 "${pid[$name]}" >/dev/null; done

# The CPU of a process and its children, living or not, in hundredths of a second.
ticks() { { cat /proc/[0-9]*/stat 2>/dev/null || true; } | awk -v p="$1" '$1 == p || $4 == p {t += $14 + $15 + $16 + $17} END {print t}'; }

# measure SERVER QUERY MODE prints the figure and the busy cores, for one second of 8 connections.
measure() {
	local to work=("$script" --query="$2") as_text=--text before count
	read -ra to <<<"${reads[$1]}"
	if [[ $2 == oltp_read_only ]]; then
		work=(oltp_read_only --table-size=1000000 --rand-type=uniform) as_text=--db-ps-mode=disable
	fi
	[[ $3 == text ]] && work+=("$as_text")
	before=$(ticks "${pid[$1]}")
	count=$(taskset -c "2-$(($(nproc) - 1))" sysbench "${to[@]}" "${work[@]}" --threads=8 --time=1 run 2>&1 |
		awk '/total number of events/ {print $NF}') || true
	sleep 0.15 # for the processes of PostgreSQL's connections to end
	awk -v n="${count:-0}" -v t=$(($(ticks "${pid[$1]}") - before)) 'BEGIN {printf "%.3g %.1f\n", n / 10 / (t ? t : 1), t / 100}'
}

for name in "${servers[@]}"; do
	for query in range range range range range index box; do measure "$name" $query prepared; done >/dev/null # fills the caches
done
echo "mode query | ${servers[*]}"
for query in $QUERIES; do
	for mode in $MODES; do
		declare -A figures=() cores=()
		for _ in $(seq "$ROUNDS"); do
			for name in "${servers[@]}"; do
				read -r figure cores["$name"] < <(measure "$name" "$query" "$mode")
				figures[$name]+=" $figure"
			done
		done
		echo "$mode $query$(for name in "${servers[@]}"; do printf ' |%s (%s)' "${figures[$name]}" "${cores[$name]}"; done)"
	done
done
