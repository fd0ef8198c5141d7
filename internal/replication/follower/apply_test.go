package follower_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// createManyLeaves makes a branch that gives a long patch, and 600 kB of chunks, when each leaf is edited.
func (o *origin) createManyLeaves() chunktest.Commit {
	commit, notice := o.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 4000}), o.notice(1, "main")
	o.ship(notice, commit)
	o.set("main", commit.Root, nil, notice.Reference)
	return commit
}

// A delete or a force must also wake a fill that waits for room, and stop one that is no longer needed.
func TestAnEntryThatDropsDataIsNotShownFirst(t *testing.T) {
	o := newOrigin(t)
	tree := o.createManyLeaves()
	relay := o.start("relay", status.Relay, o.address)
	relay.requireCurrent()

	edit := o.graph.Scatter(tree.Root, tree.Root)
	packed, _, err := bundletest.Commit(o.graph, o.update("main", edit.Root), edit.Chunks).Pack(t.Context())
	require.NoError(t, err)
	require.True(t, bundle.IsWorthOpening(packed))
	for kind, showsFirst := range map[reflog.Kind]bool{reflog.Move: true, reflog.Force: false, reflog.Delete: false} {
		change := reflog.Change{Ref: reflog.Ref{Database: "db", Name: "main"}, Kind: kind}
		record := store.Record{Entry: &reflog.Entry{Changes: []reflog.Change{change}}, Bundle: packed}
		require.Equal(t, showsFirst, relay.ShowsFirst(record), kind)
	}
}

func TestARelayThatLongPatchesHaveFilledGoesOnShowingThem(t *testing.T) {
	o := newOrigin(t)
	relay, _ := o.startSmall(status.Relay, 2<<20)
	commit := o.createManyLeaves()
	relay.requireCurrent()
	for range 40 {
		commit = o.graph.Scatter(commit.Root, commit.Root)
		o.set("main", commit.Root, commit.Chunks)
	}
	eventually(t, func() bool { return relay.has(status.Disk) }, "the chunks do not fit")
	relay.requireShown()
}
