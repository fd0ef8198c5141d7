package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

var table = chunktest.Shape{Depth: 1, Fanout: 12, LeafSize: 4000}

// admitCommits brings commits through one stage, which is saved and resumed on its way if interrupted is set.
func (f *fixture) admitCommits(commits []chunktest.Commit, interrupted bool) {
	var chunks []chunk.Chunk
	var roots []chunk.Addr
	for _, commit := range commits {
		chunks, roots = append(chunks, commit.Chunks...), append(roots, commit.Root)
	}
	stage := stageOf(f.t, f.Store, chunks)
	if interrupted {
		_, err := stage.Save(f.t.Context())
		require.NoError(f.t, err)
		stage.Close()
		f.reopen()
		stage, err = f.ResumeStage(f.t.Context())
		require.NoError(f.t, err)
	}
	defer stage.Close()
	_, err := stage.Admit(f.t.Context(), roots)
	require.NoError(f.t, err)
}

func TestAHistoryTakesTheSameRoomByEveryRoute(t *testing.T) {
	routes := map[string]struct {
		limits      limits
		most        int
		interrupted bool
	}{
		"single commits in memory": {defaultLimits(), 1, false},
		"many commits in memory":   {defaultLimits(), 30, false},
		"single commits on disk":   {roomyLimits(), 1, false},
		"many commits on disk":     {roomyLimits(), 30, false},
		"a saved stage":            {roomyLimits(), 30, true},
	}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		follower := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
		follower.origin = newOrigin(seed)
		history := []chunktest.Commit{follower.origin.Tree(table)}
		for i := range 50 {
			parent := history[max(0, i-random.IntN(3))].Root
			parents := []chunk.Addr{parent, history[random.IntN(i+1)].Root}
			history = append(history, follower.origin.Scatter(parent, parents[:1+random.IntN(2)]...))
		}
		for i, commit := range history {
			follower.push(fmt.Sprint(i), commit)
		}
		for name, route := range routes {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				f, random := newFixture(t, testOptions(vfs.NewMem()), route.limits), rand.New(rand.NewPCG(seed, 1))
				for rest := history; len(rest) > 0; {
					n := min(len(rest), 1+random.IntN(route.most))
					f.admitCommits(rest[:n], route.interrupted)
					rest = rest[n:]
				}
				f.reopen()
				f.requireSound()
				require.Equal(t, follower.Stats().Chunks, f.Stats().Chunks)
				require.Less(t, f.packBytes(), follower.packBytes()*5/4)
			})
		}
	}
}

func TestBranchesOfAnAmendedCommitStaySmallOnceItIsCollected(t *testing.T) {
	for _, full := range []bool{false, true} {
		f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
		loaded := f.origin.Tree(table)
		amended := f.push("main", f.origin.Scatter(f.push("main", loaded)))
		for i := range 100 {
			f.push(fmt.Sprint(i), f.origin.Scatter(amended, amended))
			if i%40 == 0 {
				f.reopen()
			}
		}
		before := f.packBytes()
		f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: full})
		require.False(t, f.has(loaded.Chunks[0].Addr))
		require.Less(t, f.packBytes(), 2*before)
		f.reopen()
		f.requireSound()
	}
}

func TestAPassFreesWhatItCanWhenNewBasesWouldNotFit(t *testing.T) {
	limits := roomyLimits()
	limits.packBytes = 128 << 10
	f := newFixture(t, testOptions(disktest.Small(vfs.NewMem(), 4<<20)), limits)
	loaded := f.stageTree("main", chunktest.Shape{Depth: 2, Fanout: 30, LeafSize: 4000})
	f.push("main", f.origin.Scatter(loaded))
	require.NoError(t, f.Sync(t.Context()))
	var imports []chunk.Addr
	for f.spareBytesAtLeast(60 << 10) {
		imports = append(imports, f.stageTree(fmt.Sprint(len(imports)), table))
	}
	for i := range imports {
		f.drop(fmt.Sprint(i))
	}
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	require.False(t, f.has(imports[0]))
	require.True(t, f.spareBytesAtLeast(1<<20))
	f.reopen()
	f.requireSound()
}

// overtakeAdmission has another writer store a commit, at the moment when its admission writes the first delta.
func overtakeAdmission(t *testing.T) (f *fixture, commit chunktest.Commit) {
	var overtake atomic.Pointer[func()]
	f = newFixture(t, testOptions(faultyDisk(vfs.NewMem(), func(op errorfs.Op) bool {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".pack") {
			if do := overtake.Swap(nil); do != nil {
				(*do)()
			}
		}
		return false
	}, nil)), roomyLimits())
	parent := f.push("main", f.origin.Tree(table))
	require.NoError(t, f.Sync(t.Context()))
	commit = f.origin.Scatter(parent, parent)
	stage := stageOf(t, f.Store, commit.Chunks)
	overtake.Store(new(func() { f.push("main", chunktest.Commit{Root: commit.Root, Chunks: commit.Chunks}) }))
	lease, err := stage.Admit(t.Context(), []chunk.Addr{commit.Root})
	require.NoError(t, err)
	lease.Release()
	require.Nil(t, overtake.Load())
	return f, commit
}

func TestAnAdmissionNeverHidesAWholeChunkBehindADelta(t *testing.T) {
	f, commit := overtakeAdmission(t)
	for _, c := range commit.Chunks {
		require.False(t, f.entry(c.Addr).IsDelta)
	}
	f.requireSound()
}

func TestTwoCopiesOfADeltaAreNotRebasedOnEachOther(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	parent := f.push("main", f.origin.Tree(table))
	edit := f.origin.Scatter(parent, parent)
	f.push("main", edit)
	f.reopen()
	for _, c := range edit.Chunks { // as two admissions at once leave them
		f.mu.Lock()
		f.enqueue(f.state.Load(), &step{fresh: []freshChunk{{Chunk: c, leaf: f.entry(c.Addr).Leaf}}})
		f.mu.Unlock()
	}
	f.mustCollect(CollectOptions{Full: true, Hurry: true})
	require.True(t, f.entry(edit.Chunks[0].Addr).IsDelta)
	squashed := chunktest.New(make([]byte, 64), edit.Chunks[len(edit.Chunks)-2].Addr)
	f.push("main", chunktest.Commit{Root: squashed.Addr, Chunks: []chunk.Chunk{squashed}})
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	require.False(t, f.has(parent))
	f.requireSound()
}
