package follower_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// edit makes small commits to a branch, and forks one now and then.
func (o *origin) edit(name string, root chunk.Addr, commits int) chunk.Addr {
	for i := range commits {
		commit := o.graph.Edit(root)
		o.set(name, commit.Root, commit.Chunks)
		root = commit.Root
		if i%100 == 0 {
			o.set(fmt.Sprint(name, o.store.Head().Position), root, nil)
		}
	}
	return root
}

// diskBytes counts the whole index, which making a seed writes out. After a sync alone, the disk has the part that
// chanced to be there at the last checkpoint.
func (n *node) diskBytes() float64 {
	_, err := n.store.SeedAsItIs(n.origin.t.Context(), n.origin.t.TempDir())
	require.NoError(n.origin.t, err)
	return float64(n.store.Stats().DiskBytes)
}

// awaitWhole is requireCurrent without reading anything through.
func (n *node) awaitWhole() {
	eventually(n.origin.t, func() bool { return n.store.WholeAt() == n.origin.store.Head().Position }, "it fills in")
}

func TestACopyCostsWhatFollowingDid(t *testing.T) {
	o := newOrigin(t)
	live, away := o.start("live", status.Replica, o.address), o.start("away", status.Replica, o.address)
	o.create("small", 1)
	live.requireCurrent()
	away.requireCurrent()
	tree, notice := o.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 100}), o.notice(1, "b")
	o.ship(notice, tree)
	o.set("b", tree.Root, nil, notice.Reference)
	root := o.edit("b", tree.Root, 500)
	live.awaitWhole()
	away.awaitWhole()
	away.stop()
	before := live.Status().BytesReceived
	o.edit("b", root, 1000)
	live.awaitWhole()
	floor := o.store.Head().Position
	o.steer(func(r *protocol.Route) { r.Rules.Floor = floor })
	collect(t, o.store, floor)

	// An empty relay passes its own copy on.
	relay := o.start("relay", status.Relay, o.address)
	fresh := o.start("fresh", status.Replica, relay.address)
	for _, n := range []*node{fresh, relay} {
		n.awaitWhole()
		require.Less(t, n.Status().BytesReceived, live.Status().BytesReceived*11/10)
		require.Less(t, n.diskBytes(), live.diskBytes()*0.955)
		n.requireCurrent()
	}

	// A resync brings only what is new.
	away.run(o.address)
	away.awaitWhole()
	require.Less(t, away.Status().BytesReceived, live.Status().BytesReceived-before)
	require.Less(t, away.diskBytes(), live.diskBytes()*1.04)
	away.requireCurrent()
}

func TestAnInterruptedCopyGoesOnAfterItsLastCommit(t *testing.T) {
	o := newOrigin(t)
	root := o.create("b", 40)
	for range 100 {
		commit := o.graph.Edit(root)
		tree := o.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 2000})
		root = commit.Root
		o.set("b", root, commit.Chunks)
		o.set(fmt.Sprint("t", o.store.Head().Position), tree.Root, tree.Chunks)
	}
	link, err := faultnet.Listen(o.address)
	require.NoError(t, err)
	defer link.Close()
	link.Set(faultnet.Conditions{BytesPerSecond: 1 << 20})
	n := o.start("fresh", status.Replica, link.Addr())
	all := o.store.Stats().Chunks
	eventually(t, func() bool { return n.store.Stats().Chunks > all/2 }, "half is there")
	n.stop()
	require.True(t, n.store.HasGap())

	n.run(o.address)
	n.awaitWhole()
	require.Less(t, n.Status().BytesReceived, uint64(100*20*2000*2/3))
	n.requireCurrent()
}

func TestACopyThatIsKilledInABigCommitKeepsTheCommitsBefore(t *testing.T) {
	o := newOrigin(t)
	const commits = 6
	var size uint64
	var parents []chunk.Addr
	for range commits {
		tree := o.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 40, LeafSize: 500})
		commit := chunktest.New(make([]byte, 64), append([]chunk.Addr{tree.Root}, parents...)...)
		require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: append(tree.Chunks, commit)}))
		o.set("b", commit.Addr, nil)
		parents, size = []chunk.Addr{commit.Addr}, size+packedSize(tree)
	}
	floor := o.store.Head().Position
	o.steer(func(r *protocol.Route) { r.Rules.Floor = floor })
	collect(t, o.store, floor)
	link, err := faultnet.Listen(o.address)
	require.NoError(t, err)
	defer link.Close()
	link.Set(faultnet.Conditions{BytesPerSecond: int64(size / commits * 2)})
	n := o.start("fresh", status.Replica, link.Addr())
	all := o.store.Stats().Chunks
	eventually(t, func() bool { return n.store.Stats().Chunks > all/2 }, "over half is there")
	received := n.Status().BytesReceived
	eventually(t, func() bool { return n.Status().BytesReceived > received+size/commits/4 }, "the next commit has begun")
	link.Set(faultnet.Conditions{BytesPerSecond: 1 << 10})
	n.stop()
	require.NoError(t, n.store.DropSavedStage(t.Context())) // as after a kill

	n.run(o.address)
	n.awaitWhole()
	require.Less(t, n.Status().BytesReceived, size*2/3)
	n.requireCurrent()
}
