package primary

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// A writer waits for the followers only from awaitedBytes on. A smaller commit is there moments after its entry.
	awaitedBytes = 32 << 20
	// Followers get a second, and another for each followerBytes.
	followerBytes = 16 << 20
	prefetchPoll  = 10 * time.Millisecond
)

// awaitFollowers waits until all live followers have a long shipment, so that it is warm when it shows. Once half do,
// the rest get half as long again. Those that are still behind then read through.
func (g *Group) awaitFollowers(ctx context.Context, id uint64, size int64) {
	if size < awaitedBytes {
		return
	}
	began, patience := time.Now(), time.Second*time.Duration(1+size/followerBytes)
	for most := false; time.Since(began) < patience; {
		count, err := prefetchedCall.ask(ctx, g, id)
		if err != nil || count.Have == count.Live {
			return
		}
		if !most && 2*count.Have >= count.Live {
			most, patience = true, min(patience, max(time.Since(began)*3/2, 10*prefetchPoll))
		}
		parallel.Sleep(ctx, max(prefetchPoll, time.Since(began)/50))
	}
}

type prefetchCount struct{ Have, Live int }

func (g *Group) countPrefetched(_ context.Context, id uint64) (count prefetchCount, err error) {
	err = g.leading(func(t *term) { count.Have, count.Live = t.tracker.Prefetched(id, t.now) })
	return count, err
}
