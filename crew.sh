B="$PWD/bin/relaychain-check bench --system relaychain --changes 0/s --queries 0 --warmup 300ms --json --branches 10"
C="--scenario changesets --features 200000"
idle() { taskset -c 0-15 $B --scenario scattered --data 40MB --rows 1000 --relays 1 --replicas 1 --commits 4/s --duration 5s | jq -c '.commits[-1]|[.writing.p50_ms,.confirmed.p50_ms,.readable.p50_ms]|map(.//0|.*10|round/10)'; }
load() { taskset -c 16-23 $B $C --no-merges --primaries 1 --relays 0 --replicas 0 --commits 1000/s --duration 3s | jq -c '[.figures.changesets_per_second,.figures.origin_cpu_ms_per_changeset*10]|map(round)'; }
shared() { taskset -c 24-31 $B $C --no-merges --relays 1 --replicas 2 --commits 80/s --duration 4s | jq -c '[.lag.p50_ms,.lag.p90_ms,.lag.p99_ms,.figures.origin_cpu_ms_per_changeset]|map(.*10|round/10)'; }
for t in idle load shared; do
 (for d in $(shuf -e locked plain unlocked resting); do echo "$t $d $(CREW=$d $t 2>/dev/null)"; done | sort > /tmp/crew.$t.$$) &
done; wait; cat /tmp/crew.*.$$
