package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/status"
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
	aheadOf ledger.Position
	aheadAt time.Duration
	// behindAt is when it was last seen without entries that this node had.
	behindAt time.Duration
	// shunnedUntil keeps a follower from going straight back to an upstream that let it down.
	shunnedUntil time.Duration
}

func (u *upstream) heard() bool { return u.offer.Sequence != 0 }

func (u *upstream) hear(now time.Duration, offer Offer, self string) {
	if !u.heard() {
		u.behindAt = now
	}
	u.offer, u.heardAt = offer, now
	// An empty path leaves the cycle on record: a ring that is cut off is still a ring.
	if at := slices.Index(offer.Route.Path, self); at >= 0 {
		u.cycle = offer.Route.Path[at:]
	} else if len(offer.Route.Path) > 0 {
		u.cycle = nil
	}
}

// compare notes how the latest offer stands to the node's position now, and a moment ago.
func (u *upstream) compare(now time.Duration, position, momentAgo ledger.Position) {
	offered := u.offer.Head.Position
	if offered > position && u.aheadOf <= position {
		u.aheadOf, u.aheadAt = offered, now
	}
	if offered < momentAgo || !u.routed(now) {
		u.behindAt = now
	}
}

// routed reports whether the leader can be reached through u. A path through this node does not count,
// so no request goes round a cycle, and a ring that is cut off has no route at all.
func (u *upstream) routed(now time.Duration) bool {
	return len(u.offer.Route.Path) > 0 && u.cycle == nil && now-u.heardAt < silentAfter
}
