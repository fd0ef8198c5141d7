package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestEveryVotersEntryVouchesForTheLeavesThatARushNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		main := leader.create("main", chunktest.Shape{Depth: 2, Fanout: 44, LeafSize: 200})
		scatter := func() reflog.BundleSum {
			require.NoError(t, leader.set(main, r.graph.Scatter(main.state.Target, main.state.Target)))
			r.agree(main)
			head := leader.store.Head()
			var sum reflog.BundleSum
			for _, n := range r.nodes {
				records, err := n.store.Records(head.Position-1, 1)
				require.NoError(t, err)
				require.Equal(t, head.Hash, records[0].Entry.Hash)
				sum = bundle.Sum(records[0].Bundle)
				require.Equal(t, sum, records[0].Entry.BundleSum)
			}
			return sum
		}
		require.Zero(t, scatter())
		for range 6 {
			scatter()
		}
		require.NotZero(t, scatter())
		time.Sleep(5 * time.Second)
		require.Zero(t, scatter())
	})
}
