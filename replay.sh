if [ "$1" = build ]; then
  make build && go build -tags gms_pure_go -o bin/ ./internal/store/replay || exit 1
  [ -d /tmp/rp ] && exit 0
  B="bin/relaychain-check bench --system relaychain --scenario changesets --branches 10 --features 600000 --changes 0/s --queries 0 --relays 0 --replicas 0 --primaries 1 --warmup 1s --json --dir /tmp/rp/d"
  mkdir /tmp/rp; $B --commits 1/s --duration 1s && cp -a /tmp/rp/d /tmp/rp/base && $B --commits 100/s --duration 18s; exit
fi
for v in "ONELANE=1 UNSORTED=1" UNSORTED=1 X=1 AHEAD=1 "AHEAD=1 BULK=1" "AHEAD=1 ROOM=1"; do for c in 0-7 0-31; do
 echo "$v $c $(env $v taskset -c $c bin/replay -crew -root /tmp/rp | cut -d, -f2,3)"; done; done
