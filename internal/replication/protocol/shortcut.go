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
	// doubt is the time for which the relay relies on no short cut, after one has fallen behind. Only a load shows whether
	// a link can carry it again. So the best one is the contender meanwhile: it sends long records too, but beside the
	// parent and not in its place. The doubt thus costs bytes, and delays no record.
	doubt     backoff.Backoff
	contender *upstream
}

// judge begins a doubt if the present short cut has kept the node waiting for an entry that the parent has. Only one
// that was still sending may be too narrow, and so fail again. One that was silent has had a mishap, and those do not add up.
func (s *shortCut) judge(now, waited time.Duration, inLongRecord bool) {
	isIdle := min(waited, now-s.broughtAt) >= overdueAfter+s.roundTrip()
	if !isIdle && waited < lateAfter {
		return
	}
	if isIdle && !inLongRecord {
		s.doubt = backoff.Backoff{}
	}
	s.unsoundAt = now
	s.doubt.Begin(now, pausesUpTo(longestAvoided))
}

// judgeRace ends the doubt if both the contender and the parent are late. The narrow place is then the relay's own line,
// which may well have room for one copy.
func (s *shortCut) judgeRace(parent *upstream) {
	if s.contender != nil && min(s.contender.lateness, parent.lateness) >= crowdedAfter {
		s.doubt = backoff.Backoff{}
	}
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
	if parent == nil || !f.isRelay() || !f.config.Settings.Discover {
		state.upstream, state.contender = nil, nil
		return
	}
	if present != nil {
		f.parent.relievedAt = f.now
		state.judge(f.now, parent.waited(f.now, f.Received()), f.host.Unread(present.address) > longMessage)
	}
	state.judgeRace(parent)
	inDoubt := f.now < state.doubt.Until()
	pool := slices.DeleteFunc(slices.Clone(f.feeds.extra), func(u *upstream) bool {
		if u == present && !inDoubt {
			return u.delay()+leastSaving >= parent.delay()
		}
		// That it is avoided as a parent does not count. If it is still too slow, it will fail as a short cut too.
		isSteady := f.now-max(u.unsoundAt, u.trailedAt) >= steadyFor && f.now >= u.turnAt
		return closeTo(parent.delay(), u.delay()) || !isSteady || f.lag() >= crowdedAfter
	})
	var best *upstream
	if len(pool) > 0 {
		pool = nearTheLeast(f.leadingToVoters(pool), (*upstream).delay)
		best = preferring(pool, func(u *upstream) bool { return u == present || u == state.contender })[0]
	}
	if state.upstream, state.contender = best, nil; inDoubt {
		state.upstream, state.contender = nil, best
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
	all := f.locality.distributors
	voters := slices.IndexFunc(all, func(d Distributor) bool { return d.Role != status.Primary })
	self := slices.IndexFunc(all, func(d Distributor) bool { return d.Name == f.config.Self.Name })
	return voters > 0 && self >= voters && all[self%voters].Name == u.name
}
