package store

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A source outside the cluster takes two round trips for a batch, so batches are large, and several are under way.
const (
	fillWorkers = 4
	fillBatch   = 2048
)

// Fill implements repo.Stage, with a crawl.
func (st *Stage) Fill(ctx context.Context, roots []chunk.Addr, from chunk.Supplier) error {
	// Whoever admits the stage walks it, so the crawl need not keep a proof.
	crawl := &Crawl{stage: st, roots: roots, unproven: true, withheld: from.Withheld}
	crawl.wake.L = &crawl.mu
	if err := crawl.startFrom(roots); err != nil || crawl.Backlog() == 0 {
		return err
	}
	var reporting sync.Mutex
	var done uint64
	report := func(fetched int) {
		reporting.Lock()
		defer reporting.Unlock()
		done += uint64(fetched)
		if from.Progress != nil {
			from.Progress(done, done+uint64(crawl.Backlog()))
		}
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range fillWorkers {
		workers.Go(func() error {
			err := crawl.NewCrawler().fetchAll(ctx, from, report)
			if err != nil {
				crawl.Abandon()
			}
			return err
		})
	}
	return workers.Wait()
}

// fetchAll takes batches until the crawl is over, and reports the size of each.
func (w *Crawler) fetchAll(ctx context.Context, from chunk.Supplier, report func(fetched int)) error {
	var putting sync.Mutex
	put := func(c chunk.Chunk, packed chunk.Packed) error {
		putting.Lock()
		defer putting.Unlock()
		return w.Put(ctx, c, packed)
	}
	for {
		if more, err := w.Next(ctx, fillBatch); !more {
			return err
		}
		wanted := slices.Clone(w.Wanted())
		if err := from.Fetch(ctx, wanted, put); err != nil {
			return err
		}
		report(len(wanted))
	}
}
