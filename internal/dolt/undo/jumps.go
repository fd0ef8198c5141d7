package undo

import (
	"iter"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// withShortJumps is Events, in which a resync stands only for the entries that were not filled in since.
func withShortJumps(view repo.View, after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for event, err := range view.Events(after) {
			last := event.Position
			if err == nil && event.Resync {
				event, err = shorten(view, event)
			}
			if !yield(event, err) || err != nil {
				return
			} else if event.Position < last {
				view.Events(event.Position)(yield)
				return
			}
		}
	}
}

// netChanges has, for each ref of some changes, its state before the first and after the last.
type netChanges map[reflog.Ref]span

func (n netChanges) add(changes []reflog.Change) {
	for _, c := range changes {
		s, seen := n[c.Ref]
		if !seen {
			s.then = c.Before()
		}
		s.now = c.After()
		n[c.Ref] = s
	}
}

// list has the deletes first, so that they precede the creates of a database in another letter case too.
func (n netChanges) list() []reflog.Change {
	var deletes, rest []reflog.Change
	for ref, s := range n {
		c := reflog.Change{Ref: ref, Incarnation: s.now.Incarnation, Kind: reflog.Create, New: s.now.Target}
		if s.then.Incarnation == s.now.Incarnation {
			c.Kind, c.Old = reflog.Force, s.then.Target
		} else if s.then.Exists() {
			deletes = append(deletes,
				reflog.Change{Ref: ref, Incarnation: s.then.Incarnation, Kind: reflog.Delete, Old: s.then.Target})
		}
		if s.now.Exists() && s.now != s.then {
			rest = append(rest, c)
		}
	}
	return append(deletes, rest...)
}

// shorten ends a jump where the view's entries begin again.
func shorten(view repo.View, jump reflog.Event) (reflog.Event, error) {
	skipped, filled := netChanges{}, netChanges{}
	skipped.add(jump.Changes)
	if unbroken := repo.Unbroken(view); jump.After < unbroken && unbroken < jump.Position {
		for event, err := range view.Events(unbroken) {
			if err != nil {
				return jump, err
			} else if event.Position > jump.Position {
				break
			}
			filled.add(event.Changes)
		}
		jump.Position = unbroken
	}
	for ref, later := range filled {
		s, differs := skipped[ref]
		if !differs { // it ended the whole jump as it began it
			s.then = later.now
		}
		s.now = later.then
		skipped[ref] = s
	}
	jump.Changes = skipped.list()
	return jump, nil
}
