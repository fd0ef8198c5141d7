package store

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

var errEnough = errors.New("the test gives no more chunks")

// fill gives a stage at most limit chunks, in batches of five, and returns how many it took.
func (f *fixture) fill(stage *Stage, batches, limit int, roots ...chunk.Addr) (int, error) {
	var asked atomic.Int64
	fetch := func(ctx context.Context, addrs []chunk.Addr, take func(chunk.Chunk, chunk.Packed) error) error {
		for _, addr := range addrs {
			if asked.Add(1) > int64(limit) {
				return errEnough
			}
			data, err := f.origin.Get(ctx, addr)
			if err == nil {
				err = take(chunk.Chunk{Addr: addr, Data: data}, chunk.Pack(data))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	err := stage.Fill(f.t.Context(), roots, chunk.Supplier{Fetch: fetch, Batches: batches, BatchSize: 5})
	return min(int(asked.Load()), limit), err
}

// finish fills a stage to the end, and returns how many chunks it took.
func (f *fixture) finish(t *testing.T, stage *Stage, roots ...chunk.Addr) int {
	taken, err := f.fill(stage, 4, math.MaxInt, roots...)
	require.NoError(t, err)
	return taken
}

func (f *fixture) requireWhole(t *testing.T, roots ...chunk.Addr) {
	view := f.View()
	defer view.Release()
	_, err := chunktest.Walk(t.Context(), view, roots...)
	require.NoError(t, err)
}

func TestCrawlTakesEachMissingChunkOnce(t *testing.T) {
	for name, c := range map[string]struct {
		edits  int
		stored bool
	}{"first copy": {40, false}, "short edge": {1, true}, "long edge": {40, true}, "sifted": {3000, false}} {
		t.Run(name, func(t *testing.T) {
			inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
				f.limits.stageEntries = max(f.limits.stageEntries, c.edits/4)
				tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 3000})
				var had []chunk.Chunk
				if c.stored {
					f.push("base", tree)
					had = f.origin.closure(t, tree.Root)
				}
				var roots []chunk.Addr
				for range c.edits {
					roots = append(roots, f.origin.Edit(tree.Root).Root)
				}
				stage, wanted := stageOf(t, f.Store, nil), roots
				require.Equal(t, len(f.origin.closure(t, roots...))-len(had), f.finish(t, stage, wanted...))
				require.False(t, f.has(roots[0]))
				_, err := stage.Admit(t.Context(), wanted)
				require.NoError(t, err)
				stage.Close()
				f.mustCollect(CollectOptions{Full: true})
				f.requireWhole(t, roots...)
				f.requireSound()
			})
		})
	}
}

func TestCrawlGoesOnIfWhatItStoppedAtIsCollected(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 3000})
		lease, err := stageOf(t, f.Store, tree.Chunks).Admit(t.Context(), []chunk.Addr{tree.Root})
		require.NoError(t, err)
		edit := f.origin.Edit(tree.Root)
		stage, wanted := stageOf(t, f.Store, nil), []chunk.Addr{edit.Root}
		require.Equal(t, len(edit.Chunks), f.finish(t, stage, wanted...))
		lease.Release()
		f.mustCollect(CollectOptions{Full: true})

		_, err = stage.Admit(t.Context(), wanted)
		var missing *chunk.MissingError
		require.ErrorAs(t, err, &missing)
		require.False(t, f.has(edit.Root))
		require.Equal(t, len(tree.Chunks), f.finish(t, stage, missing.Addrs...))
		_, err = stage.Admit(t.Context(), wanted)
		require.NoError(t, err)
		f.requireWhole(t, edit.Root)
	})
}

func TestAnUnfinishedCrawlIsNotAdmitted(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 3000})
		stage, wanted := stageOf(t, f.Store, nil), []chunk.Addr{tree.Root}
		_, err := f.fill(stage, 4, len(tree.Chunks)-1, wanted...)
		require.ErrorIs(t, err, errEnough)
		_, err = stage.Admit(t.Context(), wanted)
		require.ErrorAs(t, err, new(*chunk.MissingError))
		require.False(t, f.has(tree.Root))
	})
}

func TestCrawlAddsNothingThatArrivedMeanwhile(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 3000})
		stage, wanted := stageOf(t, f.Store, nil), []chunk.Addr{tree.Root}
		f.finish(t, stage, wanted...)
		f.push("a", tree)
		before := f.state.Load().chunkCount()
		_, err := stage.Admit(t.Context(), wanted)
		require.NoError(t, err)
		require.Equal(t, before, f.state.Load().chunkCount())
	})
}

func TestFillFetchesEachAbsentChunkOnce(t *testing.T) {
	shapes := []chunktest.Shape{{Depth: 1, Fanout: 3, LeafSize: 10}, {Depth: 3, Fanout: 12, LeafSize: 200}}
	for _, shape := range shapes {
		f := newFixture(t, diskOptions(t), tinyLimits())
		present := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 100})
		edited, fresh := f.origin.Edit(f.push("main", present)), f.origin.Tree(shape)
		roots := []chunk.Addr{present.Root, edited.Root, fresh.Root, fresh.Root}
		var fetched atomic.Uint64
		fetch := func(ctx context.Context, addrs []chunk.Addr, take func(chunk.Chunk, chunk.Packed) error) error {
			fetched.Add(uint64(len(addrs)))
			for _, addr := range addrs {
				data, err := f.origin.Get(ctx, addr)
				if err = errors.Join(err, take(chunk.Chunk{Addr: addr, Data: data}, nil)); err != nil {
					return err
				}
			}
			return nil
		}
		stage := f.NewStage()
		var reported uint64
		supplier := chunk.Supplier{Fetch: fetch, Progress: func(done, _ uint64) { reported = done }}
		supplier.Withheld = func(addr chunk.Addr) (bool, error) { return addr == present.Root, nil }
		for range 2 {
			require.NoError(t, stage.Fill(t.Context(), roots, supplier))
		}
		require.EqualValues(t, 1+len(edited.Chunks)+len(fresh.Chunks), fetched.Load())
		require.Equal(t, fetched.Load(), reported)
		lease, err := stage.Admit(t.Context(), roots)
		require.NoError(t, err)
		lease.Release()

		outage := errors.New("the source is away")
		fail := func(context.Context, []chunk.Addr, func(chunk.Chunk, chunk.Packed) error) error { return outage }
		failing := f.NewStage()
		err = failing.Fill(t.Context(), []chunk.Addr{f.origin.Tree(shape).Root}, chunk.Supplier{Fetch: fail})
		require.ErrorIs(t, err, outage)
		failing.Close()
		stage.Close()
	}
}
