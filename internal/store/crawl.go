package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// A crawl that has met siftAfter children sifts the rest.
const siftAfter = 1 << 16

// Crawl fills a stage from the top of a graph down. It says which chunks it needs, and stops wherever the store has one,
// since it then has everything under it. Having seen every child of every chunk, it is its own proof that the stage is
// whole, so admitting it needs no second walk. Nothing counts as present until then.
type Crawl struct {
	stage *Stage
	roots []chunk.Addr
	met   atomic.Uint64
	sieve func() *chunk.Sieve
	// claimed has the addresses in the crawlers' batches.
	claimed claims
	// resuming means that the crawl holds Store.resuming.
	resuming, admitted bool
	// inherited counts the chunks that an earlier crawl saved for this one.
	inherited uint64

	mu   sync.Mutex
	wake sync.Cond
	// todo is a stack, which keeps it to the depth of the graph times the fan-out of the batches. It may have repeats.
	todo []chunk.Addr
	// busy counts the crawlers that have taken from todo, and have yet to stage all that and put its children there.
	busy int
	// edge has the chunks of the store at which the crawl stopped.
	edge []chunk.Addr
	// unproven means that the stage may have children which are in neither it, todo nor edge.
	unproven  bool
	abandoned bool
}

// NewCrawl starts a crawl from roots. If there are chunks at hand, it needs nothing until Admit has found them lacking.
func (s *Store) NewCrawl(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) (*Crawl, error) {
	return s.newCrawl(roots).start(ctx, atHand)
}

func (s *Store) newCrawl(roots []chunk.Addr) *Crawl {
	c := &Crawl{stage: s.NewStage(), roots: roots}
	c.wake.L = &c.mu
	return c
}

// start closes the crawl if it fails.
func (c *Crawl) start(ctx context.Context, atHand []chunk.Chunk) (_ *Crawl, err error) {
	if len(atHand) > 0 {
		c.unproven = true
	} else {
		err = c.startFrom(c.roots)
	}
	if err == nil && len(c.todo) > manyAddrs && !c.stage.spilled.Load() {
		err = c.stage.moveToDisk(ctx)
	}
	for i := 0; i < len(atHand) && err == nil; i++ {
		err = c.stage.PutChunk(ctx, atHand[i])
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close drops what was neither admitted nor saved.
func (c *Crawl) Close() {
	c.stage.Close()
	if c.resuming {
		c.resuming = false
		c.stage.store.resuming.Release(1)
	}
}

// Stage has the chunks that have come so far.
func (c *Crawl) Stage() *Stage { return c.stage }

// Backlog is about how many chunks are known to be needed, and are in no batch yet.
func (c *Crawl) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.todo)
}

// Abandon ends the waiting of all crawlers. It must be called after any error from one that will not try again.
func (c *Crawl) Abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.abandoned, c.unproven = true, true
	c.wake.Broadcast()
}

// Admit is Stage.Admit, for when no crawler is at work. A collection may have removed a chunk that the crawl stopped at:
// after a *chunk.MissingError, new crawlers find more to do.
func (c *Crawl) Admit(ctx context.Context) (lease *Lease, err error) {
	if c.unproven || len(c.todo)+c.busy > 0 || !c.stage.spilled.Load() {
		lease, err = c.stage.Admit(ctx, c.roots)
	} else {
		lease, err = c.stage.admitWhole(ctx, c.roots, c.edge)
	}
	c.admitted = c.admitted || err == nil
	if missing, ok := errors.AsType[*chunk.MissingError](err); ok {
		c.unproven, c.edge = true, nil
		if err := c.startFrom(missing.Addrs); err != nil {
			return nil, err
		}
	}
	return lease, err
}

func (c *Crawl) startFrom(addrs []chunk.Addr) error {
	c.sieve = sync.OnceValue(func() *chunk.Sieve { return chunk.NewSieve(math.MaxUint32) })
	return c.push(slices.Clone(addrs))
}

// push adds each of addrs, which it overwrites, to todo or to the edge.
func (c *Crawl) push(addrs []chunk.Addr) error {
	view := c.stage.store.View()
	defer view.Release()
	var present []chunk.Addr
	absent := addrs[:0]
	for _, addr := range addrs {
		if has, err := view.Has(addr); err != nil {
			return err
		} else if has {
			present = append(present, addr)
		} else {
			absent = append(absent, addr)
		}
	}
	// Reversed, so that siblings are popped, read and stored in their own order.
	slices.Reverse(absent)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.todo = append(c.todo, absent...)
	if c.unproven || len(c.edge)+len(present) > c.stage.store.limits.crawlEdge {
		c.unproven, c.edge = true, nil
	} else {
		c.edge = append(c.edge, present...)
	}
	c.wake.Broadcast()
	return nil
}

