package store

import (
	"context"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func (f *fixture) newCrawl(t *testing.T, roots ...chunk.Addr) *Crawl {
	crawl, err := f.NewCrawl(t.Context(), roots, nil)
	require.NoError(t, err)
	t.Cleanup(crawl.Close)
	return crawl
}

// feed gives a crawler at most limit chunks.
func feed(ctx context.Context, w *Crawler, from chunk.Getter, limit int) (fed int, err error) {
	for ; fed < limit; fed++ {
		if more, err := w.Next(ctx, 5); !more {
			return fed, err
		}
		c := chunk.Chunk{Addr: w.Wanted()[0]}
		if c.Data, err = from.Get(ctx, c.Addr); err != nil {
			return fed, err
		}
		if err := w.Put(ctx, c, chunk.Pack(c.Data)); err != nil {
			return fed, err
		}
	}
	return fed, nil
}

// finish runs a crawl to its end, and returns how many chunks it took.
func (f *fixture) finish(t *testing.T, crawl *Crawl) int {
	var crawlers errgroup.Group
	var total atomic.Int64
	for range 4 {
		crawlers.Go(func() error {
			fed, err := feed(t.Context(), crawl.NewCrawler(), f.origin, math.MaxInt)
			if total.Add(int64(fed)); err != nil {
				crawl.Abandon()
			}
			return err
		})
	}
	require.NoError(t, crawlers.Wait())
	return int(total.Load())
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
				crawl := f.newCrawl(t, roots...)
				require.Equal(t, len(f.origin.closure(t, roots...))-len(had), f.finish(t, crawl))
				require.False(t, f.has(roots[0]))
				_, err := crawl.Admit(t.Context())
				require.NoError(t, err)
				crawl.Close()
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
		crawl := f.newCrawl(t, edit.Root)
		require.Equal(t, len(edit.Chunks), f.finish(t, crawl))
		lease.Release()
		f.mustCollect(CollectOptions{Full: true})

		_, err = crawl.Admit(t.Context())
		require.ErrorAs(t, err, new(*chunk.MissingError))
		require.False(t, f.has(edit.Root))
		require.Equal(t, len(tree.Chunks), f.finish(t, crawl))
		_, err = crawl.Admit(t.Context())
		require.NoError(t, err)
		f.requireWhole(t, edit.Root)
	})
}

func TestAnUnfinishedCrawlIsNotAdmitted(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 3000})
		crawl := f.newCrawl(t, tree.Root)
		w := crawl.NewCrawler()
		_, err := feed(t.Context(), w, f.origin, len(tree.Chunks)-1)
		require.NoError(t, err)
		require.ErrorContains(t, w.Put(t.Context(), chunktest.New([]byte("unasked")), nil), "not one that the crawl wants")
		_, err = crawl.Admit(t.Context())
		require.ErrorAs(t, err, new(*chunk.MissingError))
		require.False(t, f.has(tree.Root))
	})
}

func TestCrawlAddsNothingThatArrivedMeanwhile(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 3000})
		crawl := f.newCrawl(t, tree.Root)
		f.finish(t, crawl)
		f.push("a", tree)
		before := f.state.Load().chunkCount()
		_, err := crawl.Admit(t.Context())
		require.NoError(t, err)
		require.Equal(t, before, f.state.Load().chunkCount())
	})
}

func TestCrawlKeepsItsOrderWhicheverAnswerComesFirst(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 10, LeafSize: 100})
		// Two crawlers each take five of the top node's children, and answer in the given order. It returns what is wanted next.
		wantedAfter := func(order ...int) []chunk.Addr {
			crawl := f.newCrawl(t, tree.Root)
			crawlers := []*Crawler{crawl.NewCrawler(), crawl.NewCrawler()}
			_, err := feed(t.Context(), crawlers[0], f.origin, 2)
			require.NoError(t, err)
			for _, w := range crawlers {
				_, err := w.Next(t.Context(), 5)
				require.NoError(t, err)
			}
			for _, i := range order {
				_, err := feed(t.Context(), crawlers[i], f.origin, 5)
				require.NoError(t, err)
				require.NoError(t, crawlers[i].pushChildren())
			}
			_, err = crawlers[0].Next(t.Context(), 5)
			require.NoError(t, err)
			require.Len(t, crawlers[0].Wanted(), 5)
			return crawlers[0].Wanted()
		}
		require.Equal(t, wantedAfter(0, 1), wantedAfter(1, 0))
	})
}

func TestAHalfFinishedBatchCanBeReadOncePublished(t *testing.T) {
	inMemoryAndOnDisk(t, func(t *testing.T, f *fixture) {
		tree := f.origin.Tree(chunktest.Shape{Depth: 1, Fanout: 10, LeafSize: 3000})
		crawl := f.newCrawl(t, tree.Root)
		w := crawl.NewCrawler()
		_, err := feed(t.Context(), w, f.origin, 8)
		require.NoError(t, err)
		next := w.Wanted()[0]
		_, err = feed(t.Context(), w, f.origin, 1)
		require.NoError(t, err)
		require.NotEmpty(t, w.Wanted())
		require.NoError(t, w.Publish(t.Context()))
		_, held, err := crawl.Stage().Peek(next)
		require.NoError(t, err)
		require.True(t, held)
	})
}
