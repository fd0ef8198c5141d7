package follower_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

func keeping(names ...string) reflog.Selection {
	keeps := reflog.Selection{Partial: true}
	for _, name := range names {
		keeps.Patterns = append(keeps.Patterns, reflog.Pattern{Database: "db", Name: name})
	}
	return keeps
}

func TestANodeHoldsWhatItKeepsAndReadsTheRestThrough(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	require.NoError(t, relay.Keep(t.Context(), keeping()))
	require.NoError(t, leaf.Keep(t.Context(), keeping("release/*")))
	release := o.create("release/1", 3)
	other, notice := o.graph.Tree(big), o.notice(7, "bot")
	o.ship(notice, other)
	o.set("bot", other.Root, nil, notice.Reference)
	eventually(t, func() bool { return leaf.store.WholeAt() == 4 }, "the leaf has what it keeps")
	require.Less(t, relay.Status().BytesReceived, packedSize(other)/10)
	leaf.requireCurrent()
	require.Zero(t, relay.store.Stats().Chunks)
	require.ErrorIs(t, leaf.store.RequireAll(), store.ErrNotWhole)

	leaf.stop()
	leaf.run(relay.address)
	eventually(t, func() bool { return leaf.Status().State == status.Ready }, "the leaf is back, with an empty cache")
	relay.stop()
	view, err := leaf.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	_, err = chunktest.Walk(t.Context(), view, release)
	require.NoError(t, err)
	impatient, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = view.Get(impatient, other.Root)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestKeepCanChangeBothWays(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("a", 3)
	o.create("b", 3)
	leaf.requireCurrent()
	all := leaf.store.Stats().Chunks

	require.NoError(t, leaf.Keep(t.Context(), keeping("a")))
	leaf.requireCurrent()
	require.True(t, leaf.store.FullPassDue())
	collect(t, leaf.store, 0)
	require.Equal(t, all/2, leaf.store.Stats().Chunks)
	leaf.requireShown()

	require.NoError(t, leaf.Keep(t.Context(), reflog.Selection{}))
	leaf.requireCurrent()
	require.NoError(t, leaf.store.RequireAll())
	require.NoError(t, leaf.store.Sync(t.Context()))
	_, err := leaf.store.Collect(t.Context(), store.CollectOptions{})
	require.NoError(t, err)
	require.Equal(t, all, leaf.store.Stats().Chunks, "a routine pass keeps chunks that are younger than their refs")
}

func TestAViewThatReadsThroughHoldsTheFloor(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	require.NoError(t, leaf.Keep(t.Context(), keeping()))
	o.create("b", 2)
	eventually(t, func() bool { return leaf.store.WholeAt() == 2 && leaf.Status().State == status.Ready },
		"the leaf shows it")
	view, err := leaf.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	o.set("b", chunk.Addr{}, nil)
	eventually(t, func() bool { return o.reportOf("leaf").Status.Durable == 3 }, "the leaf has the delete on disk")
	require.EqualValues(t, 2, o.reportOf("leaf").Durable)
	view.Release()
	eventually(t, func() bool { return o.reportOf("leaf").Durable == 3 }, "the leaf lets go")
}
