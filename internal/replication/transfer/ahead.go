package transfer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// aheadBatch is small, since a query that needs one chunk of a batch waits for all of it.
	aheadBatch = 128
	// maxAheadBatches bounds what all queries of a node have sent for and not yet got.
	maxAheadBatches = 256
	// A generation of arrivals ends at this size, and is dropped when the next one ends.
	generationBytes = 40 << 20
	// All are dropped once none has come for this long.
	arrivalsIdle = 3 * time.Second
)

// arrivals has in memory what was read ahead a moment ago. So a scan works with a disk cache of any size, and the
// cache does not take the scan's one read of a chunk for a second use.
type arrivals struct {
	mu           sync.RWMutex
	young, older map[chunk.Addr]arrival
	youngBytes   int
	timer        *time.Timer
	// batches counts those that are under way.
	batches atomic.Int64
}

type arrival struct {
	packed chunk.Packed
	// remote is set if it came from another node for a query, and so counts as that query's miss.
	remote bool
}

func (a *arrivals) get(addr chunk.Addr) arrival {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if found := a.young[addr]; found.packed != nil {
		return found
	}
	return a.older[addr]
}

func (a *arrivals) add(addr chunk.Addr, arrived arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.young == nil {
		a.young = map[chunk.Addr]arrival{}
	}
	a.young[addr], a.youngBytes = arrived, a.youngBytes+len(arrived.packed)
	if a.youngBytes >= generationBytes {
		a.older, a.young, a.youngBytes = a.young, nil, 0
	}
	if a.timer == nil {
		a.timer = time.AfterFunc(arrivalsIdle, a.drop)
	}
	a.timer.Reset(arrivalsIdle)
}

func (a *arrivals) drop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.older, a.young, a.youngBytes = nil, nil, 0
}

// Prefetch sends for chunks that a query will soon read. It does not wait, and nothing depends on its success.
func (x *Exchange) Prefetch(addrs []chunk.Addr) { x.prefetch(addrs, true) }

// Warm is Prefetch for chunks that no query has asked for yet.
func (x *Exchange) Warm(addrs []chunk.Addr) { x.prefetch(addrs, false) }

func (x *Exchange) prefetch(addrs []chunk.Addr, forQuery bool) {
	arrivals, view := &x.nearby.arrivals, x.store.View()
	lacking := slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		if arrivals.get(addr).packed != nil || x.flights.carries(addr) {
			return true
		}
		// What the cache has is taken out now, since the scan itself may evict it before it gets there.
		present, _ := view.Has(addr)
		return present
	})
	view.Release()
	for batch := range slices.Chunk(lacking, aheadBatch) {
		if arrivals.batches.Add(1) > maxAheadBatches {
			arrivals.batches.Add(-1)
			return
		}
		l := &load{Exchange: x, urgency: ahead, from: x.querySources(), patience: sessionPatience, cached: true}
		var remote bool
		l.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error {
			arrivals.add(c.Addr, arrival{slices.Clone(packed), remote})
			return nil
		}
		// The flight begins here, so that a query which goes on at once does not ask for the same chunks one by one.
		l.want(batch)
		own, _, land := x.flights.join(ahead, batch, l.lacking())
		finish := func() {
			land()
			arrivals.batches.Add(-1)
		}
		if !x.begin(func() {
			defer finish()
			if l.takeNearby() == nil {
				remote = forQuery
				_ = l.fetch(x.life, slices.DeleteFunc(own, func(i int) bool { return l.taken[i] }))
			}
		}) {
			finish()
		}
	}
}

// carries reports whether a chunk is on its way for a query.
func (f *flights) carries(addr chunk.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.forQueries[addr] != nil
}

// begin runs a task unless the Exchange is closed.
func (x *Exchange) begin(task func()) bool {
	x.sessions.mu.Lock()
	defer x.sessions.mu.Unlock()
	if x.life.Err() != nil {
		return false
	}
	x.tasks.Go(task)
	return true
}
