package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

func (n *node) lostBelow() reflog.Position {
	route, _ := n.Route()
	return route.Lost
}

// Followers are resynced once the route has called the log lost for a while, so a slow copy must not look like a loss.
func TestTheOldLogIsCalledLostOnlyWhileNoVoterInTouchHasIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		keeper, wiped := others[0], others[1]
		main := leader.create("main", small)
		leader.edit(main, 20)
		r.agree(main)
		const delay = 2 * time.Second
		requireNoLoss := func() {
			for until := time.Now().Add(delay / 4); time.Now().Before(until); time.Sleep(poll) {
				require.Zero(t, wiped.lostBelow())
			}
		}

		// The copy of the log stands still for as long as a connection takes.
		leader.distance.Store(int64(delay))
		keeper.distance.Store(int64(delay))
		wiped.restartFrom(emptyDisk())
		r.await("the snapshot", func() bool { return wiped.seat.standing().current && wiped.store.Oldest() > 0 })
		requireNoLoss()
		r.agree(main)
		leader.distance.Store(0)

		// Now only a voter that is down has the first ten entries.
		keeper.stop()
		r.await("both to lack the log", func() bool {
			for _, n := range []*node{leader, wiped} {
				_, err := n.store.Collect(t.Context(), store.CollectOptions{Floor: 10})
				require.NoError(t, err)
			}
			return leader.lostBelow() == 10 && wiped.lostBelow() == 10
		})
		require.Equal(t, status.Ready, wiped.Status().State)

		_, changed := wiped.Route()
		keeper.start()
		r.await("the loss to be taken back", func() bool { return wiped.lostBelow() == 0 })
		require.EqualValues(t, 10, wiped.store.Oldest(), "the loss stood until the copy had ended")
		<-changed
		requireNoLoss()
		r.await("the whole log", func() bool { return wiped.store.Oldest() == 0 })
	})
}

func TestOnlyAMomentBeforeAPromotionWaitsForTheRelaysHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		n.stop()
		n.promoteAndStart()
		r.awaitReady(n)
		n.edit(main, 1)
		promoted := n.store.Head().Epoch.Start
		_, err := n.store.Collect(t.Context(), store.CollectOptions{Floor: promoted})
		require.NoError(t, err)

		seeking := &Group{surroundings: n.surroundings, seat: n.seat, history: &history{surroundings: n.surroundings, seat: n.seat}}
		over, end := context.WithCancel(t.Context())
		end()
		require.ErrorIs(t, seeking.AwaitHistory(over, 1, time.Time{}), repo.ErrStale)
		require.NoError(t, seeking.AwaitHistory(over, promoted, time.Time{}))
		require.NoError(t, seeking.AwaitHistory(over, 0, time.Now()))
	})
}
