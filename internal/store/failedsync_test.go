package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// spooledTree is large enough for a stage to write its spool back a few times.
var spooledTree = chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 8000}

// putSpooled goes on after a failed put, as the other cores that unpack a shipment do. It returns the chunks of those puts.
func (f *fixture) putSpooled(stage *Stage, chunks []chunk.Chunk) (failed []chunk.Chunk) {
	spool := f.NewSpool()
	defer spool.Close()
	for _, c := range chunks {
		packed, at := chunk.Pack(c.Data), spool.size
		record := binary.LittleEndian.AppendUint32(packed, packed.Checksum(c.Addr))
		require.NoError(f.t, spool.Append(record, true))
		if err := stage.PutSpooled(f.t.Context(), c, record, spool, at); err != nil {
			require.ErrorIs(f.t, err, syscall.EIO)
			failed = append(failed, c)
		}
	}
	return failed
}

// afterPowerLoss opens what the disk has of a directory.
func (f *fixture) afterPowerLoss(mem *vfs.MemFS, dir string) *fixture {
	after, opts := &fixture{t: f.t, origin: f.origin}, f.opts
	opts.FS, opts.Dir = disktest.Over(mem.CrashClone(vfs.CrashCloneCfg{})), dir
	after.open(opts, f.limits)
	f.t.Cleanup(func() { _ = after.Close() })
	return after
}

func (f *fixture) killAndRestart() {
	durable := f.Durable().Position
	require.NoError(f.t, f.release())
	f.open(f.opts, f.limits)
	require.GreaterOrEqual(f.t, f.Head().Position, durable)
}

func spoolingLimits() limits {
	limits := tinyLimits()
	limits.packBytes, limits.stageEntries = 4<<20, 1000
	return limits
}

func TestAStageIsNeitherSavedNorAdmittedAfterItsSpoolFailedToWriteBack(t *testing.T) {
	var isFailing bool
	f := newFixture(t, testOptions(disktest.PageCache(vfs.NewMem(), func(name string) (fails bool) {
		fails = isFailing && strings.HasSuffix(name, ".pack")
		isFailing = isFailing && !fails
		return fails
	})), spoolingLimits())
	tree, stage := f.origin.Tree(spooledTree), f.NewStage()
	defer stage.Close()
	isFailing = true
	failed := f.putSpooled(stage, tree.Chunks)
	require.NotEmpty(t, failed)
	for _, c := range failed {
		require.NoError(t, stage.PutChunk(t.Context(), c))
	}
	_, err := stage.Save(t.Context())
	require.ErrorIs(t, err, syscall.EIO)
	_, err = stage.Admit(t.Context(), []chunk.Addr{tree.Root})
	require.ErrorIs(t, err, syscall.EIO)
}

// A voter logs an entry once SyncAdmitted has succeeded, and the entry may rest on any chunk that is present.
func TestChunksThatAStartCouldNotWriteAgainAwaitSyncAdmitted(t *testing.T) {
	mem, isFailing := vfs.NewCrashableMem(), false
	f := newFixture(t, testOptions(disktest.PageCache(mem, func(name string) bool {
		return isFailing && strings.HasSuffix(name, ".log")
	})), defaultLimits())
	f.push("main", f.origin.Tree(smallTree))
	require.NoError(t, f.Sync(t.Context()))
	tree := f.origin.Tree(smallTree)
	_, err := stageOf(t, f.Store, tree.Chunks).Admit(t.Context(), []chunk.Addr{tree.Root})
	require.NoError(t, err)
	isFailing = true
	require.ErrorIs(t, f.SyncAdmitted(t.Context()), syscall.EIO)
	f.killAndRestart()
	require.True(t, f.has(tree.Root))
	isFailing = false
	require.NoError(t, f.SyncAdmitted(t.Context()))
	require.True(t, f.afterPowerLoss(mem, f.opts.Dir).has(tree.Root))
}

