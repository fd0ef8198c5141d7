package turns

import (
	"container/list"
	"context"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// longPerProcessor bounds the long reads that share one processor. Each then takes that many times as long.
const longPerProcessor = 128

// waiting is the process's queue.
var waiting = queue{lanes: map[laneKey]*lane{}, holders: map[*Task]time.Duration{}}

type waiter struct {
	task *Task
	turn chan struct{}
}

type laneKey struct {
	user string
	kind Kind
	long bool
}

// lane has a channel for each goroutine that waits, the first to come at the front.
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

	mu    sync.Mutex
	lanes map[laneKey]*lane
	order list.List
	// holders has the time at which each slot lapses.
	holders  map[*Task]time.Duration
	watching bool
}

// await returns when the caller's turn has come, or ctx has ended.
func (q *queue) await(ctx context.Context, t *Task, key laneKey) {
	turn := make(chan struct{})
	l, place := q.add(key, waiter{t, turn})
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
	q.length.Add(1)
	place := l.waiters.PushBack(w)
	delete(q.holders, w.task)
	q.fill()
	return l, place
}

func (q *queue) remove(l *lane, waiter *list.Element) {
	q.length.Add(-1)
	if l.waiters.Remove(waiter); l.waiters.Len() == 0 {
		q.order.Remove(l.place)
		delete(q.lanes, l.key)
	}
}

// fill gives out the slots that are free or have lapsed.
func (q *queue) fill() {
	maps.DeleteFunc(q.holders, func(_ *Task, lapses time.Duration) bool { return now() > lapses })
	for q.order.Len() > 0 && len(q.holders) < max(1, runtime.GOMAXPROCS(0)/2) {
		l := q.order.Front().Value.(*lane)
		q.order.MoveToBack(l.place)
		first := l.waiters.Front()
		w := first.Value.(waiter)
		q.holders[w.task] = now() + 2*quantum
		close(w.turn)
		q.remove(l, first)
	}
	if q.order.Len() > 0 && !q.watching {
		q.watching = true
		time.AfterFunc(quantum, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.watching = false
			q.fill()
		})
	}
}

// End frees t's slot at once.
func (t *Task) End() {
	waiting.mu.Lock()
	defer waiting.mu.Unlock()
	delete(waiting.holders, t)
	waiting.fill()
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
