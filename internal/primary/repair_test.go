package primary

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// restartDamaged starts a node again with every chunk damaged. Each repair asks for the voter's status, as the node's own asks
// for its route, and fails unless mayRepair agrees.
func (n *node) restartDamaged(mayRepair func() bool) {
	r := n.rig
	require.NoError(r, n.store.Sync(r.Context()))
	n.stop()
	n.spoilPacks()
	var running atomic.Pointer[Group]
	n.repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
		if g := running.Load(); g != nil {
			assert.Eventually(r, func() bool { return g.Status().Name != "" }, patience, poll, "a repair holds the voter's lock")
		}
		if !mayRepair() {
			return nil, errors.New("no source answers")
		}
		data, err := r.graph.Get(ctx, addr)
		return chunk.Pack(data), err
	}
	n.start()
	running.Store(n.Group)
}

func TestAVoterAnswersWhileItRepairsWhatAWriteBuildsOn(t *testing.T) {
	for _, role := range []string{"follower", "leader"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				damaged, writer, absent := r.nodes[0], r.nodes[1], r.nodes[2]
				main := writer.create("main", small)
				r.agree(main)
				var tries atomic.Int64
				damaged.restartDamaged(func() bool { return tries.Add(1) > 3 })
				r.awaitReady(r.nodes...)
				leader := map[string]*node{"follower": writer, "leader": damaged}[role]
				r.await("the lead to pass", func() bool { return leader.HandOver(t.Context(), leader.name) == nil })
				absent.stop()

				writer.edit(main, 1)
				require.Greater(t, tries.Load(), int64(3))
				r.agree(main)
			})
		})
	}
}