func TestASeedIsDurableAlthoughAnEarlierTryFailedToSyncItsName(t *testing.T) {
	mem, isFailing := vfs.NewCrashableMem(), false
	f := newFixture(t, testOptions(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing && op.Kind == errorfs.OpFileSync && op.Path == "/" {
			return syscall.EIO
		}
		return nil
	}))), tinyLimits())
	f.push("main", f.origin.Tree(smallTree))
	isFailing = true
	_, err := f.Seed(t.Context(), "/backup")
	require.ErrorIs(t, err, syscall.EIO)
	isFailing = false
	head, err := f.Seed(t.Context(), "/backup")
	require.NoError(t, err)
	require.Equal(t, head, f.afterPowerLoss(mem, "/backup").Head())
}

// Syncs and write-backs fail at random, and the process is killed now and then while the page cache lives on.
func TestNoFailedSyncIsTrustedLater(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, mem, isFlaky := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), false
			opts := testOptions(disktest.PageCache(mem, func(string) bool { return isFlaky && random.IntN(8) == 0 }))
			opts.KeepHistory = seed%2 == 0
			f := &flakyFixture{newFixture(t, opts, spoolingLimits())}
			isFlaky = true
			for step := range 60 {
				switch n := random.IntN(20); {
				case n < 6:
					f.tryPush(f.origin.Tree(smallTree))
				case n < 8:
					f.tryShipment()
				case n < 12:
					f.succeeds(f.Sync(t.Context()))
				case n < 13:
					_, err := f.Collect(t.Context(), CollectOptions{Floor: f.Head().Position, Full: true})
					f.succeeds(err)
				case n < 14:
					backup := fmt.Sprint("/backup", step)
					if head, err := f.Seed(t.Context(), backup); f.succeeds(err) {
						after := f.afterPowerLoss(mem, backup)
						require.Equal(t, head, after.Head())
						after.requireSound()
					}
				case n < 17:
					f.killAndRestart()
					f.forgetUnapplied()
				default:
					after := f.afterPowerLoss(mem, opts.Dir)
					require.GreaterOrEqual(t, after.Head().Position, f.Durable().Position)
					after.requireSound()
				}
			}
		})
	}
}

// flakyFixture is on a disk whose syncs may fail.
type flakyFixture struct{ *fixture }

func (f *flakyFixture) succeeds(err error) bool {
	if !errors.Is(err, syscall.EIO) {
		require.NoError(f.t, err)
	}
	return err == nil
}

// forgetUnapplied takes the origin back to the store's head.
func (f *flakyFixture) forgetUnapplied() {
	o, head := f.origin, f.Head().Position
	o.refs, o.heads, o.records = o.refsAt(head), o.heads[:head+1], o.records[:head]
}

func (f *flakyFixture) tryPush(commit chunktest.Commit) {
	record := f.origin.set(f.t, branch(fmt.Sprint("b", f.Head().Position%3)), commit.Root)
	f.succeeds(f.Apply(f.t.Context(), Batch{Record: record, Chunks: commit.Chunks}))
	f.forgetUnapplied()
}

// tryShipment spools a tree and saves its stage. Another stage then finishes from whatever was saved.
func (f *flakyFixture) tryShipment() {
	ctx, tree, first := f.t.Context(), f.origin.Tree(spooledTree), f.NewStage()
	f.putSpooled(first, tree.Chunks)
	_, err := first.Save(ctx)
	first.Close()
	if !f.succeeds(err) {
		return
	}
	_, lease, err := f.copySome(tree.Root, len(tree.Chunks)+1)
	if !f.succeeds(err) {
		f.succeeds(f.DropSavedStage(ctx))
		return
	}
	defer lease.Release()
	f.tryPush(chunktest.Commit{Root: tree.Root})
}

