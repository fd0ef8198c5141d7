package node

import (
	"context"
	"math"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/store"
)

// noteUpgraded marks a follower's data that has followed primaries which keep their decisions in the log. Nothing else
// tells it from a backup that a release up to 9cc68fa made, if its cluster has made no decision.
const noteUpgraded = "node.upgraded"

func isUpgraded(st *store.Store) bool { return st.Note(noteUpgraded) != nil }

// markUpgraded sets that note at once on a store that began empty, and on any other at its first proof. From then on a seed
// is no backup either.
func markUpgraded(ctx context.Context, st *store.Store, beganEmpty bool, f *follower.Follower) {
	const pause = 100 * time.Millisecond
	isDue := func() bool { return beganEmpty || f.ProvenWithin(math.MaxInt64) }
	if isUpgraded(st) && !st.IsSeed() {
		return
	}
	mark := store.Batch{Notes: map[string][]byte{noteUpgraded: {1}}}
	for lasting := context.WithoutCancel(ctx); ; parallel.Sleep(ctx, pause) {
		isLastTry := ctx.Err() != nil // the proof may have come just before the node was stopped
		if isDue() && st.Apply(lasting, mark) == nil && st.EndSeed(lasting) == nil || isLastTry {
			return
		}
	}
}
