package faults

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// A big merge travels without the chunks that the merged branch has, so a node that does not keep that branch must
// load them by hash.
func TestABigMergeBecomesWholeOnANodeThatLacksTheMergedBranch(t *testing.T) {
	topology := shape(nil, voters("p1"), relay("hub", "p1"), replica("leaf", "hub"))
	topology.Nodes[len(topology.Nodes)-1].Settings = config.Overrides{"keep": `["*/kept"]`}
	r := start(t, topology)
	a, hub, leaf := r.atlas(r.Node("p1")), r.Node("hub"), r.Node("leaf")
	// The other branch has the last 12,000 rows, and no encoding of their random names is shorter than otherBytes.
	const otherBytes = 12_000 * 100
	other, merged := places{"other", 1, 30_000}, places{"kept", 1, 30_000}
	a.load(other)
	a.exec("DELETE FROM " + other.table() + " WHERE id < 18000")
	awaitWhole := func(at checker.Position) {
		r.await("both have all that they keep", func(context.Context) error {
			whole := min(r.status(hub).Whole, r.status(leaf).Whole)
			return unless(uint64(whole) >= uint64(at), "they are whole at %d", whole)
		})
	}
	awaitWhole(a.load(places{"kept", 1, 18_000}))
	hubBefore, leafBefore := r.status(hub).BytesReceived, r.status(leaf).BytesReceived

	at, err := change(r.ctx, r.sql(r.Node("p1"), "atlas%2Fkept"), "CALL dolt_merge('other')")
	require.NoError(t, err)
	awaitWhole(at)
	require.Less(t, r.status(hub).BytesReceived-hubBefore, uint64(otherBytes), "the merge left nothing out")
	require.Greater(t, r.status(leaf).BytesReceived-leafBefore, uint64(otherBytes), "the leaf had the other branch")
	a.requireRows(merged, at, hub, leaf)
	r.finish()
}
