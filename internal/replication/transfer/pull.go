package transfer

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// pullWorkers each have one request under way, and hash what it brings. Together they fill 1 Gbit/s at 250 ms.
	pullWorkers = 32
	// A pull that fails has to walk again all that it has fetched, or even loses it. So it bears an outage for as long as it
	// had been running before, from minOutage to maxOutage.
	minOutage = time.Second
	maxOutage = 5 * time.Minute
	// saveInterval is the most work that a crash takes from a resumable pull.
	saveInterval = 30 * time.Second
)

// Pull makes all that roots reach present, starting from the chunks at hand and fetching the rest from the node at
// address. It makes no connection if nothing is missing. If that node lacks a chunk too: *chunk.MissingError.
func (x *Exchange) Pull(ctx context.Context, address string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	return route{Exchange: x, addresses: []string{address}}.pull(ctx, roots, atHand)
}

// Salvage is Pull for a cluster that has lost its primaries. Each chunk may come from any of the nodes at addresses,
// which may have any role. They give only what they have themselves, since their upstreams may never answer.
func (x *Exchange) Salvage(
	ctx context.Context, addresses []string, roots []chunk.Addr, atHand []chunk.Chunk,
) (*store.Lease, error) {
	return route{Exchange: x, addresses: append([]string{}, addresses...), hops: maxHops}.pull(ctx, roots, atHand)
}

// Fill is Pull from the sources, for one caller at a time, and begins with a copy if the gap is long. It goes on where
// the last call was interrupted, even by a restart.
func (x *Exchange) Fill(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	return route{Exchange: x}.obtain(ctx, roots)
}

// IsOwnFault reports whether a pull failed because of this node's disk, and not of a link or another node.
func IsOwnFault(err error) bool {
	return err != nil && !errors.Is(err, errOutage) && !chunk.IsMissing(err) &&
		!errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}

// route says where to fetch from.
type route struct {
	*Exchange
	// addresses are nil for the node's sources, as they are at each moment.
	addresses []string
	hops      byte
}

func (r route) from() []string {
	if r.addresses != nil {
		return r.addresses
	}
	return r.sources.Load().addresses
}

func (r route) pull(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	crawl, err := r.store.NewCrawl(ctx, roots, atHand)
	if err != nil {
		return nil, err
	}
	defer crawl.Close()
	return (&pull{route: r, crawl: crawl}).finish(ctx, nil)
}

// pull fetches what a crawl wants.
type pull struct {
	route
	resumable bool

	crawl   *store.Crawl
	workers atomic.Int64
	pulled  atomic.Uint64
	began   time.Time
	// worked is the time from began to the latest chunk, and saved that to the latest save.
	worked, saved atomic.Int64
}

// resume is a pull that keeps what it has if it fails. It begins with the chunks that are next in parts, unless that is nil.
func (r route) resume(ctx context.Context, roots []chunk.Addr, parts *partReader) (lease *store.Lease, err error) {
	p := &pull{route: r, resumable: true}
	if p.crawl, err = p.store.ResumeCrawl(ctx, roots); err != nil {
		return nil, err
	}
	defer p.crawl.Close()
	switch lease, err = p.finish(ctx, parts); {
	case err == nil:
	case IsOwnFault(err):
		// This disk may be full, or what was saved damaged.
		p.crawl.Close()
		err = errors.Join(err, p.store.DropSavedCrawl(ctx))
	case p.pulled.Load() > 0:
		grown, saveErr := p.crawl.Save(context.WithoutCancel(ctx))
		p.progress.note(p.pulled.Load(), grown && saveErr == nil)
		err = errors.Join(err, saveErr)
	}
	return lease, err
}

func (p *pull) saveIfDue(ctx context.Context) error {
	last, now := p.saved.Load(), p.worked.Load()
	if !p.resumable || time.Duration(now-last) < saveInterval || !p.saved.CompareAndSwap(last, now) {
		return nil
	}
	_, err := p.crawl.Save(ctx)
	return err
}

func (p *pull) took(bytes int) {
	p.progress.note(p.pulled.Add(uint64(bytes)), false)
	p.worked.Store(int64(time.Since(p.began)))
}

func (p *pull) finish(ctx context.Context, parts *partReader) (*store.Lease, error) {
	p.began = time.Now()
	defer p.nearby.add(p.crawl.Stage())()
	if parts != nil {
		took := func(bytes int) error {
			p.took(bytes)
			return p.saveIfDue(ctx)
		}
		if err := p.crawl.Feed(func(stage *store.Stage) error { return p.unpackChunks(ctx, parts, stage, took) }); err != nil {
			return nil, err
		}
	}
	for {
		group, working := errgroup.WithContext(ctx)
		p.workers.Store(0)
		p.addWorkers(working, group)
		if err := group.Wait(); err != nil {
			return nil, err
		}
		lease, err := p.crawl.Admit(ctx)
		if !chunk.IsMissing(err) {
			p.progress.note(p.pulled.Load(), err == nil)
			return lease, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

// addWorkers starts workers while there is work for more.
func (p *pull) addWorkers(ctx context.Context, group *errgroup.Group) {
	wanted := int64(min(pullWorkers, (p.crawl.Backlog()+firstBatch-1)/firstBatch))
	for n := p.workers.Load(); n < wanted; n = p.workers.Load() {
		if p.workers.CompareAndSwap(n, n+1) {
			group.Go(func() error {
				err := p.work(ctx, group)
				if err != nil {
					p.crawl.Abandon()
				}
				return err
			})
		}
	}
}

func (p *pull) work(ctx context.Context, group *errgroup.Group) error {
	crawler := p.crawl.NewCrawler()
	l := &load{Exchange: p.Exchange, urgency: background, hops: p.hops, patience: sessionPatience, publish: crawler.Publish}
	l.take = func(_ int, c chunk.Chunk, packed chunk.Packed) error {
		p.took(len(packed))
		return crawler.Put(ctx, c, packed)
	}
	for batch := (batching{size: firstBatch}); ; {
		if more, err := crawler.Next(ctx, batch.size); !more {
			return err
		}
		if err := p.saveIfDue(ctx); err != nil {
			return err
		}
		p.addWorkers(ctx, group)
		l.from = p.from()
		asked := time.Now()
		err := l.run(ctx, slices.Clone(crawler.Wanted()))
		batch.adapt(time.Since(asked))
		if err != nil && !p.sitOut(ctx, err) {
			return err
		}
	}
}

// batching keeps a worker's requests as small as will still fill the link. The node below may be waiting for any of their
// chunks, and trails this one by as long as they queue.
type batching struct {
	size     int
	quickest time.Duration
}

const (
	smallestBatch = 16
	firstBatch    = 128
	batchQueueing = 150 * time.Millisecond
)

func (b *batching) adapt(took time.Duration) {
	if b.quickest == 0 || took < b.quickest {
		b.quickest = took
	}
	if took > min(b.quickest, time.Second/4)+batchQueueing {
		b.size = max(b.size/2, smallestBatch)
	} else {
		b.size = min(b.size*3/2, batchSize)
	}
}

// sitOut pauses and returns true if err may pass, and the pull has come too far to be given up yet.
func (p *pull) sitOut(ctx context.Context, err error) bool {
	worked := time.Duration(p.worked.Load())
	outage := time.Since(p.began) - worked
	return errors.Is(err, errOutage) && worked > 0 && outage < min(max(worked, minOutage), maxOutage) && parallel.Sleep(ctx, retryInterval)
}
