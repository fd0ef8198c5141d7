package primary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// middling is too much for a record, and short enough for a command.
var middling = chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 4096}

func TestAShortShipmentIsDurableThroughTheRaftLogAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	_, others := r.roles()
	main := others[0].create("main", small)
	edited := others[0].create("edited", middling)
	r.agree(main, edited)
	for _, n := range r.nodes {
		records, err := n.store.Records(1, 1<<20)
		require.NoError(t, err)
		contents, err := bundle.Unpack(t.Context(), chunktest.Format{}, r.graph, records[0].Bundle)
		require.NoError(t, err)
		require.Empty(t, contents.Chunks)
		require.Len(t, contents.Shipments, 1)
		require.Less(t, n.store.Durable().Position, edited.state.Incarnation, "the store was not flushed")
	}
	for _, n := range r.nodes {
		n.stop()
	}
	for _, n := range r.nodes {
		n.start()
	}
	r.agree(main, edited)
}

func TestBetweenRegionsAShortShipmentStaysOutOfTheRaftLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	raftBytes := func() (size int64) {
		leader.tell(func() { _, size = leader.core.Surplus(0) })
		return size
	}
	near := leader.create("near", middling)
	r.await("the command to be applied", func() bool { return raftBytes() > maxFarCarried })
	before := raftBytes()
	r.agree(near) // so the links have been dialled
	leader.links.mu.Lock()
	leader.links.roundTrips[others[0].name] = farVoter
	leader.links.mu.Unlock()
	far := leader.create("far", middling)
	r.agree(near, far)
	require.Less(t, raftBytes()-before, int64(maxRecordBundle))
}

func TestNoShipmentBeginsWhileAVoterRunsAnEarlierRelease(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	others[0].stop()
	r.await("its link to end", func() bool { return leader.links.isDown(others[0].name) })
	for _, shape := range []chunktest.Shape{middling, big} {
		commit := r.graph.Tree(shape)
		leader.rooms.note(others[0].name, room{Spare: 1 << 40, Ample: true})
		require.ErrorContains(t, leader.set(&branch{name: "refused"}, commit), "to be upgraded first")
	}
	r.agree(leader.create("main", small))
}
