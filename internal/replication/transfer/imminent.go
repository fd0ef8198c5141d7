package transfer

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A query that misses a chunk just after an entry has overtaken its shipment waits for that shipment. To load the chunk
// would take a round trip across the same link for each level of a tree, and would delay the shipment, so that more
// queries miss.

// imminence is how long after such an entry queries still wait.
const imminence = time.Second

// imminentFor is how much longer a query should wait for the chunks that the node lacks.
func (x *Exchange) imminentFor() time.Duration {
	oldest := x.backlog.advance(nil)
	if oldest == nil || x.store.Keeps().Partial || x.store.WholeAt() == 0 {
		return 0
	}
	for _, reference := range oldest.shipments {
		if s := x.depot.find(reference.ID); s == nil || s.Size > maxShort {
			return 0 // a query may need only a small part of it
		}
	}
	return imminence - time.Since(oldest.at)
}

// awaitNearby returns a chunk that is on this node, or is about to be. Otherwise it returns nil.
func (x *Exchange) awaitNearby(ctx context.Context, addr chunk.Addr) chunk.Packed {
	for {
		brought, left := x.brought.Next(), x.imminentFor()
		if packed := x.nearby.peek(addr); packed != nil || left <= 0 {
			return packed
		}
		select {
		case <-brought:
		case <-time.After(left):
		case <-ctx.Done():
			return nil
		}
	}
}
