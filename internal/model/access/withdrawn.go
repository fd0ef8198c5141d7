package access

import (
	"iter"
	"maps"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A grant names refs, and a name may have led to other commits before. A delete or a forced move withdraws those, and so
// does the drop of a database, which deletes its refs. A grant opens nothing that was withdrawn before it was given.

// maxRememberedWithdrawals bounds what the rights of one user keep in memory.
const maxRememberedWithdrawals = 4096

// withdrawals are those of the refs that a user may read now, but could not when they were made.
type withdrawals struct {
	// They were sought from the position after this one to that of the user's last grant.
	after reflog.Position
	// last has the position of each ref's latest.
	last map[reflog.Ref]reflog.Position
}

// grantHistory says when a user's grants were given.
type grantHistory struct {
	at   map[Pattern]reflog.Position
	last reflog.Position
	// found spares each page of the change feed a search of the log.
	found atomic.Pointer[withdrawals]
}

func newGrantHistory(at map[Pattern]reflog.Position) *grantHistory {
	h := &grantHistory{at: at}
	for _, position := range at {
		h.last = max(h.last, position)
	}
	return h
}

// isSame takes two that may be nil.
func (h *grantHistory) isSame(other *grantHistory) bool {
	return h == nil || other == nil || maps.Equal(h.at, other.at)
}

func (r *Rights) hasGrantAfter(at reflog.Position) bool {
	return r.Role < ReadOnly && r.granted != nil && r.granted.last > at
}

// GrantedBy returns r less the grants that came after a position, as far as they bear on what the user may read.
func (r *Rights) GrantedBy(at reflog.Position) *Rights {
	if !r.hasGrantAfter(at) {
		return r
	}
	return r.less(func(pattern Pattern) bool { return r.granted.at[pattern] > at })
}

// less returns r without some of its grants.
func (r *Rights) less(isLeftOut func(Pattern) bool) *Rights {
	rest, given := *r, map[Pattern]reflog.Position{}
	rest.Grants = Grants{}
	for pattern, role := range r.Grants {
		if !isLeftOut(pattern) {
			rest.Grants[pattern], given[pattern] = role, r.granted.at[pattern]
		}
	}
	rest.granted = newGrantHistory(given)
	return &rest
}

// SinceWithdrawals is view.Events without the changes that lead to what was withdrawn before the user was granted its ref.
// A forced move that withdrew something shows as the ref's creation. Refs that the user may not read at all are not hidden.
func (r *Rights) SinceWithdrawals(view repo.View, after reflog.Position) iter.Seq2[reflog.Event, error] {
	if !r.hasGrantAfter(after) {
		return view.Events(after)
	}
	return func(yield func(reflog.Event, error) bool) {
		withdrawn, err := r.withdrawalsAfter(view, after)
		if err != nil {
			yield(reflog.Event{}, err)
			return
		}
		for event, err := range view.Events(after) {
			if !yield(withdrawn.takenFrom(event), err) {
				return
			}
		}
	}
}

// withdraws takes a change of an event. A move within a resync may stand for a forced one.
func withdraws(event reflog.Event, c reflog.Change) bool {
	return c.Kind != reflog.Create && (c.Kind != reflog.Move || event.Resync)
}

func (r *Rights) withdrawalsAfter(view repo.View, after reflog.Position) (*withdrawals, error) {
	if known := r.granted.found.Load(); known != nil && known.after <= after {
		return known, nil
	}
	found := &withdrawals{after: after, last: map[reflog.Ref]reflog.Position{}}
	// The entries that a resync has skipped may be filled in later.
	isFinal := view.Head().Position >= r.granted.last
	for event, err := range view.Events(after) {
		if err != nil {
			return nil, err
		} else if event.After >= r.granted.last {
			break
		}
		isFinal = isFinal && !event.Resync
		var then *Rights
		for _, c := range event.Changes {
			if !withdraws(event, c) || !r.shows(c.Ref) {
				continue
			} else if then == nil {
				then = r.GrantedBy(event.After)
			}
			if !then.shows(c.Ref) {
				found.last[c.Ref] = event.Position
			}
		}
	}
	if isFinal && len(found.last) <= maxRememberedWithdrawals {
		r.granted.found.Store(found)
	}
	return found, nil
}

func (w *withdrawals) takenFrom(event reflog.Event) reflog.Event {
	changes := event.Changes
	event.Changes = nil
	for _, c := range changes {
		switch last := w.last[c.Ref]; {
		case event.Position > last:
		case event.Position < last || c.Kind == reflog.Delete:
			continue
		default:
			c.Kind, c.Old = reflog.Create, chunk.Addr{}
		}
		event.Changes = append(event.Changes, c)
	}
	return event
}
