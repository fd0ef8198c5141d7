package follower

import (
	"math"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// firstAllowance is the bytes that a fill receives after its first restart before it may be restarted again. It is well
// above what a crawl has asked for at any time.
const firstAllowance = 64 << 20

// abandonment decides when a fill starts again without the commits of deleted refs. While it waits for shipments that
// costs only another listing of the gap, so it is allowed once the wait has been as long as the last listing. Once it loads
// by hash, the answers that are on their way are lost, and other refs may need the same chunks. So such restarts grow rarer
// until the fill has ended. Either way no stream of deletes can starve it.
type abandonment struct {
	restart func()

	mu sync.Mutex
	// until is the position up to which the present fill has listed the gap, or zero until it has.
	until reflog.Position
	// isLoading says that it loads by hash, and isFree that a restart costs next to nothing.
	isLoading, isFree bool
	// oldestGone is the least incarnation of the refs that have gone since it began, or zero.
	oldestGone reflog.Position
	restarts   uint
	// notBefore is the count of received bytes from which the next restart is allowed.
	notBefore uint64
}

// listing begins a fill.
func (a *abandonment) listing() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.until, a.isLoading, a.isFree, a.oldestGone = 0, false, false, 0
}

// resting follows a fill. If that has failed, the next is best begun once any ref has gone.
func (a *abandonment) resting() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.until, a.isFree, a.oldestGone = math.MaxUint64, true, 0
}

// waiting notes that the gap is listed, which took so long, and that the fill waits for shipments until ended is called.
func (a *abandonment) waiting(until reflog.Position, listingTook time.Duration) (ended func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.until = until
	var hasEnded bool
	timer := time.AfterFunc(listingTook, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.isFree = a.isFree || !hasEnded; !hasEnded && a.isWanted() {
			a.restart()
		}
	})
	return func() {
		timer.Stop()
		a.mu.Lock()
		defer a.mu.Unlock()
		hasEnded, a.isFree = true, false
	}
}

// loading notes that the gap is being loaded by hash, until ended is called.
func (a *abandonment) loading(received uint64) (ended func(filled bool)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.isLoading = true
	a.restartIfDue(received)
	return func(filled bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.isLoading = false
		if filled {
			a.restarts, a.notBefore = 0, 0
		}
	}
}

// gone notes that the ref created at a position no longer needs its commit.
func (a *abandonment) gone(incarnation reflog.Position, received uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.oldestGone == 0 || incarnation < a.oldestGone {
		a.oldestGone = incarnation
	}
	a.restartIfDue(received)
}

// review makes a restart that was put off.
func (a *abandonment) review(received uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.restartIfDue(received)
}

// isWanted and restartIfDue are called under mu.
func (a *abandonment) isWanted() bool { return a.oldestGone != 0 && a.oldestGone <= a.until }

func (a *abandonment) restartIfDue(received uint64) {
	switch {
	case !a.isWanted():
	case a.isFree:
		a.restart()
	case a.isLoading && received >= a.notBefore:
		a.oldestGone, a.notBefore = 0, received+firstAllowance<<a.restarts
		a.restarts++
		a.restart()
	}
}
