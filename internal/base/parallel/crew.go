package parallel

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A new goroutine is slow to reach an idle core. The runtime wakes one thread, which wakes the next, and the kernel of a
// virtual machine mostly puts each on the core of its waker until the next tick. So a burst of 10 ms got two cores of 32.
//
// The crew is threads that sleep each on a core of its own, and are woken directly. Where the cores are busy that only
// costs, so a hand that begins late takes a rest, and plain goroutines do the work. journal/a-crew-for-bursts.md has the
// measurements.

const (
	// A hand that has not begun lateAfter its call has had to wait, for its core or for one of the runtime's processors.
	lateAfter = 300 * time.Microsecond
	restFor   = 100 * time.Millisecond
)

// crew is nil until UseCrew. Its order is random, so that the processes of a machine prefer different cores.
var crew atomic.Pointer[[]hand]

var processStart = time.Now()

// UseCrew gives the process a crew, whose threads start as they are first needed. Simulations must do without, since
// its goroutines outlive them.
func UseCrew() {
	cores := allowedCores()
	hands := make([]hand, len(cores))
	for i, place := range rand.Perm(len(cores)) {
		hands[i].bed.core = cores[place]
	}
	crew.CompareAndSwap(nil, &hands)
}

// Go is the go statement for work that someone waits for, and that should begin at once on another core.
func Go(work func()) {
	if hands := crew.Load(); hands != nil {
		here, now := presentCore(), time.Since(processStart)
		for i := range *hands {
			if h := &(*hands)[i]; h.bed.core != here && h.hire(now) {
				h.give(work, now)
				return
			}
		}
	}
	go work()
}

// ReadyWays is how many parts to cut work into, where each part adds work of its own. It is BulkWays while the cores are
// idle, and falls to Ways as the crew's hands are busy or rest. The result of the work must not depend on it.
func ReadyWays() int {
	hands := crew.Load()
	if hands == nil {
		return BulkWays()
	}
	ready, now := 0, time.Since(processStart)
	for i := range *hands {
		if (*hands)[i].isReady(now) {
			ready++
		}
	}
	return min(max(ready, Ways()), BulkWays())
}

// hand is one goroutine of the crew. It has a thread of its own only while it sleeps.
type hand struct {
	// Whoever sets busy may call give, once. The hand clears it.
	busy       atomic.Bool
	restsUntil atomic.Int64
	started    bool
	work       func()
	calledAt   time.Duration
	bed        bed
}

func (h *hand) isReady(now time.Duration) bool {
	return !h.busy.Load() && int64(now) >= h.restsUntil.Load()
}

func (h *hand) hire(now time.Duration) bool { return h.isReady(now) && !h.busy.Swap(true) }

func (h *hand) give(work func(), now time.Duration) {
	if h.work, h.calledAt = work, now; h.started {
		h.bed.ring()
	} else {
		h.started = true
		go h.live()
	}
}

func (h *hand) live() {
	for {
		h.work()
		h.work = nil
		h.busy.Store(false)
		h.bed.await()
		if now := time.Since(processStart); now-h.calledAt > lateAfter {
			h.restsUntil.Store(int64(now + restFor))
			if hands := crew.Load(); hands != nil {
				crowd.addRest(now, len(*hands))
			}
		}
	}
}
