package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
)

// Small entries race down several feeds, so no timer here decides how soon a change shows. These rules only find a
// parent that no longer brings the rest: big entries, backlogs, chunks and proofs.
const (
	// overdueAfter is how long an idle parent may fail to send an entry that another upstream has.
	overdueAfter = 100 * time.Millisecond
	// unprovenAfter is how long an idle parent may leave an ask unanswered.
	unprovenAfter = 2 * time.Second
	// busyFor is how long a parent counts as busy after it has sent something new. It outlasts a lost packet.
	busyFor = 500 * time.Millisecond
	// longMessage is more bytes than a heartbeat has.
	longMessage = 2 << 10
	// steadyFor is how long a preferred upstream must have been sound before the node goes back to it.
	steadyFor = 2 * time.Second
	// manyChanges of parent in a row are more than the fault of one or two upstreams explains.
	manyChanges = 5
)

// isSound reports whether u reaches the leader and, as far as can be told, passes on its changes without delay.
func (f *Follower) isSound(u *upstream) bool {
	if f.useOf(u) < forRequests || f.now-u.heardAt >= quietAfter || u.offer.Route.Lagging {
		return false
	}
	if f.lacksLog(u) || f.holdsUp(u) || u.probation.lasts(f.now) {
		return false
	}
	if u == f.parent.upstream {
		return !f.isLetDown() && (u.lateness < lateAfter || f.parentIsBusy() || f.parent.shipping)
	}
	return u.lateness < lateAfter && u.roundTrip() < unprovenAfter
}

// lacksLog reports whether u can give this node nothing until it has filled in its own log.
func (f *Follower) lacksLog(u *upstream) bool {
	return f.useOf(u) == forRequests && u.offer.Oldest > f.position()
}

// isSteady reports whether u has been sound for long enough to go back to, and hears the node.
func (f *Follower) isSteady(u *upstream) bool {
	return f.isSound(u) && u.offer.Subscription == u.subscription.number &&
		f.now-u.unsoundAt >= steadyFor && f.now >= max(u.avoided.Until(), u.turnAt)
}

func (f *Follower) parentIsBusy() bool { return f.parent.upstream != nil && f.now < f.parent.busyUntil }

// parentHasBacklog reports whether entries are queued for this node, at the parent or on the way from it. Shipments
// on a full line count too, unless the parent is far: a replica that stayed for those would starve its relay for ever.
func (f *Follower) parentHasBacklog() bool {
	p := f.parent
	if p.shipping && !f.locality.isFar(p.upstream) {
		return true
	}
	return f.parentIsBusy() && (p.unread > longMessage || p.offer.Head.Position > f.position() ||
		max(p.lateness, f.behindFor()) >= crowdedAfter)
}

// behindFor is how long the node has lacked an entry that it could have had.
func (f *Follower) behindFor() (longest time.Duration) {
	for _, u := range f.upstreams {
		longest = max(longest, u.waited(f.now, f.Received()))
	}
	return longest
}

// lag is how far behind the node knows itself to be. Offers wait in the same queue as entries, so on a link with a
// backlog it shows as lateness.
func (f *Follower) lag() time.Duration {
	if f.now-f.advancedAt >= busyFor {
		return f.behindFor()
	}
	return max(f.behindFor(), f.advancedLate)
}

// isLetDown reports whether the node has waited too long for its parent.
//
// A busy parent gets until a third of max_staleness. The narrow place may be this node's own line, and another parent
// would then only send the same bytes again. That patience doubles for each busy parent that was left in vain.
func (f *Follower) isLetDown() bool {
	var forProof, forEntry time.Duration
	if f.freshness.unanswered() {
		forProof = f.now - max(f.freshness.waitingSince, f.parent.since)
	}
	busy, parentUse := f.parentIsBusy() || f.parent.shipping, f.useOf(f.parent.upstream)
	for _, u := range f.upstreams {
		// A short cut is ahead of the listed tree by design.
		if u != f.parent.upstream && f.useOf(u) >= parentUse && (busy || f.mayBeParent(u)) {
			forEntry = max(forEntry, min(u.waited(f.now, f.Received()), f.now-f.parent.since))
		}
	}
	if forProof >= unprovenAfter && !f.parentHasBacklog() && !f.parent.shipping {
		return true
	}
	if busy {
		forEntry = max(forEntry, min(f.parent.waited(f.now, f.Received()), f.now-f.parent.since))
		return max(forProof, forEntry, f.parent.lateness) >= f.config.Settings.MaxStaleness/3<<f.busyParentsLeft
	}
	overdue := overdueAfter
	switch {
	case f.parent.pickup.Address != "":
		return false // it is the courier that is late
	case f.parent.relievedAt != 0 && f.now-f.parent.relievedAt < busyFor:
		return false
	case f.locality.isFar(f.parent.upstream):
		overdue = lateAfter // siblings that left it one by one would each need a copy
	}
	// A parent that is to give a snapshot sends no entries, even during the pause between two tries.
	return forEntry >= overdue && !f.jobs[Snapshot].running && parentUse != forSnapshot
}

// isLagging reports whether the nodes below would do better elsewhere.
func (f *Follower) isLagging() bool {
	u := f.parent.upstream
	return u != nil && (!f.isSound(u) || max(u.lateness, u.waited(f.now, f.Received())) >= lateAfter)
}

// Shipped takes the count of the bytes of short shipments. A parent that is passing one on may hold its entry back.
func (f *Follower) Shipped(now time.Duration, bytes uint64) {
	if bytes != f.shipped {
		f.shipped, f.parent.relievedAt = bytes, now
	}
}

// watchParent notes that a long record is still arriving, during which the parent can send no offer.
func (f *Follower) watchParent() {
	p := &f.parent
	if p.upstream == nil {
		return
	}
	unread := f.host.Unread(p.address)
	if unread > longMessage && unread != p.unread {
		p.heardAt, p.busyUntil = f.now, f.now+busyFor
	}
	p.unread = unread
	if p.shipping = f.parentIsShipping(); p.shipping {
		p.heardAt = f.now
	}
	if f.lag() < crowdedAfter {
		p.from = f.position()
	}
	if f.now-p.since > longestAvoided && !f.parentHasBacklog() {
		f.busyParentsLeft, f.shippersLeft = 0, 0
	}
	if f.now-max(p.unsoundAt, p.since) >= calmAfter {
		f.letDowns = nil
	}
	if f.parentHasBacklog() || f.now-p.unsoundAt < steadyFor {
		p.strainedAt = f.now
	} else if f.changes > 0 && f.now-max(p.strainedAt, p.since) >= steadyFor {
		f.settleDown()
	}
}

// settleDown ends a search for a parent. If many in a row were too slow, the node's own line was, so it avoids none of them
// any longer, and may go back to the one that it prefers.
func (f *Follower) settleDown() {
	if f.changes >= manyChanges {
		for _, u := range f.upstreams {
			u.avoided = backoff.Backoff{}
		}
	}
	f.changes = 0
}
