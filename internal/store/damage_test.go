package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/files"
)

func flip(t *testing.T, fs vfs.FS, path string, offsets ...int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for _, offset := range offsets {
		var b [1]byte
		_, err = file.ReadAt(b[:], offset)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{^b[0]}, offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
}

// flipInRecord damages one byte of a pack.
func (f *fixture) flipInRecord(t *testing.T, pack, offset uint32) {
	path := filepath.Join(f.opts.Dir, f.state.Load().saved.pack(pack).File.String())
	flip(t, disktest.Under(f.opts.FS), path, int64(offset))
}

// TestFlippedByteIsNeverServed damages each file of a crashed store in turn. Packs and the index must heal.
// For the rest the store either says that it is damaged or is sound.
func TestFlippedByteIsNeverServed(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	opts := testOptions(disk)
	opts.KeepHistory = true
	source := newFixture(t, opts, tinyLimits())
	root := source.push("main", source.origin.Tree(smallTree))
	for i := range 21 {
		source.push(fmt.Sprint(i%15), source.origin.Edit(root))
		require.NoError(t, source.Sync(t.Context()))
	}
	// Damage within the very last flush cannot be told from a crash before it ended.
	require.NoError(t, source.Apply(t.Context(), Batch{Notes: positionNote(0)}))
	require.NoError(t, source.Sync(t.Context()))
	require.False(t, source.state.Load().isCheckpointed())
	opts.Repair = source.origin.repair

	names, err := disk.List(opts.Dir)
	require.NoError(t, err)
	outcomes := map[string]int{}
	for _, name := range names {
		path, kind := filepath.Join(opts.Dir, name), files.Kind(strings.TrimPrefix(filepath.Ext(name), "."))
		info, err := disk.Stat(path)
		require.NoError(t, err)
		for range min(40, info.Size()) {
			opts.FS = disktest.Over(disk.CrashClone(vfs.CrashCloneCfg{}))
			flip(t, disktest.Under(opts.FS), path, random.Int64N(info.Size()))
			outcome := openDamaged(t, opts, source)
			outcomes[string(kind)+" "+outcome]++
			require.False(t, outcome == "refused" && (kind == files.Pack || kind == files.Index), name)
		}
	}
	for _, expected := range []string{"pack healed", "index healed", "log refused", "refs refused", " refused"} {
		require.NotZero(t, outcomes[expected], expected)
	}
}

func openDamaged(t *testing.T, opts Options, source *fixture) (outcome string) {
	s, err := open(opts, tinyLimits())
	if err != nil {
		require.ErrorIs(t, err, ErrCorrupt)
		return "refused"
	}
	f := &fixture{Store: s, t: t, origin: source.origin}
	defer func() { require.NoError(t, f.Close()) }()
	require.Equal(t, source.Head(), f.Head())
	view := f.View()
	defer view.Release()
	for ref, want := range source.origin.refs {
		if state, err := view.Ref(ref); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Equal(t, want, state)
		}
	}
	_, err = f.Collect(t.Context(), CollectOptions{})
	_, verifyErr := f.Verify(t.Context(), nil)
	require.NoError(t, verifyErr)
	if f.Stats().Damage != nil {
		return "refused"
	}
	require.NoError(t, err)
	outcome = "harmless"
	if f.Stats().Repairs > 0 {
		outcome = "healed"
	}
	// The repair must last, with no upstream.
	f.opts.Repair = nil
	f.mustCollect(CollectOptions{})
	f.reopen()
	f.requireSound()
	require.Zero(t, f.Stats().Repairs)
	return outcome
}

// oldTree returns a store on the real disk with one tree, in one pack and one old run.
func oldTree(t *testing.T, shape chunktest.Shape) (*fixture, chunktest.Commit) {
	f := newFixture(t, diskOptions(t), defaultLimits())
	commit := f.origin.Tree(shape)
	f.push("main", commit)
	f.mustCollect(CollectOptions{})
	return f, commit
}

func (f *fixture) path(file *files.File) string { return filepath.Join(f.opts.Dir, file.String()) }

func TestRepairIsCheckedAndOutlastsCollection(t *testing.T) {
	f, commit := oldTree(t, smallTree)
	flip(t, vfs.Default, f.path(f.state.Load().saved.Packs[0].File), files.HeaderSize+5)
	view, damaged := f.View(), commit.Chunks[0]
	defer view.Release()

	_, err := view.Peek(damaged.Addr)
	require.ErrorIs(t, err, ErrCorrupt)
	f.opts.Repair = func(context.Context, chunk.Addr) (chunk.Packed, error) { return chunk.Pack([]byte("other")), nil }
	_, err = view.Get(t.Context(), damaged.Addr)
	require.ErrorContains(t, err, "wrong content")

	f.opts.Repair = f.origin.repair
	for range 2 {
		packed, err := view.GetPacked(t.Context(), damaged.Addr)
		require.NoError(t, err)
		require.Equal(t, chunk.Pack(damaged.Data), packed)
	}
	require.EqualValues(t, 1, f.Stats().Repairs)
	f.opts.Repair = nil
	f.mustCollect(CollectOptions{})
	f.mustCollect(CollectOptions{Full: true})
	f.requireSound()
}

