package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// leastSaving is the gain for which a short cut is kept.
const leastSaving = 5 * time.Millisecond

// ShortCut is a feed of a relay that is much quicker than its parent, and so also pushes it shipments. The parent
// still sends every entry, and whatever the short cut does not, so nothing depends on a short cut.
type ShortCut struct {
	Address string
	// Saves is how much sooner a change comes this way than through the parent.
	Saves     time.Duration
	RoundTrip time.Duration
}

// ShortCut returns the feed that should push shipments in the place of the parent. It is zero if there is none.
func (f *Follower) ShortCut() ShortCut {
	u := f.feeds.shortCut
	if u == nil || f.parent.upstream == nil {
		return ShortCut{}
	}
	return ShortCut{Address: u.address, Saves: f.parent.delay() - u.delay(), RoundTrip: u.roundTrip()}
}

// chooseShortCut picks the quickest of the feeds that race. It takes a new one only for a clear gain, and keeps the
// present one for any, so that noise in the measurements does not make it change back and forth.
func (f *Follower) chooseShortCut() {
	present, parent := f.feeds.shortCut, f.parent.upstream
	f.feeds.shortCut = nil
	if parent == nil || !f.isRelay() || !f.config.Settings.Discover {
		return
	}
	pool := slices.DeleteFunc(slices.Clone(f.feeds.extra), func(u *upstream) bool {
		if u == present {
			return u.subscription.wants == NoEntries || u.delay()+leastSaving >= parent.delay()
		}
		return u.subscription.wants == NoEntries || closeTo(parent.delay(), u.delay()) || !f.isSteady(u)
	})
	if len(pool) > 0 {
		pool = preferring(nearTheLeast(f.leadingToVoters(pool), (*upstream).delay), f.isOwnVoter)
		f.feeds.shortCut = preferring(pool, func(u *upstream) bool { return u == present })[0]
	}
}

// isOwnVoter reports whether u is the voter that this relay gets when the relays are dealt out to the voters in turn.
// Every node has the same list, so the short cuts spread evenly.
func (f *Follower) isOwnVoter(u *upstream) bool {
	all := f.discovery.distributors
	voters := slices.IndexFunc(all, func(d Distributor) bool { return d.Role != status.Primary })
	self := slices.IndexFunc(all, func(d Distributor) bool { return d.Name == f.config.Self.Name })
	return voters > 0 && self >= voters && all[self%voters].Name == u.name
}
