package follower

import (
	"sync"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// firstAllowance is the bytes that a fill receives after its first restart before it may be restarted again. It is well
// above what a crawl has asked for at any time.
const firstAllowance = 64 << 20

// abandonment decides when a fill starts again without the commits of deleted refs. While it waits for shipments that
// costs nothing. Once it loads by hash, the answers that are on their way are lost, and other refs may need the same
// chunks. So such restarts grow rarer until the fill has ended, and no stream of deletes can starve it.
type abandonment struct {
	mu sync.Mutex
	// loadingUntil is the position of the gap that is being loaded by hash, or zero.
	loadingUntil reflog.Position
	// wanted says that a ref in that gap has gone.
	wanted   bool
	restarts uint
	// notBefore is the count of received bytes from which the next restart is allowed.
	notBefore uint64
}

// loading notes that the gap up to a position is being loaded by hash, until ended is called.
func (a *abandonment) loading(until reflog.Position) (ended func(filled bool)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.loadingUntil = until
	return func(filled bool) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.loadingUntil, a.wanted = 0, false
		if filled {
			a.restarts, a.notBefore = 0, 0
		}
	}
}

// gone notes that the ref created at a position no longer needs its commit, and reports whether to restart now.
func (a *abandonment) gone(incarnation reflog.Position, received uint64) bool {
	a.mu.Lock()
	waitsForShipments := a.loadingUntil == 0
	a.wanted = a.wanted || incarnation <= a.loadingUntil
	a.mu.Unlock()
	return waitsForShipments || a.due(received)
}

// due reports whether a restart is wanted and allowed, and counts it.
func (a *abandonment) due(received uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.wanted || received < a.notBefore {
		return false
	}
	a.wanted, a.notBefore = false, received+firstAllowance<<a.restarts
	a.restarts++
	return true
}
