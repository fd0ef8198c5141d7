package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func onEachRole(t *testing.T, test func(t *testing.T, opts Options)) {
	for _, keepHistory := range []bool{false, true} {
		t.Run(fmt.Sprint("history=", keepHistory), func(t *testing.T) {
			opts := testOptions(vfs.NewMem())
			opts.KeepHistory = keepHistory
			test(t, opts)
		})
	}
}

// roomyLimits send every tree through a stage on disk, into packs that could hold hundreds.
func roomyLimits() limits {
	l := defaultLimits()
	l.stageBytes, l.lentBytes, l.deadBytes, l.smallStore = 1, 0, 1, 0
	return l
}

// stageTree brings a new tree by way of a stage, and points a branch at it.
func (f *fixture) stageTree(name string, shape chunktest.Shape) chunk.Addr {
	tree := f.origin.Tree(shape)
	stage := stageOf(f.t, f.Store, tree.Chunks)
	defer stage.Close()
	lease, err := stage.Admit(f.t.Context(), []chunk.Addr{tree.Root})
	require.NoError(f.t, err)
	defer lease.Release()
	return f.push(name, chunktest.Commit{Root: tree.Root})
}

// collectAll is the pass that a node starts by itself, once the floor has reached the head.
func (f *fixture) collectAll() Collected {
	return f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: f.FullPassDue()})
}

func (f *fixture) packCount() int { return len(f.state.Load().saved.Packs) }

func TestPacksFollowTheDataAndNotTheStages(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), roomyLimits())
	for i := range 300 {
		f.stageTree(fmt.Sprint(i), smallTree)
		require.Less(t, f.packCount(), 30)
	}
	f.reopen()
	f.requireSound()
}

func TestADirectoryWithTooManyPacksStartsAndJoinsThem(t *testing.T) {
	opts, limits := testOptions(vfs.NewMem()), roomyLimits()
	// No pack counts as small, so none is joined.
	limits.packBytes = 4 << 10
	f := newFixture(t, opts, limits)
	for i := range 300 {
		f.stageTree(fmt.Sprint(i), smallTree)
	}
	require.GreaterOrEqual(t, f.packCount(), 300)
	require.NoError(t, f.Close())

	opts.FS, limits = disktest.Over(&fewDescriptors{FS: disktest.Under(opts.FS), most: 80}), roomyLimits()
	limits.openFiles = 40
	f.open(opts, limits)
	f.requireSound()
	var seeds []*Store
	for _, dir := range []string{"/seed-1", "/seed-2"} {
		seed, err := f.Clone(t.Context(), dir)
		require.NoError(t, err, "a seed is checked beside its store")
		_, err = seed.VerifyBackup(t.Context(), nil)
		require.NoError(t, err)
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		require.NoError(t, seed.Discard())
	}
	require.True(t, f.FullPassDue())
	f.collectAll()
	require.Less(t, f.packCount(), 30)
	require.False(t, f.FullPassDue())
	f.requireSound()
}

func TestASeedWithManyFilesOfLogOpensBesideItsStore(t *testing.T) {
	opts, limits := testOptions(&fewDescriptors{FS: vfs.NewMem(), most: 60}), roomyLimits()
	limits.openFiles = 80
	f := newFixture(t, opts, limits)
	tip := f.stageTree("main", smallTree)
	for range 100 { // each seed seals a file
		tip = f.push("main", f.origin.Edit(tip))
		seed, err := f.Clone(t.Context(), "/seed")
		require.NoError(t, err)
		_, err = seed.VerifyBackup(t.Context(), nil)
		require.NoError(t, errors.Join(err, seed.Discard()))
	}
}

// fewDescriptors refuses to have more than so many files open for reading.
type fewDescriptors struct {
	vfs.FS
	open atomic.Int32
	most int32
}

type countedFile struct {
	vfs.File
	open *atomic.Int32
}

func (fs *fewDescriptors) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if fs.open.Load() >= fs.most {
		return nil, syscall.EMFILE
	}
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	fs.open.Add(1)
	return countedFile{file, &fs.open}, nil
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

var (
	bigTree    = chunktest.Shape{Depth: 3, Fanout: 22, LeafSize: 200}
	importTree = chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 200}
)

