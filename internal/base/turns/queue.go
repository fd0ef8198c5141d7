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
var waiting = queue{bells: []bell{openBell(), openBell()}}

type waiter struct {
	lane laneKey
	flow flowKey
	// cost is how long it is expected to keep a processor.
	cost time.Duration

	turn chan struct{}
	// place is its element of its flow.
	place *list.Element
}

type laneKey struct {
	user string
	kind Kind
	long bool
}

// flowKey tells apart the waiters of one lane that should not wait behind each other. Tasks leave it zero.
type flowKey struct {
	shape      uint32
	afterPause bool
}

// lane serves its flows in rotation, and the waiters of each in the order in which they came. It has no empty flow.
type lane struct {
	flows  rotation[flowKey, list.List]
	length int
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
	lanes rotation[laneKey, lane]
	// bells are those that no dispatcher has. While there is a waiter, there is a dispatcher.
	bells []bell
}

// await returns when the caller's turn has come, or ctx has ended.
func (q *queue) await(ctx context.Context, w *waiter) {
	w.turn = make(chan struct{})
	q.add(w)
	select {
	case <-w.turn:
	case <-ctx.Done():
		q.mu.Lock()
		defer q.mu.Unlock()
		select {
		case <-w.turn:
		default:
			q.remove(q.lanes.find(w.lane), w)
		}
	}
}

func (q *queue) add(w *waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lanes.join(w.lane)
	w.place = l.flows.join(w.flow).PushBack(w)
	q.count(l, w, 1)
	q.startDispatcher()
}

func (q *queue) remove(l *lane, w *waiter) {
	flow := l.flows.find(w.flow)
	if flow.Remove(w.place); flow.Len() == 0 {
		l.flows.remove(w.flow)
	}
	if q.count(l, w, -1); l.length == 0 {
		q.lanes.remove(w.lane)
	}
}

func (q *queue) count(l *lane, w *waiter, change int) {
	l.length += change
	if q.length.Add(int64(change)); w.lane.kind == lookup {
		q.lookups.Add(int64(change))
	}
}

// startDispatcher does nothing if all run already. The caller holds mu.
func (q *queue) startDispatcher() {
	if last := len(q.bells) - 1; last >= 0 {
		go q.dispatch(q.bells[last])
		q.bells = q.bells[:last]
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
	for left := time.Duration(count) * whole; left > 0 && q.length.Load() > 0; {
		// Lanes share time and not waiters, or a scan would get as many turns as all lookups together.
		for l, until := q.lanes.next(), left-whole; left > until && l.length > 0; {
			w := l.flows.next().Front().Value.(*waiter)
			left -= w.cost
			q.remove(l, w)
			close(w.turn)
		}
	}
	if more = q.length.Load() > 0; !more {
		q.bells = append(q.bells, b)
	}
	return more
}

// isFullFor reports whether a lane of long reads has its share of all that the process takes.
func (q *queue) isFullFor(key laneKey) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	own, users := q.lanes.find(key), 0
	for other := range q.lanes.all {
		if other.long && other.kind == key.kind {
			users++
		}
	}
	return own != nil && own.length*users >= longPerProcessor*runtime.GOMAXPROCS(0)
}
