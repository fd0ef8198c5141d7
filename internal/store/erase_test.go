package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
)

func (f *fixture) erase(floor reflog.Position) Collected {
	return f.mustCollect(CollectOptions{Floor: floor, Full: true, Erase: true, Hurry: true})
}

// requireErased accounts for each byte of each pack, so that no encoding can hide garbage: a pack is records end to end,
// each is the only one of a chunk that a root reaches, and so are its bases. No file has a pruned entry, and
// so its bundle, either.
func (f *fixture) requireErased() {
	t, view := f.t, f.View()
	defer view.Release()
	saved, roots := view.state.saved, f.origin.refsAt(f.Head().Position).targets()
	for _, r := range f.origin.records[saved.oldest():f.Head().Position] {
		if f.opts.KeepHistory {
			roots = slices.Concat(roots, r.Entry.OldTargets(), r.Entry.Targets())
		}
	}
	reached := map[chunk.Addr]bool{}
	for _, c := range f.origin.closure(t, roots...) {
		reached[c.Addr] = true
	}
	records := map[uint32][]index.Entry{}
	for _, run := range saved.Index {
		for _, entry := range gather(t, run.All()) {
			record, err := view.readEntry(entry, nil)
			require.NoError(t, err)
			for _, addr := range record.AppendBases([]chunk.Addr{entry.Addr}) {
				require.True(t, reached[addr], "a pack has a dead chunk, or tells of one")
			}
			records[entry.Pack] = append(records[entry.Pack], entry)
		}
	}
	names, err := f.dir.List()
	require.NoError(t, err)
	for _, name := range names {
		file, err := f.opts.FS.Open(filepath.Join(f.opts.Dir, name.String()))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		for _, r := range f.origin.records[:min(saved.oldestEvent(), saved.oldest())] {
			require.False(t, bytes.Contains(content, r.Entry.Bytes()), "%s has entry %d", name, r.Entry.Position)
		}
		if name.Kind == files.Pack {
			size := files.HeaderSize
			for _, entry := range records[name.ID] {
				size += int(entry.Length)
			}
			require.Equal(t, size, len(content), "%s has garbage", name)
		}
	}
}

func TestAFullPassErasesWhatWasDeleted(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		opts := testOptions(vfs.NewMem())
		opts.KeepHistory = isRelay
		f := newFixture(t, opts, defaultLimits())
		root := f.push("main", f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 8, LeafSize: 600}))
		draft := f.push("draft", f.origin.Edit(root))
		f.drop("draft")
		floor := f.Head().Position
		f.push("main", f.origin.Amend(root))

		require.NoError(t, f.Sync(t.Context()))
		reader := f.View()
		require.NotZero(t, f.erase(floor).FilesInUse)
		requireShows(t, reader, f.origin)
		reader.Release()
		require.False(t, f.has(draft))
		f.requireErased()

		before := f.state.Load().saved
		again := f.erase(floor)
		require.Zero(t, again.FilesInUse+again.FilesWithoutRoom)
		require.Equal(t, before.Packs, f.state.Load().saved.Packs, "a pack without garbage is not copied")
		require.Equal(t, before.Log, f.state.Load().saved.Log)
		f.reopen()
		require.Equal(t, floor, f.Oldest())
		f.requireSound()
	}
}

func TestAnErasureNeedsNoRoomForASecondCopy(t *testing.T) {
	limits := roomyLimits()
	limits.packBytes = 32 << 10
	f := newFixture(t, testOptions(disktest.Small(vfs.NewMem(), 1<<20)), limits)
	for i := 0; f.spareBytesAtLeast(64 << 10); i++ {
		f.push(fmt.Sprint(i), f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 2000}))
		f.push("draft", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 1, LeafSize: 100}))
		require.NoError(t, f.Sync(t.Context()))
	}
	f.drop("draft")
	require.Greater(t, f.Stats().DiskBytes, f.Room().Free)
	require.Zero(t, f.erase(f.Head().Position).FilesWithoutRoom)
	f.requireErased()
	f.requireSound()
}

