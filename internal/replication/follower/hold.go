package follower

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// An entry often arrives before the end of its shipment. To show it then would only make the reads of its refs wait, so
// it is held back until the shipment is in. Only the last entry that has arrived is ever held, so no change waits behind it.

// longestHold is less than the nodes below wait before they take an idle parent for a failed one.
const longestHold = 80 * time.Millisecond

var errHeld = errors.New("the entry is held back")

type heldRecord struct {
	arrival
	endWait context.CancelFunc
}

// hold holds a record back if its shipments are still arriving, and reports whether it does. It does not behind a gap,
// whose filling they may have to wait for. The caller has the turn.
func (f *Follower) hold(next arrival, shipments []bundle.Reference) bool {
	if next.wasHeld || f.store.HasGap() || !f.transfer.AreArriving(shipments) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	position := next.Entry.Position
	if later := f.early[position%protocol.MaxEarly].Entry; later != nil && later.After() == position || f.running == nil {
		return false
	}
	waiting, endWait := context.WithTimeout(f.running, longestHold)
	next.wasHeld = true
	held := &heldRecord{arrival: next, endWait: endWait}
	f.held = held
	f.core.Held(position)
	f.spawn(func(ctx context.Context) {
		defer endWait()
		_ = f.transfer.Await(waiting, shipments) // the entry is shown either way
		if f.takeTurn(ctx) != nil {
			return
		}
		defer f.endTurn()
		if f.held == held {
			_ = f.release(ctx) // the next offer shows that the entry is missing, and it is asked for again
		}
	})
	return true
}

// release applies the held record, with or without its chunks. The caller has the turn.
func (f *Follower) release(ctx context.Context) error {
	held := f.held
	f.held = nil
	held.endWait()
	err := f.applyFrom(ctx, held.arrival)
	if f.held == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.core.Held(0)
	}
	return err
}
