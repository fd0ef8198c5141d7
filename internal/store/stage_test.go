package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func inMemoryAndOnDisk(t *testing.T, test func(t *testing.T, f *fixture)) {
	for name, limits := range map[string]limits{"in memory": defaultLimits(), "on disk": tinyLimits()} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, testOptions(vfs.NewMem()), limits)) })
	}
}

func TestStageIsNotPresentUntilAdmitted(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		ctx, stored := t.Context(), f.push("a", f.origin.Tree(smallTree))
		first, second := f.origin.Tree(smallTree), f.origin.Tree(smallTree)
		stage := stageOf(t, f.Store, append(second.Chunks, first.Chunks[1:]...))
		_, err := stage.Admit(ctx, []chunk.Addr{first.Root})
		requireMissing(t, err, first.Chunks[0].Addr)
		require.False(t, f.has(first.Root))

		_, err = stage.Put(ctx, first.Chunks[0].Data)
		require.NoError(t, err)
		_, err = chunktest.Walk(ctx, stage, first.Root, stored)
		require.NoError(t, err)
		held, err := stage.Holds(stored)
		require.NoError(t, err)
		require.False(t, held)

		lease, err := stage.Admit(ctx, []chunk.Addr{first.Root})
		require.NoError(t, err)
		require.False(t, f.has(second.Root))
		f.mustCollect(CollectOptions{Full: true})
		require.True(t, f.has(first.Root))
		lease.Release()
		f.mustCollect(CollectOptions{Full: true})
		require.False(t, f.has(first.Root))

		_, err = stage.Admit(ctx, []chunk.Addr{first.Root, second.Root})
		require.NoError(t, err)
		stage.Close()
		f.push("a", chunktest.Commit{Root: second.Root})
		f.reopen()
		f.requireSound()
	})
}

func TestAMarkerMeetsEachStagedChunkOnce(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		f.limits.stageEntries = manyMarked / 4
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 140, LeafSize: 20})
		require.Greater(t, len(tree.Chunks), manyMarked)
		marker := stageOf(t, f.Store, tree.Chunks).NewMarker()
		defer marker.Release()
		for _, want := range []bool{true, false} {
			for _, c := range tree.Chunks {
				fresh, _, err := marker.Mark(t.Context(), c.Addr)
				require.NoError(t, err)
				require.Equal(t, want, fresh)
			}
		}
		fresh, _, err := marker.Mark(t.Context(), chunktest.New([]byte("not staged")).Addr)
		require.NoError(t, err)
		require.False(t, fresh)
	})
}

func TestAdmitNoticesWhatWasCollectedSinceThePuts(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		gone, tree := f.push("a", f.origin.Tree(smallTree)), f.origin.Tree(smallTree)
		top := chunktest.New(nil, gone, tree.Root)
		stage := stageOf(t, f.Store, append(tree.Chunks, top))
		f.drop("a")
		f.mustCollect(CollectOptions{})
		_, err := stage.Admit(t.Context(), []chunk.Addr{top.Addr})
		requireMissing(t, err, gone)
	})
}

func TestConcurrentPutsAndNoFilesLeft(t *testing.T) {
	f := newFixture(t, diskOptions(t), tinyLimits())
	commit := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 300})
	stage := f.NewStage()
	var putters errgroup.Group
	for range 4 {
		putters.Go(func() error {
			for _, c := range commit.Chunks {
				if err := stage.PutChunk(t.Context(), c); err != nil {
					return err
				}
			}
			_, err := chunktest.Walk(t.Context(), stage, commit.Root)
			return err
		})
	}
	require.NoError(t, putters.Wait())
	stage.Close()
	names, err := f.dir.List()
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestSyncAdmittedFlushesOnlyForAStage(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	edit := f.origin.Edit(f.push("a", f.origin.Tree(smallTree)))
	require.NoError(t, f.SyncAdmitted(t.Context()))
	require.Zero(t, f.Durable().Position)

	_, err := stageOf(t, f.Store, edit.Chunks).Admit(t.Context(), []chunk.Addr{edit.Root})
	require.NoError(t, err)
	require.NoError(t, f.SyncAdmitted(t.Context()))
	require.Empty(t, f.state.Load().waiting)
}

func TestStagesShareTheMemoryThatTheyBorrow(t *testing.T) {
	limits := defaultLimits()
	limits.stageBytes, limits.lentBytes = 50_000, 100_000
	f := newFixture(t, testOptions(vfs.NewMem()), limits)
	shape := chunktest.Shape{Depth: 1, Fanout: 120, LeafSize: 1000}
	first, second := f.NewStage(), f.NewStage()
	for _, stage := range []*Stage{first, second} {
		for _, c := range f.origin.Tree(shape).Chunks {
			require.NoError(t, stage.PutChunk(t.Context(), c))
		}
	}
	require.False(t, first.spilled.Load())
	require.True(t, second.spilled.Load())
	first.Close()
	second.Close()
	require.Zero(t, f.lent.Load())
}