func TestADeletedImportGoesWithoutAWalkOfAllData(t *testing.T) {
	onEachRole(t, func(t *testing.T, opts Options) {
		f := newFixture(t, opts, roomyLimits())
		f.stageTree("main", bigTree)
		f.collectAll()
		before := f.Stats()
		for round := range 12 {
			f.stageTree("import", importTree)
			f.collectAll()
			if round%2 == 0 {
				f.drop("import")
			} else {
				f.push("import", chunktest.Commit{Root: f.origin.refs[branch("main")].Target})
			}
			f.reopen()
			collected := f.collectAll()
			require.Less(t, collected.ChunksExamined, before.Chunks/20)
			require.Equal(t, before.Chunks, f.Stats().Chunks)
			require.InDelta(t, before.DiskBytes, f.Stats().DiskBytes, 4000)
		}
		f.requireSound()
	})
}

func TestSmallLossesDoNotStartAWalkOfAllData(t *testing.T) {
	onEachRole(t, func(t *testing.T, opts Options) {
		f := newFixture(t, opts, roomyLimits())
		root := f.stageTree("main", bigTree)
		// This branch comes first by name, and shares all the data.
		f.push("a-copy", chunktest.Commit{Root: root})
		all := f.collectAll().ChunksExamined
		f.drop("a-copy")
		for range 10 {
			root = f.push("main", f.origin.Amend(root))
			require.Less(t, f.collectAll().ChunksExamined, all/20)
		}
	})
}

func TestARenamedBranchIsCollectedWhenItsNewNameGoes(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), roomyLimits())
	f.stageTree("main", bigTree)
	f.collectAll()
	root := f.stageTree("old", importTree)
	f.collectAll()
	f.push("new", chunktest.Commit{Root: root})
	f.drop("old")
	require.Zero(t, f.collectAll().ChunksRemoved)
	require.Zero(t, f.collectAll().ChunksExamined)
	f.drop("new")
	f.collector.falseAlarm = falseAlarm{}
	require.False(t, f.collectAll().Full)
	require.False(t, f.has(root))
}

func TestASampleOfStakesIsRightForAnyLargeShare(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), stakes{2: 1 << 20}
	for range 10_000 {
		all[holder(random.Uint32())] = random.Int64N(2000)
	}
	sample := all.sample()
	require.LessOrEqual(t, len(sample), keptStakes+1)
	require.Equal(t, all[2], sample[2])
	require.InEpsilon(t, all.total(), sample.total(), 0.02)
	isOdd := func(h holder, _ int64) bool { return h%2 == 1 }
	maps.DeleteFunc(all, isOdd)
	maps.DeleteFunc(sample, isOdd)
	require.InEpsilon(t, all.total(), sample.total(), 0.3)
}

func TestCollectionMendsAFullDisk(t *testing.T) {
	shape := chunktest.Shape{Depth: 1, Fanout: 10, LeafSize: 4000}
	onEachRole(t, func(t *testing.T, opts Options) {
		limits := roomyLimits()
		limits.packBytes = 512 << 10
		opts.FS = disktest.Over(disktest.Small(disktest.Under(opts.FS), 8<<20))
		f := newFixture(t, opts, limits)
		count := 0
		for ; f.spareBytesAtLeast(60 << 10); count++ {
			f.stageTree(fmt.Sprint(count), shape)
		}
		big, stage := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000}), f.NewStage()
		var err error
		for i := 0; err == nil; i++ {
			err = stage.PutChunk(t.Context(), big.Chunks[i])
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NotEmpty(t, f.RoomWanted())
		stage.Close()

		// Every pack keeps half of its chunks, which is far more than the free space.
		for i := 0; i < count; i += 2 {
			f.drop(fmt.Sprint(i))
		}
		for range 5 {
			f.collectAll()
		}
		require.Less(t, f.Stats().DiskBytes, int64(9<<20)/2)
		f.stageTree("big", chunktest.Shape{Depth: 2, Fanout: 20, LeafSize: 4000})
		f.requireSound()
	})
}

func (f *fixture) spareBytesAtLeast(bytes int64) bool {
	spare, _ := f.space.spare()
	return spare >= bytes
}

func TestAFullRelayPrunesItsLogPastAGap(t *testing.T) {
	opts := testOptions(disktest.Small(vfs.NewMem(), 1<<20))
	opts.KeepHistory = true
	f := newFixture(t, opts, roomyLimits())
	dead := f.stageTree("dead", importTree)
	lacking := f.origin.Tree(smallTree).Root
	require.NoError(t, f.Apply(t.Context(), Batch{Record: f.origin.set(t, branch("new"), lacking), MayLack: true}))
	f.drop("dead")
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	require.True(t, f.has(dead))

	require.ErrorIs(t, f.space.claim(t.Context(), 2<<20), syscall.ENOSPC)
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	require.False(t, f.has(dead))
	gap, err := f.Gap(f.Head().Position)
	require.NoError(t, err)
	require.Equal(t, []chunk.Addr{lacking}, gap.Targets)
}
