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

// markUpgraded sets that note at once on a store that began empty, and on any other at its first proof.
func markUpgraded(ctx context.Context, st *store.Store, beganEmpty bool, f *follower.Follower) {
	const pause = 100 * time.Millisecond
	mark := store.Batch{Notes: map[string][]byte{noteUpgraded: {1}}}
	for !isUpgraded(st) {
		isMarked := (beganEmpty || f.ProvenWithin(math.MaxInt64)) && st.Apply(ctx, mark) == nil
		if isMarked || !parallel.Sleep(ctx, pause) {
			return
		}
	}
}
