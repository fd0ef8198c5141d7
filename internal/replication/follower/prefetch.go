package follower

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// prefetchAnnounced fetches and holds the shipments that the route announces. It tells the core which of them this node
// has or does not want, so that their writers can stop waiting. The caller holds the lock.
func (f *Follower) prefetchAnnounced(now time.Duration) {
	listed := f.core.Route().Announced
	for id, shipment := range f.announced {
		if !slices.ContainsFunc(listed, func(notice bundle.Notice) bool { return notice.ID == id }) {
			shipment.Release()
			delete(f.announced, id)
		}
	}
	var prefetched []uint64
	for _, notice := range listed {
		shipment, known := f.announced[notice.ID]
		if !known {
			shipment = f.transfer.Receive(notice, "")
			f.announced[notice.ID] = shipment
			f.reportWhenUnloaded(shipment)
		}
		if shipment == nil || parallel.IsClosed(shipment.Unloaded()) {
			prefetched = append(prefetched, notice.ID)
		}
	}
	f.core.Prefetched(now, prefetched)
}

func (f *Follower) reportWhenUnloaded(shipment *transfer.Shipment) {
	if shipment == nil {
		return
	}
	f.spawn(func(ctx context.Context) {
		if parallel.Await(ctx, shipment.Unloaded()) == nil {
			f.tell(func(time.Duration) {})
		}
	})
}
