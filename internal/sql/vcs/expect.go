package vcs

import (
	"errors"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// However a write lands, it is checked on one view, and its proposal then says on what that check rests: the state of each
// ref that it depends on, in any database, and the position. The log refuses it if one of them has made a move that the
// check has not seen. So no queue or turn has a part in being right. journal/one-check-before-a-commit.md has the reasons.

// reliance is what a write depends on besides the refs that it updates.
type reliance struct {
	// refs may have patterns for names.
	refs []reflog.Ref
	// unseenAfter, unless it is zero, is a position after which the check could not read all of the log.
	unseenAfter reflog.Position
}

// reliance is that of the transaction. The written branch may be nil.
func (t *Tx) reliance(written *Checkout) (on reliance) {
	for _, c := range t.checkouts {
		on.unseenAfter = earliest(on.unseenAfter, c.rivals.unseenAfter())
	}
	for _, watch := range t.watches {
		on.unseenAfter = earliest(on.unseenAfter, watch.unseenAfter)
	}
	on.refs = append(refsOf(t.othersProtected(written)), slices.SortedFunc(maps.Keys(t.watches), reflog.Ref.Compare)...)
	return on
}

// earliest takes zero for none.
func earliest(a, b reflog.Position) reflog.Position {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// bind makes a proposal, which has been checked up to a view, depend on that check. It adds to any earlier call.
func (on reliance) bind(p *reflog.Proposal, checked repo.View) error {
	p.CheckedAt = earliest(p.CheckedAt, earliest(on.unseenAfter, checked.Head().Position))
	for _, ref := range on.refs {
		if err := p.Watch(checked, ref); err != nil {
			return err
		}
	}
	return nil
}

// verdictOn passes on the end of a proposal that was checked up to a position. One that the log refuses for a move which
// no check can see any more has clashed.
func verdictOn(p *reflog.Proposal, checkedUpTo reflog.Position, err error) error {
	conflict, moved := conflictIn(err)
	if !moved || !conflict.Forced || p.CheckedAt == checkedUpTo {
		return err
	}
	return unseenReset(conflict.Ref)
}

func unseenReset(ref reflog.Ref) error {
	const cause = " may have been changed and reset, in a part of the log that is gone"
	return &table.ClashError{Clashes: []string{ref.String() + cause}}
}

// conflictIn reports whether a proposal was refused because a ref was not as it expected.
func conflictIn(err error) (*reflog.ConflictError, bool) {
	conflict, moved := errors.AsType[*reflog.ConflictError](err)
	return conflict, moved && !errors.Is(err, repo.ErrUnknownOutcome)
}
