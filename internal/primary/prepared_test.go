package primary

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

func TestAWriteThatIsLargerThanTheCacheIsKeptWhileItIsAlone(t *testing.T) {
	t.Parallel()
	large := &bundle.Contents{Chunks: []chunk.Chunk{{Data: make([]byte, maxUnpackedBytes+1)}}, Edits: make([]chunk.Edit, 1)}
	var ps preparedWrites
	first, second := &preparedWrite{users: 1}, &preparedWrite{users: 1}
	ps.cache(first, large)
	ps.cache(second, large)
	require.NotNil(t, first.contents)
	require.Nil(t, second.contents)
}

// Or else a run of short patches could fill a voter's disk between two looks at it.
func TestAWriteThatShowsBeforeItIsUnpackedIsChargedItsChunks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		main := leader.create("main", chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 4000})
		r.agree(main)
		commit := r.graph.Scatter(main.state.Target, main.state.Target)
		require.True(t, bundle.IsWorthOpening(leader.link(main, commit).Bundle))
		due := map[*node]int64{}
		for _, n := range r.nodes {
			r.await("the first write's charge", func() bool { return n.prepared.isEmpty() })
			due[n] = n.rooms.Allowance.Charged() + int64(store.Batch{Chunks: commit.Chunks}.Size())
		}
		require.NoError(t, leader.set(main, commit))
		for _, n := range r.nodes {
			r.await("the charge", func() bool { return n.rooms.Allowance.Charged() >= due[n] })
		}
	})
}

func TestWritesThatWaitAreNotAllKeptUnpacked(t *testing.T) {
	for _, chained := range []bool{false, true} {
		t.Run(fmt.Sprint("chained ", chained), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const leaf, writes = 200 << 10, 400
				r := newRig(t, 1, nil)
				n := r.nodes[0]
				main := n.create("main", chunktest.Shape{Depth: 1, Fanout: 1, LeafSize: leaf})
				w := n.link(main, r.graph.Scatter(main.state.Target))
				require.True(t, bundle.IsShort(w.Bundle), "a long patch is not unpacked ahead")
				w.Chained = chained
				data, kept := w.Encode(), 0
				for seq := range uint64(writes) {
					c := consensus.Command{ID: consensus.ID{Run: 2, Seq: seq}, Data: data}
					release, ok := n.prepared.secure(t.Context(), c)
					require.True(t, ok)
					defer release()
					p := n.prepared.find(c.ID)
					if chained {
						r.await("the unpacker", func() bool { return len(n.prepared.toUnpack) == 0 })
					}
					if n.prepared.forMachine(p).Contents != nil {
						kept += leaf
					}
				}
				require.Positive(t, kept)
				require.Less(t, kept, leaf*writes/2)

				n.edit(main, 2) // these find no room either
				for _, err := range n.chain(main, r.edits(main.state.Target, 3)) {
					require.NoError(t, err)
				}
				n.shows(main)
			})
		})
	}
}
