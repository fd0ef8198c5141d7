package store

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const noteLogSpared = "store.log-spared"

// SpareLog is for a store without KeepHistory. Once it is opened with that, it keeps the end of its log for which it
// happens to have the chunks.
func (s *Store) SpareLog(ctx context.Context) error {
	return s.Apply(ctx, Batch{Notes: map[string][]byte{noteLogSpared: {1}}})
}

// historyStart is the position up to which a store that begins to keep history prunes its log. The first entry of an epoch
// stays, since it needs no chunks.
func (s *Store) historyStart(now *state) reflog.Position {
	if now.notes[noteLogSpared] != nil && !now.hasGap() {
		if last, err := s.lastIncompleteEntry(); err == nil { // a log that cannot be read is of no use
			return last
		}
	}
	if now.head.Position > 0 && now.head.Position == now.head.Epoch.Start {
		return now.head.After()
	}
	return now.head.Position
}

// lastIncompleteEntry is the start of the log if no entry lacks a target.
func (s *Store) lastIncompleteEntry() (reflog.Position, error) {
	view := s.View()
	defer view.Release()
	last := view.state.saved.oldest()
	lost, err := view.lostTargets()
	if err != nil {
		return 0, err
	}
	for item, err := range view.state.entries(last) {
		if err != nil {
			return 0, err
		}
		for _, target := range loggedTargets(item.Entry, lost) {
			if present, err := view.Has(target); err != nil {
				return 0, err
			} else if !present {
				last = item.Entry.Position
			}
		}
	}
	return last, nil
}
