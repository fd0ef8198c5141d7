package bundle_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestEmptyChunksCountTowardsTheLimit(t *testing.T) {
	_, err := bundle.Unpack(t.Context(), format, nil, append([]byte{1}, bytes.Repeat([]byte{0, 1, 0}, 1<<20)...))
	require.ErrorContains(t, err, "over the limit")
}

func TestSmallDeltasCannotClaimManyLargeBases(t *testing.T) {
	graph := chunktest.NewGraph(1)
	old := graph.Tree(chunktest.Shape{LeafSize: 4 << 20})
	base := old.Chunks[0]
	var p reflog.Proposal
	var chunks []chunk.Chunk
	for i := range 20 {
		c := chunktest.New(fmt.Append(bytes.Clone(base.Data[len(base.Data)-1000:]), i))
		chunks = append(chunks, c)
		p.Updates = append(p.Updates, reflog.Update{
			Expect: reflog.State{Incarnation: 1, Target: base.Addr}, Target: c.Addr,
		})
	}

	delta := codec.AppendBytes(append([]byte{1}, base.Addr[:]...), chunk.Diff(base.Data, chunks[0].Data))
	_, err := bundle.Unpack(t.Context(), format, graph, append([]byte{1}, bytes.Repeat(delta, 20)...))
	require.ErrorContains(t, err, "over the limit")

	all, _, err := bundletest.Commit(graph, p.Updates, chunks).Pack(t.Context())
	require.NoError(t, err)
	contents, err := bundle.Unpack(t.Context(), format, graph, all)
	require.NoError(t, err)
	require.Equal(t, chunks, contents.Chunks)
}
