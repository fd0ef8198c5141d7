package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAnArchiveHoldsTheFloorBetweenItsTriesToFillAGap(t *testing.T) {
	o := newOrigin(t)
	archive := &node{origin: o, credentials: o.cluster.Node(t, "archive", status.Relay), store: openStoreAs(t, true, true)}
	archive.run(o.address)
	o.create("main", 1)
	archive.requireCurrent()
	unobtainable := o.graph.Tree(small).Root
	o.setLacking("import", unobtainable)
	o.set("import", chunk.Addr{}, nil)
	eventually(t, func() bool { return archive.store.Durable().Position == 3 }, "the archive has the entries")
	for _, name := range []string{"a", "b", "c"} {
		o.create(name, 1)
		eventually(t, func() bool { return o.reportOf("archive").Shown == o.store.Head().Mark }, "it reports again")
		require.LessOrEqual(t, int(o.reportOf("archive").Durable), 1)
	}

	// Once its hold has run out, it gives the commit up, and does not ask readers to try again.
	o.steer(func(route *protocol.Route) { route.Rules.Floor = 3 })
	eventually(t, func() bool { return o.reportOf("archive").Durable == 6 }, "it lets the floor go")
	view, err := archive.Read(t.Context(), repo.Need{History: true})
	require.NoError(t, err)
	defer view.Release()
	_, err = view.Get(t.Context(), unobtainable)
	require.ErrorIs(t, err, repo.ErrGivenUp)
	require.NotErrorIs(t, err, repo.ErrStale)
}

func TestAnArchiveDoesNotTakeASilentKeeperForOneThatHasNothing(t *testing.T) {
	o := newOrigin(t)
	writer := newOriginIn(t, o.cluster, 2)
	givenUp := o.graph.Tree(small).Root
	writer.setLacking("import", givenUp)
	writer.set("import", chunk.Addr{}, nil)
	records, err := writer.store.Records(0, 1<<20)
	require.NoError(t, err)
	loss := reflog.Loss{Targets: []chunk.Addr{givenUp}}
	records = append(records, store.Record{Entry: reflog.BeginEpoch(writer.store.Head(), reflog.NextEpoch(0, time.Now()), loss, time.Now())})
	archive := &node{origin: o, credentials: o.cluster.Node(t, "archive", status.Relay), store: openStoreAs(t, true, true)}
	for _, record := range records {
		require.NoError(t, archive.store.Apply(t.Context(), store.Batch{Record: record, MayLack: true}))
	}
	archive.run()

	require.NoError(t, archive.ReclaimFromSource(t.Context(), o.address), "it has answered")
	cut, err := faultnet.Listen(o.address)
	require.NoError(t, err)
	defer cut.Close()
	cut.Cut()
	require.Error(t, archive.ReclaimFromSource(t.Context(), cut.Addr()))
}

// setLacking points a branch at a commit that the origin cannot give.
func (o *origin) setLacking(name string, target chunk.Addr) {
	view := o.store.View()
	defer view.Release()
	p := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: o.update(name, target)}
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(o.t, err)
	require.NoError(o.t, o.store.Apply(o.t.Context(), store.Batch{Record: store.Record{Entry: o.signed(entry)}, MayLack: true}))
}
