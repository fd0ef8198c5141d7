package primary

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// emptyCache counts how often it is asked.
type emptyCache struct{ asked atomic.Int64 }

func (c *emptyCache) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	c.asked.Add(1)
	return nil, chunk.Missing(addr)
}

func TestChunksThatFitInARecordAreNotPackedForEachRoundOfCatchingUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		leader, _ := r.roles()
		main := leader.create("main", small)
		edit := r.graph.Edit(main.state.Target)
		stage, move, cache := leader.stageOf(edit), moveOf(main, edit.Root), new(emptyCache)
		stage.(repo.Consulting).Consult(cache)
		require.NoError(t, stage.SendAhead(t.Context(), move))
		require.NotZero(t, cache.asked.Swap(0))
		require.NoError(t, stage.SendAhead(t.Context(), move))
		require.Zero(t, cache.asked.Load())
		_, err := leader.Submit(t.Context(), move, stage)
		require.NoError(t, err)
	})
}

func TestNoCommitWaitsForTheLeadersDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const stall = time.Second // which is too short for the leader to give way
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		r.agree(others[0].create("first", small))
		timeToCreate := func(name string, shape chunktest.Shape) time.Duration {
			began := time.Now()
			time.AfterFunc(stall, r.stall(leader))
			made := others[0].create(name, shape)
			took := time.Since(began)
			time.Sleep(2 * stall)
			r.agree(made)
			return took
		}
		require.Less(t, timeToCreate("small", small), stall/2)
		took := timeToCreate("big", chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000})
		require.Less(t, took, 2*stall)
		knownbug.Open(t, "big-commit-waits-for-leaders-disk", "waited for the disk", func(t require.TestingT) {
			require.Less(t, took, stall/2, "it waited for the disk")
		})
	})
}

// A big write that has caught up with its branch has a record with a patch and references.
func TestAWriteLandsWithALongPatchOnTopOfItsShipment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		main := leader.create("main", small)
		shipped := r.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000})
		staged := leader.stageOf(shipped)
		require.NoError(t, staged.SendAhead(t.Context(), moveOf(main, shipped.Root)))

		rest := r.graph.Tree(small)
		top := chunktest.New(nil, shipped.Root, rest.Root)
		for _, c := range append(rest.Chunks, top) {
			_, err := staged.Put(t.Context(), c.Data)
			require.NoError(t, err)
		}
		_, err := leader.Submit(t.Context(), moveOf(main, top.Addr), staged)
		require.NoError(t, err)
		require.Len(t, staged.(*stage).shipped, 1)
		main.state.Target = top.Addr
		r.agree(main)
	})
}
