package commit_test

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func addrsOf(t *testing.T, commits iter.Seq2[*commit.Commit, error]) []chunk.Addr {
	addrs := []chunk.Addr{}
	for c, err := range commits {
		require.NoError(t, err)
		addrs = append(addrs, c.Addr)
	}
	return addrs
}

func TestAWalkOfLandmarksMissesOnlyRoutineCommits(t *testing.T) {
	for seed := range uint64(20) {
		ctx, random, store := t.Context(), rand.New(rand.NewPCG(seed, 1)), dolttest.NewMemory()
		first, err := commit.Initial(ctx, store, 0, commit.Meta{})
		require.NoError(t, err)
		heads, all := slices.Repeat([]*commit.Commit{first}, 4), []*commit.Commit{first}
		routine := map[chunk.Addr]bool{}
		for i := range 200 {
			line, write, isRoutine := random.IntN(len(heads)), commit.Write, random.Uint64N(2+2*seed) > 0
			parents := []*commit.Commit{heads[line]}
			if random.IntN(4) == 0 {
				parents = append(parents, all[random.IntN(len(all))])
			}
			if isRoutine {
				write = commit.WriteRoutine
			}
			made, err := write(ctx, store, nil, first.Root, commit.Meta{Message: strconv.Itoa(i)}, parents...)
			require.NoError(t, err)
			heads[line], err = commit.Load(ctx, store, made.Addr)
			require.NoError(t, err)
			require.Equal(t, made, heads[line])
			all, routine[made.Addr] = append(all, made), isRoutine
		}
		source, isRoutine := tree.Source{Chunks: store}, func(addr chunk.Addr) bool { return routine[addr] }
		for range 50 {
			head, since := all[random.IntN(len(all)):][:1], all[random.IntN(len(all)):][:1]
			require.Equal(t, slices.DeleteFunc(addrsOf(t, commit.LogExcept(ctx, source, head, since)), isRoutine),
				slices.DeleteFunc(addrsOf(t, commit.Landmarks(ctx, source, head, since)), isRoutine), "seed %d", seed)
		}
	}
}

// line adds routine commits.
func line(t *testing.T, store chunk.ReadWriter, head *commit.Commit, name string, length int) *commit.Commit {
	for range length {
		var err error
		head, err = commit.WriteRoutine(t.Context(), store, nil, head.Root, commit.Meta{Message: name}, head)
		require.NoError(t, err)
	}
	return head
}

func TestALandmarkThatIsNoAncestorIsNotHeeded(t *testing.T) {
	ctx, store := t.Context(), dolttest.NewMemory()
	first, err := commit.Initial(ctx, store, 0, commit.Meta{})
	require.NoError(t, err)
	head, stranger := line(t, store, first, "own", 3), line(t, store, first, "other", 1)
	for _, height := range []uint64{stranger.Height, head.Height, head.Height + 1} {
		head.Landmark = serial.Landmark{Height: height, Addr: stranger.Addr}
		require.Equal(t, []chunk.Addr{head.Addr, first.Addr},
			addrsOf(t, commit.Landmarks(ctx, tree.Source{Chunks: store}, []*commit.Commit{head}, nil)))
	}
}

func TestAMergeListsTheAncestorsOfLongAndShortLines(t *testing.T) {
	for _, lengths := range [][2]int{{1, 700}, {700, 1}, {256, 257}, {600, 257}, {300, 300}} {
		ctx, store := t.Context(), dolttest.NewMemory()
		first, err := commit.Initial(ctx, store, 0, commit.Meta{})
		require.NoError(t, err)
		ours, theirs := line(t, store, first, "ours", lengths[0]), line(t, store, first, "theirs", lengths[1])
		merged, err := commit.Write(ctx, store, nil, first.Root, commit.Meta{}, ours, theirs)
		require.NoError(t, err)
		closure, err := tree.Source{Chunks: store}.Load(ctx, tree.Closure(), merged.Closure)
		require.NoError(t, err)
		listed := map[chunk.Addr]bool{}
		for entry, err := range closure.All(ctx) {
			require.NoError(t, err)
			listed[chunk.Addr(entry.Key[8:])] = true
		}
		require.ElementsMatch(t, addrsOf(t, commit.Log(ctx, store, ours, theirs)), slices.Collect(maps.Keys(listed)))
	}
}
