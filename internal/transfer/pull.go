package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/pace"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// The most connections that one pull opens. Each has one batch in flight and hashes what it gets.
const (
	pullWorkers     = 16
	prefetchWorkers = 2
	// feederWorkers give the snapshot of a voter or a relay, which others wait for, a bigger share of a busy link.
	feederWorkers = 64
)

// A pull that fails loses all that it has fetched, or has to walk it again. So it bears an outage for as long as it had been running before,
// up to maxOutage: a short one soon makes way for another upstream, and a first copy outlasts a bad link.
const (
	maxOutage      = 5 * time.Minute
	redialInterval = 100 * time.Millisecond
)

// A prefetch takes its first unpacedBytes at full speed, so that the writer of a commit that is not very big waits no longer.
const unpacedBytes = 4 << 20

// saveInterval is the most work that a crash takes from a snapshot.
const saveInterval = 30 * time.Second

// Pull makes all that roots reach present, starting from the chunks at hand and fetching the rest from the node at
// address. It makes no connection if nothing is missing. If that node lacks a chunk too: *chunk.MissingError.
func (c *Client) Pull(ctx context.Context, address string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	return (&pull{Client: c, address: address, maxWorkers: pullWorkers}).run(ctx, roots, atHand)
}

// Prefetch is Pull at a pace that leaves the processors, the disk and the link to live entries.
func (c *Client) Prefetch(ctx context.Context, address string, roots []chunk.Addr) (*store.Lease, error) {
	return (&pull{Client: c, address: address, maxWorkers: prefetchWorkers, givesWay: true}).run(ctx, roots, nil)
}

// pull fetches what a crawl wants.
type pull struct {
	*Client
	address    string
	pin        pin
	maxWorkers int
	givesWay   bool
	// resumable keeps the chunks of a pull that is interrupted for the next such pull.
	resumable bool

	crawl   *store.Crawl
	workers atomic.Int64
	pulled  atomic.Uint64
	began   time.Time
	// worked is the time from began to the latest batch, and saved that to the latest save.
	worked, saved atomic.Int64
}

func (p *pull) run(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) (_ *store.Lease, err error) {
	p.began = time.Now()
	if p.crawl, err = p.store.NewCrawl(ctx, roots, atHand); err != nil {
		return nil, err
	}
	defer p.crawl.Close()
	return p.finish(ctx)
}

// resume is run for a pull that goes on where the last such one was interrupted.
func (p *pull) resume(ctx context.Context, roots []chunk.Addr) (lease *store.Lease, err error) {
	p.began, p.resumable = time.Now(), true
	if p.crawl, err = p.store.ResumeCrawl(ctx, roots); err != nil {
		return nil, err
	}
	defer p.crawl.Close()
	switch lease, err = p.finish(ctx); {
	case err == nil:
	case ctx.Err() == nil && !isOutage(err) && !chunk.IsMissing(err):
		// This disk may be full, or what was saved damaged.
		err = errors.Join(err, p.store.DropSavedCrawl(ctx))
	case p.pulled.Load() > 0:
		grown, saveErr := p.crawl.Save(context.WithoutCancel(ctx))
		p.noteProgress(p.pulled.Load(), grown && saveErr == nil)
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

func (p *pull) finish(ctx context.Context) (*store.Lease, error) {
	for {
		group, working := errgroup.WithContext(ctx)
		p.workers.Store(0)
		p.addWorkers(working, group)
		if err := group.Wait(); err != nil {
			return nil, err
		}
		lease, err := p.crawl.Admit(ctx)
		if !chunk.IsMissing(err) {
			p.noteProgress(p.pulled.Load(), err == nil)
			return lease, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

// addWorkers starts workers while there is work for more.
func (p *pull) addWorkers(ctx context.Context, group *errgroup.Group) {
	wanted := int64(min(p.maxWorkers, (p.crawl.Backlog()+batchSize-1)/batchSize))
	for n := p.workers.Load(); n < wanted; n = p.workers.Load() {
		if p.workers.CompareAndSwap(n, n+1) {
			group.Go(func() error {
				w := &worker{pull: p, crawler: p.crawl.NewCrawler()}
				defer w.hangUp()
				err := w.work(ctx, group)
				if err != nil {
					p.crawl.Abandon()
				}
				return err
			})
		}
	}
}

// isOutage reports whether err is the fault of the link or of the other node.
func isOutage(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	_, remote := errors.AsType[*peer.RemoteError](err)
	return network || remote || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded)
}

// sitOut pauses and returns true if err may pass, and the pull has come too far to be given up yet.
func (p *pull) sitOut(ctx context.Context, err error) bool {
	worked := time.Duration(p.worked.Load())
	if outage := time.Since(p.began) - worked; !isOutage(err) || outage >= min(worked, maxOutage) {
		return false
	}
	select {
	case <-time.After(redialInterval):
		return true
	case <-ctx.Done():
		return false
	}
}

// worker is one connection of a pull.
type worker struct {
	*pull
	crawler *store.Crawler
	conn    *chunkConn
	data    []byte
	pacer   pace.Pacer
}

func (w *worker) work(ctx context.Context, group *errgroup.Group) error {
	for {
		if more, err := w.crawler.Next(ctx, batchSize); !more {
			return err
		}
		if err := w.saveIfDue(ctx); err != nil {
			return err
		}
		w.addWorkers(ctx, group)
		if err := w.fetch(ctx); err == nil {
			w.worked.Store(int64(time.Since(w.began)))
		} else if w.hangUp(); !w.sitOut(ctx, err) {
			return err
		}
	}
}

func (w *worker) hangUp() {
	if w.conn != nil {
		w.conn.Close()
		w.conn = nil
	}
}

// fetch gets what is left of the crawler's batch.
func (w *worker) fetch(ctx context.Context) (err error) {
	if w.conn == nil {
		if w.conn, err = dialChunks(ctx, w.credentials, w.address, w.pin); err != nil {
			return err
		}
	}
	var size uint64
	err = w.conn.fetch(w.crawler.Wanted(), func(addr chunk.Addr, packed chunk.Packed) (err error) {
		if size += uint64(len(packed)); w.givesWay && w.pulled.Load()+size > unpacedBytes && w.store.Busy() {
			w.pacer.Step()
		}
		if w.data, err = packed.Unpack(w.data[:cap(w.data)]); err != nil {
			return err
		}
		verified, err := chunk.Verify(w.format, addr, w.data)
		if err != nil {
			return err
		}
		return w.crawler.Put(ctx, verified, packed)
	})
	w.received.Add(size)
	w.noteProgress(w.pulled.Add(size), false)
	if err != nil {
		return fmt.Errorf("pull from %s: %w", w.conn.Peer.Name, err)
	}
	return nil
}
