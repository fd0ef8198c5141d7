package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// AS OF and undo take any time from a jump's own on to be after all that it skipped.
func TestAResyncIsNotDatedBeforeTheEntriesThatItSkips(t *testing.T) {
	p := newPair(t)
	resync := func() {
		require.NoError(t, p.client.Snapshot(t.Context(), p.address, nil, func(reflog.Head) error { return nil }))
	}
	shape := chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 50}
	p.point(t, p.graph.Tree(shape))
	resync()

	source, commit := p.from.View(), p.graph.Tree(shape)
	defer source.Release()
	byThePrimaries := time.Now().Add(time.Hour) // this node's clock is slow
	entry, err := reflog.Next(source.Head(), source, &reflog.Proposal{
		Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "c", Target: commit.Root}},
	}, byThePrimaries)
	require.NoError(t, err)
	require.NoError(t, p.from.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, Chunks: commit.Chunks}))
	resync()

	view := p.to.View()
	defer view.Release()
	require.Len(t, view.Jumps(), 1)
	require.WithinDuration(t, byThePrimaries, view.TimeAt(entry.Position), time.Millisecond)
}
