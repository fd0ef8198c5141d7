package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func TestSalvageFindsEveryChunkWhateverIsLostOfTheIndex(t *testing.T) {
	strikes := []func(path string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 600) },
		func(path string) error {
			content, _ := os.ReadFile(path)
			clear(content[512:])
			return os.WriteFile(path, content, 0o600)
		},
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			opts, random := testOptions(nil), rand.New(rand.NewPCG(seed, 0))
			opts.FS, opts.Dir, opts.KeepHistory = nil, t.TempDir(), true
			f := newFixture(t, opts, tinyLimits())
			roots := []chunk.Addr{f.push("main", f.origin.Tree(wideTree))}
			for i := range 30 {
				root, _, _ := amend(f, roots[len(roots)-1])
				if roots = append(roots, root); i == 15 && seed%2 == 0 { // which removes bases, and moves their deltas
					f.mustCollect(CollectOptions{Floor: f.Head().Position - 5, Full: true})
					roots = roots[len(roots)-5:]
				}
			}
			require.NoError(t, f.Close())
			runs, _ := filepath.Glob(filepath.Join(opts.Dir, "*.index"))
			for i, run := range random.Perm(len(runs)) {
				if i == 0 || random.IntN(2) == 0 {
					require.NoError(t, strikes[random.IntN(len(strikes))](runs[run]))
				}
			}

			opts.ReadOnly, opts.Salvage = true, true
			f.open(opts, tinyLimits())
			view := f.View()
			defer view.Release()
			_, err := chunktest.Walk(t.Context(), view, roots...)
			require.NoError(t, err)
		})
	}
}

func TestSalvageTakesAWholeRecordRatherThanAnOldDeltaOfTheSameChunk(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir = t.TempDir()
	f := newFixture(t, opts, defaultLimits())
	root := f.push("main", f.origin.Tree(wideTree))
	for i := range 2 * maxDepth {
		f.push(fmt.Sprint("ballast", i), f.origin.Tree(chunktest.Shape{LeafSize: 100 << 10})) // so that garbage stays
		root, _, _ = amend(f, root)
		f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	}
	require.NoError(t, f.Close())
	runs, _ := filepath.Glob(filepath.Join(opts.Dir, "*.index"))
	for _, run := range runs {
		require.NoError(t, os.Remove(run))
	}

	opts.ReadOnly, opts.Salvage = true, true
	f.open(opts, defaultLimits())
	view := f.View()
	defer view.Release()
	top, err := view.Get(t.Context(), root)
	require.NoError(t, err)
	children, err := opts.Format.Children(nil, top)
	require.NoError(t, err)
	require.False(t, f.entry(children[0]).IsDelta)
}

func TestSalvageDoesNotSearchTheBytesOfALostPack(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir = t.TempDir()
	f := newFixture(t, opts, defaultLimits())
	f.push("main", f.origin.Tree(smallTree))
	require.NoError(t, f.Sync(t.Context()))
	require.NoError(t, f.flusher.commit(t.Context(), func(next *catalog) { next.Packs[0].Size = 256 << 20 }))
	require.NoError(t, f.Close())
	for _, pattern := range []string{"*.index", "*.pack"} {
		lost, _ := filepath.Glob(filepath.Join(opts.Dir, pattern))
		require.NoError(t, os.Remove(lost[0]))
	}

	opts.ReadOnly, opts.Salvage = true, true
	began := time.Now()
	f.open(opts, defaultLimits())
	require.Less(t, time.Since(began), 10*time.Second)
}
