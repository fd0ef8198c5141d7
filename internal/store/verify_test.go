package store

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

var bushyTree = chunktest.Shape{Depth: 3, Fanout: 20, LeafSize: 100}

// packReads counts the reads of the packs that are opened on it.
type packReads struct {
	disk.FS
	count atomic.Uint64
}

type countedPack struct {
	disk.File
	on *packReads
}

func (r *packReads) Open(path string) (disk.File, error) {
	file, err := r.FS.Open(path)
	if strings.HasSuffix(path, ".pack") {
		file = countedPack{file, r}
	}
	return file, err
}

func (f countedPack) ReadAt(p []byte, offset int64) (int, error) {
	f.on.count.Add(1)
	return f.File.ReadAt(p, offset)
}

func TestVerifyReadsPacksInLongStretches(t *testing.T) {
	opts, limits := testOptions(vfs.NewMem()), defaultLimits()
	reads := &packReads{FS: opts.FS}
	opts.FS, limits.sortedKeys = reads, 100
	f := newFixture(t, opts, limits)
	tree := f.origin.Tree(bushyTree)
	f.push("main", tree)
	f.reopen()
	before := f.dir.Bytes()
	verified, err := f.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, verified.Problems)
	require.Len(t, tree.Chunks, int(verified.Chunks))
	require.Less(t, reads.count.Load(), verified.Chunks/100)
	require.Equal(t, before, f.dir.Bytes())
}

func TestVerifyFindsAMissingChild(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	tree := f.origin.Tree(bushyTree)
	f.push("main", tree)
	f.reopen()
	run, gone := f.state.Load().saved.Index[0], tree.Chunks[len(tree.Chunks)/2].Addr
	others := sorted.Filter(run.All(), func(e index.Entry) bool { return e.Addr != gone })
	lacking, err := index.Write(t.Context(), f.dir, run.Count-1, others)
	require.NoError(t, err)
	defer lacking.File.Release()
	require.NoError(t, f.flusher.commit(t.Context(), func(next *catalog) { next.Index[0] = lacking }))
	verified, err := f.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, verified.Problems, 1)
	require.Contains(t, verified.Problems[0], gone.String())
}

func TestVerifyHealsADamagedFilter(t *testing.T) {
	memory := vfs.NewMem()
	f := newFixture(t, testOptions(memory), defaultLimits())
	var leaves []chunk.Chunk // without a parent, so that no look-up meets the damage
	for i := range 100 {
		leaves = append(leaves, chunktest.New([]byte{byte(i)}))
	}
	require.NoError(t, f.Apply(t.Context(), Batch{Chunks: leaves}))
	f.reopen()
	run := f.state.Load().saved.Index[0]
	flip(t, memory, filepath.Join(f.opts.Dir, run.File.String()), run.Size()-1)
	f.reopen()
	f.requireSound()
	require.NotZero(t, f.Stats().Repairs)
}

func TestASorterVisitsEveryKeyWithOrWithoutRoom(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	f.limits.sortedKeys = keysPerRead + 7
	for _, crowdedFrom := range []int{5000, 0, 1500} {
		var added, visited []sortKey
		so := f.newSorter(func(key sortKey) error {
			visited = append(visited, key)
			return nil
		})
		random := rand.NewChaCha8([32]byte{})
		for f.space.spooled.Store(0); len(added) < 3000; {
			if len(added) == crowdedFrom {
				f.space.spooled.Store(1 << 61)
			}
			var key sortKey
			_, _ = random.Read(key[7:])
			added = append(added, key)
			require.NoError(t, so.add(key))
		}
		require.NoError(t, so.drain())
		order := func(a, b sortKey) int { return compareKeys(&a, &b) }
		require.Equal(t, crowdedFrom > len(added), slices.IsSortedFunc(visited, order))
		require.Equal(t, slices.SortedFunc(slices.Values(added), order), slices.SortedFunc(slices.Values(visited), order))
	}
}
