package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A query that misses a chunk of a new commit takes it from whichever comes first, its own load or the commit's
// shipment. Such loads mostly fetch what is on its way anyway, and delay that. So they are few.
const (
	// maxRacing bounds the loads of a node that race its shipments.
	maxRacing = 8
	// maxAwaited is the longest shipment that queries give way to. They may need only a small part of a longer one.
	maxAwaited = 32 << 20
)

// awaited has the chunks that queries are loading.
type awaited struct {
	// racing has a token for each load that races a shipment.
	racing chan struct{}

	mu      sync.Mutex
	waiting map[chunk.Addr][]*context.CancelFunc
}

// whenBrought returns a context that ends once brought is told of a chunk. The caller must call stop.
func (a *awaited) whenBrought(ctx context.Context, addr chunk.Addr) (_ context.Context, stop func()) {
	ctx, end := context.WithCancel(ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting[addr] = append(a.waiting[addr], &end)
	return ctx, func() {
		end()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting[addr] = slices.DeleteFunc(a.waiting[addr], func(other *context.CancelFunc) bool { return other == &end })
		if len(a.waiting[addr]) == 0 {
			delete(a.waiting, addr)
		}
	}
}

// brought says that chunks can be found nearby now.
func (a *awaited) brought(chunks ...chunk.Chunk) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range chunks {
		for _, end := range a.waiting[c.Addr] {
			(*end)()
		}
	}
}

// isBringingTheGap reports whether the chunks that queries miss are likely to be on their way, or in the backlog.
func (x *Exchange) isBringingTheGap() bool {
	next := x.backlog.replaying.Load()
	return next != nil && !x.store.Keeps().Partial && !slices.ContainsFunc(next.shipments, func(r bundle.Reference) bool {
		s := x.depot.find(r.ID)
		return s != nil && max(s.Size, s.spool.extent().size) > maxAwaited
	})
}

// giveWay waits for a place among the loads that race shipments. It leaves a query half its patience, since the chunk
// may not be on its way after all.
func (a *awaited) giveWay(ctx context.Context) (done func()) {
	select {
	case a.racing <- struct{}{}:
		return func() { <-a.racing }
	case <-ctx.Done():
	case <-time.After(ReadPatience / 2):
	}
	return func() {}
}
