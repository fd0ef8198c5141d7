package parallel

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
)

// A new goroutine is slow to reach an idle core. The runtime wakes one thread, which wakes the next, and the kernel of a
// virtual machine mostly puts each on the core of its waker until the next tick. So a burst of 10 ms got two cores of 32.
//
// The crew is threads that sleep each on a core of its own, and are woken directly. journal/a-crew-for-bursts.md has the
// measurements.

// crew is nil until UseCrew. Its order is random, so that the processes of a machine prefer different cores.
var crew atomic.Pointer[[]hand]

// UseCrew gives the process a crew, whose threads start as they are first needed. Simulations must do without, since
// its goroutines outlive them.
func UseCrew() {
	cores := allowedCores()
	hands := make([]hand, len(cores))
	for i, place := range rand.Perm(len(cores)) {
		hands[i].home = cores[place]
	}
	crew.CompareAndSwap(nil, &hands)
}

// Go is the go statement for work that someone waits for, and that should begin at once on another core.
func Go(work func()) {
	if hands := crew.Load(); hands != nil {
		here := presentCore()
		for i := range *hands {
			if h := &(*hands)[i]; h.home != here && !h.busy.Load() && !h.busy.Swap(true) {
				h.give(work)
				return
			}
		}
	}
	go work()
}

// hand is one thread of the crew.
type hand struct {
	home int
	// Whoever sets busy may call give, once. The hand clears it.
	busy    atomic.Bool
	started bool
	work    func()
	alarm   alarm
}

func (h *hand) give(work func()) {
	if h.work = work; h.started {
		h.alarm.ring()
	} else {
		h.started = true
		go h.live()
	}
}

// live keeps the thread at home only while it sleeps, so the kernel may move work that meets a busy core.
func (h *hand) live() {
	runtime.LockOSThread()
	for {
		h.work()
		h.work = nil
		h.busy.Store(false)
		free := confineTo(h.home)
		h.alarm.await()
		free()
	}
}
