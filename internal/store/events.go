package store

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// OldestEvent implements repo.View.
func (v *View) OldestEvent() reflog.Position { return v.state.saved.oldestEvent() }

// Events implements repo.View. A position that a resync skipped counts as pruned, until Prepend fills it in.
func (v *View) Events(after reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		for item, err := range v.History(after) {
			var event reflog.Event
			if err == nil {
				event = item.Event()
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// Jumps implements repo.View.
func (v *View) Jumps() (jumps []repo.Jump) {
	for _, seg := range v.state.saved.Resynced {
		if seg.Resync {
			jumps = append(jumps, repo.Jump{After: seg.After, Last: seg.Last, Undated: !seg.Dated})
		}
	}
	return jumps
}

// History is Events with the entries as they are stored.
func (v *View) History(after reflog.Position) iter.Seq2[segment.Item, error] {
	return whileOpen(v, v.state.history(after))
}

// history is like entries, but it also reaches back across resyncs, and yields each of those as one item.
func (st *state) history(after reflog.Position) iter.Seq2[segment.Item, error] {
	resynced := st.saved.Resynced
	if after >= st.saved.oldest() || len(resynced) == 0 {
		return st.entries(after)
	}
	return func(yield func(segment.Item, error) bool) {
		first, end := resynced[segmentAt(resynced, after)], resynced[len(resynced)-1].Last
		switch {
		case after < first.After:
			yield(segment.Item{}, &reflog.PrunedError{After: after, Oldest: st.saved.oldestEvent()})
		case first.Resync && after > first.After:
			yield(segment.Item{}, &reflog.PrunedError{After: after, Oldest: min(first.Last, st.saved.oldest())})
		case yieldSegments(resynced, after, end, yield):
			st.entries(end)(yield)
		}
	}
}

// prunedEvent is the last event that was pruned. Its time says since when the log is complete. The first event that
// remains cannot say that, since it may have come after days without a change.
type prunedEvent struct {
	Position reflog.Position
	Time     time.Time
}

// PrunedUntil implements repo.View.
func (v *View) PrunedUntil() time.Time {
	if last := v.state.saved.LastPruned; last.Position == v.OldestEvent() {
		return last.Time
	}
	return time.Time{}
}

// TimeAt is the time of the entry at a position, or zero if that is unknown.
func (v *View) TimeAt(position reflog.Position) time.Time {
	if event := v.eventAt(position); event.Position == position {
		return event.Time
	}
	return time.Time{}
}

// DateStart gives PrunedUntil the time that another node has for the entry at a position. The log starts after that
// entry, or is about to be filled in that far.
func (s *Store) DateStart(ctx context.Context, position reflog.Position, at time.Time) error {
	s.logStart.Lock()
	defer s.logStart.Unlock()
	view := s.View()
	defer view.Release()
	if oldest := view.OldestEvent(); position > oldest || position == oldest && !view.PrunedUntil().IsZero() {
		return nil
	}
	return s.flusher.commit(ctx, func(next *catalog) { next.LastPruned = prunedEvent{position, at} })
}

// eventAt returns the position and time of an event. If the event cannot be read, the result is zero, which means
// unknown.
func (v *View) eventAt(position reflog.Position) prunedEvent {
	if position == v.OldestEvent() {
		return v.state.saved.LastPruned
	}
	for event, err := range v.Events(position - 1) {
		undated := repo.Jump{After: event.After, Last: position, Undated: true}
		if err == nil && event.Position == position && (!event.Resync || !slices.Contains(v.Jumps(), undated)) {
			return prunedEvent{position, event.Time}
		}
		break
	}
	return prunedEvent{}
}
