package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// A source outside the cluster takes two round trips for a batch, so by default batches are few and large.
	defaultBatches   = 4
	defaultBatchSize = 2048
	// Versions of one node share most of their children. A crawl that has met so many children drops the repeats
	// before it looks them up.
	filterAfter = 1 << 16
)

// Fill fetches what roots reach, from the top of the graph down. It stops at a chunk that the store has, since the
// store then has everything under it. It also stops at a chunk that the stage has, whose children may be missing. So
// only Admit can tell whether the stage is complete.
func (st *Stage) Fill(ctx context.Context, roots []chunk.Addr, from chunk.Supplier) error {
	c := &crawl{stage: st, from: from, inFlight: map[chunk.Addr]bool{}}
	c.filter = sync.OnceValue(func() *chunk.RepeatFilter { return chunk.NewRepeatFilter(math.MaxUint32) })
	c.changed.L = &c.mu
	if err := c.push(slices.Clone(roots)); err != nil || len(c.todo) == 0 {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range cmp.Or(from.Batches, defaultBatches) {
		workers.Go(func() error { return c.work(ctx) })
	}
	return workers.Wait()
}

// crawl is one call of Fill.
type crawl struct {
	stage  *Stage
	from   chunk.Supplier
	met    atomic.Uint64
	filter func() *chunk.RepeatFilter

	mu      sync.Mutex
	changed sync.Cond
	// todo is a stack, which keeps its size to the depth of the graph times the fan-out of the batches.
	todo []chunk.Addr
	// inFlight has the chunks of the batches under way.
	inFlight map[chunk.Addr]bool
	fetched  uint64
	// failure is the first one, and ends all workers.
	failure error
}

// push adds those of addrs that the store lacks to todo. It overwrites addrs.
func (c *crawl) push(addrs []chunk.Addr) error {
	view := c.stage.store.View()
	defer view.Release()
	absent := addrs[:0]
	for _, addr := range addrs {
		present, err := view.Has(addr)
		if present && c.from.Withheld != nil {
			var withheld bool
			withheld, err = c.from.Withheld(addr)
			present = !withheld
		}
		if err != nil {
			return err
		}
		if !present {
			absent = append(absent, addr)
		}
	}
	slices.Reverse(absent)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.todo = append(c.todo, absent...)
	c.changed.Broadcast()
	return nil
}

func (c *crawl) work(ctx context.Context) error {
	for batch := c.nextBatch(); len(batch) > 0; batch = c.nextBatch() {
		fetched, err := c.fetch(ctx, batch)
		c.finish(batch, fetched, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

// nextBatch waits for a batch. It returns none once the crawl is over.
func (c *crawl) nextBatch() (batch []chunk.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for size := cmp.Or(c.from.BatchSize, defaultBatchSize); c.failure == nil; c.changed.Wait() {
		for len(c.todo) > 0 && len(batch) < size {
			addr := c.todo[len(c.todo)-1]
			c.todo = c.todo[:len(c.todo)-1]
			if !c.inFlight[addr] {
				c.inFlight[addr] = true
				batch = append(batch, addr)
			}
		}
		if len(batch) > 0 || len(c.inFlight) == 0 {
			break
		}
	}
	return batch
}

func (c *crawl) finish(batch []chunk.Addr, fetched int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range batch {
		delete(c.inFlight, addr)
	}
	c.fetched += uint64(fetched)
	c.failure = cmp.Or(c.failure, err)
	if c.from.Progress != nil && fetched > 0 {
		c.from.Progress(c.fetched, c.fetched+uint64(len(c.todo)))
	}
	c.changed.Broadcast()
}

// fetch stages a batch, and pushes the children of its chunks. No other worker has these chunks in flight, so asking
// the stage now ensures that none is fetched twice.
func (c *crawl) fetch(ctx context.Context, batch []chunk.Addr) (fetched int, err error) {
	var wanted []chunk.Addr
	for _, addr := range batch {
		if held, err := c.stage.Holds(addr); err != nil {
			return 0, err
		} else if !held {
			wanted = append(wanted, addr)
		}
	}
	if len(wanted) == 0 {
		return 0, nil
	}
	var mu sync.Mutex
	var below []chunk.Addr
	err = c.from.Fetch(ctx, wanted, func(taken chunk.Chunk, packed chunk.Packed) error {
		children, err := c.stage.store.appendChildren(nil, taken)
		if err != nil {
			return err
		}
		if c.met.Add(uint64(len(children))) > filterAfter {
			children = c.filter().DropRepeats(children)
		}
		mu.Lock()
		below = append(below, children...)
		mu.Unlock()
		return c.stage.PutPacked(ctx, taken, packed)
	})
	if err != nil {
		return 0, err
	}
	return len(wanted), c.push(below)
}
