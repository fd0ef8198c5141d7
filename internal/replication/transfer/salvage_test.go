package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// behindBadLink returns another address of the pair's source.
func (p *pair) behindBadLink(t *testing.T, conditions faultnet.Conditions) string {
	link, err := faultnet.Listen(p.address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, link.Close()) })
	link.Set(conditions)
	return link.Addr()
}

func TestASalvageOfTheLogNamesASourceThatGaveNothingInItsTurn(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tip := p.graph.Tree(chunktest.Shape{LeafSize: 10})
	p.point(t, tip)
	p.resync(t, tip.Root)
	silent := p.behindBadLink(t, faultnet.Conditions{Blackhole: true})
	replica := newExchange(t, p.cluster.Node(t, "replica", status.Replica), p.to, chunktest.Format{})
	require.ErrorContains(t, replica.SalvageLog(t.Context(), []string{silent}, 0), silent)
	require.NoError(t, replica.SalvageLog(t.Context(), []string{silent, p.address}, 0), "another has given all")
	require.Zero(t, p.to.Oldest())
}

func TestASalvageTellsAChunkThatNoSourceHasFromOneThatASilentSourceMayHave(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	silent := p.behindBadLink(t, faultnet.Conditions{Blackhole: true})
	salvage := func(sources ...string) error {
		_, err := p.client.Salvage(t.Context(), sources, []chunk.Addr{{1}}, nil)
		require.True(t, chunk.IsMissing(err), "%v", err)
		return transfer.OutageBehind(err)
	}
	require.NoError(t, salvage(p.address))
	require.ErrorContains(t, salvage(p.address, silent), silent)
}
