#!/bin/bash
# Measures builds of RelayChain, and other databases, on links of real packets. It prints one line for each run.
#
#   test/links/compare.sh SET SYSTEM...
#
# SET is lag, outages, loss, round-trip, rate or bulk. A SYSTEM is the path of a build, or postgresql or mariadb.
# It needs root, and bin/relaychain-check as the generator. JOBS runs go at once (4), each on about
# one core. A run of lag has SAMPLES changes (1000) at RATE a second (5). Any run is given up after LIMIT seconds.
set -euo pipefail
bin=$(dirname "$0")/../../bin
: "${JOBS:=4}" "${SAMPLES:=1000}" "${RATE:=5}" "${LIMIT:=1200}"
common="--round-trip 80ms --link-rate 100Mbit --data 2MB --branches 10 --changes 0/s --queries 0 --writers 16"
# With --audit each change has a read of its own. A shared read would add the wait for a later change to its lag.
tree="--replicas 12 --two-upstreams 1 --congestion reno --warmup 10s --audit"
at() { echo "--commits $1/s --duration $((SAMPLES / $1))s"; }
lag="--scenario branch-lag $tree $(at "$RATE")"
rows=()
case $1 in
lag)
	shared=$lag
	rows=("--loss 0" "--loss 0 --set discover=false" "--loss 1" "--loss 1 --set discover=false")
	rows+=("--loss 1 --burst 50ms --pause 200ms")
	;;
outages)
	shared="$tree --changes 20/s --only-edits --duration 30s"
	rows=("--scenario relay-killed" "--scenario relay-silent")
	;;
loss)
	shared=$lag
	for percent in 0 0.1 0.3 1 3; do rows+=("--loss $percent"); done
	;;
round-trip)
	shared="$lag --loss 1"
	for ms in 2 20 80 200; do rows+=("--round-trip ${ms}ms"); done
	;;
rate)
	shared="$lag --loss 1"
	for rate in 1 10 50; do rows+=("$(at $rate)"); done
	rows+=("--commits 200/s --duration 20s")
	;;
bulk)
	shared="--scenario big-commit --primaries 1 --hops 1 --replicas 1 --warmup 0s --commits 50/s --duration 24s --plain-tcp"
	shared+=" --congestion bbr"
	rows=("--import 46MB" "--import 46MB --loss 1" "--import 46MB --loss 1 --congestion reno")
	rows+=("--import 27MB --jitter 20ms" "--import 27MB --rival" "--import 27MB --rival --congestion reno")
	;;
*)
	echo "there is no set '$1'; the top of $0 lists them" >&2
	exit 2
	;;
esac
shift

measure() {
	local command="$bin/relaychain-check bench --system relaychain --binary $1"
	case $1 in
	postgresql | mariadb) command="$bin/relaychain-check bench --system $1" ;;
	esac
	# shellcheck disable=SC2086 # the flags are to be split
	{ timeout "$LIMIT" $command $common $shared $2 2>&1 || true; } | awk -F '  +' -v label="${1##*/} $2:" '
		/^1 row, same branch  /    { out = out " lag " $3 " of " $NF ";" }
		/^1 row.*meanwhile/        { out = out " meanwhile " $3 ";" }
		/^lag to the last/         { out = out " lag " $2 " / " $4 ", worst " $6 ";" }
		/^  during the event/      { out = out " in the outage " $5 ", worst " $7 ";" }
		/^(whole|plain_tcp)_sec/   { out = out " " $1 " " $2 ";" }
		/^[1-9][0-9]* violations|^relaychain(-check)?: / { out = out " " $0 }
		END { print label out }'
}

echo "Lags are p50 / p99 in ms."
for row in "${rows[@]}"; do
	for system; do
		if [[ $row == *--set* && $system != */* ]]; then continue; fi
		while (($(jobs -r | wc -l) >= JOBS)); do wait -n; done
		measure "$system" "$row" &
	done
done
wait
