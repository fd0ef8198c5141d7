package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/files"
)

var copiedTree = chunktest.Shape{Depth: 3, Fanout: 5, LeafSize: 400}

// copySome resumes a copy, takes at most limit chunks, and saves after every ten. It returns a lease once it has all.
func (f *fixture) copySome(root chunk.Addr, limit int) (taken int, _ *Lease, err error) {
	ctx := f.t.Context()
	stage, err := f.ResumeStage(ctx)
	if err != nil {
		return 0, nil, err
	}
	defer stage.Close()
	for taken < limit {
		lease, err := stage.Admit(ctx, []chunk.Addr{root})
		missing, isMissing := errors.AsType[*chunk.MissingError](err)
		if !isMissing {
			return taken, lease, err
		}
		fed, err := f.fill(stage, 1, 10, missing.Addrs...)
		taken += fed
		if errors.Is(err, errEnough) {
			_, err = stage.Save(ctx)
		}
		if err != nil {
			return taken, nil, err
		}
	}
	return taken, nil, nil
}

func (f *fixture) countPacks() (count int) {
	names, err := f.dir.List()
	require.NoError(f.t, err)
	for _, name := range names {
		if name.Kind == files.Pack {
			count++
		}
	}
	return count
}

func TestAResumedCopyTakesOnlyTheRest(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(copiedTree)
		for range 2 {
			_, _, err := f.copySome(tree.Root, 60)
			require.NoError(t, err)
			f.reopen()
			require.False(t, f.has(tree.Root))
			require.Zero(t, f.Stats().Chunks)
		}
		moved := f.origin.Edit(tree.Root)
		taken, lease, err := f.copySome(moved.Root, len(tree.Chunks))
		require.NoError(t, err)
		require.NotNil(t, lease)
		require.LessOrEqual(t, taken, len(tree.Chunks)+len(moved.Chunks)-120)

		f.reopen()
		require.Empty(t, f.partials())
		f.requireWhole(t, moved.Root)
		f.requireSound()
	})
}

func TestACopySurvivesAFaultAtAnyStep(t *testing.T) {
	for seed := range uint64(60) {
		random, disk := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem()
		f := newFixture(t, testOptions(disk), tinyLimits())
		root := f.origin.Tree(copiedTree).Root
		for range 4 {
			// One step fails, and the power goes then or a little later.
			var crashed *vfs.MemFS
			live, faultIn, crashIn := disk, 20+random.IntN(500), random.IntN(2)*random.IntN(60)
			crash := func() {
				crashed = live.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			}
			steps := make(chan int, 1)
			steps <- 0
			require.NoError(t, f.Close())
			f.open(testOptions(errorfs.Wrap(live, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
					return nil
				}
				step := <-steps
				defer func() { steps <- step + 1 }()
				if step == faultIn+crashIn && crashed == nil {
					crash()
				}
				if step == faultIn {
					return syscall.ENOSPC
				}
				return nil
			}))), f.limits)
			for range 2 {
				if _, _, err := f.copySome(root, 100); !errors.Is(err, syscall.ENOSPC) {
					require.NoError(t, err, "seed %d", seed)
				}
			}
			if crashed == nil {
				crash()
			}
			_ = f.Close()
			disk = crashed
			f.open(testOptions(disk), f.limits)
			f.requireSound()
		}
		_, lease, err := f.copySome(root, 1000)
		require.NoError(t, err, "seed %d", seed)
		require.NotNil(t, lease)
		f.mustCollect(CollectOptions{Full: true})
		f.requireWhole(t, root)
		f.requireSound()
	}
}

func TestASavedCopyIsNotSeededAndGoesOnceTheStoreMovesOn(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	_, _, err := f.copySome(f.origin.Tree(copiedTree).Root, 100)
	require.NoError(t, err)
	f.mustCollect(CollectOptions{Full: true})
	require.Greater(t, f.countPacks(), 2)

	options := f.opts
	options.Dir = "/seeded"
	_, err = f.Seed(t.Context(), options.Dir)
	require.NoError(t, err)
	require.Zero(t, newFixture(t, options, f.limits).countPacks())

	f.push("main", f.origin.Tree(smallTree))
	f.mustCollect(CollectOptions{})
	require.Equal(t, 1, f.countPacks())
}

