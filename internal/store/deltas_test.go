package store

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/index"
)

var wideTree = chunktest.Shape{Depth: 1, Fanout: 40, LeafSize: 20}

// amended makes a tree and then replaces it, and returns the old and new node above the leaves.
func amended(f *fixture) (root, base, edited chunk.Addr) {
	root = f.push("main", f.origin.Tree(wideTree))
	require.NoError(f.t, f.Sync(f.t.Context()))
	return amend(f, root)
}

func amend(f *fixture, old chunk.Addr) (root, base, edited chunk.Addr) {
	commit := f.origin.Amend(old)
	f.push("main", commit)
	require.NoError(f.t, f.Sync(f.t.Context()))
	edited = commit.Chunks[1].Addr
	return commit.Root, commit.Replaces[edited], edited
}

func (f *fixture) entry(addr chunk.Addr) index.Entry {
	entry, found, err := f.state.Load().locate(addr, index.Checked)
	require.NoError(f.t, err)
	require.True(f.t, found)
	return entry
}

func TestEditsAreStoredAsDeltasOnAWholeBase(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	root, base, first := amended(f)
	_, _, second := amend(f, root)
	f.reopen()
	require.True(t, f.entry(first).IsDelta)
	require.Less(t, f.entry(first).Length, f.entry(base).Length/8)
	require.Less(t, f.entry(second).Length, f.entry(base).Length/4)
	f.requireSound()

	view := f.View()
	defer view.Release()
	packed, err := view.Peek(first)
	require.NoError(t, err)
	data, err := packed.Unpack(nil)
	require.NoError(t, err)
	require.Equal(t, first, chunktest.Format{}.Hash(data))
}

func TestALongLineOfEditsStaysSmallThroughCollection(t *testing.T) {
	for _, flushEvery := range []int{1, 7, 1000} {
		f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
		shape := chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 20}
		root := f.push("main", f.origin.Tree(shape))
		f.push("garbage", f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 80, LeafSize: 20}))
		f.drop("garbage")
		const edits = 300
		for i := range edits {
			root = f.push("main", f.origin.Edit(root))
			if i%flushEvery == 0 {
				require.NoError(t, f.Sync(t.Context()))
			}
		}
		f.mustCollect(CollectOptions{Full: true})
		require.Less(t, f.packBytes(), int64(edits*shape.Fanout*chunk.AddrSize/5))
		f.requireSound()
	}
}

func TestADeltaOutlivesItsBase(t *testing.T) {
	for _, full := range []bool{false, true} {
		f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
		_, base, edited := amended(f)
		require.True(t, f.entry(edited).IsDelta)
		f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: full})
		f.reopen()
		require.False(t, f.has(base))
		require.False(t, f.entry(edited).IsDelta)
		f.requireSound()
	}
}

func TestADeltaOnADamagedBaseIsRepaired(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	_, base, edited := amended(f)
	at := f.entry(base)
	f.flipInRecord(t, at.Pack, at.Offset+10)
	view := f.View()
	defer view.Release()
	_, err := view.Get(t.Context(), edited)
	require.ErrorIs(t, err, ErrCorrupt)

	f.opts.Repair = f.origin.repair
	f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
	f.opts.Repair = nil
	f.requireSound()
}

func TestAStoreGivesEachChunkItsOwnBytes(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	for _, leafSize := range []int{100, 5000, 20_000, 50_000} {
		root := f.push("main", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 60, LeafSize: leafSize}))
		require.NoError(t, f.Sync(t.Context()))
		root, _, _ = amend(f, root)
		chunks, err := chunktest.Walk(t.Context(), f.Store, root)
		require.NoError(t, err)
		require.Equal(t, f.origin.closure(t, root), chunks)
	}
}

