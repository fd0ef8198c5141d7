package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestReservationsOutlastRestartsASnapshotAndPromotion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, keepNoHistory)
		name, next := repo.CounterName{Database: database, Table: "places"}, uint64(1)
		reserve := func(nodes ...*node) {
			t.Helper()
			for _, n := range nodes {
				first, _, err := n.Counters().Reserve(t.Context(), repo.Reservation{CounterName: name, Count: 10})
				require.NoError(t, err)
				require.Equal(t, next, first)
				next += 10
			}
		}
		main := r.nodes[0].create("main", small)
		reserve(r.nodes...)

		for _, n := range r.nodes {
			n.stop()
		}
		for _, n := range r.nodes {
			n.start()
		}
		r.agree(main)
		reserve(r.nodes...)

		// The laggard cannot go entry by entry, once the others have pruned a big commit.
		leader, others := r.roles()
		laggard := others[1]
		laggard.stop()
		require.NoError(t, leader.set(leader.create("import", big), chunktest.Commit{}))
		reserve(leader, others[0])
		leader.edit(main, 1)
		r.returnBySnapshot(laggard, main, leader, others[0])
		reserve(laggard)

		laggard.edit(main, 1)
		for _, n := range r.nodes {
			n.stop()
		}
		laggard.promote(true)
		laggard.start()
		r.awaitReady(laggard)
		reserve(laggard)
	})
}
