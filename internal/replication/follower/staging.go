package follower

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// followStagings holds the shipments that the route lists, and reports which of them a writer need not wait for.
// The caller holds the lock.
func (f *Follower) followStagings(now time.Duration) {
	listed := f.core.Route().Staging
	for id, shipment := range f.stagings {
		if !slices.ContainsFunc(listed, func(notice bundle.Notice) bool { return notice.ID == id }) {
			shipment.Release()
			delete(f.stagings, id)
		}
	}
	var staged []uint64
	for _, notice := range listed {
		shipment, known := f.stagings[notice.ID]
		if !known {
			shipment = f.transfer.Receive(notice, "")
			f.stagings[notice.ID] = shipment
			f.reportWhenUnloaded(shipment)
		}
		if shipment == nil || parallel.IsClosed(shipment.Unloaded()) {
			staged = append(staged, notice.ID)
		}
	}
	f.core.Staged(now, staged)
}

func (f *Follower) reportWhenUnloaded(shipment *transfer.Shipment) {
	if shipment == nil {
		return
	}
	f.spawn(func(ctx context.Context) {
		select {
		case <-shipment.Unloaded():
			f.tell(func(time.Duration) {})
		case <-ctx.Done():
		}
	})
}
