package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

const (
	// A crawl that has met siftAfter children sifts the rest.
	siftAfter = 1 << 16
	// A crawl of more than manyRoots finishes one of them first. Branches share most of their chunks, and those would
	// otherwise take their places in todo by whichever branch happened to come first.
	manyRoots = 32
)

// Crawl fills a stage from the top of a graph down. It says which chunks it needs, and stops wherever the store has one,
// since it then has everything under it. Having seen every child of every chunk, it is its own proof that the stage is
// whole, so admitting it needs no second walk. Nothing counts as present until then.
type Crawl struct {
	stage *Stage
	roots []chunk.Addr
	// withheld, unless it is nil, picks chunks of the store at which the crawl must not stop.
	withheld func(chunk.Addr) (bool, error)
	met      atomic.Uint64
	sieve    func() *chunk.Sieve
	// claimed has the addresses in the crawlers' batches.
	claimed claims
	// resuming means that the crawl holds Store.resuming.
	resuming, admitted bool
	// inherited counts the chunks that an earlier crawl saved for this one.
	inherited uint64

	mu   sync.Mutex
	wake sync.Cond
	todo frontier
	// later has the roots that wait until todo is done.
	later []chunk.Addr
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
	if err == nil && c.todo.count+len(c.later) > manyAddrs && !c.stage.spilled.Load() {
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

// Feed lets put add chunks to the stage before any crawler starts. Admit then walks them all.
func (c *Crawl) Feed(put func(*Stage) error) error {
	c.unproven = true
	return put(c.stage)
}

// Backlog is about how many chunks are known to be needed, and are in no batch yet.
func (c *Crawl) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.todo.count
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
	if c.unproven || c.todo.count+len(c.later)+c.busy > 0 || !c.stage.spilled.Load() {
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
	absent, err := c.noteEdge(slices.Clone(addrs))
	if len(absent) > manyRoots {
		absent, c.later = absent[:1], append(c.later, absent[1:]...)
	}
	c.todo.addFirst(absent)
	return err
}

// push adds each of addrs, which it overwrites, to todo or to the edge.
func (c *Crawl) push(at *place, addrs []chunk.Addr) error {
	absent, err := c.noteEdge(addrs)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.todo.add(at, absent)
	c.unproven = c.unproven || err != nil
	c.wake.Broadcast()
	return err
}

// noteEdge adds those of addrs that the store has to the edge, and cuts addrs down in place to the others.
func (c *Crawl) noteEdge(addrs []chunk.Addr) ([]chunk.Addr, error) {
	view := c.stage.store.View()
	defer view.Release()
	var present []chunk.Addr
	absent := addrs[:0]
	for _, addr := range addrs {
		has, err := view.Has(addr)
		if has && c.withheld != nil {
			var withheld bool
			withheld, err = c.withheld(addr)
			has = !withheld
		}
		if err != nil {
			return nil, err
		} else if has {
			present = append(present, addr)
		} else {
			absent = append(absent, addr)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unproven || len(c.edge)+len(present) > c.stage.store.limits.crawlEdge {
		c.unproven, c.edge = true, nil
	} else {
		c.edge = append(c.edge, present...)
	}
	return absent, nil
}

// takeMore fills the batch of a busy crawler up to size from todo, as far as that goes.
func (c *Crawl) takeMore(at *place, batch []chunk.Addr, size int) []chunk.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.todo.take(at, batch, size)
}

// awaitWork closes a crawler's last place, if it has one. It returns another once todo has something, or nil once the
// crawl is over.
func (c *Crawl) awaitWork(last *place) *place {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last != nil {
		c.busy--
		c.todo.close(last)
	}
	for c.todo.count == 0 && c.busy > 0 && !c.abandoned {
		c.wake.Wait()
	}
	if c.todo.count == 0 && !c.abandoned {
		c.todo.addFirst(c.later)
		c.later = nil
		c.wake.Broadcast()
	}
	if c.todo.count == 0 || c.abandoned {
		c.wake.Broadcast()
		return nil
	}
	c.busy++
	return c.todo.openFirst()
}

// Crawler is one goroutine's share of a crawl.
type Crawler struct {
	crawl *Crawl
	// place is that of the batch in todo, and nil unless the crawler is busy.
	place *place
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
		if w.place = c.awaitWork(w.place); w.place == nil {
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
		if w.batch = c.takeMore(w.place, w.batch, size); len(w.batch) == had {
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
// The chunks of a batch can be read from the stage once the last of them is put, or after Publish.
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
		if err := w.Publish(ctx); err != nil {
			return err
		}
	}
	if len(w.children) < manyAddrs {
		return nil
	}
	return w.pushChildren()
}

// Publish lets the chunks that were put so far be read from the stage.
func (w *Crawler) Publish(ctx context.Context) error {
	if err := w.crawl.stage.record(ctx, w.written); err != nil {
		return err
	}
	w.written = w.written[:0]
	return nil
}

func (w *Crawler) pushChildren() error {
	if len(w.children) == 0 {
		return nil
	}
	err := w.crawl.push(w.place, w.children)
	w.children = w.children[:0]
	return err
}
