package store

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// prunedEvent tells since when the log is whole. Its first event cannot: that may have come after days without a
// change.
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

// eventAt is zero if the event cannot be read, which only leaves its time unknown.
func (v *View) eventAt(position reflog.Position) prunedEvent {
	if position == v.OldestEvent() {
		return v.state.saved.LastPruned
	}
	for event, err := range v.Events(position - 1) {
		if err == nil && event.Position == position {
			return prunedEvent{position, event.Time}
		}
		break
	}
	return prunedEvent{}
}
