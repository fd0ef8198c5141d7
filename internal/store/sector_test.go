package store

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

const sector = 4 << 10

// badSector is a disk on which one sector of one file cannot be read, once that is set.
type badSector struct {
	disk.FS
	path   atomic.Pointer[string]
	offset int64
}

type fileWithBadSector struct {
	disk.File
	on   *badSector
	path string
}

func (b *badSector) Open(path string) (disk.File, error) {
	file, err := b.FS.Open(path)
	return fileWithBadSector{file, b, path}, err
}

func (f fileWithBadSector) ReadAt(p []byte, offset int64) (int, error) {
	if bad := f.on.path.Load(); bad != nil && *bad == f.path &&
		offset < f.on.offset+sector && offset+int64(len(p)) > f.on.offset {
		n, _ := f.File.ReadAt(p[:max(0, f.on.offset-offset)], offset)
		return n, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// withBadSector returns a store that has just been opened with a bad sector in its first file of a kind.
func withBadSector(t *testing.T, extension string, offset int64) *fixture {
	opts := testOptions(vfs.NewMem())
	bad := &badSector{FS: opts.FS, offset: offset}
	opts.FS, opts.KeepHistory = bad, true
	f := newFixture(t, opts, defaultLimits())
	f.opts.Repair = f.origin.repair
	root := f.push("main", f.origin.Tree(chunktest.Shape{Depth: 3, Fanout: 20, LeafSize: 100}))
	for range 100 {
		root = f.push("main", f.origin.Edit(root))
	}
	require.NoError(t, f.Close())
	names, err := opts.FS.List(opts.Dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, extension) {
			bad.path.CompareAndSwap(nil, new(filepath.Join(opts.Dir, name)))
		}
	}
	f.open(f.opts, f.limits)
	return f
}

func TestAnUnreadableSectorOfTheIndexHealsFromParity(t *testing.T) {
	f := withBadSector(t, ".index", 2*sector)
	f.requireSound()
	require.NotZero(t, f.Stats().Repairs)
}

func TestAFaultInTheMappedIndexEndsNothing(t *testing.T) {
	f := newFixture(t, diskOptions(t), defaultLimits())
	f.push("main", f.origin.Tree(chunktest.Shape{Depth: 3, Fanout: 20, LeafSize: 100}))
	spoil := func() {
		f.reopen()
		page := os.Getpagesize()
		require.NoError(t, unix.Mprotect(f.state.Load().saved.Index[0].File.Mapped()[page:2*page], unix.PROT_NONE))
	}
	spoil()
	f.requireSound()
	spoil()
	require.Zero(t, f.mustCollect(CollectOptions{Full: true}).ChunksRemoved)
	f.requireSound()
}

func TestAnUnreadableSectorOfTheLogIsDamage(t *testing.T) {
	f := withBadSector(t, ".log", sector)
	_, err := f.Collect(t.Context(), CollectOptions{Floor: f.Head().Position})
	require.ErrorIs(t, err, ErrCorrupt)
	require.Error(t, f.Stats().Damage)
}

func TestAnUnreadableSectorOfAPackIsDamageToItsChunks(t *testing.T) {
	f := withBadSector(t, ".pack", sector)
	view, failures := f.View(), 0
	defer view.Release()
	for _, c := range f.origin.closure(t, f.origin.refs.targets()...) {
		if _, err := view.Peek(c.Addr); err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "which is what makes a relay mend it for its caller")
			failures++
		}
	}
	require.Positive(t, failures)
	f.requireSound()
}

func TestDamagedGarbageIsNoLossWithNobodyToAsk(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	f.push("main", f.origin.Tree(smallTree))
	garbage := f.push("gone", f.origin.Tree(smallTree))
	f.drop("gone")
	f.reopen()
	entry, _, err := f.state.Load().locate(garbage, true)
	require.NoError(t, err)
	f.flipInRecord(t, entry.Pack, entry.Offset)
	f.requireSound()
}

func TestMuchDamagedGarbageIsNoLossEither(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	f.push("gone", f.origin.Tree(chunktest.Shape{Depth: 3, Fanout: 80, LeafSize: 20}))
	f.drop("gone")
	f.reopen()
	require.Greater(t, f.Stats().Chunks, uint64(manyAddrs))
	for _, pack := range f.state.Load().saved.Packs {
		file, err := f.opts.FS.OpenReadWrite(filepath.Join(f.opts.Dir, pack.File.String()))
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, pack.Size), 0)
		require.NoError(t, err)
	}
	f.push("main", f.origin.Tree(smallTree))
	f.requireSound()
}
