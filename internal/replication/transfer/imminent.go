package transfer

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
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
	if packed := x.awaitPull(ctx, addr); packed != nil {
		return packed
	}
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

// AreImminent reports whether some of the shipments are still arriving, and all are likely to be in soon. Detached
// bundles come over a full link, which must first have proved to be quick.
func (x *Exchange) AreImminent(shipments []bundle.Reference) (arriving bool) {
	if x.store.HasGap() && x.imminentFor() <= 0 {
		return false // they may have to wait for its filling
	}
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	for _, reference := range shipments {
		if s := x.depot.shipments[reference.ID]; s != nil && s.unloading != nil && !parallel.IsClosed(s.unloading.done) {
			if arriving = true; s.Size > maxShort || IsDetached(reference) && !x.depot.wasPrompt {
				return false
			}
		}
	}
	return arriving
}

// ShortBytes counts the bytes of short shipments that have come. While it rises, the source may be holding entries back.
func (x *Exchange) ShortBytes() uint64 { return x.shortBytes.Load() }

// notePromptness is called when a shipment has been unloaded.
func (s *Shipment) notePromptness(failure error) {
	s.x.depot.mu.Lock()
	defer s.x.depot.mu.Unlock()
	prompt := failure == nil && (s.position == 0 || time.Since(s.landedAt) < imminence)
	if !prompt || !IsDetached(s.Reference) { // a few detached bundles are prompt on a narrow link too
		s.x.depot.wasPrompt = prompt
	}
}
