package turns

import (
	"container/list"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// longPerProcessor bounds the long reads that share one processor. Each then takes that many times as long.
const longPerProcessor = 128

// waiting is the process's queue. It has two bells, since with one dispatcher a processor often ended its turn while
// that ran on another, and went to sleep.
var waiting = queue{lanes: map[laneKey]*lane{}, bells: []bell{openBell(), openBell()}}

type waiter struct {
	turn chan struct{}
	// cost is how long it is expected to keep a processor.
	cost time.Duration
}

type laneKey struct {
	user string
	kind Kind
	long bool
}

// lane has a waiter for each goroutine, the first to come at the front.
type lane struct {
	key     laneKey
	waiters list.List
	// place is the lane's element of queue.order.
	place *list.Element
}

// queue serves its lanes in rotation. It has no empty lane.
type queue struct {
	// length counts the waiters. It changes under mu.
	length atomic.Int64
	// spent is about how long all turns have taken, however far they overran.
	spent atomic.Int64
	// lookups counts the waiters that are Askers. It changes under mu.
	lookups atomic.Int64
	// unheardSince is when the oldest ring that no dispatcher has heard yet began, or about then. Zero is for none.
	unheardSince atomic.Int64

	mu    sync.Mutex
	lanes map[laneKey]*lane
	order list.List
	// bells are those that no dispatcher has. While there is a waiter, there is a dispatcher.
	bells []bell
}

// await returns when the caller's turn has come, or ctx has ended.
func (q *queue) await(ctx context.Context, key laneKey, expected time.Duration) {
	turn := make(chan struct{})
	l, place := q.add(key, waiter{turn, expected})
	select {
	case <-turn:
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		select {
		case <-turn:
		default:
			q.remove(l, place)
		}
	}
}

func (q *queue) add(key laneKey, w waiter) (*lane, *list.Element) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes[key]
	if l == nil {
		l = &lane{key: key}
		l.place, q.lanes[key] = q.order.PushBack(l), l
	}
	q.startDispatcher()
	q.count(key, 1)
	return l, l.waiters.PushBack(w)
}

// startDispatcher does nothing if all run already. The caller holds mu.
func (q *queue) startDispatcher() {
	if last := len(q.bells) - 1; last >= 0 {
		go q.dispatch(q.bells[last])
		q.bells = q.bells[:last]
	}
}

func (q *queue) count(key laneKey, change int64) {
	if q.length.Add(change); key.kind == lookup || key.kind == lookupAfterPause {
		q.lookups.Add(change)
	}
}

func (q *queue) remove(l *lane, place *list.Element) {
	q.count(l.key, -1)
	if l.waiters.Remove(place); l.waiters.Len() == 0 {
		q.order.Remove(l.place)
		delete(q.lanes, l.key)
	}
}

// dispatch gives out turns whenever a processor has nothing else to do, until nobody waits.
func (q *queue) dispatch(b bell) {
	for more := true; more; {
		began, spent := now(), q.spent.Load()
		q.unheardSince.CompareAndSwap(0, int64(began))
		b.awaitIdleness()
		q.unheardSince.Store(0)
		// Work that takes no turns, such as replication, may leave no processor idle. The queue still gets a share.
		due := (now()-began)/leastShare - time.Duration(q.spent.Load()-spent)
		owed := min(max(int(due/quantum()), 0), mostOwed)
		more = q.release(1+max(idleProcessors(), owed), b)
	}
}

const (
	// One part in leastShare of a processor's time goes to the queue, in up to mostOwed turns at once.
	leastShare = 4
	mostOwed   = 8
)

// release gives out so many whole turns, and reports whether any are left. If not, it takes the bell back.
func (q *queue) release(count int, b bell) (more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	whole := quantum()
	for left := time.Duration(count) * whole; left > 0 && q.order.Len() > 0; {
		l := q.order.Front().Value.(*lane)
		q.order.MoveToBack(l.place)
		// Lanes share time and not waiters, or a scan would get as many turns as all lookups together.
		for until := left - whole; left > until && l.waiters.Len() > 0; {
			first := l.waiters.Front()
			w := first.Value.(waiter)
			close(w.turn)
			left -= w.cost
			q.remove(l, first)
		}
	}
	if more = q.order.Len() > 0; !more {
		q.bells = append(q.bells, b)
	}
	return more
}

// isFullFor reports whether a lane of long reads has its share of all that the process takes.
func (q *queue) isFullFor(key laneKey) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	own, users := q.lanes[key], 0
	for other := range q.lanes {
		if other.long && other.kind == key.kind {
			users++
		}
	}
	return own != nil && own.waiters.Len()*users >= longPerProcessor*runtime.GOMAXPROCS(0)
}