func TestNoManifestRestsOnANameWhoseSyncHasFailed(t *testing.T) {
	for seed := range uint64(20) {
		random, opts, isFailing := rand.New(rand.NewPCG(seed, 0)), testOptions(vfs.NewMem()), false
		filesystem := &disktest.Unjournalled{FS: opts.FS, Fails: func(string) bool { return isFailing && random.IntN(2) == 0 }}
		opts.FS = filesystem
		f := newFixture(t, opts, tinyLimits())
		requireNamed := func() {
			require.False(t, filesystem.Lacks(filepath.Join(opts.Dir, manifestName)), "seed %d", seed)
			for file := range f.state.Load().saved.files() {
				require.False(t, filesystem.Lacks(filepath.Join(opts.Dir, file.String())), "seed %d: %s", seed, file)
			}
		}
		// A stage's files are made long before the manifest that names them, so it is another's sync that fails.
		tree := f.origin.Tree(spooledTree)
		stage := stageOf(t, f.Store, tree.Chunks)
		isFailing = true
		_ = f.flusher.commit(t.Context(), func(*catalog) {})
		isFailing = false
		lease, err := stage.Admit(t.Context(), []chunk.Addr{tree.Root})
		require.NoError(t, err)
		f.push("main", chunktest.Commit{Root: tree.Root})
		lease.Release()
		require.NoError(t, f.flusher.checkpoint(t.Context()))
		requireNamed()

		isFailing = true
		_ = f.flusher.commit(t.Context(), func(*catalog) {})
		isFailing = false
		f.killAndRestart()
		requireNamed()
	}
}

// failingLog is a real disk on which the syncs of the log fail while that is set.
type failingLog struct {
	disk.FS
	isFailing *bool
}

type failingLogFile struct {
	disk.File
	isFailing *bool
}

func (l failingLog) Create(path string) (disk.File, error) {
	file, err := l.FS.Create(path)
	if strings.HasSuffix(path, ".log") {
		file = failingLogFile{file, l.isFailing}
	}
	return file, err
}

func (f failingLogFile) SyncData() error {
	if *f.isFailing {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func TestAFailedFlushLeavesNothingForAStartToRead(t *testing.T) {
	opts, isFailing := diskOptions(t), false
	opts.FS, opts.SyncInterval = failingLog{disk.System, &isFailing}, 0
	f := newFixture(t, opts, defaultLimits())
	root := f.push("main", f.origin.Tree(smallTree))
	require.NoError(t, f.Sync(t.Context()))
	isFailing = true
	f.push("main", f.origin.Edit(root))
	require.ErrorIs(t, f.Sync(t.Context()), syscall.EIO)
	last := f.state.Load().saved.Log[0]
	size, err := last.File.Size()
	require.NoError(t, err)
	require.Equal(t, last.Size, size)
}

func TestASeedLeavesOutTheUnreadableEndOfAFailedWrite(t *testing.T) {
	f := withBadSector(t, ".pack", 1<<20)
	pack := f.state.Load().saved.Packs[0]
	require.Less(t, pack.Size, int64(1<<20))
	file, err := f.opts.FS.OpenReadWrite(filepath.Join(f.opts.Dir, pack.File.String()))
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 2<<20), pack.Size)
	require.NoError(t, err)

	_, err = f.Seed(t.Context(), "/seed")
	require.NoError(t, err)
	seeded, err := f.opts.FS.Stat(filepath.Join("/seed", pack.File.String()))
	require.NoError(t, err)
	require.Equal(t, pack.Size, seeded.Size())
}

func TestAStartMakesDurableWhatWasJustCopiedIntoPlace(t *testing.T) {
	mem := vfs.NewCrashableMem()
	f := newFixture(t, testOptions(mem), tinyLimits())
	root := f.push("main", f.origin.Tree(smallTree))
	require.NoError(t, f.Close())
	moved := f.opts
	moved.Dir = "/moved"
	names, err := moved.FS.List(f.opts.Dir)
	require.NoError(t, errors.Join(err, moved.FS.MkdirAll(moved.Dir, 0o750)))
	for _, name := range names {
		from, err := moved.FS.Open(filepath.Join(f.opts.Dir, name))
		require.NoError(t, err)
		to, err := moved.FS.Create(filepath.Join(moved.Dir, name))
		require.NoError(t, err)
		_, err = io.Copy(to, from)
		require.NoError(t, err)
	}

	f.open(moved, f.limits)
	f.push("main", f.origin.Edit(root))
	require.NoError(t, f.Sync(t.Context()))
	after := f.afterPowerLoss(mem, moved.Dir)
	require.Equal(t, f.Head(), after.Head())
	after.requireSound()
}