func TestPassRemovesNothingIfItCannotRead(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, saved *catalog){
		"pack": func(f *fixture, saved *catalog) {
			flip(t, vfs.Default, f.path(saved.Packs[0].File), saved.Packs[0].Size-1)
		},
		"index and its parity": func(f *fixture, saved *catalog) {
			flip(t, vfs.Default, f.path(saved.Index[0].File), 600, saved.Index[0].Size()-4096+100)
		},
	} {
		f, commit := oldTree(t, smallTree)
		damage(f, f.state.Load().saved)
		_, err := f.Collect(t.Context(), CollectOptions{Full: true})
		require.ErrorIs(t, err, ErrCorrupt, name)
		require.EqualValues(t, len(commit.Chunks), f.Stats().Chunks)
	}
}

func TestLostPageOfIndexHealsFromParity(t *testing.T) {
	f, _ := oldTree(t, chunktest.Shape{Depth: 2, Fanout: 90, LeafSize: 16})
	file, err := os.OpenFile(f.path(f.state.Load().saved.Index[0].File), os.O_WRONLY, 0)
	require.NoError(t, err)
	for _, page := range []int64{3, 70} {
		_, err = file.WriteAt(make([]byte, 4096), page*4096)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	f.requireSound()
	require.EqualValues(t, 1, f.Stats().Repairs)
}

func TestAReadOnlyStoreIsWholeIfParityMendsItsIndex(t *testing.T) {
	f, _ := oldTree(t, chunktest.Shape{Depth: 2, Fanout: 90, LeafSize: 16})
	index := f.state.Load().saved.Index[0].File
	file, err := os.OpenFile(f.path(index), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 4096), 3*4096)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	f.opts.ReadOnly = true
	f.reopen()
	verified, err := f.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, verified.Problems)
	require.Equal(t, index.Name, f.state.Load().saved.Index[0].File.Name, "nothing is written")
}

func TestTruncatedMappingIsAnErrorAndNoCrash(t *testing.T) {
	f, commit := oldTree(t, smallTree)
	view := f.View()
	defer view.Release()
	require.NoError(t, os.Truncate(f.path(view.state.saved.Index[0].File), 0))
	require.NoError(t, os.Truncate(f.path(view.state.saved.Refs[0].File), 0))
	_, err := view.Has(commit.Root)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = view.Ref(branch("main"))
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, f.Stats().Damage, ErrCorrupt)
}

func TestDeadMendedChunkHoldsNothing(t *testing.T) {
	f := newFixture(t, diskOptions(t), defaultLimits())
	root := f.push("a", f.origin.Tree(smallTree))
	require.NoError(t, f.Sync(t.Context()))
	require.NoError(t, os.Truncate(f.path(f.state.Load().saved.Packs[0].File), 0))
	f.reopen()
	f.opts.Repair = f.origin.repair
	view := f.View()
	_, err := view.Get(t.Context(), root)
	require.NoError(t, err)
	view.Release()

	f.opts.Repair = nil
	f.drop("a")
	f.mustCollect(CollectOptions{})
	require.Zero(t, f.Stats().Chunks)
}

func TestChunkThatNobodyHasEndsInDamage(t *testing.T) {
	f, _ := oldTree(t, smallTree)
	require.NoError(t, os.Truncate(f.path(f.state.Load().saved.Packs[0].File), 0))
	failPasses := func(count int, answer error) {
		f.opts.Repair = func(context.Context, chunk.Addr) (chunk.Packed, error) { return nil, answer }
		for range count {
			require.NoError(t, f.Stats().Damage)
			_, err := f.Collect(t.Context(), CollectOptions{Full: true})
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
	failPasses(hopelessPasses-1, ErrNoCopy)
	failPasses(2*hopelessPasses, os.ErrDeadlineExceeded)
	failPasses(hopelessPasses, fmt.Errorf("asked everyone: %w", ErrNoCopy))
	require.ErrorIs(t, f.Stats().Damage, ErrCorrupt)
}

func TestVerifyReportsALostChunkOnlyIfItIsNeeded(t *testing.T) {
	for _, needed := range []bool{false, true} {
		f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
		tree := f.origin.Tree(smallTree)
		f.push("main", f.origin.Tree(smallTree))
		f.push("side", tree)
		if !needed {
			f.drop("side")
		}
		require.NoError(t, f.Sync(t.Context()))
		at := f.entry(tree.Chunks[0].Addr)
		f.flipInRecord(t, at.Pack, at.Offset+1)
		f.opts.Repair = func(context.Context, chunk.Addr) (chunk.Packed, error) { return nil, ErrNoCopy }
		verified, err := f.VerifyBackup(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, needed, len(verified.Problems) > 0, verified.Problems)
		require.Equal(t, needed, f.has(tree.Chunks[0].Addr), "a later write must not take damaged garbage for present")
		verified, err = f.Verify(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, needed, len(verified.Problems) > 0, verified.Problems)
	}
}

func TestAPackThatWasCutShortGoesOnceItsChunksAreRepaired(t *testing.T) {
	for _, byVerify := range []bool{false, true} {
		f, commit := oldTree(t, bigTree)
		cut := f.state.Load().saved.Packs[0]
		require.NoError(t, os.Truncate(f.path(cut.File), cut.Size-100))
		f.opts.Repair = f.origin.repair
		if !byVerify {
			view := f.View()
			_, err := view.Get(t.Context(), commit.Root)
			view.Release()
			require.NoError(t, err)
			f.collectAll()
			require.NoError(t, f.CheckLengths())
		}
		verified, err := f.Verify(t.Context(), nil)
		require.NoError(t, err)
		require.Empty(t, verified.Problems)
	}
}
