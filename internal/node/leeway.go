package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// leeway is the staleness limit by which a joined replica goes. `wait` passes without a silent one once the limit in the
// roster has run out, so the replica heeds a looser one only when it has seen it there. The zero value bounds nothing.
type leeway struct {
	// mu is held to change these.
	mu             sync.Mutex
	wanted, heeded atomic.Int64
}

// bound is a setting as far as it is heeded.
func (l *leeway) bound(setting time.Duration) time.Duration {
	if heeded := l.heeded.Load(); heeded != 0 {
		return min(setting, time.Duration(heeded))
	}
	return setting
}

// want heeds the first limit at once, since the join records it.
func (l *leeway) want(limit time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wanted.Store(int64(limit))
	l.heeded.Store(int64(l.bound(limit)))
}

// run takes up each looser limit that the roster has, and has w pass the settings on.
func (l *leeway) run(ctx context.Context, w *waiver) {
	for parallel.Sleep(ctx, protocol.ReportInterval/2) {
		wanted := l.wanted.Load()
		if wanted == l.heeded.Load() || !w.isInRoster(ctx, func(m status.Member) bool { return int64(m.StalenessLimit) >= wanted }) {
			continue
		}
		l.mu.Lock()
		l.heeded.Store(min(wanted, l.wanted.Load()))
		l.mu.Unlock()
		w.reapply()
	}
}