// BenchmarkGetEdited reads an inner node of 4 kB that was stored whole, and as a delta.
func BenchmarkGetEdited(b *testing.B) {
	for _, keepDeltas := range []bool{false, true} {
		b.Run(fmt.Sprint("delta=", keepDeltas), func(b *testing.B) {
			opts, limits := testOptions(nil), defaultLimits()
			opts.Dir = b.TempDir()
			if !keepDeltas {
				limits.deltaBytes = chunk.MaxSize
			}
			f := newFixture(b, opts, limits)
			root := f.push("main", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 20}))
			require.NoError(b, f.Sync(b.Context()))
			_, _, edited := amend(f, root)
			require.Equal(b, keepDeltas, f.entry(edited).IsDelta)
			view, buf := f.View(), make([]byte, 8<<10)
			defer view.Release()
			for b.Loop() {
				if _, err := view.GetInto(b.Context(), edited, buf); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestADeltaNeverLeansOnABaseThatAPassRemoves(t *testing.T) {
	for editAfter := range 4 {
		f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
		root, _, _ := amended(f)
		p := &pass{store: f.Store, result: &Collected{}}
		for i, phase := range p.phases() {
			require.NoError(t, phase(t.Context()))
			if i == editAfter {
				amend(f, root)
			}
		}
		p.end()
		f.reopen()
		f.requireSound()
	}
}

func (f *fixture) packBytes() (size int64) {
	require.NoError(f.t, f.Sync(f.t.Context()))
	for _, p := range f.state.Load().saved.Packs {
		size += p.Size
	}
	return size
}

// swollen has a line of edits, all stored whole, as by an earlier release.
func swollen(t *testing.T, deltaBytes int) (f *fixture, root chunk.Addr) {
	limits := defaultLimits()
	limits.deltaBytes = deltaBytes
	f = newFixture(t, testOptions(vfs.NewMem()), limits)
	root = f.push("main", f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 20}))
	for range 300 {
		root = f.push("main", f.origin.Edit(root))
	}
	require.NoError(t, f.Sync(t.Context()))
	f.Store.limits.deltaBytes = defaultLimits().deltaBytes
	return f, root
}

func TestAFullPassShrinksHistoryThatWasStoredWhole(t *testing.T) {
	live, _ := swollen(t, defaultLimits().deltaBytes)
	f, _ := swollen(t, chunk.MaxSize)
	require.Greater(t, f.packBytes(), 4*live.packBytes())
	for range 2 {
		f.mustCollect(CollectOptions{Full: true, Hurry: true})
		require.Less(t, f.packBytes(), live.packBytes()*11/10)
		f.reopen()
		f.requireSound()
	}
}

func TestADeltaSurvivesTheShrinkingOfItsBase(t *testing.T) {
	var stacked bool
	for editAfter := range 4 {
		f, root := swollen(t, chunk.MaxSize)
		var base, edited chunk.Addr
		p := &pass{store: f.Store, result: &Collected{Full: true}}
		for i, phase := range p.phases() {
			require.NoError(t, phase(t.Context()))
			if i == editAfter {
				_, base, edited = amend(f, root)
			}
		}
		p.end()
		stacked = stacked || f.entry(base).IsDelta && f.entry(edited).IsDelta && editAfter < 3
		f.requireSound()
		f.mustCollect(CollectOptions{Floor: f.Head().Position, Full: true})
		f.reopen()
		f.requireSound()
	}
	require.True(t, stacked, "a delta came to lie on another")
}

func TestADamagedBaseNeedsNoOtherCopyOfItsDeltas(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	_, base, edited := amended(f)
	at := f.entry(base)
	f.flipInRecord(t, at.Pack, at.Offset+10)
	f.opts.Repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
		if addr != base {
			return nil, ErrNoCopy
		}
		return f.origin.repair(ctx, addr)
	}
	view := f.View()
	defer view.Release()
	data, err := view.Get(t.Context(), edited)
	require.NoError(t, err)
	require.Equal(t, edited, chunktest.Format{}.Hash(data))
	f.opts.Repair = nil
	f.requireSound()
}
