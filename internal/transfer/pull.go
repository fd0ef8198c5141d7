package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

// The most connections that one pull opens. Each has one batch in flight and hashes what it gets.
const (
	pullWorkers     = 16
	prefetchWorkers = 2
)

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
	pulled atomic.Uint64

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
	p.stage, p.wake.L = p.store.NewStage(), &p.mu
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
	conn, err := dialChunks(ctx, p.credentials, p.address, p.pin)
	if err != nil {
		return err
	}
	defer conn.Close()
	var batch, children []chunk.Addr
	var data []byte
	for batch = p.next(batch); len(batch) > 0; batch = p.next(batch) {
		children = children[:0]
		var size uint64
		err := conn.fetch(batch, func(addr chunk.Addr, packed chunk.Packed) (err error) {
			size += uint64(len(packed))
			if data, err = packed.Unpack(data[:cap(data)]); err != nil {
				return err
			}
			verified, err := chunk.Verify(p.format, addr, data)
			if err != nil {
				return err
			}
			if children, err = p.format.Children(children, data); err != nil {
				return fmt.Errorf("chunk %s: %w", addr, err)
			}
			return p.stage.PutPacked(ctx, verified, packed)
		})
		if err != nil {
			return fmt.Errorf("pull from %s: %w", conn.Peer.Name, err)
		}
		p.received.Add(size)
		p.noteProgress(p.pulled.Add(size), false)
		if children, err = p.absent(children); err != nil {
			return err
		}
		p.exchange(ctx, group, batch, children)
	}
	return nil
}
