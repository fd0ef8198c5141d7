package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestEveryMomentButThoseWhoseChunksWereForgoneCanBeSeeded(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory, opts.Archives = true, func() bool { return true }
	f := newFixture(t, opts, tinyLimits())
	f.origin.mayLack = true
	fresh := func() chunktest.Commit { return f.origin.Tree(chunktest.Shape{}) }
	const whole, forgone, last = 30, 38, 40
	for i := range whole {
		if name := fmt.Sprint("b", i%4); i%7 == 6 {
			f.drop(name)
		} else {
			f.push(name, fresh())
		}
		require.NoError(t, f.Sync(t.Context()))
	}
	for range last - whole {
		record := f.origin.set(t, branch("b0"), fresh().Root)
		require.NoError(t, f.Apply(t.Context(), Batch{Record: record, MayLack: true}))
	}
	gap, err := f.Gap(forgone)
	require.NoError(t, err)
	stage := stageOf(t, f.Store, f.origin.closure(t, gap.Targets...))
	lease, err := stage.Admit(t.Context(), gap.Targets)
	require.NoError(t, err)
	require.NoError(t, f.CloseGap(gap))
	lease.Release()
	stage.Close()
	f.mustCollect(CollectOptions{Full: true})
	f.reopen()
	f.requireSound()
	require.EqualValues(t, forgone, f.Oldest())

	view := f.View()
	defer view.Release()
	require.Len(t, gather(t, view.Events(0)), last)
	for position := reflog.Position(1); position <= last; position++ {
		opts.Dir = fmt.Sprint("/seed", position)
		head, err := view.SeedAt(t.Context(), opts.Dir, position)
		if position > whole && position < forgone {
			require.True(t, chunk.IsMissing(err), "%d: %v", position, err)
			continue
		}
		require.NoError(t, err, position)
		require.Equal(t, f.origin.heads[position].Mark, head.Mark)
		seeded := &fixture{t: t, origin: f.origin}
		seeded.open(opts, tinyLimits())
		require.Equal(t, f.origin.refsAt(position).sorted(), gather(t, seeded.state.Load().refs.From(reflog.Ref{})))
		verified, err := seeded.Verify(t.Context(), nil)
		require.NoError(t, err)
		require.Empty(t, verified.Problems)
		require.False(t, verified.Partial)
		require.True(t, seeded.IsSeed())
		require.NoError(t, seeded.Close())
	}
}
