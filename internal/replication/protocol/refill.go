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

// holdsUp reports whether the data of new commits would come late through u. A node that has no data itself stays with
// a relay that is refilling, since one copy then serves both.
func (f *Follower) holdsUp(u *upstream) bool {
	return u.offer.Route.Refilling && f.freshness.refill.wholeAt > 0
}
