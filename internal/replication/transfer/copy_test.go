package transfer_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

func TestACopyBringsBothSidesOfAMergeOnce(t *testing.T) {
	p := newPair(t)
	var history chunktest.Commit
	commit := func(parents ...chunk.Addr) chunk.Addr {
		tree := p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 2000})
		c := chunktest.New(fmt.Appendf(nil, "%64d", len(history.Chunks)),
			append([]chunk.Addr{tree.Root}, parents...)...)
		history.Chunks = append(append(history.Chunks, tree.Chunks...), c)
		return c.Addr
	}
	left, right := commit(), commit()
	for range 40 {
		left, right = commit(left), commit(right)
	}
	history.Root = commit(left, right)
	p.point(t, history)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, p.client.Snapshot(ctx, p.address, nil, func(transfer.SnapshotHeader) error { return nil }))
	p.requireWhole(t, history.Root)
	require.Less(t, p.client.Received(), uint64(2<<20), "the history takes 1.85 MiB, and no commit comes twice")
}
