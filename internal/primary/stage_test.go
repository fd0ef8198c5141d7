package primary

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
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
}
