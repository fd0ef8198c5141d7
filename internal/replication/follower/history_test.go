package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestAReaderOfPrunedHistoryHoldsNoFloor(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("a", 5)
	o.steer(func(route *protocol.Route) { route.Rules.Floor = 3 })
	leaf.requireCurrent()
	eventually(t, func() bool { route, _ := leaf.Route(); return route.Rules.Floor == 3 }, "the leaf hears the floor")
	askInVain := func() {
		view, err := leaf.Read(t.Context(), repo.Need{History: true, HistoryAfter: 1})
		require.NoError(t, err)
		defer view.Release()
		for _, err := range view.Events(1) {
			require.ErrorAs(t, err, new(*reflog.PrunedError))
		}
	}
	askInVain()
	o.create("b", 1)
	require.Eventually(t, func() bool {
		askInVain()
		return o.reportOf("leaf").Durable == 6
	}, time.Minute, 100*time.Millisecond)
}
