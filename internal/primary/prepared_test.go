package primary

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestWritesThatWaitAreNotAllKeptUnpacked(t *testing.T) {
	for _, chained := range []bool{false, true} {
		t.Run(fmt.Sprint("chained ", chained), func(t *testing.T) {
			t.Parallel()
			const leaf, writes = 400 << 10, 200
			r := newRig(t, 1, nil)
			n := r.nodes[0]
			main := n.create("main", chunktest.Shape{Depth: 1, Fanout: 1, LeafSize: leaf})
			w := n.link(main, r.graph.Edit(main.state.Target))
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
	}
}