func TestALostLeafKeepsOnlyItsOwnPackFromErasure(t *testing.T) {
	limits := roomyLimits()
	limits.packBytes = 32 << 10
	f := newFixture(t, testOptions(vfs.NewMem()), limits)
	var leaves []chunk.Addr
	for i := range 8 {
		tree := f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 2000})
		f.push(fmt.Sprint(i), tree)
		f.push("draft", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 1, LeafSize: 100}))
		require.NoError(t, f.Sync(t.Context()))
		leaves = append(leaves, tree.Chunks[0].Addr)
	}
	f.drop("draft")
	lost := f.entry(leaves[0])
	f.flipInRecord(t, lost.Pack, lost.Offset+100)
	f.reopen()
	require.Equal(t, 1, f.erase(f.Head().Position).FilesWithoutRoom)
	for _, p := range f.state.Load().saved.Packs {
		require.Equal(t, p.File.ID == lost.Pack, p.garbage() > 0)
	}
}

// sizedDisk is the real one, as if it had only so many bytes. It counts a file with several names once.
type sizedDisk struct {
	disk.FS
	root string
	size uint64
}

func (d sizedDisk) Space(string) (free, total uint64, _ error) {
	sizes := map[uint64]int64{}
	_ = filepath.Walk(d.root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			sizes[info.Sys().(*syscall.Stat_t).Ino] = info.Size()
		}
		return nil
	}) // a file that has gone meanwhile takes no room
	free = d.size
	for _, size := range sizes {
		free -= min(free, uint64(size))
	}
	return free, d.size, nil
}

// withGarbageInEachPack has a real disk of 1 MiB that is over half full.
func withGarbageInEachPack(t *testing.T) (_ *fixture, root string) {
	root, limits, opts := t.TempDir(), roomyLimits(), testOptions(vfs.NewMem())
	limits.packBytes = 32 << 10
	opts.FS, opts.Dir = sizedDisk{disk.System, root, 1 << 20}, filepath.Join(root, "data")
	f := newFixture(t, opts, limits)
	for i := 0; f.spareBytesAtLeast(360 << 10); i++ {
		f.push(fmt.Sprint(i), f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 2000}))
		f.push("draft", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 1, LeafSize: 100}))
		require.NoError(t, f.Sync(t.Context()))
	}
	f.drop("draft")
	require.NoError(t, f.Sync(t.Context()))
	return f, root
}

func TestAnErasureDoesNotFillTheDiskBesideWhatKeepsTheOldFiles(t *testing.T) {
	for name, keep := range map[string]func(f *fixture, root string) (release func()){
		"a reader": func(f *fixture, _ string) func() { return f.View().Release },
		"a backup": func(f *fixture, root string) func() {
			backup := filepath.Join(root, "backup")
			require.NoError(f.t, os.Mkdir(backup, 0o700))
			for _, p := range f.state.Load().saved.Packs {
				require.NoError(f.t, os.Link(filepath.Join(f.opts.Dir, p.File.String()), filepath.Join(backup, p.File.String())))
			}
			return func() { require.NoError(f.t, os.RemoveAll(backup)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, root := withGarbageInEachPack(t)
			release := keep(f, root)
			for range 4 {
				require.NotZero(t, f.erase(f.Head().Position).FilesWithoutRoom)
			}
			require.Greater(t, f.Room().Spare, int64(200<<10))
			release()
			require.Zero(t, f.erase(f.Head().Position).FilesWithoutRoom)
			f.requireErased()
		})
	}
}

func TestAnErasureThatCopiedNothingStillHeedsItsReader(t *testing.T) {
	f, root := withGarbageInEachPack(t)
	eraseBesideReader := func() (spare int64) {
		defer f.View().Release()
		require.NotZero(t, f.erase(f.Head().Position).FilesWithoutRoom)
		return f.Room().Spare
	}
	eraseBesideReader() // which joins the small packs
	require.NoError(t, os.WriteFile(filepath.Join(root, "other"), make([]byte, f.Room().Spare-f.space.tightBelow()), 0o600))
	require.Greater(t, eraseBesideReader(), f.space.tightBelow()-16<<10)
	require.Zero(t, f.erase(f.Head().Position).FilesWithoutRoom)
	f.requireErased()
}

// TestErasuresAgainstModel has them fail and lose power, among whole chunks, deltas and scripts.
func TestErasuresAgainstModel(t *testing.T) {
	for seed := range *modelSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.erases, m.scatters = true, seed%5 < 2
			if seed%5 == 2 {
				m.showsFirst, m.gaps, m.origin.mayLack, m.origin.namesLeaves = true, true, true, true
				m.start(vfs.NewCrashableMem(), m.opts.KeepHistory)
			}
			for range 250 {
				m.step()
			}
			m.finish()
			m.requireErased()
		})
	}
}
