#!/bin/bash
# Measures the lag to the last replica by the size of a commit, or by the rate of changesets, on links of 80 ms and
# 100 Mbit/s that lose 1% of their packets.
#
#   test/links/sweep.sh size|rate [FLAG...]
#
# It prints a line for each point, for plot.awk: the rows or the rate; the median, the p99 and the limit of the median,
# in ms; and the number of samples. It needs root and `make build`. The flags go to the benchmark, as in --binary FILE.
set -euo pipefail
: "${RATES:=1:30 15:14 100:10 350:8}" # changesets a second, and for how many seconds
flags=("${@:2}")
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

bench() {
	if ! "$(dirname "$0")/../../bin/relaychain-check" bench --system relaychain --dir "$dir/data" --branches 10 \
		--replicas 12 --two-upstreams 1 --round-trip 80ms --link-rate 100Mbit --loss 1 --congestion reno \
		--warmup 8s --changes 0/s --queries 0 "$@" "${flags[@]}" >"$dir/result" 2>"$dir/log"; then
		tail -qn 3 "$dir/result" "$dir/log" >&2
		exit 1
	fi
	awk '/ violations, / && !/ 0 failed/' "$dir/result" >&2
}

case ${1:-} in
size)
	bench --scenario editing --data 50MB --import 50MB --commits 15/s --duration 60s
	# The benchmark's limit has the delay of the two listed links. A short cut saves one of them.
	awk -F '  +' '/^(1 row|up to [0-9]+ rows)  / {
		gsub(/[^0-9]/, "", $1)
		one_row = $1 == 1 # It has fewer stages.
		split($(one_row ? 3 : 4), readable, " / ")
		print $1, readable[1], readable[2], $(one_row ? 4 : NF - 2) - 40, $NF
	}' "$dir/result"
	;;
rate)
	for rate in $RATES; do
		bench --scenario changesets --features 300000 --commits "${rate%:*}/s" --duration "${rate#*:}s"
		awk -F '  +' -v rate="${rate%:*}" '/^lag to the last/ { print rate, $2, $4, 40, $NF }' "$dir/result"
	done
	;;
*)
	echo "usage: $0 size|rate [FLAG...]" >&2
	exit 2
	;;
esac
