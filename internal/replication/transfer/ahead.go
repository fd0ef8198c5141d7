package transfer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// aheadBatch is the number of chunks in one request. It is small, since a query that needs one of them waits for
	// all.
	aheadBatch = 128
	// maxAheadBatches bounds the requests that all queries of a node have under way.
	maxAheadBatches = 256
	// The arrivals are kept in two generations. When the young one reaches generationBytes, the older one is dropped.
	generationBytes = 40 << 20
	// arrivalsIdle is the time without a new arrival after which all are dropped.
	arrivalsIdle = 3 * time.Second
)

// arrivals keeps in memory the chunks that were prefetched a moment ago. So a scan works with a disk cache of any size,
// and that cache does not count the scan's one read of a chunk as a second use.
type arrivals struct {
	mu           sync.RWMutex
	young, older map[chunk.Addr]arrival
	youngBytes   int
	timer        *time.Timer
	// batches counts the requests that are under way.
	batches atomic.Int64
}

type arrival struct {
	packed chunk.Packed
	// unread is nil unless the chunk came from another node for a query.
	unread *atomic.Bool
}

// claimMiss is true for the first read of a chunk that came for a query. Later ones have waited for nobody, and a query
// that believes it has goes the slow ways that spare round trips.
func (a arrival) claimMiss() bool { return a.unread != nil && a.unread.Swap(false) }

func newArrival(packed chunk.Packed, isMiss bool) arrival {
	arrived := arrival{packed: slices.Clone(packed)}
	if isMiss {
		arrived.unread = new(atomic.Bool)
		arrived.unread.Store(true)
	}
	return arrived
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

// Prefetch requests chunks that a query will soon read. It does not wait, and nothing depends on its success.
func (x *Exchange) Prefetch(addrs []chunk.Addr) {
	if x.imminentFor() <= 0 {
		x.prefetch(addrs, true)
	}
}

// Warm is Prefetch for chunks that no query has asked for yet.
func (x *Exchange) Warm(addrs []chunk.Addr) { x.prefetch(addrs, false) }

func (x *Exchange) prefetch(addrs []chunk.Addr, forQuery bool) {
	sources := x.stalls.putLast(x.querySources(), bulkService)
	if len(sources) == 0 {
		return
	}
	// Chunks in the disk cache are loaded into memory too, since the scan itself may evict them before it needs them.
	arrivals, first := &x.nearby.arrivals, lane{source: sources[0]}
	unrequested := slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		return arrivals.get(addr).packed != nil || x.flights.carries(first, addr)
	})
	for batch := range slices.Chunk(x.lacking(unrequested), aheadBatch) {
		if arrivals.batches.Add(1) > maxAheadBatches {
			arrivals.batches.Add(-1)
			return
		}
		l := &load{Exchange: x, urgency: ahead, patience: sessionPatience, cached: true}
		l.from = func() []string { return sources[1:] }
		var remote bool
		l.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error {
			arrivals.add(c.Addr, newArrival(packed, remote))
			return nil
		}
		// The chunks are registered before the goroutine starts, so that a query which goes on at once does not ask for
		// them again one by one.
		l.want(batch)
		own, _, unregister := x.flights.join(first, batch, l.lacking())
		unregister = sync.OnceFunc(unregister)
		finish := func() {
			unregister()
			arrivals.batches.Add(-1)
		}
		if !x.begin(func() {
			defer finish()
			if l.takeNearby() != nil {
				return
			}
			remote = forQuery
			isTaken := func(i int) bool { return l.taken[i] }
			own = slices.DeleteFunc(own, isTaken)
			_ = l.fetchFrom(x.life, first.source, own)
			unregister()
			if len(slices.DeleteFunc(own, isTaken)) > 0 {
				_ = l.run(x.life)
			}
		}) {
			finish()
		}
	}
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
