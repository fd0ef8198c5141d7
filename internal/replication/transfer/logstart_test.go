package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// AS OF and undo take any time from a jump's own on to be after all that it skipped.
func TestAResyncIsNotDatedBeforeTheEntriesThatItSkips(t *testing.T) {
	p := newPair(t)
	resync := func() {
		require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, func(reflog.Head) error { return nil }))
	}
	shape := chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 50}
	p.point(t, p.graph.Tree(shape))
	resync()

	source, commit := p.from.View(), p.graph.Tree(shape)
	defer source.Release()
	byThePrimaries := time.Now().Add(time.Hour) // this node's clock is slow
	entry, err := reflog.Next(source.Head(), source, &reflog.Proposal{
		Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "c", Target: commit.Root}},
	}, byThePrimaries)
	require.NoError(t, err)
	require.NoError(t, p.from.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, Chunks: commit.Chunks}))
	resync()

	view := p.to.View()
	defer view.Release()
	require.Len(t, view.Jumps(), 1)
	require.WithinDuration(t, byThePrimaries, view.TimeAt(entry.Position), time.Millisecond)
}

func TestAResyncWhoseSenderKnowsNoTimeIsNotDatedByTheReceiversClock(t *testing.T) {
	for _, skipped := range []int{1, 3} {
		p, origin := newPair(t), newPair(t).from
		byThePrimaries := time.Now().Add(time.Hour) // this node's clock is slow
		write := func(stores ...*store.Store) {
			source, commit := origin.View(), p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 50})
			defer source.Release()
			byThePrimaries = byThePrimaries.Add(time.Minute)
			entry, err := reflog.Next(source.Head(), source, &reflog.Proposal{
				Database: "db", Scope: reflog.AnyDatabase,
				Updates: []reflog.Update{{Name: commit.Root.String(), Target: commit.Root}},
			}, byThePrimaries)
			require.NoError(t, err)
			for _, st := range stores {
				require.NoError(t, st.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, Chunks: commit.Chunks}))
			}
		}
		resync := func() {
			source := origin.View()
			defer source.Release()
			require.NoError(t, p.from.Replace(t.Context(), source.Head(), time.Time{}, source.All(), nil, nil))
			sender := p.from.View()
			defer sender.Release()
			sent := sender.TimeAt(sender.Head().Position)
			require.Zero(t, sent, "nor is the sender's own clock passed on")
			require.NoError(t, p.to.Replace(t.Context(), sender.Head(), sent, sender.All(), nil, nil))
		}
		check := func(when time.Time) error {
			view := p.to.View()
			defer view.Release()
			return repo.NewTimeline().Check(t.Context(), view, when)
		}
		write(origin)
		resync()
		write(origin, p.to)
		before, within := byThePrimaries.Add(-time.Second), byThePrimaries.Add(time.Second)
		for range skipped {
			write(origin)
		}
		resync()
		require.ErrorIs(t, check(within), repo.ErrUndated)
		require.ErrorIs(t, check(before), repo.ErrUndated, "a reader would take the jump for an earlier change")

		write(origin, p.to)
		require.ErrorIs(t, check(within), repo.ErrUndated)
		require.NoError(t, check(byThePrimaries.Add(time.Second)))
	}
}
