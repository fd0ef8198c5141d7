package store

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A promotion may give up commits that no surviving node has. The log goes on naming them, and the first entry of the
// new epoch lists them. A store is whole without them, unless a live ref comes to point at one again.

// lostTargets returns what the promotions in the log have given up.
func (v *View) lostTargets() (map[chunk.Addr]bool, error) {
	lost, oldest := map[chunk.Addr]bool{}, v.state.saved.oldest()
	for epoch := v.Head().Epoch; epoch.Start > oldest; {
		first, err := v.entryAt(epoch.Start)
		if err != nil {
			return nil, err
		}
		for _, target := range first.Lost {
			lost[target] = true
		}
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
		for _, target := range r.Entry.Lost {
			lost[target] = true
		}
	}
	for _, r := range records {
		targets = append(targets, loggedTargets(r.Entry, lost)...)
	}
	return targets, nil
}

// loggedTargets lists the targets of an entry that a store with history must have.
func loggedTargets(entry *reflog.Entry, lost map[chunk.Addr]bool) []chunk.Addr {
	return slices.DeleteFunc(append(entry.OldTargets(), entry.Targets()...), func(a chunk.Addr) bool { return lost[a] })
}
