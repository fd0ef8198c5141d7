package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/owndelay"
)

// There is one rule for a node that is slow by itself. It measures its own delay and publishes it, and is left once that
// exceeds the cost of going round it. The patiences in soundness.go and courierjudge.go are for slow links, where a detour
// often makes things worse. journal/one-rule-for-slow-nodes.md has the reasons.

const (
	// newsWithin is how long a node may seem slow only because the others have yet to say that they are too.
	newsWithin = 250 * time.Millisecond
	// maxScouted bounds the distributors that are dialled at once to get round a slow parent.
	maxScouted = 2
)

// probations grow, since a node may be slow only while it is used.
var probations = backoff.Range{Shortest: 2 * time.Second, Longest: 16 * time.Second}

// ownDelay is how long entries wait in this node.
type ownDelay struct {
	backlog owndelay.Meter
	present time.Duration
	// published follows it in steps, since each wakes the nodes below. It is zero while the delay cannot matter.
	published time.Duration
}

// update reports whether published has changed. To be behind is the node's own delay only as far as it has been working
// without a break: behind a slow link it would have had to wait.
func (d *ownDelay) update(now time.Duration, waits Waits, behind time.Duration) (isNews bool) {
	d.backlog.Note(now, min(waits.Unrested, behind))
	d.present = max(waits.ForCPU, d.backlog.Delay())
	next := d.present
	if next < owndelay.LeastDetour/2 {
		next = 0
	}
	if isNews = !closeTo(next, d.published) || !closeTo(d.published, next); isNews {
		d.published = next
	}
	return isNews
}

// suspicion lasts while a node seems slow.
type suspicion struct {
	holds bool
	since time.Duration
}

// note reports whether the suspicion has lasted long enough to act on.
func (s *suspicion) note(now time.Duration, holds bool) bool {
	if !s.holds || !holds {
		s.holds, s.since = holds, now
	}
	return now-s.since >= newsWithin
}

// probation is the time for which a slow upstream is not sound. It begins afresh for as long as that stays slow.
type probation struct{ length, until time.Duration }

func (p *probation) lasts(now time.Duration) bool { return now < p.until }

// begin makes it longer only for a node that was taken back meanwhile.
func (p *probation) begin(now time.Duration, isInUse bool) {
	if now-p.until > probations.Longest {
		p.length = 0
	}
	if p.length == 0 || isInUse && !p.lasts(now) {
		p.length = probations.After(p.length)
	}
	p.until = now + p.length
}

// detours is a follower's view, at one moment, of the ways round its upstreams.
type detours struct {
	appraiser
	*siblings
	now       time.Duration
	upstreams []*upstream
	parent    *parent
	// ownDelay and lag are the follower's. lag includes the wait for detached bundles.
	ownDelay, lag time.Duration
	// isCatchingUp says that it has a backlog, which would take a far upstream no less long than the one at home.
	isCatchingUp bool
}

// showsAFullLink reports whether the follower lags by more than u explains.
func (d detours) showsAFullLink(u *upstream) bool { return d.lag >= lateAfter+2*u.offer.Route.OwnDelay }

// wayBack returns the slow upstream in the follower's region, if the way round it has turned out to cost more. That takes a
// second copy, and only a trial shows whether the link has room for it.
func (d detours) wayBack() *upstream {
	if p := d.parent; p.upstream == nil || !d.isFar(p.upstream) || d.now-p.since < lateAfter {
		return nil
	}
	for _, u := range d.upstreams {
		if (u.suspicion.holds || u.probation.lasts(d.now)) && !d.isFar(u) && d.useOf(u) == forEverything && d.showsAFullLink(u) {
			u.probation.until = d.now
			u.noWayRound.Begin(d.now, backoff.Range{Shortest: longestAvoided, Longest: surveyInterval})
			return u
		}
	}
	return nil
}

// judge puts on probation each upstream that is worth going round by another, which it has heard and found sound.
func (d detours) judge() {
	for _, u := range d.upstreams {
		delay := u.offer.Route.OwnDelay
		if u.probation.lasts(d.now) {
			delay += delay / 2 // or one at the limit would be left again and again
		}
		seemsSlow := owndelay.IsWorthADetour(delay, d.ownDelay, 0) && d.now-u.heardAt < silentAfter
		// A first offer brings no news, and the node may be about to move there.
		isRipe := u.suspicion.note(d.now, seemsSlow) || seemsSlow && u.offer.Sequence == 1
		if isRipe && slices.ContainsFunc(d.upstreams, func(by *upstream) bool {
			return d.leadsRound(by, u) && owndelay.IsWorthADetour(delay, max(d.ownDelay, by.offer.Route.OwnDelay), d.cost(by, u))
		}) {
			u.probation.begin(d.now, u == d.parent.upstream)
		}
	}
}

// leadsRound reports whether the follower could take by in the place of u.
func (d detours) leadsRound(by, u *upstream) bool {
	switch {
	case by == u || !d.isSound(by) || d.useOf(by) < d.useOf(u) || d.now < by.avoided.Until():
		return false
	case slices.Contains(by.offer.Route.Path, u.name):
		return false
	case !by.listed() && hasSoundSpare(d, d.upstreams, u):
		return false
	case !d.isFar(by) || d.isFar(u):
		return true
	}
	// One more copy would enter the region, which must serve all siblings.
	isWorthATrial := d.now >= u.noWayRound.Until() || u.offer.Route.OwnDelay > behindAfter
	return isWorthATrial && !d.isCatchingUp && d.howShared(d.now, by, by) == sharedFar && !d.showsAFullLink(u)
}

// hasSoundSpare reports whether the node lists a sound upstream besides u, and so would not borrow.
func hasSoundSpare(a appraiser, upstreams []*upstream, u *upstream) bool {
	return slices.ContainsFunc(upstreams, func(spare *upstream) bool { return spare != u && spare.listed() && a.isSound(spare) })
}

// cost is how much longer an entry takes by way of by. An earlier connection's round trip saves the wait for a probe.
func (detours) cost(by, u *upstream) time.Duration {
	return by.offer.Route.Delay + cmp.Or(by.measured, by.shortestTrip, unmeasured)/2 + by.lateness - u.delay()
}

// scout dials the distributors that may lead round a parent which seems slow.
func (d *discovery) scout(n needs, upstreams []*upstream, onTrial int) []*upstream {
	p := n.parent.upstream
	if p == nil || !p.suspicion.holds || hasSoundSpare(d.appraiser, upstreams, p) {
		return upstreams
	}
	votersToo := d.isRelay || n.now-p.suspicion.since >= newsWithin+votersAfter
	return d.dial(n, upstreams, maxScouted-onTrial, votersToo, func(u *upstream) bool {
		return owndelay.IsWorthADetour(p.offer.Route.OwnDelay, 0, u.found.leastDelay-p.delay())
	})
}
