package transfer_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

func TestACopyEndsAlthoughBothSidesOfAMergeTakeSeveral(t *testing.T) {
	transfer.LimitVolumes(t, 100<<10)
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
	require.NoError(t, p.client.Snapshot(ctx, p.address, nil, func(reflog.Head) error { return nil }))
	p.requireWhole(t, history.Root)
	require.Less(t, p.client.Received(), uint64(2<<20), "one uncut copy takes 1.85 MiB, and no commit comes twice")
}

func TestACopyThatHasNoSourceYetDoesNotTurnIntoALoadByHash(t *testing.T) {
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 8, LeafSize: 500})
	cache := diskcache.New(t.TempDir(), 1<<30)
	defer cache.Close()
	for _, c := range tree.Chunks {
		if c.Addr == tree.Root {
			cache.Put(c.Addr, chunk.Pack(c.Data))
		}
	}
	x := transfer.New(transfer.Options{Credentials: p.credentials, Store: p.to, Format: chunktest.Format{}, Cache: cache})
	defer x.Close()
	_, err := x.Fill(t.Context(), []chunk.Addr{tree.Root})
	require.Error(t, err)
	require.False(t, transfer.IsOwnFault(err))
	require.False(t, p.to.HasSavedStage(), "the next fill would go on with that, and take no copy")
}
