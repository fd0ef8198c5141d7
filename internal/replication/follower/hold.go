package follower

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// heldRecord is the next record, while it waits for its shipments. Until it shows, reads of its refs get the state
// before it at once. Only the last record that has arrived is ever held, so no change waits behind it.
type heldRecord struct {
	store.Record
	// hurry ends the wait.
	hurry context.CancelFunc
}

// hold holds a record back until arriving are closed, and reports whether it does. It does not behind a gap, whose
// filling the shipments may have to wait for. The caller has the turn.
func (f *Follower) hold(record store.Record, arriving []<-chan struct{}) bool {
	view := f.store.View()
	defer view.Release()
	// A held record is passed on, so it must be one that the store will take.
	if _, err := view.Head().Extend(record.Entry, view); err != nil || f.store.HasGap() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	position := record.Entry.Position
	following := f.early[position%protocol.MaxEarly].Entry
	if following != nil && following.After() == position || !f.mayHold(f.opts.Clock()) {
		return false
	}
	waiting, hurry := context.WithCancel(f.running)
	held := &heldRecord{record, hurry}
	f.held.Store(held)
	f.core.Hold(position)
	f.holding.Raise()
	f.spawn(func(ctx context.Context) {
		defer hurry()
		for _, unloaded := range arriving {
			_ = parallel.Await(waiting, unloaded) // the entry is shown either way
		}
		if f.takeTurn(ctx) != nil {
			return
		}
		defer f.endTurn()
		if f.held.Load() == held {
			_ = f.showHeld(ctx, held) // the next offer shows that the entry is missing, and it is asked for again
		}
	})
	return true
}

// mayHold reports whether no read needs the next entry in order to be fresh. The caller holds the lock.
func (f *Follower) mayHold(now time.Duration) bool {
	return f.running != nil && f.awaitingLatest == 0 && f.core.MayHold(now)
}

// reviewHold ends a hold that may not go on. The caller holds the lock.
func (f *Follower) reviewHold(now time.Duration) {
	if held := f.held.Load(); held != nil && !f.mayHold(now) {
		held.hurry()
	}
}

// showHeld applies the held record, with or without its chunks. The caller has the turn.
func (f *Follower) showHeld(ctx context.Context, held *heldRecord) error {
	held.hurry()
	err := f.apply(ctx, held.Record, false)
	f.mu.Lock()
	f.held.Store(nil)
	f.core.Hold(0)
	f.mu.Unlock()
	if err != nil {
		return f.notApplied(ctx, held.Entry.Position, err)
	}
	f.applied(held.Entry.Position)
	return nil
}

// holder is a Source that may hold a record back. It passes that on all the same, since each node below has its own
// reads, and so its own reasons to show the record.
type holder interface {
	// heldBack returns the held record, whose Entry is nil if there is none, and a channel that the next one closes.
	heldBack() (store.Record, <-chan struct{})
}

func (f *Follower) heldBack() (record store.Record, next <-chan struct{}) {
	next = f.holding.Next()
	if held := f.held.Load(); held != nil {
		record = held.Record
	}
	return record, next
}

// awaitLatest returns once the node shows all that the primaries had confirmed when it was called.
func (f *Follower) awaitLatest(ctx context.Context) error {
	count := func(by int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.awaitingLatest += by
		f.reviewHold(f.opts.Clock())
	}
	count(1)
	defer count(-1)
	_, err := f.awaitProof(ctx, func(f protocol.Freshness) protocol.Ticket { return f.Settled })
	return err
}
