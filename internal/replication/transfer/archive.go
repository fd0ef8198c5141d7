package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// archiveWindow is how many entries are asked of an archive at a time.
const archiveWindow = 4096

// Archive reads what this node has pruned from another that still has it. Nothing is stored.
type Archive struct {
	x       *Exchange
	address string
	oldest  reflog.Position
}

// Archive returns the node at address, which has every entry after the position oldest.
func (x *Exchange) Archive(address string, oldest reflog.Position) Archive {
	return Archive{x, address, oldest}
}

// Oldest is the position after which it has every entry.
func (a Archive) Oldest() reflog.Position { return a.oldest }

// Entries yields the log from after a position up to the start of this node's own. Only a sequence that ends without an
// error is verified, by the chain of hashes that leads there.
func (a Archive) Entries(ctx context.Context, after reflog.Position) iter.Seq2[*reflog.Entry, error] {
	return func(yield func(*reflog.Entry, error) bool) {
		var known bool
		end := reflog.Mark{Position: a.x.store.Oldest()}
		if end.Hash, known = a.x.store.HashAt(end.Position); !known {
			yield(nil, errors.New("this node's log was pruned just now; try again"))
			return
		}
		holes := a.x.store.Head().Holes()
		var previous *reflog.Entry
		for position := after; position < end.Position; position = previous.Position {
			left := holes.Count(position, end.Position)
			entries, err := a.window(ctx, position, holes.Back(end.Position, left-min(left, archiveWindow)))
			if err != nil {
				yield(nil, err)
				return
			}
			for _, e := range entries {
				if previous != nil && e.Prev != previous.Hash || e.Position >= end.Position && e.Hash != end.Hash {
					yield(nil, fmt.Errorf("%w: entry %d does not lead to this node's log", reflog.ErrFork, e.Position))
					return
				}
				if !yield(e, nil) {
					return
				}
				previous = e
			}
		}
	}
}

// window returns the entries in (after, last], of which there is at least one.
func (a Archive) window(ctx context.Context, after, last reflog.Position) (entries []*reflog.Entry, _ error) {
	_, err := a.x.readBackwards(ctx, a.address, backfillRequest{Floor: after, Last: last}, func(r store.Record) error {
		if entries = append(entries, r.Entry); len(entries) > archiveWindow {
			return fmt.Errorf("%s sent more entries than were asked for", a.address)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(entries)
	if len(entries) == 0 {
		return nil, &reflog.PrunedError{After: after, Oldest: last}
	} else if first := entries[0].After(); first != after {
		return nil, &reflog.PrunedError{After: after, Oldest: first}
	}
	return entries, nil
}

// Supplier gives a stage the chunks that the archive has itself.
func (a Archive) Supplier() chunk.Supplier {
	p := &pull{fetcher: fetcher{Exchange: a.x, addresses: []string{a.address}, hops: maxHops}, began: time.Now()}
	return chunk.Supplier{Fetch: p.fetch, Batches: pullBatches, BatchSize: pullBatchSize}
}

// Get implements chunk.Getter.
func (a Archive) Get(ctx context.Context, addr chunk.Addr) (data []byte, _ error) {
	err := a.Supplier().Fetch(ctx, []chunk.Addr{addr}, func(c chunk.Chunk, _ chunk.Packed) error {
		data = slices.Clone(c.Data)
		return nil
	})
	return data, err
}
