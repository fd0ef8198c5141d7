package follower

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// An entry often arrives before the end of its shipment. To show it then would only make every read of its refs wait, so
// it is held back until the shipment is in. So are later entries that build on it. Any other entry ends the hold at once.

const (
	// No entry is held for over longestHold, or for over one part in holdsPerStaleness of max_staleness.
	longestHold       = 600 * time.Millisecond
	holdsPerStaleness = 16
)

var errHeld = errors.New("the entry is held back")

type heldRecord struct {
	arrival
	endWait context.CancelFunc
}

// buildsOn reports whether an entry moves one of the refs of an earlier one further.
func buildsOn(later, earlier *reflog.Entry) bool {
	refs := bundle.NoticeOf(bundle.Reference{}, earlier).Refs
	return slices.ContainsFunc(later.Changes, func(change reflog.Change) bool {
		return change.Kind == reflog.Move && slices.Contains(refs, change.Ref)
	})
}

// hold holds a record back if its shipments are about to come, and reports whether it does. The caller has the turn.
func (f *Follower) hold(next arrival, shipments []bundle.Reference) bool {
	if next.wasHeld || !f.transfer.AreImminent(shipments) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	left := next.at + min(longestHold, f.opts.MaxStaleness/holdsPerStaleness) - f.opts.Clock()
	if left <= 0 || f.running == nil || !f.queueBehind(next.Entry, next.Entry.Position) {
		return false
	}
	waiting, endWait := context.WithTimeout(f.running, left)
	next.wasHeld = true
	held := &heldRecord{arrival: next, endWait: endWait}
	f.held = held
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

// queueBehind reports whether the early entries that follow a position all build on a held one. If so, it tells the core
// that they are here. The caller holds the lock.
func (f *Follower) queueBehind(held *reflog.Entry, last reflog.Position) bool {
	for later := f.early.after(last).Entry; later != nil; later = f.early.after(last).Entry {
		if last = later.Position; !buildsOn(later, held) {
			return false
		}
	}
	f.core.Held(last)
	return true
}

// joinsHold deals with a record that arrives during a hold, unless that must end for it. The caller has the turn.
func (f *Follower) joinsHold(next arrival) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := f.held.Entry
	verdict := f.core.Admit(f.opts.Clock(), next.address, next.Entry)
	if next.Entry.Position <= held.Position {
		return true
	}
	if verdict != protocol.Early || !buildsOn(next.Entry, held) {
		return false
	}
	if f.early.keep(next) {
		defer f.core.Took(len(next.Bundle))
	}
	return f.queueBehind(held, f.core.Received())
}

// expectEarly requests the shipments of a record that waits in a hold, or else each would take a round trip in its turn.
func (f *Follower) expectEarly(ctx context.Context, record store.Record) {
	if bundle.IsInline(record.Bundle) || record.Entry.Position <= f.held.Entry.Position {
		return
	}
	contents, _ := f.transfer.Unpack(ctx, f.store, record.Bundle) // apply meets the same failure
	if !f.transfer.Postpones(record, contents.Shipments) {
		f.expect(record.Entry, contents.Shipments)
	}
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
