package follower_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestWhatReplacesACachedChunkIsFetchedUnasked(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	require.NoError(t, leaf.Keep(t.Context(), keeping()))
	ship := func(id uint64, name string) chunk.Addr {
		tree, notice := o.graph.Tree(big), o.notice(id, name)
		o.ship(notice, tree)
		o.set(name, tree.Root, nil, notice.Reference)
		eventually(t, func() bool {
			node := leaf.Status()
			return node.State == status.Ready && node.Position == o.store.Head().Position
		}, "the leaf shows it")
		return tree.Root
	}
	ship(1, "unread")
	first := ship(2, "read")
	view, err := leaf.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	_, err = view.Ref(reflog.Ref{Database: "db", Name: "read"})
	require.NoError(t, err)
	_, err = chunktest.Walk(t.Context(), view, first)
	require.NoError(t, err)
	warm := leaf.Status()

	ship(3, "unread")
	second := ship(4, "read")
	eventually(t, func() bool { return leaf.Status().CacheBytes > warm.CacheBytes*199/100 }, "the replacements come")
	_, err = chunktest.Walk(t.Context(), view, second)
	require.NoError(t, err)
	require.Less(t, leaf.Status().RemoteChunks, warm.RemoteChunks*102/100)
	require.Less(t, leaf.Status().CacheBytes, warm.CacheBytes*21/10, "nothing came for the branch that nobody reads")
}
