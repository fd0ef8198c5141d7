package turns

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// lookupCost is about what a lookup takes, with the reading of its command and the sending of its answer.
	lookupCost = 25 * time.Microsecond
	// mostUnheard is how long the network may wait to be heard before lookups queue.
	mostUnheard = 4 * time.Millisecond
	// lookupsPerLook keeps the question whether goroutines pile up from costing a lone lookup anything.
	lookupsPerLook = 32
	// leastPause tells a client that has other things to do from one that asks as fast as it is answered.
	leastPause = 20 * time.Millisecond
)

// Asker is a connection whose requests are too short to be worth a turn, unless there are very many of them.
//
// The kernel tells of ready sockets in the order in which they became so. If requests are served as they are heard, the
// backlog stays in that list, and each message of another node waits for all of it. So once the list is slow, a request
// is only read, and then waits in the queue. The list empties, and the backlog is where other work can pass it.
//
// Its zero value is ready for use, by one goroutine at a time. journal/a-crowd-of-lookups.md has the measurements.
type Asker struct {
	waiter waiter
	// servedAt is when it last left the queue. The clock is read only in a crowd.
	servedAt time.Duration
}

// Admit comes before each request. It returns early if ctx ends. Requests of one shape wait behind each other, and
// those of the user's other shapes do not. Nor do those that come after a pause.
func (a *Asker) Admit(ctx context.Context, user string, shape uint32) {
	a.waiter = waiter{lane: laneKey{user: user, kind: lookup}, flow: flowKey{shape: shape}, cost: lookupCost}
	if waiting.isCrowded() {
		a.waiter.flow.afterPause = now()-a.servedAt >= leastPause
		a.await(ctx)
	}
}

// Resume comes after a step at which the request may have blocked. Thousands can wait for one event, such as a voter's
// answer, and would then all go on together.
func (a *Asker) Resume(ctx context.Context) {
	if waiting.isCrowded() && now()-a.servedAt > quantum() {
		a.await(ctx)
	}
}

func (a *Asker) await(ctx context.Context) {
	waiting.await(ctx, &a.waiter)
	waiting.spent.Add(int64(lookupCost)) // or the queue would be owed turns for the time that its own lookups took
	a.servedAt = now()
}

// isCrowded reports whether the network waits too long, or would if the lookups that are queued went back to it.
func (q *queue) isCrowded() bool {
	if time.Duration(q.lookups.Load())*lookupCost > time.Duration(processors.Load())*mostUnheard/2 {
		return true
	}
	if since := time.Duration(q.unheardSince.Load()); since != 0 {
		return now()-since > mostUnheard
	}
	if rand.Uint32()%lookupsPerLook == 0 && hasBacklog() { //nolint:gosec // no secret
		// Nobody may wait for a turn, but only a bell tells how long the kernel's list is.
		q.mu.Lock()
		defer q.mu.Unlock()
		q.startDispatcher()
	}
	return false
}
