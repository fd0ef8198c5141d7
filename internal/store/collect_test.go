package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestRoutinePassLeavesOldChunksToTheFullPass(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	old := f.push("old", f.origin.Tree(smallTree))
	f.mustCollect(CollectOptions{})
	require.False(t, f.FullPassDue())
	young := f.origin.Edit(old)
	f.push("young", young)
	f.drop("young")
	f.drop("old")

	planned, done := f.mustCollect(CollectOptions{DryRun: true}), f.mustCollect(CollectOptions{})
	require.EqualValues(t, len(young.Chunks), done.ChunksExamined)
	require.Equal(t, done.ChunksExamined, done.ChunksRemoved)
	planned.DryRun, planned.Duration = false, done.Duration
	require.Equal(t, planned, done)
	require.True(t, f.has(old))

	require.True(t, f.FullPassDue())
	f.mustCollect(CollectOptions{Floor: 99, Full: true})
	require.False(t, f.FullPassDue())
	require.Zero(t, f.Stats().Chunks)
	require.Less(t, f.Stats().DiskBytes, int64(100))
}

func TestLogHoldsOldTargetsUntilTheFloorPasses(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory = true
	f := newFixture(t, opts, defaultLimits())
	root := f.push("a", f.origin.Tree(smallTree))
	f.drop("a")
	f.mustCollect(CollectOptions{Floor: 1, Full: true})
	require.True(t, f.has(root))
	require.False(t, f.FullPassDue())

	planned := f.mustCollect(CollectOptions{Floor: 2, Full: true, DryRun: true})
	require.Equal(t, f.Stats().Chunks, planned.ChunksRemoved)
	require.EqualValues(t, 1, f.Oldest())
	changed := f.Changed()
	before := f.View()
	dropped := before.eventAt(2)
	before.Release()
	require.EqualValues(t, 1, f.mustCollect(CollectOptions{Floor: 2}).EntriesPruned)
	require.Equal(t, prunedEvent{2, dropped.Time}, f.state.Load().saved.LastPruned)
	require.True(t, isClosed(changed))
	require.True(t, f.FullPassDue())
	f.mustCollect(CollectOptions{Floor: 2, Full: true})
	require.False(t, f.has(root))
}

func TestPackIsRewrittenOnlyWhenAQuarterIsGarbage(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	for i := range 5 {
		f.push(fmt.Sprint(i), f.origin.Tree(smallTree))
	}
	packAfterDropping := func(names ...string) packFile {
		for _, name := range names {
			f.drop(name)
		}
		f.mustCollect(CollectOptions{Full: true})
		require.Len(t, f.state.Load().saved.Packs, 1)
		return f.state.Load().saved.Packs[0]
	}
	whole := packAfterDropping()
	require.Equal(t, whole.File, packAfterDropping("0").File)
	require.Less(t, packAfterDropping("1").Size, whole.Size*2/3)
	f.requireSound()
}

func TestSeedSharesFilesAndKeepsSharingThem(t *testing.T) {
	source := newFixture(t, diskOptions(t), tinyLimits())
	root := source.push("main", source.origin.Tree(chunktest.Shape{Depth: 3, Fanout: 6, LeafSize: 200}))
	for i := range 30 {
		source.push(fmt.Sprint(i), source.origin.Edit(root))
	}
	opts := diskOptions(t)
	head, err := source.Seed(t.Context(), opts.Dir)
	require.NoError(t, err)
	require.Equal(t, source.Head(), head)
	_, err = source.Seed(t.Context(), opts.Dir)
	require.ErrorContains(t, err, "already has")

	// The source goes on, and must not append to what it shares.
	shared := map[string]os.FileInfo{}
	for _, pattern := range []string{"*.pack", "*.index"} {
		paths, err := filepath.Glob(filepath.Join(opts.Dir, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			shared[path], err = os.Stat(path)
			require.NoError(t, err)
		}
	}
	require.NoError(t, source.Apply(t.Context(), Batch{Chunks: source.origin.Tree(smallTree).Chunks}))
	require.NoError(t, source.Close())

	seeded := &fixture{t: t, origin: source.origin}
	opts.KeepHistory = true
	seeded.open(opts, tinyLimits())
	defer func() { require.NoError(t, seeded.Close()) }()
	require.Equal(t, head.Position, seeded.Oldest(), "a log whose chunks were not kept is of no use to followers")
	for i := range 60 {
		seeded.push(fmt.Sprint(i), seeded.origin.Amend(root))
		seeded.mustCollect(CollectOptions{Floor: seeded.Head().Position})
	}
	seeded.requireSound()
	for path, before := range shared {
		after, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, before.Size(), after.Size())
		original, err := os.Stat(filepath.Join(source.opts.Dir, filepath.Base(path)))
		if filepath.Ext(path) == ".pack" {
			require.NoError(t, err)
			require.True(t, os.SameFile(original, after))
		}
	}
}

