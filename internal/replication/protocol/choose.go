package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// silentAfter is how long an upstream may say nothing before its route is not believed.
	silentAfter = 4 * HeartbeatInterval
	// overtakenAfter is how long another upstream may stay ahead once the followed one has nothing more to give.
	overtakenAfter = 100 * time.Millisecond
	// outpacedAfter is the same while the followed one still has more: the node may just be catching up.
	outpacedAfter = 5 * time.Second
	// unprovenAfter is how long an ask may go unanswered before another upstream is tried.
	unprovenAfter = 2 * time.Second
	// stalledAfter is how long offered entries may fail to arrive before they are asked for again. It doubles with each
	// try, up to maxStallDoublings times, since on a slow link every try brings another copy.
	stalledAfter      = time.Second
	maxStallDoublings = 5
	// A preferred upstream is returned to once it has kept up for steadyFor, but not within shunFor of letting the node down.
	steadyFor    = 2 * time.Second
	shunFor      = time.Minute
	firstAwayFor = 4 * time.Second

	// replayLimit is the longest log that an empty node replays rather than take a snapshot. It answers nothing until
	// it has replayed all, and each entry may bring 256 KiB.
	replayLimit = 32
)

// following is the one link that entries, proofs and reports use.
type following struct {
	upstream   *upstream
	since      time.Duration
	subscribed bool
	progressAt time.Duration
	stalls     int
}

// recentPositions gives a position that the node had long enough ago for any upstream that keeps up to have offered it.
type recentPositions struct {
	momentAgo, latest reflog.Position
	at                time.Duration
}

func (r *recentPositions) note(now time.Duration, position reflog.Position) {
	if now-r.at >= 2*OfferSpacing {
		*r = recentPositions{momentAgo: r.latest, latest: position, at: now}
	}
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
	if !u.heard() || u.fork != "" || f.rules.Forgets(u.name) {
		return useless
	}
	position := f.position()
	hasLog := u.offer.Oldest <= position
	switch {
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
	}
	return forRequests // at or above the floor the log exists, and the upstream is filling it in
}

// wayUp returns the followed upstream if it reaches the leader.
func (f *Follower) wayUp() *upstream {
	if u := f.following.upstream; u != nil && f.useOf(u) >= forRequests {
		return u
	}
	return nil
}

func (f *Follower) choose() {
	current, rival := f.following.upstream, f.bestRival()
	currentUse, rivalUse := useless, useless
	if current != nil {
		currentUse = f.useOf(current)
	}
	if rival != nil {
		rivalUse = f.useOf(rival)
	}
	switch {
	case rivalUse > currentUse:
		f.follow(rival)
	case currentUse == useless:
		f.follow(nil)
	case f.jobs[Snapshot].running:
		// Being behind is this node's own doing.
	default:
		if better := f.betterThan(current, currentUse); better != nil {
			f.follow(better)
		}
	}
}

// bestRival returns the most useful upstream besides the followed one; of equals, the one shunned least recently.
func (f *Follower) bestRival() (best *upstream) {
	bestUse := useless
	for _, u := range f.upstreams {
		if u == f.following.upstream {
			continue
		}
		use := f.useOf(u)
		if use > bestUse || use == bestUse && best != nil && max(u.shunnedUntil, f.now) < best.shunnedUntil {
			best, bestUse = u, use
		}
	}
	return best
}

// betterThan returns an equally useful upstream that is worth the switch, if there is one.
func (f *Follower) betterThan(current *upstream, currentUse use) *upstream {
	position := f.position()
	patience := outpacedAfter
	if current.offer.Head.Position <= position || current.isLate() {
		patience = overtakenAfter
	}
	preferred := true
	for _, u := range f.upstreams {
		switch {
		case u == current:
			preferred = false
		case f.useOf(u) != currentUse:
		case u.aheadOf > position && f.now-max(u.aheadAt, f.following.since) >= patience:
			return f.leave(current, u)
		case current.isLate() && f.isSound(u) && f.now-f.following.since >= overtakenAfter:
			return f.leave(current, u)
		case preferred && currentUse >= forRequests && f.now >= u.shunnedUntil && f.now-u.behindAt >= steadyFor:
			return u
		}
	}
	if rival := f.bestRival(); rival != nil && f.useOf(rival) == currentUse && f.letDownBy(current) {
		return f.leave(current, rival)
	}
	return nil
}

// letDownBy reports whether asks go unanswered through the followed upstream, or a job on it has just failed.
func (f *Follower) letDownBy(current *upstream) bool {
	failedJob := current.shunnedUntil-shunFor > f.following.since
	return failedJob || f.freshness.unanswered() && f.now-max(f.freshness.waitingSince, f.following.since) >= unprovenAfter
}

// leave shuns current for a rival, which it returns. A borrowed rival may be far away, and one election can send many
// followers there. So they go back soon, unless this keeps happening.
func (f *Follower) leave(current, rival *upstream) *upstream {
	f.shun(current)
	if rival.borrowed && !current.borrowed {
		state := &f.borrowing
		if f.now-state.leftAt > 2*shunFor {
			state.awayFor = 0
		}
		state.leftAt, state.awayFor = f.now, min(max(2*state.awayFor, firstAwayFor), shunFor)
		current.shunnedUntil = f.now + state.awayFor
	}
	return rival
}

func (f *Follower) shun(u *upstream) { u.shunnedUntil = f.now + shunFor }

func (f *Follower) follow(u *upstream) {
	old := f.following
	if u == old.upstream {
		return
	}
	if old.subscribed {
		f.host.Send(old.upstream.address, Up{Unsubscribe: true})
	}
	f.following = following{upstream: u, since: f.now}
}

// subscribe asks for what follows the node's own position, which is why an upstream can never take it backwards.
func (f *Follower) subscribe() {
	state := &f.following
	u := state.upstream
	if u == nil {
		return
	}
	position := f.position()
	// An empty node waits for an offer to choose between the log and a snapshot. The first entry would make the choice for it.
	undecided := position == 0 && u.offer.Head.Position == 0
	if !f.mayCopy() || f.jobs[Snapshot].running || f.useOf(u) == forSnapshot || undecided {
		if state.subscribed {
			f.host.Send(u.address, Up{Unsubscribe: true})
		}
		state.subscribed = false
		return
	}
	stalled := u.offer.Oldest <= position && position < u.offer.Head.Position &&
		f.now-max(state.progressAt, u.aheadAt) >= stalledAfter<<state.stalls
	if stalled {
		state.stalls = min(state.stalls+1, maxStallDoublings)
	}
	if !state.subscribed || stalled {
		f.host.Send(u.address, Up{Subscribe: &position})
		state.subscribed, state.progressAt = true, f.now
	}
}
