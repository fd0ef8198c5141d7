// Package turns keeps clients' work from delaying replication, Raft and short reads.
//
// Go has no priorities: a goroutine keeps its processor for 10 ms, and the network is looked at only when a processor
// has nothing else to run. So long work calls Step as it goes. After each quantum, unless a processor is idle, that
// puts it in a queue, which it leaves when a processor has run all else that was ready, and has polled the network.
//
// A turn is not owned, and is never given back. Work that blocks just leaves its processor to the next in the queue,
// so no wait for a client, a lock or another node has to be marked, and none can deadlock on a turn.
//
// Lookups are too short for turns, and queue only in a crowd: see Asker.
//
// The processors belong to the process, and so does the queue. journal/taking-turns.md has the measurements.
package turns

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// pollInterval is how often some processor of a busy process ends a turn, and so attends to the network.
	pollInterval = 250 * time.Microsecond
	// Turns are kept long enough to dwarf their cost, and short enough for what waits behind one.
	leastQuantum, mostQuantum = 500 * time.Microsecond, 4 * time.Millisecond
	smallPerStep              = 16
	// Most tasks end, or block, early in their first turn, so this many count as one whole turn.
	firstPerWhole = 3
	// longAfter is the work from which a task is long.
	longAfter = 10 * time.Millisecond
)

var processStart = time.Now()

func now() time.Duration { return time.Since(processStart) }

func quantum() time.Duration {
	return min(max(time.Duration(processors.Load())*pollInterval, leastQuantum), mostQuantum)
}

// Kind is a sort of work that should not queue behind the other sorts.
type Kind uint8

// The kinds. A write has its own since others may wait for what it holds.
const (
	Read Kind = iota
	Write
	Feed
	// Bulk is a clone, a fetch, a push or a check of a whole store.
	Bulk
	// lookup is an Asker's.
	lookup
)

// Task is one statement or request. Several goroutines may work on it at once.
type Task struct {
	// Each user's work of each kind gets an equal share of the turns, for its short tasks and again for its long ones.
	User string
	Kind Kind
	// Shed, if not nil, must end the task's context. It is called if the task becomes long when too many are.
	Shed func()

	// ends is when the present turn does. It is zero until the first has begun.
	ends atomic.Int64
	// worked is the length of all turns that have ended.
	worked atomic.Int64
}

type taskKey struct{}

// With returns a context whose Steps are those of t.
func With(ctx context.Context, t *Task) context.Context { return context.WithValue(ctx, taskKey{}, t) }

// Exempt returns a context whose Steps never wait. It is for short work that other tasks are waiting for.
func Exempt(ctx context.Context) context.Context { return context.WithValue(ctx, taskKey{}, nil) }

// Step may wait for the next turn of ctx's task, if it has one, and returns ctx.Err(). A loop that can run for long
// calls it at least every 100 µs, in place of ctx.Err. It costs about 50 ns.
func Step(ctx context.Context) error {
	t, found := ctx.Value(taskKey{}).(*Task)
	if !found {
		return ctx.Err()
	}
	switch ends := time.Duration(t.ends.Load()); {
	case ends == 0:
		t.ends.Store(int64(now() + leastQuantum))
	case now() >= ends:
		length := quantum()
		waiting.spent.Add(int64(now() - ends + length))
		worked := time.Duration(t.worked.Add(int64(length)))
		long := worked >= longAfter
		if long && worked-length < longAfter && t.Shed != nil && waiting.isFullFor(t.lane(long)) {
			t.Shed()
		}
		if waiting.length.Load() > 0 || idleProcessors() <= 0 {
			waiting.await(ctx, &waiter{lane: t.lane(long), cost: length})
		}
		t.beginTurn()
	}
	return ctx.Err()
}

// SmallStep is Step for a loop over rows or the like, whose passes may cost little more than a Step does.
func SmallStep(ctx context.Context) error {
	if rand.Uint32()%smallPerStep != 0 { //nolint:gosec // cheaper than a count that goroutines share
		return ctx.Err()
	}
	return Step(ctx)
}

// Join comes before work that may be short, but of which there may be any amount, such as a statement that is planned.
// It waits for a turn if others do, or if goroutines are piling up. It returns ctx.Err().
func Join(ctx context.Context) error {
	if t, found := ctx.Value(taskKey{}).(*Task); found {
		if waiting.length.Load() > 0 || hasBacklog() {
			waiting.await(ctx, &waiter{lane: t.lane(false), cost: quantum()/firstPerWhole + 1})
		}
		t.beginTurn()
	}
	return ctx.Err()
}

func (t *Task) beginTurn() {
	// Turns of one length would stay in step, and end on all processors at once.
	length := quantum()
	t.ends.Store(int64(now() + length/2 + rand.N(length))) //nolint:gosec // no secret
}

func (t *Task) lane(long bool) laneKey { return laneKey{t.User, t.Kind, long} }