// TestEverythingAtOnce has writers bring dead commits back while passes run back to back, and readers walk all that
// they see.
func TestEverythingAtOnce(t *testing.T) {
	for _, keepHistory := range []bool{false, true} {
		opts := testOptions(vfs.NewMem())
		opts.KeepHistory, opts.SyncInterval = keepHistory, time.Millisecond
		m := &model{fixture: newFixture(t, opts, tinyLimits()), random: rand.New(rand.NewPCG(1, 1))}
		m.roots = []chunk.Addr{m.origin.Tree(smallTree).Root}
		ctx, stop := context.WithCancel(t.Context())
		var others errgroup.Group
		repeat := func(work func(round int) error) {
			others.Go(func() error {
				for round := 0; ctx.Err() == nil; round++ {
					if err := work(round); err != nil {
						return err
					}
				}
				return nil
			})
		}
		repeat(func(round int) error {
			_, err := m.Collect(t.Context(), CollectOptions{Floor: max(m.Head().Position, 3) - 3, Full: round%3 == 0})
			return err
		})
		repeat(func(int) error { return readEverything(t.Context(), m.Store) })
		repeat(func(int) error {
			verified, err := m.Verify(t.Context(), nil)
			if len(verified.Problems) > 0 {
				return errors.New(verified.Problems[0])
			}
			return err
		})
		for i := range 1500 {
			m.applyNext()
			if i%100 == 0 {
				m.resync()
			}
		}
		stop()
		require.NoError(t, others.Wait())
		m.reopen()
		m.check()
	}
}

func readEverything(ctx context.Context, s *Store) error {
	view := s.View()
	defer view.Release()
	var digest reflog.Digest
	for ref, err := range view.All() {
		if err == nil {
			_, err = chunktest.Walk(ctx, view, ref.Target)
		}
		if err != nil {
			return err
		}
		digest = digest.Add(ref.Ref, ref.State)
	}
	if digest != view.Head().Digest {
		return reflog.ErrMismatch
	}
	return nil
}

func TestAPassThatWaitsForALongWriterLetsNothingPileUp(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	root := f.push("main", f.origin.Tree(smallTree))
	p := &pass{store: f.Store, result: &Collected{}}
	defer p.end()
	require.NoError(t, p.begin(t.Context()))
	require.NoError(t, p.markRoots(t.Context()))

	done, hidden := f.barrier.holdOffSweeps(), make(chan error, 1)
	go func() { hidden <- p.markShadedAndHide(t.Context()) }()
	for range 3 {
		root = f.push("main", f.origin.Edit(root))
		require.Eventually(t, func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			return len(f.barrier.shaded) == 0
		}, 10*time.Second, time.Millisecond)
	}
	require.Empty(t, hidden)
	done()
	require.NoError(t, <-hidden)
	require.NoError(t, p.sweep(t.Context()))
	f.requireSound()
}

func TestLookingAtADirectoryLeavesItsHistoryAsItIs(t *testing.T) {
	for _, kept := range []bool{false, true} {
		options := testOptions(vfs.NewMem())
		options.KeepHistory = kept
		f := newFixture(t, options, tinyLimits())
		f.push("main", f.origin.Tree(smallTree))
		require.NoError(t, f.Close())

		options.KeepHistory, options.HistoryAsFound = !kept, true
		f.open(options, f.limits)
		require.NoError(t, f.flusher.commit(t.Context(), func(*catalog) {}))
		require.Zero(t, f.Oldest())
		require.Equal(t, kept, f.state.Load().saved.History)
	}
}
