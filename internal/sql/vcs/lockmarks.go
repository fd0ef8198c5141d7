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
	for doubted := range d.summaries.inDoubtUpTo(view.Head(), d.Ref, d.ExposedAfter, lockedOthers) {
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

// meetLocksThrough is meetLocks, which goes on through the commits under way.
func (d *draft) meetLocksThrough(view repo.View, chain []*queuedCommit) {
	d.meetLocks(view)
	meets := func(c *queuedCommit) bool { return d.Exposure.Meets(c.locks) }
	if d.Exposure != nil && slices.ContainsFunc(chain, meets) {
		d.protectExposed()
	}
}
