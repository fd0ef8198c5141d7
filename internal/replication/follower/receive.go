package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// arrival is a record, and the address of the link that brought it.
type arrival struct {
	store.Record
	address string
	at      time.Duration
	// wasHeld says that it has waited for its shipments already.
	wasHeld bool
	// isFirstHand says that a voter itself has handed it over.
	isFirstHand bool
}

// earlyRecords are those that arrived ahead of their turn, each at its predecessor's position modulo the length.
type earlyRecords [protocol.MaxEarly]arrival

// after returns the record that follows a position. Its Entry is nil if there is none.
func (e *earlyRecords) after(position reflog.Position) arrival {
	if next := e[position%protocol.MaxEarly]; next.Entry != nil && next.Entry.After() == position {
		return next
	}
	return arrival{}
}

// keep reports whether the record is new.
func (e *earlyRecords) keep(a arrival) bool {
	if had := e.after(a.Entry.After()).Entry; had != nil && had.Hash == a.Entry.Hash {
		return false
	}
	e[a.Entry.After()%protocol.MaxEarly] = a
	return true
}

// receive applies a record from a link, and then any that had arrived ahead of it. Every entry takes this path, so it
// runs on the goroutine that read the record and waits for no disk write. The links take turns, so that two copies of
// an entry that arrive together are not both unpacked.
func (f *Follower) receive(ctx context.Context, next arrival) error {
	if !next.isFirstHand {
		if ok, err := f.mayReceive(ctx, next.Entry); !ok {
			return err
		}
	}
	next.at = f.opts.Clock()
	if err := f.takeTurn(ctx); err != nil {
		return err
	}
	defer f.endTurn()
	for f.held != nil {
		if f.joinsHold(next) {
			f.expectEarly(ctx, next.Record)
			return nil
		}
		if err := f.release(ctx); err != nil {
			return err
		}
	}
	return f.applyFrom(ctx, next)
}

func (f *Follower) takeTurn(ctx context.Context) error {
	select {
	case f.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *Follower) endTurn() { <-f.turn }

// applyFrom is receive for a caller that has the turn.
func (f *Follower) applyFrom(ctx context.Context, next arrival) error {
	for f.admit(next) {
		if err := f.apply(ctx, next); err != nil {
			return f.notApplied(ctx, next.Entry.Position, err)
		}
		next = f.applied(next.Record)
	}
	return nil
}

// admit reports whether a record is to be applied now. It saves a small record that has overtaken its predecessors.
// Otherwise a feed would be useless after the first big entry, which only the parent sends.
func (f *Follower) admit(a arrival) bool {
	if a.Entry == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	verdict := f.core.Admit(f.opts.Clock(), a.address, a.Entry)
	if verdict == protocol.Early && recordSize(a.Record) <= protocol.MaxSmallRecord {
		f.early.keep(a)
	}
	return verdict == protocol.Apply
}

// applied tells the core that a record is applied. It returns the next one, if that has already arrived.
func (f *Follower) applied(record store.Record) (next arrival) {
	position := record.Entry.Position
	f.mu.Lock()
	defer f.mu.Unlock()
	f.core.Took(len(record.Bundle))
	if f.appliedAt = f.opts.Clock(); f.core.Applied(f.appliedAt) {
		f.publishFreshness()
	}
	next, f.early[position%protocol.MaxEarly] = f.early.after(position), arrival{}
	return next
}

// notApplied returns the error with which the link should end, if any.
func (f *Follower) notApplied(ctx context.Context, position reflog.Position, err error) error {
	switch {
	case errors.Is(err, errHeld):
		return nil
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
