package primary

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// If the machines of all voters were rolled back whole, only a follower can show it. So a group that starts from cold
// offers its route, and answers nobody until every follower has reported or a running one would have.
//
// Such a rollback needs a reboot, or else a voter's memory shows it. So if most of the voters have no memory, the time
// does not suffice. The group then waits for most of its witnesses, or for an admin's word. If the voters' files are
// copies too, a rollback is likely, and it waits for every follower. If it knows none, the copy may be older than the first.
//
// An upgrade across versions is the exception. The followers cannot report until their own turn, which comes after the voters'.

// hearingPatience is enough for a follower to dial again, and then for its next report.
const hearingPatience = 2 * protocol.ReportInterval

// Unvouched is the problem of a voter whose group is waiting for its witnesses.
const Unvouched status.ProblemKind = "unvouched"

// hearing is a voter's part in that.
type hearing struct {
	*surroundings
	rooms      *room.Watch
	seat       *seat
	milestones *milestoneKeeper
	routing    *routing
	leadership *leadership

	// hasRun says that the voter's disk had seen an election when it started.
	hasRun bool
	opened time.Time
	// vouched is the admin's word.
	vouched atomic.Bool
	// metOlder says that a member of the roster has called with an earlier protocol.
	metOlder atomic.Bool
}

func (h *hearing) noteOlder(caller peer.Identity) {
	if _, isMember := h.seat.roster().Member(caller.Name); isMember {
		h.metOlder.Store(true)
	}
}

// seesUpgrade is false for a disk that was last in use when it was cut off, as a snapshot of a running machine is.
func (h *hearing) seesUpgrade() bool { return h.metOlder.Load() && h.store.WasClosed() }

// hearFollowers closes the seat's heard.
func (h *hearing) hearFollowers(ctx context.Context) {
	for _, changed := h.routing.current(); !h.seat.standing().current; _, changed = h.routing.current() {
		select {
		case <-changed:
		case <-time.After(checkInterval): // a voter whose link to the leader is cut offers no route
		case <-ctx.Done():
			return
		}
	}
	if err := h.milestones.noteStart(); err != nil {
		h.seat.complain("cannot record that this voter has started", err)
	}
	h.seat.hearingBegan.Store(new(time.Now()))
	for {
		reported, told, measured := h.leadership.observed.Next(), h.routing.told.Next(), h.rooms.Changed()
		if !h.awaitsFollowers(h.seat.hearingLeft() == 0) {
			break
		}
		select {
		case <-reported:
		case <-told:
		case <-measured: // this also comes often enough to see that the time is up, or that an admin has vouched
		case <-ctx.Done():
			return
		}
	}
	h.seat.waiting.Store(nil)
	h.milestones.remembers.Store(true)
	h.milestones.rememberProgress(h.seat.standing().Checkpoint)
	if err := milestone.MarkOriginal(h.milestones.startedPath()); err != nil {
		h.seat.complain("cannot mark the data directory, so a copy of it may go unnoticed", err)
	}
	close(h.seat.heard)
	h.leadership.sendBulletin()
}

// awaitsFollowers goes by the leader, which gets all reports. One that has been running for longer awaits nobody.
func (h *hearing) awaitsFollowers(timeIsUp bool) bool {
	if !h.hasRun && len(h.seat.roster().Members) == 0 && h.store.Head().Position == 0 { // the cluster's first start
		return false
	}
	var heardAll bool
	var missing []string
	leads := h.leadership.leading(func(t *term) {
		// A roster that is empty may be from before the first follower joined.
		heardAll = len(t.roster.Members) > 0 && t.tracker.HeardAll(t.roster)
		missing = h.leadership.missingWitnesses(t)
	}) == nil
	if !leads {
		news, _ := h.routing.news()
		heardAll, missing = !news.at.IsZero() && !news.Hearing, news.Missing
	}
	switch {
	case heardAll || h.vouched.Load():
		return false
	case timeIsUp && (leads && missing == nil || h.rooms.HalfRemember(h.seat.standing().Voters())):
		return false
	case timeIsUp && h.hasStandingWord() && h.rooms.HalfAreOriginal(h.seat.standing().Voters()):
		h.opts.Logger.Warn("going on without some followers' reports, since trust_disks is set", "missing", missing)
		return false
	case timeIsUp && h.rooms.AnyIsUpgrading(h.seat.standing().Voters()) && h.rooms.HalfAreOriginal(h.seat.standing().Voters()):
		h.opts.Logger.Warn("going on without some followers' reports, since the cluster is being upgraded", "missing", missing)
		return false
	case timeIsUp || h.seat.waiting.Load() != nil:
		h.seat.waiting.Store(new(whyWaiting(missing, h.opts.Self.HTTP)))
	}
	return true
}

func (l *leadership) missingWitnesses(t *term) []string {
	switch rooms := l.writer.rooms; {
	case rooms.HalfAreOriginal(t.Voters()):
		return t.tracker.MissingWitnesses(t.roster)
	case len(t.roster.Members) == 0 && rooms.MostKnownAreCopies(t.Voters()):
		return []string{"any follower"}
	}
	return t.tracker.Unheard(t.roster)
}

func whyWaiting(missing []string, http string) string {
	const mostNamed = 10
	whom := "its followers"
	if len(missing) > 0 {
		whom = "reports from " + strings.Join(missing[:min(len(missing), mostNamed)], ", ")
	}
	return fmt.Sprintf("the primaries' machines have restarted, and may have been put back to old disks, so the group "+
		"waits for %s. %s", whom, howToVouch(http))
}
