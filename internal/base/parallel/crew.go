package parallel

import (
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// A new goroutine is slow to reach an idle core. The runtime wakes one thread, which wakes the next, and the kernel of a
// virtual machine mostly puts each on the core of its waker until the next tick. So a burst of 10 ms got two cores of 32.
//
// The crew is threads that sleep each on a core of its own, and are woken directly. journal/a-crew-for-bursts.md has the
// measurements.

// design chooses among those that are being compared: locked, plain, unlocked or resting.
var design = os.Getenv("CREW")

var epoch = time.Now()

// crew is nil until UseCrew. Its order is random, so that the processes of a machine prefer different cores.
var crew atomic.Pointer[[]hand]

// UseCrew gives the process a crew, whose threads start as they are first needed. Simulations must do without, since
// its goroutines outlive them.
func UseCrew() {
	if design == "plain" {
		return
	}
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
		here, now := presentCore(), time.Since(epoch)
		for i := range *hands {
			if h := &(*hands)[i]; h.home != here && !h.busy.Load() && h.restsUntil.Load() <= int64(now) && !h.busy.Swap(true) {
				h.called = now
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
	busy       atomic.Bool
	started    bool
	work       func()
	alarm      alarm
	called     time.Duration
	restsUntil atomic.Int64
	cores      [2]coreSet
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
	for design == "unlocked" || design == "resting" {
		if now := time.Since(epoch); design == "resting" && now-h.called > 300*time.Microsecond {
			h.restsUntil.Store(int64(now + 100*time.Millisecond))
		}
		h.work()
		h.work = nil
		h.busy.Store(false)
		h.cores[0].Set(h.home)
		for h.alarm.rung.Swap(0) == 0 {
			h.alarm.sleepAt(&h.cores[0], &h.cores[1])
		}
	}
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
