package vcs

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// meetLocks precedes a replay on the head in view. If a commit since the last one had locked a row that the draft
// writes, or the log no longer says, the draft's exposed reads join its footprint.
func (d *draft) meetLocks(view repo.View) {
	if d.Exposure == nil {
		return
	}
	lockedOthers := func(s summary) bool { return !d.Exposure.Meets(s.locks) }
	for doubted := range d.summaries.inDoubt(d.Ref, stretch{d.ExposedAfter, view.Head().Position}, lockedOthers) {
		if d.mayMeetLocksIn(view, doubted) {
			d.protectExposed()
			return
		}
	}
	d.ExposedAfter = view.Head().Position
}

func (d *draft) mayMeetLocksIn(view repo.View, s stretch) bool {
	onBranch := func(c reflog.Change) bool { return c.Ref == d.Ref }
	for event, err := range view.Events(s.after) {
		if err != nil || event.Resync ||
			d.Exposure.Meets(table.LockMark(event.Locks)) && slices.ContainsFunc(event.Changes, onBranch) {
			return true
		} else if event.Position >= s.until {
			break
		}
	}
	return false
}

func (d *draft) protectExposed() {
	d.Footprint, d.Exposure = d.Footprint.With(d.Exposure.Reads), nil
	d.Rivals.restart()
}

// meetLocks is the draft's, and also looks at the commits that the view lacks because they are under way.
// It is for whoever has the turn.
func (q *queue) meetLocks(view repo.View, d *draft) {
	d.meetLocks(view)
	meets := func(c *queuedCommit) bool { return d.Exposure.Meets(c.locks) }
	if d.Exposure != nil && slices.ContainsFunc(q.recent, meets) {
		d.protectExposed()
	}
}