func TestOnlyOneStageAtATimeHasTheSavedFiles(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	roots := []chunk.Addr{f.origin.Tree(smallTree).Root}
	stage, err := f.ResumeStage(t.Context())
	require.NoError(t, err)
	defer stage.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = f.ResumeStage(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	f.finish(t, stage, roots...)
	_, err = stage.Admit(t.Context(), roots)
	require.NoError(t, err)
	_, err = stage.Save(t.Context())
	require.ErrorContains(t, err, "only until it is admitted")
}

func TestACheckpointOutlastsACrashAndSharesItsFilesWithNobody(t *testing.T) {
	admit := func(t *testing.T, f *fixture, stage *Stage, root chunk.Addr) {
		f.finish(t, stage, root)
		_, err := stage.Admit(t.Context(), []chunk.Addr{root})
		require.NoError(t, err)
	}
	for name, c := range map[string]struct {
		then         func(t *testing.T, f *fixture, stage *Stage, root chunk.Addr)
		saved, whole bool
	}{
		"it goes on":     {func(*testing.T, *fixture, *Stage, chunk.Addr) {}, true, false},
		"it is admitted": {admit, false, true},
		"it is dropped": {func(t *testing.T, _ *fixture, stage *Stage, _ chunk.Addr) {
			require.NoError(t, stage.DropSaved(t.Context()))
		}, false, false},
		"a fill overtakes it": {func(t *testing.T, f *fixture, stage *Stage, root chunk.Addr) {
			fill, err := f.ResumeStage(t.Context())
			require.NoError(t, err)
			defer fill.Close()
			require.Zero(t, fill.inherited)
			_, err = stage.Save(t.Context())
			require.NoError(t, err)
			require.False(t, f.HasSavedStage())
			admit(t, f, stage, root)
		}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			f := newFixture(t, testOptions(disk), tinyLimits())
			tree, stage := f.origin.Tree(copiedTree), f.NewStage()
			defer stage.Close()
			for part := range slices.Chunk(tree.Chunks[:120], 60) {
				for _, c := range part {
					require.NoError(t, stage.PutChunk(t.Context(), c))
				}
				_, err := stage.Save(t.Context())
				require.NoError(t, err)
			}
			c.then(t, f, stage, tree.Root)

			crashed := newFixture(t, testOptions(disk.CrashClone(vfs.CrashCloneCfg{})), tinyLimits())
			crashed.origin = f.origin
			require.Equal(t, c.saved, crashed.HasSavedStage())
			require.Equal(t, c.whole, crashed.has(tree.Root))
			taken, _, err := crashed.copySome(tree.Root, 1+len(tree.Chunks))
			require.NoError(t, err)
			require.True(t, !c.saved || taken <= len(tree.Chunks)-120)
			crashed.requireWhole(t, tree.Root)
			crashed.requireSound()
		})
	}
}

func TestAFillTakesEverySavedStageThatIsDue(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	const early = 7
	var trees []chunktest.Commit
	for _, awaited := range []uint64{0, 0, early} {
		tree := f.origin.Tree(copiedTree)
		stage := stageOf(t, f.Store, tree.Chunks[:120])
		_, err := stage.SaveUntilDue(t.Context(), awaited)
		require.NoError(t, err)
		stage.Close()
		trees = append(trees, tree)
	}
	f.reopen()
	fill, err := f.ResumeStage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 240, fill.inherited)
	roots := []chunk.Addr{trees[0].Root, trees[1].Root}
	f.finish(t, fill, roots...)
	_, err = fill.Admit(t.Context(), roots)
	require.NoError(t, err)
	fill.Close()

	f.reopen()
	require.True(t, f.HasPartOf(early))
	require.False(t, f.HasSavedStage())
	f.ShipmentIsDue(early)
	taken, _, err := f.copySome(trees[2].Root, len(trees[2].Chunks))
	require.NoError(t, err)
	require.LessOrEqual(t, taken, len(trees[2].Chunks)-120)
	f.reopen()
	for _, tree := range trees {
		f.requireWhole(t, tree.Root)
	}
	f.requireSound()
}

func TestThePartialCopyOfAnEarlierReleaseIsRead(t *testing.T) {
	body := []byte(`{"Cluster":"test","Partial":{"From":3,"Packs":[{"File":"00000009.pack","Size":99}]}}`)
	c, err := parseManifest(fmt.Appendf(nil, "%s1\n%s\n%s\n", manifestTitle, body, checksumLine(body)))
	require.NoError(t, err)
	require.Equal(t, "test", c.Cluster)
	require.Len(t, c.Partials, 1)
	require.EqualValues(t, 9, c.Partials[0].Packs[0].File.ID)
}
