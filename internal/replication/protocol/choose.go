package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// longestAvoided bounds the time for which a parent that let the node down is passed over.
	longestAvoided = time.Minute
	// lostAfter is how long the node still waits for an old log that the voters lack, in case another node has it.
	lostAfter = 15 * time.Second

	// replayLimit is the longest log that an empty node replays rather than take a snapshot. It answers nothing until
	// it has replayed all, and each entry may bring 256 KiB.
	replayLimit = 32
)

// parent is the one upstream that takes this node's asks and reports. It sends every entry, unless a short cut does.
type parent struct {
	*upstream
	since time.Duration
	// relievedAt is when it last had a reason to send no entry: a short cut, a courier or a shipment was to come first.
	relievedAt time.Duration
	// from is the node's position when it took this parent, or last kept up with it.
	from reflog.Position
	// busyUntil is when the parent stops counting as busy, unless a new entry or more of a long record comes.
	busyUntil time.Duration
	// strainedAt is when it last had a backlog, or had lately been unsound.
	strainedAt time.Duration
	// unread is what the host last had of an unfinished record.
	unread    uint64
	failedJob bool
	// shipping is parentIsShipping, as of the latest decision.
	shipping bool
}

// use ranks what an upstream is good for.
type use int

const (
	useless     use = iota
	forEntries      // it may have entries, but no way to the leader
	forRequests     // it reaches the leader, but does not have the log that this node needs yet
	forSnapshot
	forEverything
)

func (f *Follower) useOf(u *upstream) use {
	if u == nil || !u.heard() || u.fork != "" || f.rules.Forgets(u.name) || f.isStranger(u) {
		return useless
	}
	position := f.position()
	hasLog := u.offer.Oldest <= position && !f.isCutOff(u)
	switch {
	case !u.routed(f.now) && u.offer.Route.Forked != "":
		return useless // its last entries may be ones that a promotion gave up
	case !u.routed(f.now):
		return forEntries
	case u.offer.Head.Position <= position && (position == 0 || position < f.rules.Floor):
		return forRequests // it has a copy of its own to take first
	case position == 0 && (!hasLog || u.offer.Head.Position > replayLimit):
		return forSnapshot
	case hasLog:
		return forEverything
	case position < f.rules.Floor:
		return forSnapshot
	case u.offer.Route.Seeking && f.config.Self.Role == status.Relay: // a resync would cost it its history
	case position < u.offer.Route.Lost && f.now-u.lostAt >= lostAfter && len(f.awaitedKeepers(u)) == 0:
		return forSnapshot
	}
	return forRequests // the log exists, and the upstream is filling it in
}

// isCutOff reports whether the node can take its next entry neither from a relay nor from the voters of u's route.
func (f *Follower) isCutOff(u *upstream) bool {
	position := f.position()
	return f.uncheckable != nil && *f.uncheckable == position && position < max(f.rules.Floor, u.offer.Route.Lost)
}

// wayUp returns the parent if it reaches the leader.
func (f *Follower) wayUp() *upstream {
	if f.useOf(f.parent.upstream) >= forRequests {
		return f.parent.upstream
	}
	return nil
}

// chooseParent takes a more useful upstream at once. It takes one of equal use if the parent has let the node down,
// if only the other is sound, or if the operator prefers the other and it has been steady.
func (f *Follower) chooseParent() {
	current, rival := f.parent.upstream, f.bestRival()
	currentUse, rivalUse := f.useOf(current), f.useOf(rival)
	switch {
	case rivalUse > currentUse:
		f.takeTurnAfterLoop(current)
		f.follow(rival)
	case currentUse == useless:
		f.follow(nil)
	case rivalUse < currentUse || f.jobs[Snapshot].running:
	case f.sitsOut():
		if !current.listed() && rival.listed() && f.isSteady(rival) {
			f.follow(rival)
		}
	case f.bearsWith(rival):
		if f.mayMeetAt(rival) {
			f.follow(rival)
		}
	case f.parent.failedJob || f.isLetDown() || f.leftInVain():
		if f.parentHasBacklog() {
			f.busyParentsLeft = min(f.busyParentsLeft+1, 10)
			f.blameRegionLink()
		} else if !f.parent.failedJob {
			current.avoided = backoff.Backoff{} // as with a short cut, mishaps do not add up
		}
		current.avoided.Begin(f.now, pausesUpTo(longestAvoided))
		f.follow(f.bestRival())
	case !f.isSound(current) && f.isSound(rival) && f.now >= rival.avoided.Until(),
		f.isSteady(rival) && f.comparePreference(rival, current) < 0 && !f.parentHasBacklog(),
		f.mayMeetAt(rival):
		f.follow(rival)
	}
}

