package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
)

// The replicas of one relay share the link into their region, so whatever each of them takes across it is multiplied by
// their number. A replica cannot see regions. It calls the first upstream that it lists its home, and any that is clearly
// further away far. It takes from a far upstream only
//
//   - as its parent, while no near one serves it (see nearOneServes),
//   - as an extra feed, if it lists that upstream,
//
// and in both cases through a courier, so that one copy serves all its siblings.

// stalledAfter is how long an upstream that lags may get no new entry before it has stopped making progress.
const stalledAfter = 3 * HeartbeatInterval

const (
	// longOutage is more time without any way to a leader than an election takes. What a node misses in it is no upstream's fault.
	longOutage = 5 * time.Second
	// rejoinsWithin is how much later than its replicas a relay may notice that such an outage is over.
	rejoinsWithin = 3 * time.Second
)

// patienceAtHome is for how long a near upstream that makes progress may keep the node behind.
func (f *Follower) patienceAtHome() time.Duration { return f.config.Settings.MaxStaleness * 2 / 3 }

// isCatchingUp reports whether the node is behind by what it has just missed.
func (f *Follower) isCatchingUp() bool {
	return f.now-f.discovery.returnedAt < f.patienceAtHome() && f.freshness.wasAway(f.now)
}

// nearOneServes reports whether the node has a near upstream that makes progress, however late. The narrow place is then
// likely to be the region's link, and to take from afar would only slow that upstream further.
//
// It may also be the upstream's own line. So the node does look further once it has used up two thirds of max_staleness,
// unless a far parent has lately proved too slow as well.
func (f *Follower) nearOneServes() bool {
	outdated := f.now-max(f.freshness.CurrentAt, f.discovery.returnedAt) >= f.patienceAtHome()
	if outdated && f.now >= f.farWasSlow.Until() {
		return false
	}
	for _, u := range f.upstreams {
		inUse := u.listed() || u == f.parent.upstream
		if inUse && !f.locality.isFar(u) && f.makesProgress(u) {
			return true
		}
	}
	return false
}

// blameRegionLink keeps the node at home for a while, if the parent that it is leaving for being slow is far. One that says
// that it has no route, as during an election, shows nothing about the link.
func (f *Follower) blameRegionLink() {
	if u := f.parent.upstream; u != nil && f.locality.isFar(u) && len(u.offer.Route.Path) > 0 && f.now >= f.farWasSlow.Until() {
		f.farWasSlow.Begin(f.now, backoff.Range{Shortest: f.config.Settings.MaxStaleness / 2, Longest: longestAvoided})
	}
}

// leftInVain reports whether the node is behind after a trial of a far parent, and a near upstream has come at least half
// of the way that the node has made since it fell behind. The two then share the narrow link.
func (f *Follower) leftInVain() bool {
	halfWay := f.parent.from + (f.position()-f.parent.from)/2
	return f.locality.isFar(f.parent.upstream) && f.now-f.parent.since >= trialFor && f.lag() >= behindAfter &&
		slices.ContainsFunc(f.upstreams, func(u *upstream) bool {
			return u.listed() && !f.locality.isFar(u) && f.makesProgress(u) && u.offer.Head.Position >= halfWay
		})
}

// makesProgress reports whether u has lately got a new entry, or has no reason to.
func (f *Follower) makesProgress(u *upstream) bool {
	switch {
	case f.now-u.heardAt >= quietAfter || f.holdsUp(u) || u.probation.lasts(f.now):
		return false
	case f.useOf(u) == forEntries && f.isCatchingUp() && f.now-f.discovery.returnedAt < rejoinsWithin:
		return true
	case f.now < f.farWasSlow.Until() && f.useOf(u) != useless && f.now-u.advancedAt < f.config.Settings.MaxStaleness/3:
		return true // the siblings that have yet to come home may be starving it
	case f.useOf(u) < forSnapshot:
		return false
	}
	if u == f.parent.upstream && (f.parent.failedJob || f.parentIsBusy()) {
		return !f.parent.failedJob
	}
	isBehind := u.offer.Route.Lagging || u.lateness >= lateAfter || f.behindFor() >= lateAfter
	return !isBehind || u.offer.Route.Receiving || f.now-u.advancedAt < stalledAfter
}

// Entrance returns the one source by which data enters this replica's region: its courier, or a near parent whose
// alternatives are all far. It is empty if there is no such source.
func (f *Follower) Entrance() string {
	if courier, _ := f.Courier(); courier.Address != "" {
		return courier.Address
	}
	p := f.parent.upstream
	isNearToo := func(u *upstream) bool { return u != p && !f.locality.isFar(u) && f.useOf(u) != useless }
	if p == nil || f.isRelay() || f.locality.isFar(p) || slices.ContainsFunc(f.upstreams, isNearToo) {
		return ""
	}
	return p.address
}
