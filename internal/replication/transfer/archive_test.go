package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAnArchiveGivesOnlyThePastThatLeadsToThisLog(t *testing.T) {
	const last = 5000 // more than is asked for at a time
	p, other := newPair(t), newPair(t)
	for _, history := range []*pair{p, other} {
		commits := []chunktest.Commit{history.graph.Tree(chunktest.Shape{}), history.graph.Tree(chunktest.Shape{})}
		for i := range last {
			history.point(t, commits[i%2])
		}
	}
	require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, func(reflog.Head) error { return nil }))
	read := func(address string, reached reflog.Position) (reflog.Position, error) {
		for entry, err := range p.client.Archive(address, 0).Entries(t.Context(), reached) {
			if err != nil {
				return reached, err
			}
			reached++
			require.Equal(t, reached, entry.Position)
		}
		return reached, nil
	}

	reached, err := read(p.address, 7)
	require.NoError(t, err)
	require.EqualValues(t, last, reached)
	_, err = read(serve(t, p.cluster.Node(t, "other", status.Relay), other.from), 7)
	require.ErrorIs(t, err, reflog.ErrFork)
}
