package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Couriers also spare a relay's uplink. Of n replicas that are near it, the root of n get its long records, and each
// passes them on to about as many. Small records go to all directly, so they wait for no sibling and need no signature.

const (
	// leastCouriers is how many near replicas an upstream serves itself before any is referred.
	leastCouriers = 6
	// levelWithin is the entries by which a courier may be behind the head when a sibling is referred to it.
	levelWithin = 16
)

// nearCourier returns the courier with the fewest takers, or nil if there should be another.
func (s *seat) nearCourier(now time.Duration, head reflog.Position) *courier {
	var best *courier
	family := s.families[s.family()]
	for _, c := range family {
		if s.mayUse(now, c) && head <= c.sent+levelWithin && (best == nil || c.takers < best.takers) {
			best = c
		}
	}
	if best == nil || len(family) < max(leastCouriers, best.takers+1) {
		return nil
	}
	return best
}

// sharesNear reports whether the node should take the long records of u together with its siblings.
func (f *Follower) sharesNear(u *upstream) bool {
	return f.config.Settings.Discover && f.config.SiblingAddress != "" && u == f.parent.upstream && !f.isFar(u) &&
		0 < u.shortestTrip && u.shortestTrip < localTrip && !u.onOwnHost && f.now >= f.couriers.direct.Until()
}

// watchNearCourier leaves a courier soon, since the upstream is as near.
func (f *Follower) watchNearCourier(u *upstream) {
	waited := min(u.waited(f.now, f.Received()), f.now-u.pickup.since)
	if waited > 0 {
		f.parent.relievedAt = f.now
	}
	if min(waited, f.now-f.advancedAt) >= overdueAfter || waited >= busyFor {
		f.refuseCourier(u, true)
	}
}