// takeTurnAfterLoop is for a parent whose route leads through this node. Relays that chose each other at one moment would do so
// again and again, so they go back in the order of their names.
func (f *Follower) takeTurnAfterLoop(u *upstream) {
	if u == nil {
		return
	}
	path, self := u.offer.Route.Path, f.config.Self.Name
	if at := slices.Index(path, self); at >= 0 {
		turn := slices.Index(slices.Sorted(slices.Values(path[at:])), self)
		u.turnAt = f.now + time.Duration(turn+1)*steadyFor
	}
}

// mayMeetAt reports whether the node should join its siblings at u. They share a courier only once all have come there.
func (f *Follower) mayMeetAt(u *upstream) bool {
	return f.locality.isMeetingPlace(u, f.parent.upstream) && f.isSound(u) && f.now >= u.avoided.Until()
}

func (f *Follower) mayBeParent(u *upstream) bool {
	switch {
	case !u.listed() && !f.discovery.borrowing:
		return false
	case !f.locality.isFar(u):
		return true
	case f.now-f.discovery.ledAt >= silentAfter && f.now-u.heardAt >= silentAfter:
		return false // the region is cut off, and the node would find itself there when that ends
	}
	// Siblings must come to the same upstream, and not each to the one that answers it first.
	isAwaited := func(other *upstream) bool {
		return !u.listed() && !other.listed() && !other.heard() && other.failure.Kind == "" &&
			f.now-other.found.usedAt < answerWithin && f.locality.compareDiscovered(other, u, f.parent.upstream) < 0
	}
	return !f.nearOneServes() && !slices.ContainsFunc(f.upstreams, isAwaited)
}

// bestRival returns the upstream that would be the parent if the present one were gone, or nil.
func (f *Follower) bestRival() (best *upstream) {
	for _, u := range f.upstreams {
		if u != f.parent.upstream && f.mayBeParent(u) && (best == nil || cmp.Or(
			cmp.Compare(f.useOf(best), f.useOf(u)),
			falseFirst(!f.isSound(u), !f.isSound(best)),
			cmp.Compare(max(u.avoided.Until(), f.now), max(best.avoided.Until(), f.now)),
			falseFirst(!f.isSteady(u), !f.isSteady(best)),
			f.comparePreference(u, best),
		) < 0) {
			best = u
		}
	}
	return best
}

// comparePreference orders upstreams that work equally well. The listed ones come first, in the operator's order.
// But a relay prefers a route without a borrowed link: if it followed one of its own followers it would be no use to
// that one, which would then borrow for ever.
func (f *Follower) comparePreference(a, b *upstream) int {
	if !a.listed() || !b.listed() {
		return cmp.Or(falseFirst(!a.listed(), !b.listed()), f.locality.compareDiscovered(a, b, f.parent.upstream))
	}
	return cmp.Or(
		falseFirst(f.isRelay() && a.offer.Route.Borrowed, f.isRelay() && b.offer.Route.Borrowed),
		cmp.Compare(slices.Index(f.upstreams, a), slices.Index(f.upstreams, b)),
	)
}

func (f *Follower) follow(u *upstream) {
	if u == f.parent.upstream {
		return
	}
	if u != nil && !f.locality.isFar(u) && !f.isSound(u) {
		f.blameRegionLink()
	}
	// A fork is known only for as long as its connection lasts.
	if (f.parentHasBacklog() || f.parent.unread > longMessage) && f.parent.fork == "" {
		f.host.HangUp(f.parent.address) // its sockets may hold megabytes that the new parent will send too
	}
	if p := f.parent.upstream; p != nil && !f.isSound(p) {
		if f.host.IsShipping(p.address) {
			f.shippersLeft++
		}
		if u != nil && u.routed(f.now) {
			f.letDowns = f.letDowns.with(p.address, f.now)
		}
	}
	f.changes++
	// It cannot have sent anything yet. A node that took that for idleness would ask one upstream after another for the
	// same backlog.
	f.parent = parent{upstream: u, since: f.now, from: f.position(), busyUntil: f.now + f.firstBytesWithin()}
}
