package protocol

import (
	"math"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Couriers also spare a relay's uplink. Of n replicas that are near it, the root of n get its records, and each passes
// them on to about as many. The relay is still a feed of small records for all, so those seldom wait for a sibling.
//
// Replicas that are late take another courier, and not each its own copy. The cause may be a full uplink, and more
// copies would keep that full for good.

const (
	// leastCouriers is how many near replicas an upstream serves itself before any is referred.
	leastCouriers = 6
	// A replica bears with a late courier for at most longestNearDelay, so that a few in a row fail no read of the latest.
	// It refuses that one for nearRefusalLasts, so it never refuses many at once for a delay that is not theirs.
	longestNearDelay = 2 * time.Second
	nearRefusalLasts = 5 * longestNearDelay
)

// members counts the couriers of a family and their takers.
func members(family []*courier) (n int) {
	for _, c := range family {
		n += 1 + c.takers
	}
	return n
}

// nearCourier returns the courier with the fewest takers of those that are level with the cursor, or nil if the replica
// should be one itself. So replicas that are far behind have couriers of their own, until they have caught up.
func (s *seat) nearCourier(now time.Duration, cursor reflog.Position) (best *courier) {
	family := s.families[s.family()]
	wanted, others := max(leastCouriers, int(math.Ceil(math.Sqrt(float64(members(family)))))), 0
	for _, c := range family {
		if c == s.own || !s.mayUse(now, c) {
			continue
		}
		others++
		isLevel := c.carries && c.from <= cursor && max(cursor, c.sent)-min(cursor, c.sent) <= MaxEarly
		if isLevel && c.takers < wanted && (best == nil || c.takers < best.takers) {
			best = c
		}
	}
	// A courier makes its takers move only if there are two too many. One is there whenever a replica refuses one.
	if others < wanted || s.own != nil && s.own.takers > 0 && others == wanted || len(s.refused) == maxRefusals {
		return nil
	}
	return best
}
