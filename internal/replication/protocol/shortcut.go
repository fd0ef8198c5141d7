package protocol

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A relay's short cut is a feed that is much quicker than its parent. The two swap their subscriptions: the short cut
// sends every entry, and the parent only small ones. So a commit of any size crosses one link, once. Proofs, reports,
// backlogs and all that is asked for stay with the parent, which takes over again as soon as the short cut falls behind.

// leastSaving is the gain for which a short cut is kept.
const leastSaving = 5 * time.Millisecond

type shortCut struct {
	// upstream is nil if there is no short cut.
	*upstream
	// broughtAt is when it last brought the next entry.
	broughtAt time.Duration
	// failed keeps the relay on the listed tree after a short cut has fallen behind.
	failed backoff.Backoff
}

// ShortCut returns the address of the relay's short cut, or nothing.
func (f *Follower) ShortCut() string {
	if f.shortCut.upstream == nil {
		return ""
	}
	return f.shortCut.address
}

// supplier is the upstream that sends every entry, or nil.
func (f *Follower) supplier() *upstream {
	if f.shortCut.upstream != nil {
		return f.shortCut.upstream
	}
	return f.parent.upstream
}

// chooseShortCut picks the quickest feed. It takes a new one only for a clear gain, and keeps the present one for any, so
// that noise in the measurements does not make it change back and forth.
func (f *Follower) chooseShortCut() {
	state, parent := &f.shortCut, f.parent.upstream
	present := state.upstream
	if state.upstream = nil; parent == nil || !f.isRelay() || !f.config.Settings.Discover {
		return
	}
	waited := parent.waited(f.now, f.position())
	if present != nil {
		f.parent.relievedAt = f.now
		idle := min(waited, f.now-state.broughtAt)
		if idle >= overdueAfter+present.roundTrip() || waited >= lateAfter {
			state.failed.Begin(f.now, pausesUpTo(surveyInterval))
		}
	}
	pool := slices.DeleteFunc(slices.Clone(f.feeds.extra), func(u *upstream) bool {
		if u == present {
			return u.delay()+leastSaving >= parent.delay()
		}
		return closeTo(parent.delay(), u.delay()) || !f.isSteady(u) || f.lag() >= crowdedAfter
	})
	if len(pool) > 0 && f.now >= state.failed.Until() {
		pool = nearTheLeast(f.leadingToVoters(pool), (*upstream).delay)
		state.upstream = preferring(pool, func(u *upstream) bool { return u == present })[0]
	}
}

// leadingToVoters keeps, of the quickest upstreams in pool, those that are nearest to the voters, unless the parent is
// about as quick. The relays of a far region would otherwise each rely on the short cut of another, and none keep one.
func (f *Follower) leadingToVoters(pool []*upstream) []*upstream {
	quickest := nearTheLeast(pool, (*upstream).delay)
	if p := f.parent.upstream; p == nil || closeTo(p.delay(), quickest[0].delay()) {
		return pool
	}
	return preferring(nearTheLeast(quickest, func(u *upstream) time.Duration { return u.offer.Route.Delay }), f.isOwnVoter)
}

// isOwnVoter reports whether u is the voter that this relay gets when the relays are dealt out to the voters in turn.
// Every node has the same list, so the short cuts spread evenly.
func (f *Follower) isOwnVoter(u *upstream) bool {
	all := f.discovery.distributors
	voters := slices.IndexFunc(all, func(d Distributor) bool { return d.Role != status.Primary })
	self := slices.IndexFunc(all, func(d Distributor) bool { return d.Name == f.config.Self.Name })
	return voters > 0 && self >= voters && all[self%voters].Name == u.name
}
