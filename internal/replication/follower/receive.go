package follower

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// arrival is a record, and the address of the link that brought it.
type arrival struct {
	store.Record
	address string
}

// receive is the live path. It runs on the goroutine that read the record, and touches no disk but to read.
// The links take turns, so that two copies of an entry that arrive together are not both unpacked.
func (f *Follower) receive(ctx context.Context, next arrival) error {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for f.admit(next) {
		if err := f.apply(ctx, next.Record); err != nil {
			return f.notApplied(ctx, next.Entry.Position, err)
		}
		next = f.applied(next.Entry.Position)
	}
	return nil
}

// admit reports whether a record is to be applied now. It keeps a small one that has come before its turn, since a
// quick feed would otherwise be of no use from the first big entry on.
func (f *Follower) admit(a arrival) bool {
	if a.Entry == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	verdict := f.core.Admit(f.opts.Clock(), a.address, a.Entry)
	if verdict == protocol.Early && recordSize(a.Record) <= protocol.MaxSmallRecord {
		f.early[a.Entry.Position%protocol.MaxEarly] = a
	}
	return verdict == protocol.Apply
}

// applied tells the core, and returns the record that follows position if it has come early.
func (f *Follower) applied(position reflog.Position) (next arrival) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.core.Applied(f.opts.Clock()) {
		f.publishFreshness()
	}
	slot := &f.early[(position+1)%protocol.MaxEarly]
	if slot.Entry != nil && slot.Entry.Position == position+1 {
		next = *slot
	}
	*slot = arrival{}
	return next
}

// notApplied returns the error with which the link should end, if any.
func (f *Follower) notApplied(ctx context.Context, position reflog.Position, err error) error {
	switch {
	case errors.Is(err, reflog.ErrNotNext):
		return nil // a snapshot was quicker
	case errors.Is(err, reflog.ErrMismatch):
		f.fail(fmt.Errorf("%w: %w", store.ErrCorrupt, err))
	case ctx.Err() == nil:
		f.complaints.Do(func() {
			f.opts.Logger.Warn("cannot apply an entry; will try again", "position", position, "error", err)
		})
	}
	return err
}

func recordSize(record store.Record) int { return len(record.Entry.Bytes()) + len(record.Bundle) }
