package follower_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

var big = chunktest.Shape{Depth: 3, Fanout: 16, LeafSize: 2000}

func packedSize(commit chunktest.Commit) (size uint64) {
	for _, c := range commit.Chunks {
		size += uint64(len(chunk.Pack(c.Data)))
	}
	return size
}

func (o *origin) list(notices ...bundle.Notice) {
	o.steer(func(r *protocol.Route) { r.Announced = notices })
}

func TestBigCommitGoesAheadOfItsEntry(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	commit, notice := o.graph.Tree(big), o.notice(7, "import")
	o.ship(notice, commit)
	o.list(notice)
	eventually(t, func() bool { return len(o.reportOf("leaf").Prefetched) == 1 }, "the leaf stages it")
	collect(t, leaf.store, 0)

	before := leaf.Status().BytesReceived
	require.Less(t, before, packedSize(commit)*11/10, "it came once")
	o.set("import", commit.Root, nil, notice.Reference)
	leaf.requireCurrent()
	require.Less(t, leaf.Status().BytesReceived-before, uint64(100_000))
}

// stalling stops a stream half way, until resume is closed.
type stalling struct {
	bundle.Fresh
	at     chunk.Addr
	resume chan struct{}
}

func (s stalling) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	if addr == s.at {
		<-s.resume
	}
	return s.Fresh.GetPacked(addr)
}

func TestAShipmentPassesThroughARelayAndHoldsUpNoEntry(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	o.create("small", 1)
	leaf.requireCurrent()
	commit, notice := o.graph.Tree(big), o.notice(7, "import")
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: commit.Chunks}))
	shipment := o.exchange.Ship(notice)
	stream := bundletest.Commit(o.graph, o.update("import", commit.Root), commit.Chunks)
	defer shipment.Release()
	stall := stalling{stream.Fresh, commit.Chunks[len(commit.Chunks)/2].Addr, make(chan struct{})}
	stream.Fresh = stall
	packed := make(chan error)
	go func() { packed <- shipment.Pack(t.Context(), stream) }()
	o.list(notice)
	eventually(t, func() bool { return leaf.Status().BytesReceived > packedSize(commit)/4 },
		"the first parts reach the leaf")

	o.set("import", commit.Root, nil, notice.Reference)
	o.create("later", 3)
	leaf.requireShown()
	require.True(t, relay.store.HasGap() && leaf.store.HasGap())
	close(stall.resume)
	require.NoError(t, <-packed)
	leaf.requireCurrent()
}

func TestCatchingUpTakesTheShipmentsThatUpstreamHasKept(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	tree, notice := o.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 200, LeafSize: 10}), o.notice(1, "b")
	o.ship(notice, tree)
	o.set("b", tree.Root, nil, notice.Reference)
	leaf.requireCurrent()
	leaf.stop()
	var whole uint64
	for id := range uint64(20) {
		tree, notice = o.graph.Edit(tree.Root), o.notice(2+id, "b")
		o.ship(notice, tree)
		o.set("b", tree.Root, nil, notice.Reference)
		whole += packedSize(tree)
	}
	leaf.run(o.address)
	eventually(t, func() bool { return leaf.store.WholeAt() == o.store.Head().Position }, "the leaf catches up")
	require.Less(t, leaf.Status().BytesReceived, whole/4, "the edits came as deltas")
	leaf.requireCurrent()
}

func TestACommitWhoseShipmentIsGoneComesByHash(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	o.create("small", 1)
	commit := o.graph.Tree(big)
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: commit.Chunks}))
	o.set("import", commit.Root, nil, o.notice(7, "import").Reference)
	eventually(t, func() bool { return leaf.store.WholeAt() == 2 && relay.store.WholeAt() == 2 }, "both fill in")
	require.Less(t, relay.Status().BytesReceived, packedSize(commit)*5/4, "the relay shares its loads with the leaf's")
	leaf.requireCurrent()
}

func TestAnAnnouncedShipmentThatIsListedAgainIsReportedAgain(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	o.start("leaf", status.Replica, relay.address)
	var announced []bundle.Notice
	for id := range uint64(3) {
		announced = append(announced, o.notice(id, "b"))
		o.ship(announced[id], o.graph.Tree(small))
	}
	for _, listed := range [][]bundle.Notice{announced[:1], announced[1:2], announced} {
		o.list(listed...)
		eventually(t, func() bool {
			return slices.EqualFunc(o.reportOf("leaf").Prefetched, listed,
				func(id uint64, n bundle.Notice) bool { return id == n.ID })
		}, "the leaf reports all that is listed")
	}
}

func TestAnAnnouncedShipmentThatOneUpstreamLacksIsCopiedFromTheNext(t *testing.T) {
	o := newOrigin(t)
	lacking := newOriginIn(t, o.cluster, 2)
	commit, notice := o.graph.Tree(small), o.notice(7, "b")
	o.ship(notice, commit)
	o.list(notice)
	lacking.list(notice)
	leaf := o.start("leaf", status.Replica, lacking.address)
	eventually(t, func() bool { return lacking.reportOf("leaf").Counter > 2 }, "the leaf has tried")
	leaf.Reconfigure(settings(o.address))
	eventually(t, func() bool { return len(o.reportOf("leaf").Prefetched) == 1 }, "the leaf stages it")
	require.EqualValues(t, len(commit.Chunks), leaf.store.Stats().Chunks)
}
