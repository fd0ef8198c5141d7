package store

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A promotion may give up commits that no surviving node has. The log goes on naming them, and the first entry of the
// new epoch lists them. A store is whole without them, unless a later entry names one again.

// givenUp has the position of the last entry that lists each such commit.
type givenUp map[chunk.Addr]reflog.Position

func (g givenUp) add(entry *reflog.Entry) {
	for _, target := range entry.Lost {
		g[target] = max(g[target], entry.Position)
	}
}

// excuses reports whether the entry at a position may lack a target. A later one has brought the commit anew.
func (g givenUp) excuses(target chunk.Addr, at reflog.Position) bool { return at <= g[target] }

// lostTargets returns what the promotions in the log have given up.
func (v *View) lostTargets() (givenUp, error) {
	lost, oldest := givenUp{}, v.state.saved.oldest()
	for epoch := v.Head().Epoch; epoch.Start > oldest; {
		first, err := v.entryAt(epoch.Start)
		if err != nil {
			return nil, err
		}
		lost.add(first)
		if first.After() <= oldest {
			break
		}
		last, err := v.entryAt(first.After())
		if err != nil {
			return nil, err
		}
		epoch = last.Epoch
	}
	return lost, nil
}

// LackedOfGivenUp lists the commits that promotions have given up, that the log names after a position, and that the store lacks.
func (s *Store) LackedOfGivenUp(after reflog.Position) ([]chunk.Addr, error) {
	view := s.View()
	defer view.Release()
	return s.lackedOfGivenUp(view, after)
}

// PeekLackedOfGivenUp is LackedOfGivenUp for a node that can do without the answer. Damage in the log fails it, and nothing else.
func (s *Store) PeekLackedOfGivenUp(after reflog.Position) ([]chunk.Addr, error) {
	view := s.View()
	defer view.Release()
	view.isOptional = true
	return s.lackedOfGivenUp(view, after)
}

func (s *Store) lackedOfGivenUp(view *View, after reflog.Position) (lacked []chunk.Addr, _ error) {
	lost, err := view.lostTargets()
	if err != nil || len(lost) == 0 {
		return nil, err
	}
	for logged, err := range view.changesAfter(max(after, view.state.saved.oldest()), s.Keeps()) {
		if err != nil || logged.position > view.Head().Epoch.Start {
			return lacked, err
		}
		for _, target := range []chunk.Addr{logged.Old, logged.New} {
			if !lost.excuses(target, logged.position) {
				continue
			}
			delete(lost, target)
			if present, err := view.Has(target); err != nil {
				return nil, err
			} else if !present {
				lacked = append(lacked, target)
			}
		}
	}
	return lacked, nil
}

// entryAt reads an entry that the view's log has.
func (v *View) entryAt(position reflog.Position) (*reflog.Entry, error) {
	for item, err := range whileOpen(v, v.state.entries(position-1)) {
		return item.Entry, err
	}
	return nil, ErrClosed
}

// neededTargets lists the old and new targets of records that are about to be prepended, except for the lost ones.
func (s *Store) neededTargets(records []Record) (targets []chunk.Addr, _ error) {
	view := s.View()
	defer view.Release()
	lost, err := view.lostTargets()
	if err != nil {
		return nil, err
	}
	for _, r := range records {
		lost.add(r.Entry)
	}
	for _, r := range records {
		targets = append(targets, loggedTargets(r.Entry, lost)...)
	}
	return targets, nil
}

// loggedTargets lists the targets of an entry that a store with history must have.
func loggedTargets(entry *reflog.Entry, lost givenUp) []chunk.Addr {
	return slices.DeleteFunc(append(entry.OldTargets(), entry.Targets()...), func(target chunk.Addr) bool {
		return lost.excuses(target, entry.Position)
	})
}
