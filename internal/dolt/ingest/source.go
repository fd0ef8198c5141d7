package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tablefile"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Source has chunks to give.
type Source interface {
	// Fetch calls visit, from any goroutines, for those of addrs that it has.
	Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error
}

// Local is a Source that reads one chunk at a time, at little cost. It is also a chunk.Getter.
type Local func(context.Context, chunk.Addr) (tablefile.Record, error)

// Fetch implements Source, on all cores.
func (read Local) Fetch(ctx context.Context, addrs []chunk.Addr, visit func(tablefile.Record) error) error {
	return parallel.EachInBulk(len(addrs), func(i int) error {
		record, err := read(ctx, addrs[i])
		if err = cmp.Or(err, turns.Step(ctx)); err != nil {
			return err
		}
		return visit(record)
	})
}

// Get implements chunk.Getter.
func (read Local) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	record, err := read(ctx, addr)
	return record.Data, err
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
