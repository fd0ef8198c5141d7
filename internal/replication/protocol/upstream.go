package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// upstream is what a follower knows of one link.
type upstream struct {
	address, name string
	connected     bool
	// failure is why the link was last down, and downAt when it last worked.
	failure status.Problem
	downAt  time.Duration

	offer   Offer
	heardAt time.Duration
	// fork says how its history differs from this node's.
	fork string
	// cycle is the last path that it offered, if that ran through this node.
	cycle []string

	// At aheadAt it had aheadOf, and this node had not.
	aheadOf reflog.Position
	aheadAt time.Duration
	// behindAt is when it was last seen without entries that this node had.
	behindAt time.Duration
	// shunnedUntil keeps a follower from going straight back to an upstream that let it down.
	shunnedUntil time.Duration

	// clockGap is the least by which this node's clock has been ahead of an offer's, and delay how much more it was for the last.
	clockGap, delay time.Duration
	loan
}

// loan is what a follower knows of an upstream that it does not list. It outlasts connections.
type loan struct {
	borrowed, isVoter bool
	lot               uint64
	dialledAt         time.Duration
	// distance is how long the first connection took.
	distance time.Duration
	// soundAt is when the upstream was last sound, or else when it was dialled.
	soundAt time.Duration
}

const (
	// lateAfter is the delay at which a link, or a relay, counts as lagging.
	lateAfter = time.Second
	// clockDrift lets two clocks run apart by one part in so many, without that being taken for a delay.
	clockDrift = 1000
)

// isLate reports whether the link has fallen behind since it was made, or the upstream says that it has.
func (u *upstream) isLate() bool { return u.delay >= lateAfter || u.offer.Route.Lagging }

func (u *upstream) heard() bool { return u.offer.Sequence != 0 }

func (u *upstream) hear(now time.Duration, offer Offer, self string) {
	if !u.heard() {
		u.behindAt = now
	}
	if !u.heard() || offer.At == 0 || offer.Echo != 0 && now-offer.Echo < lateAfter {
		u.clockGap = now - offer.At
	} else {
		u.clockGap = min(u.clockGap+(offer.At-u.offer.At)/clockDrift, now-offer.At)
	}
	if offer.Route.Feeders == nil {
		offer.Route.Feeders = u.offer.Route.Feeders
	}
	u.offer, u.heardAt, u.delay = offer, now, now-offer.At-u.clockGap
	// An empty path leaves the cycle on record: a ring that is cut off is still a ring.
	if at := slices.Index(offer.Route.Path, self); at >= 0 {
		u.cycle = offer.Route.Path[at:]
	} else if len(offer.Route.Path) > 0 {
		u.cycle = nil
	}
}

// compare notes how the latest offer stands to the node's position now, and a moment ago.
func (u *upstream) compare(now time.Duration, position, momentAgo reflog.Position) {
	offered := u.offer.Head.Position
	if offered > position && u.aheadOf <= position {
		u.aheadOf, u.aheadAt = offered, now
	}
	if offered < momentAgo || !u.routed(now) || u.isLate() {
		u.behindAt = now
	}
}

// routed reports whether the leader can be reached through u. A path through this node does not count,
// so no request goes round a cycle, and a ring that is cut off has no route at all.
func (u *upstream) routed(now time.Duration) bool {
	return len(u.offer.Route.Path) > 0 && u.cycle == nil && now-u.heardAt < silentAfter
}
