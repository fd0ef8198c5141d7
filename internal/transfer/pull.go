package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/store"
)

// The most connections that one pull opens. Each has one batch in flight and hashes what it gets.
const (
	pullWorkers     = 16
	prefetchWorkers = 2
)

// A pull that fails loses all that it has fetched. So it bears an outage for as long as it had been running before,
// up to maxOutage: a short one soon makes way for another upstream, and a first copy outlasts a bad link.
const (
	maxOutage      = 5 * time.Minute
	redialInterval = 100 * time.Millisecond
)

// A pull that has passed bigPull bytes sifts the children that it finds.
const bigPull = 8 << 20

// Pull makes all that roots reach present, starting from the chunks at hand and fetching the rest from the node at
// address. It makes no connection if nothing is missing. If that node lacks a chunk too: *chunk.MissingError.
func (c *Client) Pull(ctx context.Context, address string, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	return (&pull{Client: c, address: address, maxWorkers: pullWorkers}).run(ctx, roots, atHand)
}

// Prefetch is Pull at a pace that leaves the processors and the link to live entries.
func (c *Client) Prefetch(ctx context.Context, address string, roots []chunk.Addr) (*store.Lease, error) {
	return (&pull{Client: c, address: address, maxWorkers: prefetchWorkers}).run(ctx, roots, nil)
}

// pull crawls the graph from the top into a stage, and stops wherever the store has a chunk, since it then has
// everything under it. Nothing counts as present until the stage is whole.
type pull struct {
	*Client
	address    string
	pin        pin
	maxWorkers int

	stage  *store.Stage
	sieve  func() *chunk.Sieve
	pulled atomic.Uint64
	began  time.Time
	// worked is the time from began to the latest batch.
	worked atomic.Int64

	mu   sync.Mutex
	wake sync.Cond
	// todo is a stack, which keeps it to the depth of the graph times its fan-out.
	todo []chunk.Addr
	// wanted holds the addresses in todo or in flight.
	wanted  map[chunk.Addr]struct{}
	workers int
	failed  bool
}

func (p *pull) run(ctx context.Context, roots []chunk.Addr, atHand []chunk.Chunk) (*store.Lease, error) {
	p.stage, p.wake.L, p.began = p.store.NewStage(), &p.mu, time.Now()
	defer p.stage.Close()
	for _, c := range atHand {
		if err := p.stage.PutChunk(ctx, c); err != nil {
			return nil, err
		}
	}
	if len(atHand) == 0 {
		if err := p.crawl(ctx, roots); err != nil {
			return nil, err
		}
	}
	// A collection may remove a chunk that the crawl stopped at, so Admit has the last word.
	for {
		lease, err := p.stage.Admit(ctx, roots)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok {
			p.noteProgress(p.pulled.Load(), err == nil)
			return lease, err
		}
		if err := errors.Join(p.crawl(ctx, missing.Addrs), ctx.Err()); err != nil {
			return nil, err
		}
	}
}

func (p *pull) crawl(ctx context.Context, from []chunk.Addr) error {
	from, err := p.absent(slices.Clone(from))
	if err != nil || len(from) == 0 {
		return err
	}
	p.wanted, p.workers = map[chunk.Addr]struct{}{}, 0
	p.sieve = sync.OnceValue(func() *chunk.Sieve { return chunk.NewSieve(math.MaxUint32) })
	group, ctx := errgroup.WithContext(ctx)
	p.exchange(ctx, group, nil, from)
	return group.Wait()
}

// absent filters addrs in place.
func (p *pull) absent(addrs []chunk.Addr) ([]chunk.Addr, error) {
	view := p.store.View()
	defer view.Release()
	kept := addrs[:0]
	for _, addr := range addrs {
		has, err := p.stage.Holds(addr)
		if err == nil && !has {
			has, err = view.Has(addr)
		}
		if err != nil {
			return nil, err
		}
		if !has {
			kept = append(kept, addr)
		}
	}
	return kept, nil
}

// exchange trades fetched addresses for those found under them, and adds workers while there is work for more.
func (p *pull) exchange(ctx context.Context, group *errgroup.Group, fetched, found []chunk.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// In reverse, so that siblings are popped, read and stored in their own order.
	for _, addr := range slices.Backward(found) {
		if _, known := p.wanted[addr]; !known {
			p.wanted[addr] = struct{}{}
			p.todo = append(p.todo, addr)
		}
	}
	for _, addr := range fetched {
		delete(p.wanted, addr)
	}
	for p.workers < p.maxWorkers && len(p.todo) > p.workers*batchSize {
		p.workers++
		group.Go(func() error { return p.work(ctx, group) })
	}
	p.wake.Broadcast()
}

// next waits for a batch, and returns none once the crawl is over.
func (p *pull) next(batch []chunk.Addr) []chunk.Addr {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.todo) == 0 && len(p.wanted) > 0 && !p.failed {
		p.wake.Wait()
	}
	if p.failed {
		return nil
	}
	rest := max(0, len(p.todo)-batchSize)
	batch, p.todo = append(batch[:0], p.todo[rest:]...), p.todo[:rest]
	slices.Reverse(batch)
	return batch
}

func (p *pull) work(ctx context.Context, group *errgroup.Group) (err error) {
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failed = p.failed || err != nil
		p.wake.Broadcast()
	}()
	w := &worker{pull: p}
	defer w.hangUp()
	for batch := p.next(nil); len(batch) > 0; batch = p.next(batch) {
		for err := w.fetch(ctx, batch); err != nil; err = w.fetch(ctx, batch) {
			if w.hangUp(); !p.sitOut(ctx, err) {
				return err
			}
		}
		p.worked.Store(int64(time.Since(p.began)))
		if p.pulled.Load() > bigPull {
			w.children = p.sieve().Sift(w.children)
		}
		children, err := p.absent(w.children)
		if err != nil {
			return err
		}
		p.exchange(ctx, group, batch, children)
	}
	return nil
}

// sitOut pauses and returns true if err may pass, and the pull has come too far to be given up yet.
func (p *pull) sitOut(ctx context.Context, err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	_, remote := errors.AsType[*peer.RemoteError](err)
	broken := network || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded)
	worked := time.Duration(p.worked.Load())
	if outage := time.Since(p.began) - worked; !broken && !remote || outage >= min(worked, maxOutage) {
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
	conn *chunkConn
	data []byte
	// children are those of the latest batch.
	children []chunk.Addr
}

func (w *worker) hangUp() {
	if w.conn != nil {
		w.conn.Close()
		w.conn = nil
	}
}

// fetch puts a batch in the stage.
func (w *worker) fetch(ctx context.Context, batch []chunk.Addr) (err error) {
	if w.conn == nil {
		if w.conn, err = dialChunks(ctx, w.credentials, w.address, w.pin); err != nil {
			return err
		}
	}
	w.children = w.children[:0]
	var size uint64
	err = w.conn.fetch(batch, func(addr chunk.Addr, packed chunk.Packed) (err error) {
		size += uint64(len(packed))
		if w.data, err = packed.Unpack(w.data[:cap(w.data)]); err != nil {
			return err
		}
		verified, err := chunk.Verify(w.format, addr, w.data)
		if err != nil {
			return err
		}
		if w.children, err = w.format.Children(w.children, w.data); err != nil {
			return fmt.Errorf("chunk %s: %w", addr, err)
		}
		return w.stage.PutPacked(ctx, verified, packed)
	})
	if err != nil {
		return fmt.Errorf("pull from %s: %w", w.conn.Peer.Name, err)
	}
	w.received.Add(size)
	w.noteProgress(w.pulled.Add(size), false)
	return nil
}
