package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// scatter stores a tree of random leaves, and returns an edit of each, followed by their new parent.
func scatter(f *fixture, leaves int) (chunks []chunk.Chunk, edits []chunk.Edit) {
	random := rand.NewChaCha8([32]byte{})
	var old []chunk.Chunk
	var before, after []chunk.Addr
	for range leaves {
		payload := make([]byte, 4000)
		_, _ = random.Read(payload) // it never fails
		base := chunktest.New(payload)
		edited := chunktest.New(append(bytes.Clone(payload), 1))
		old, before, after = append(old, base), append(before, base.Addr), append(after, edited.Addr)
		chunks = append(chunks, edited)
		edits = append(edits, editOf(base, edited))
	}
	oldRoot, root := chunktest.New(nil, before...), chunktest.New(nil, after...)
	require.NoError(f.t, f.Apply(f.t.Context(), Batch{Chunks: append(old, oldRoot)}))
	f.t.Cleanup(f.leaseOn(oldRoot.Addr).Release)
	require.NoError(f.t, f.Sync(f.t.Context()))
	return append(chunks, root), append(edits, editOf(oldRoot, root))
}

func (f *fixture) leaseOn(root chunk.Addr) *Lease {
	lease := f.NewLease()
	lease.Add(root)
	return lease
}

func TestAStageKeepsTheDeltasOfItsLeavesThroughACollection(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		const leaves = 200
		chunks, edits := scatter(f, leaves)
		stage, root := f.NewStage(), chunks[leaves].Addr
		defer stage.Close()
		require.NoError(t, stage.PutEdits(t.Context(), chunks, edits))
		require.False(t, f.has(root))
		f.mustCollect(CollectOptions{Full: true})
		_, err := stage.Admit(t.Context(), []chunk.Addr{root})
		require.NoError(t, err)
		require.NoError(t, f.Sync(t.Context()))
		view := f.View()
		defer view.Release()
		for _, c := range chunks[:leaves] {
			require.Less(t, int(f.entry(c.Addr).Length), len(c.Data)/20)
			data, err := view.Get(t.Context(), c.Addr)
			require.NoError(t, err)
			require.Equal(t, c.Data, data)
		}
	})
}

func TestTheLeavesOfAnAbandonedStageAreCollected(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		chunks, edits := scatter(f, 10)
		stage := f.NewStage()
		require.NoError(t, stage.PutEdits(t.Context(), chunks, edits))
		stage.Close()
		f.mustCollect(CollectOptions{Full: true})
		for _, c := range chunks {
			require.False(t, f.has(c.Addr))
		}
	})
}

func TestStagesAndSpoolsShareTheMemoryThatTheyBorrow(t *testing.T) {
	limits := defaultLimits()
	limits.stageBytes, limits.lentBytes = 50_000, 100_000
	f := newFixture(t, testOptions(vfs.NewMem()), limits)
	shape := chunktest.Shape{Depth: 1, Fanout: 120, LeafSize: 1000}
	first, second := f.NewStage(), f.NewStage()
	for _, stage := range []*Stage{first, second} {
		for _, c := range f.origin.Tree(shape).Chunks {
			require.NoError(t, stage.PutChunk(t.Context(), c))
		}
	}
	require.False(t, first.spilled.Load())
	require.True(t, second.spilled.Load())

	spool, stream := f.NewSpool(), bytes.Repeat([]byte("0123456789a"), 4000)[:40_000]
	fits := int(limits.lentBytes - f.lent.Load())
	require.Less(t, fits, len(stream))
	for at := 0; at < len(stream); at += 5000 {
		require.NoError(t, spool.Append(stream[at:at+5000], false))
		require.Equal(t, at+5000 <= fits, f.Stats().SpooledBytes == 0, "in memory at %d", at)
		for earlier := 0; earlier <= at; earlier += 5000 {
			for _, skipped := range []int{0, 3} {
				read := make([]byte, 5000-skipped)
				require.NoError(t, spool.Read(read, int64(earlier+skipped)))
				require.Equal(t, stream[earlier+skipped:][:len(read)], read)
			}
		}
	}
	spool.Close()
	first.Close()
	second.Close()
	require.Zero(t, f.lent.Load())
}
