package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A relay logs a bundle before it has read it, so to ask again would give the same bytes.
func TestASpoiltBundleInARelaysLogStopsNoFollower(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	partial := o.start("partial", status.Replica, relay.address)
	require.NoError(t, partial.Keep(t.Context(), keeping("main")))
	nodes := []*node{relay, partial, o.start("whole", status.Replica, relay.address)}
	tree := o.graph.Tree(small)
	o.set("main", tree.Root, tree.Chunks)
	for _, n := range nodes {
		n.requireCurrent()
	}

	commit, view := o.graph.Tree(small), o.store.View()
	defer view.Release()
	p := &reflog.Proposal{Database: "db", Updates: o.update("main", commit.Root)}
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(t, err)
	packed, _, err := bundletest.Commit(view, p.Updates, commit.Chunks).Pack(t.Context())
	require.NoError(t, err)
	const frame = 4
	clear(packed[frame:][:20])
	require.True(t, bundle.IsWorthOpening(packed))
	_, err = bundle.Unpack(t.Context(), chunktest.Format{}, view, packed)
	require.True(t, err != nil && !chunk.IsMissing(err), "got %v", err)

	record := store.Record{Entry: o.signed(entry), Bundle: packed}
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Record: record, Chunks: commit.Chunks}))
	for _, n := range nodes {
		eventually(t, func() bool { return n.store.ProvenWholeAt() == entry.Position }, n.credentials.Name+" has the chunks")
		n.requireShown()
	}
}