// popMore fills the batch of a busy crawler up to size from todo, as far as that goes.
func (c *Crawl) popMore(batch []chunk.Addr, size int) []chunk.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	had, rest := len(batch), max(0, len(c.todo)-(size-len(batch)))
	batch, c.todo = append(batch, c.todo[rest:]...), c.todo[:rest]
	slices.Reverse(batch[had:])
	return batch
}

// awaitWork makes a crawler busy once todo has something, or returns false once the crawl is over.
func (c *Crawl) awaitWork(wasBusy bool) (busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wasBusy {
		c.busy--
	}
	for len(c.todo) == 0 && c.busy > 0 && !c.abandoned {
		c.wake.Wait()
	}
	if len(c.todo) == 0 || c.abandoned {
		c.wake.Broadcast()
		return false
	}
	c.busy++
	return true
}

// Crawler is one goroutine's share of a crawl.
type Crawler struct {
	crawl *Crawl
	busy  bool
	// batch is all that the crawler has claimed, and wanted is the part that is still to be put.
	batch, wanted []chunk.Addr
	children      []chunk.Addr
	// written are in the stage's packs, and not yet in its index.
	written []index.Entry
}

// NewCrawler returns a crawler that wants nothing yet.
func (c *Crawl) NewCrawler() *Crawler { return &Crawler{crawl: c} }

// Wanted lists the chunks to Put. The list is valid until the next call of Put or Next.
func (w *Crawler) Wanted() []chunk.Addr { return w.wanted }

// Next hands in a finished batch, and waits for another of at most size chunks. It returns false once the crawl is over.
func (w *Crawler) Next(ctx context.Context, size int) (bool, error) {
	c := w.crawl
	if len(w.wanted) > 0 {
		return true, nil
	}
	if err := w.pushChildren(); err != nil {
		return false, err
	}
	c.claimed.drop(w.batch)
	for w.batch = w.batch[:0]; len(w.batch) == 0; {
		if w.busy = c.awaitWork(w.busy); !w.busy {
			return false, nil
		}
		if err := w.fillBatch(size); err != nil {
			return false, err
		}
	}
	w.wanted = w.batch
	return true, nil
}

// fillBatch claims chunks that the stage lacks. It asks the stage only under a claim, so none is fetched twice.
func (w *Crawler) fillBatch(size int) error {
	c := w.crawl
	for had := 0; 4*had < 3*size; had = len(w.batch) {
		if w.batch = c.popMore(w.batch, size); len(w.batch) == had {
			break
		}
		lacking, held, err := c.stage.splitHeld(c.claimed.take(w.batch[had:]))
		if err != nil {
			return err
		}
		c.claimed.drop(held)
		w.batch = w.batch[:had+len(lacking)]
	}
	return nil
}

// Put takes a wanted chunk, which the caller has verified, in both forms. It keeps neither slice.
// The chunks of a batch can be read from the stage once the last of them is put.
func (w *Crawler) Put(ctx context.Context, c chunk.Chunk, packed chunk.Packed) error {
	at := slices.Index(w.wanted, c.Addr)
	if at < 0 {
		return fmt.Errorf("chunk %s is not one that the crawl wants now", c.Addr)
	}
	w.wanted[0], w.wanted[at] = w.wanted[at], w.wanted[0]
	stage, earlier := w.crawl.stage, len(w.children)
	children, err := stage.store.appendChildren(w.children, c)
	if err != nil {
		return err
	}
	if w.written, err = stage.write(ctx, w.written, c, packed, len(children) == earlier); err != nil {
		return err
	}
	if found := children[earlier:]; len(found) > 0 && (w.crawl.met.Load() > siftAfter || w.crawl.met.Add(uint64(len(found))) > siftAfter) {
		children = children[:earlier+len(w.crawl.sieve().Sift(found))]
	}
	w.children, w.wanted = children, w.wanted[1:]
	if len(w.wanted) == 0 {
		if err := stage.record(ctx, w.written); err != nil {
			return err
		}
		w.written = w.written[:0]
	}
	if len(w.children) < manyAddrs {
		return nil
	}
	return w.pushChildren()
}

func (w *Crawler) pushChildren() error {
	err := w.crawl.push(w.children)
	if w.children = w.children[:0]; err != nil {
		w.crawl.mu.Lock()
		defer w.crawl.mu.Unlock()
		w.crawl.unproven = true
	}
	return err
}
