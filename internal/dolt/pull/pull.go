// Package pull visits the chunks that some roots reach, many at a time, and stops wherever the caller has enough.
package pull

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// batchSize is how many chunks are asked for at once: enough to fill a long link.
const batchSize = 8192

// Source has chunks to give.
type Source interface {
	// Fetch calls visit, from any goroutines, for those of addrs that it has.
	Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error
}

// Local is a Source that reads one chunk at a time, at little cost. It is also a chunk.Getter.
type Local func(context.Context, chunk.Addr) (tablefile.Record, error)

// Fetch implements Source, on all cores.
func (read Local) Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	return InParallel(ctx, len(addrs), func(ctx context.Context, first, last int) error {
		for _, addr := range addrs[first:last] {
			record, err := read(ctx, addr)
			if err == nil {
				err = visit(record)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Get implements chunk.Getter.
func (read Local) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	record, err := read(ctx, addr)
	return record.Data, err
}

// InParallel covers 0 up to n with calls of work, and stops at the first error.
func InParallel(ctx context.Context, n int, work func(ctx context.Context, first, last int) error) error {
	const share = 64
	if n <= share {
		return work(ctx, 0, n)
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < n && running.Err() == nil; first += share {
		group.Go(func() error { return work(running, first, min(first+share, n)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Walk goes depth first in batches, so its memory is that of the frontier. Its functions are called concurrently.
type Walk struct {
	Source Source
	// Skip reports that a chunk and all under it are taken care of. It must be true of a chunk once that was kept.
	Skip func(chunk.Addr) (bool, error)
	// Keep gets each chunk that is not skipped, once, and usually before its children.
	Keep func(tablefile.Record) error
	// Progress, which may be nil, is told after each batch how many chunks were kept, and how many are known of.
	Progress func(done, known uint64)
}

type walker struct {
	Walk
	mu   sync.Mutex
	todo []chunk.Addr
	// queued has all of todo, and the batch that is being fetched.
	queued map[chunk.Addr]struct{}
}

// Run walks from roots. A chunk that the source lacks is a *chunk.MissingError.
func (w Walk) Run(ctx context.Context, roots []chunk.Addr) error {
	k := &walker{Walk: w, queued: make(map[chunk.Addr]struct{})}
	err := k.enqueue(slices.Clone(roots))
	for done := uint64(0); err == nil && len(k.todo) > 0; {
		rest := max(len(k.todo)-batchSize, 0)
		batch := slices.Clone(k.todo[rest:])
		k.todo = k.todo[:rest]
		if err = FetchAll(ctx, w.Source, batch, k.visit); err != nil {
			break
		}
		for _, addr := range batch {
			delete(k.queued, addr)
		}
		if done += uint64(len(batch)); w.Progress != nil {
			w.Progress(done, done+uint64(len(k.todo)))
		}
	}
	return err
}

func (k *walker) visit(record tablefile.Record) error {
	children, err := serial.Format{}.Children(nil, record.Data)
	if err != nil {
		return fmt.Errorf("chunk %s: %w", record.Addr, err)
	}
	if err := k.Keep(record); err != nil {
		return err
	}
	return k.enqueue(children)
}

// enqueue overwrites addrs.
func (k *walker) enqueue(addrs []chunk.Addr) error {
	wanted := addrs[:0]
	for _, addr := range addrs {
		if skip, err := k.Skip(addr); err != nil {
			return err
		} else if !skip {
			wanted = append(wanted, addr)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, addr := range wanted {
		if _, queued := k.queued[addr]; !queued {
			k.queued[addr], k.todo = struct{}{}, append(k.todo, addr)
		}
	}
	return nil
}

// FetchAll is Fetch that visits each of addrs exactly once, whatever the source sends, or fails.
func FetchAll(ctx context.Context, source Source, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	if err := ctx.Err(); err != nil || len(addrs) == 0 {
		return err
	}
	var mu sync.Mutex
	awaited := make(map[chunk.Addr]bool, len(addrs))
	for _, addr := range addrs {
		awaited[addr] = true
	}
	err := source.Fetch(ctx, addrs, func(record tablefile.Record) error {
		mu.Lock()
		wanted := awaited[record.Addr]
		delete(awaited, record.Addr)
		mu.Unlock()
		if !wanted {
			return nil
		}
		return visit(record)
	})
	if err == nil && len(awaited) > 0 {
		return chunk.Missing(slices.Collect(maps.Keys(awaited))...)
	}
	return err
}
