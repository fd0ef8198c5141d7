package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// waiver says whether a follower heeds serve_without_proof. The leader lets a joined replica go once that has been silent
// until it is too stale to answer, and `wait` then passes without it. So such a replica heeds the setting only if the log
// grants it a decision.Waiver, and it has joined with the setting or has seen it in the roster. A listed follower never
// leaves, and heeds it at once.
type waiver struct {
	name string
	// cluster asks the leader, isGranted reads the log, and apply is told of each change.
	cluster   func(context.Context) (status.Cluster, error)
	isGranted func() bool
	apply     func(heeded bool)
	asked     chan struct{}

	// mu is held to change these, and orders the calls of apply. The status reads them without it.
	mu             sync.Mutex
	wanted, heeded atomic.Bool
	// wasOff says that the process may have joined, or reported, without the setting.
	wasOff atomic.Bool
}

func wantsWaiver(cfg *config.Node) bool { return cfg.ServeWithoutProof && cfg.Role != status.Primary }

// want takes up the setting, and calls apply even if nothing has changed.
func (w *waiver) want(wanted bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wanted.Store(wanted)
	w.wasOff.CompareAndSwap(false, !wanted)
	w.heeded.Store(wanted && (w.heeded.Load() || !status.Transient(w.name)))
	w.apply(w.heeded.Load())
	parallel.Wake(w.asked)
}

func (w *waiver) isPending() bool { return w.wanted.Load() && !w.heeded.Load() }

func (w *waiver) run(ctx context.Context) {
	const pause = protocol.ReportInterval / 2
	for parallel.Await(ctx, w.asked) == nil {
		if w.isPending() && !w.grantIfKnown(ctx) && parallel.Sleep(ctx, pause) {
			parallel.Wake(w.asked)
		}
	}
}

func (w *waiver) grantIfKnown(ctx context.Context) bool {
	if !w.isGranted() || w.wasOff.Load() && !w.isInRoster(ctx, func(m status.Member) bool { return m.Unbounded }) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heeded.Store(w.wanted.Load())
	w.apply(w.heeded.Load())
	return true
}

func (w *waiver) reapply() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.apply(w.heeded.Load())
}

func (w *waiver) isInRoster(ctx context.Context, isAsWanted func(status.Member) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, protocol.Silence)
	defer cancel()
	cluster, err := w.cluster(ctx)
	return err == nil && slices.ContainsFunc(cluster.Nodes, func(m status.Member) bool { return m.Name == w.name && isAsWanted(m) })
}

// problems is for a node in a state. The setting matters only once that is not ready.
func (w *waiver) problems(state status.State) []status.Problem {
	if state == status.Ready || !w.isPending() {
		return nil
	}
	return []status.Problem{{Kind: BadConfig, Detail: w.name + " joined with a token, and does not heed " +
		"serve_without_proof until every node that could be promoted knows of it, since `wait` could pass without it"}}
}
