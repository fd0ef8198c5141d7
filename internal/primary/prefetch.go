package primary

import (
	"cmp"
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// A writer waits for the followers only from awaitedBytes on. A smaller commit is there moments after its entry.
	awaitedBytes = 32 << 20
	// Followers get a second, and another for each followerBytes. The slower half gets at least shortestPrefetch.
	followerBytes    = 16 << 20
	shortestPrefetch = 100 * time.Millisecond
)

// prefetchWait asks the leader to answer once the followers have a shipment, or after Patience.
type prefetchWait struct {
	Shipment uint64
	// All is false if half of them are enough.
	All      bool
	Patience time.Duration
}

type prefetchCount struct{ Have, Live int }

func (c prefetchCount) isHalf() bool { return 2*c.Have >= c.Live }

// awaitFollowers waits until all live followers have a long shipment, so that it is warm when it shows. Once half do,
// the rest get half as long again. Those that are still behind then read through.
func (wr *writer) awaitFollowers(ctx context.Context, id uint64, size int64) {
	if size < awaitedBytes {
		return
	}
	began, patience := time.Now(), time.Second*time.Duration(1+size/followerBytes)
	for wait := (prefetchWait{Shipment: id}); time.Since(began) < patience; {
		wait.Patience = min(patience-time.Since(began), checkInterval) // a follower that falls silent sends no report of it
		count, err := wr.calls.prefetched.ask(ctx, wait)
		if err != nil || count.Have == count.Live {
			return
		}
		if !wait.All && count.isHalf() {
			wait.All, patience = true, min(patience, max(time.Since(began)*3/2, shortestPrefetch))
		}
	}
}

func (l *leadership) countPrefetched(ctx context.Context, wait prefetchWait) (count prefetchCount, err error) {
	for deadline := time.Now().Add(wait.Patience); ; {
		reported := l.observed.Next()
		err = l.leading(func(t *term) { count.Have, count.Live = t.tracker.Prefetched(wait.Shipment, t.now) })
		left := time.Until(deadline)
		if err != nil || count.Have == count.Live || !wait.All && count.isHalf() || left <= 0 ||
			!parallel.AwaitFor(ctx, reported, left) {
			return count, cmp.Or(err, ctx.Err())
		}
	}
}
