package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A relay that was wiped or away shows every change long before it has the data. Until then its line is full of its own
// copy, and whatever its followers ask for waits behind that. So they treat it as unsound, and go back once it is whole.
//
// A relay that only waits for the latest big commit is not refilling. All relays do that at once, and their followers
// would all turn to the voters.

// refill is how far the node's data has come.
type refill struct {
	wholeAt reflog.Position
	// staleAt is the position at which the node was last stale, or first current after that.
	staleAt  reflog.Position
	wasStale bool
	hasGap   bool
}

// NoteWhole says at which position the node last had all the data that it keeps. It reports whether the node is
// refilling: whether it lacks data from before it became current.
func (f *Follower) NoteWhole(now time.Duration, wholeAt reflog.Position) (refilling bool) {
	state, position := &f.freshness.refill, f.position()
	stale := !f.Freshness().Within(now, f.config.Settings.MaxStaleness)
	if stale || state.wasStale {
		state.staleAt = position
	}
	state.wholeAt, state.wasStale, state.hasGap = wholeAt, stale, wholeAt < position
	return wholeAt < state.staleAt
}

// holdsUp reports whether the data of new commits would come late through u.
func (f *Follower) holdsUp(u *upstream) bool {
	return u.offer.Route.Refilling && !f.freshness.refill.isSharedWith(&u.offer)
}

// isSharedWith reports whether one copy serves both the node and an upstream that is refilling. It does if the node has no
// data, or was away too, and lacks at least half as many entries' data.
func (r *refill) isSharedWith(offer *Offer) bool {
	theirs, wasAway := offer.Route.WholeAt, r.wasStale || r.wholeAt < r.staleAt
	return r.wholeAt == 0 || wasAway && theirs > 0 && 2*r.wholeAt <= theirs+offer.Head.Position
}
