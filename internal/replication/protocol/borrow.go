package protocol

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// When none of the upstreams that it lists is sound, a follower dials other feeders, and adds them to the end of its list.
// The ordinary choice of an upstream does the rest: it avoids cycles, waits before it goes back, and prefers the listed ones.
const (
	// quietAfter is two missed heartbeats. Dialling is cheap, so it begins well before the upstream is given up.
	quietAfter = 2*HeartbeatInterval + TickInterval
	// unlinkedAfter lets a link that was reset, or a node that has just started, connect first.
	unlinkedAfter = 3 * TickInterval
	// troubledAfter lets an upstream that still talks mend its own way up. Otherwise every election would set all
	// followers dialling.
	troubledAfter = 7 * TickInterval
	// maxBorrowed bounds the feeders that are tried at once.
	maxBorrowed = 6
	// A replica leaves the voters alone, unless the relays have been no use for votersAfter.
	votersAfter = 500 * time.Millisecond
	// A feeder has trialFor to be sound. It then makes way for another, and is not dialled again within restFor.
	trialFor = 3 * time.Second
	restFor  = 5 * time.Second
	// settleFor is how long the node follows one sound upstream before it lets go of the borrowed others.
	settleFor = 2 * steadyFor
	// Feeders whose round trips differ by less than half, plus nearEnough, count as equally near.
	nearEnough = 30 * time.Millisecond
)

// Feeder is a voter or a relay, which any follower may use.
type Feeder struct {
	Name, Address string
	Role          status.Role
}

type borrowing struct {
	// feeders is the latest list from the leader.
	feeders []Feeder
	// neededSince is when the node last had a sound upstream.
	neededSince time.Duration
	// leftAt is when the node last left a listed upstream for a borrowed one, and awayFor how long it had to stay away.
	leftAt, awayFor time.Duration
	restingUntil    map[string]time.Duration
}

// Addresses lists the upstreams that the host should keep links to.
func (f *Follower) Addresses() []string {
	addresses := make([]string, len(f.upstreams))
	for i, u := range f.upstreams {
		addresses[i] = u.address
	}
	return addresses
}

// isSound reports whether u reaches the leader and, as far as can be told, passes on its changes without delay.
func (f *Follower) isSound(u *upstream) bool {
	unproven := u == f.following.upstream && f.freshness.unanswered() &&
		f.now-max(f.freshness.waitingSince, f.following.since) >= unprovenAfter
	return f.useOf(u) >= forRequests && f.now-u.heardAt < quietAfter && !u.isLate() && !unproven
}

// isLagging reports whether the nodes below would do better elsewhere.
func (f *Follower) isLagging() bool {
	u := f.following.upstream
	return u != nil && (!f.isSound(u) || u.aheadOf > f.position() && f.now-u.aheadAt >= lateAfter)
}

func (f *Follower) borrow() {
	state := &f.borrowing
	var listedSound, anySound bool
	for _, u := range f.upstreams {
		if f.isSound(u) {
			u.soundAt, anySound, listedSound = f.now, true, listedSound || !u.borrowed
		}
	}
	if anySound {
		state.neededSince = f.now
	}
	f.avoidBorrowedRoutes()
	f.dropBorrowed(listedSound)
	overdue := f.now - max(state.neededSince, f.began) - f.patience()
	if !anySound && f.config.Settings.Discover && f.outlived == nil && overdue >= 0 {
		f.dialFeeders(f.config.Self.Role == status.Relay || overdue >= votersAfter)
	}
}

// patience is how long the node goes without a sound upstream before it dials others. One that is silent has had its time.
func (f *Follower) patience() time.Duration {
	patience := unlinkedAfter
	for _, u := range f.upstreams {
		switch {
		case u.borrowed || !u.heard():
		case f.now-u.heardAt < quietAfter:
			return troubledAfter
		default:
			patience = 0
		}
	}
	return patience
}

// avoidBorrowedRoutes has a relay prefer a listed upstream whose route has no borrowed link. A relay that followed one of
// its own followers would otherwise be no use to it, and that one would borrow for ever.
func (f *Follower) avoidBorrowedRoutes() {
	if f.config.Self.Role != status.Relay || f.jobs[Snapshot].running {
		return
	}
	direct := slices.IndexFunc(f.upstreams, func(u *upstream) bool {
		return !u.borrowed && !u.offer.Route.Borrowed && f.isSound(u) && f.useOf(u) == forEverything &&
			f.now >= u.shunnedUntil && f.now-u.behindAt >= steadyFor
	})
	for _, u := range f.upstreams {
		if direct >= 0 && u.offer.Route.Borrowed {
			u.behindAt = f.now // so that it is not returned to
			if u == f.following.upstream {
				f.follow(f.upstreams[direct])
			}
		}
	}
}

// dropBorrowed lets go of those that failed their trial, and of all spare ones once the node has settled.
// It never drops the followed one, however late that is: the node first has to find a better.
func (f *Follower) dropBorrowed(listedSound bool) {
	current := f.following.upstream
	settled := current != nil && current.soundAt == f.now && f.now-f.following.since >= settleFor
	f.upstreams = slices.DeleteFunc(f.upstreams, func(u *upstream) bool {
		switch {
		case !u.borrowed:
			return false
		case !f.config.Settings.Discover:
			if u == current {
				f.follow(nil)
			}
			return true
		case u == current:
			return false
		case f.now-u.soundAt >= trialFor:
			f.borrowing.restingUntil[u.address] = f.now + restFor
			return true
		}
		return settled && (listedSound || current.borrowed) && f.now-u.dialledAt >= settleFor
	})
	slices.SortStableFunc(f.upstreams, f.comparePreference)
}

func (f *Follower) dialFeeders(votersToo bool) {
	state, self := &f.borrowing, f.config.Self.Name
	room := len(f.config.Settings.Upstreams) + maxBorrowed - len(f.upstreams)
	var candidates []*upstream
	for _, feeder := range state.feeders {
		linked := slices.ContainsFunc(f.upstreams, func(u *upstream) bool { return u.name == feeder.Name || u.address == feeder.Address })
		if room > 0 && !linked && feeder.Name != self && f.now >= state.restingUntil[feeder.Address] &&
			!f.rules.Forgets(feeder.Name) && (votersToo || feeder.Role == status.Relay) {
			candidates = append(candidates, &upstream{
				address: feeder.Address, name: feeder.Name, downAt: f.now,
				loan: loan{borrowed: true, isVoter: feeder.Role == status.Primary, dialledAt: f.now, soundAt: f.now, lot: lot(self, feeder.Name)},
			})
		}
	}
	slices.SortFunc(candidates, f.comparePreference)
	f.upstreams = append(f.upstreams, candidates[:min(len(candidates), max(room, 0))]...)
}

// lot orders equally good feeders differently for each follower, so that the followers of a failed relay spread out.
func lot(follower, feeder string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(follower + "\x00" + feeder))
	// FNV leaves the last byte in the low bits, so they are mixed upwards.
	const golden = 0x9e3779b97f4a7c15
	sum := hash.Sum64() * golden
	return (sum ^ sum>>32) * golden
}

// comparePreference keeps the listed upstreams first. Of the others a replica prefers relays, and any node the near ones.
func (f *Follower) comparePreference(a, b *upstream) int {
	if !a.borrowed || !b.borrowed {
		return compareFlags(a.borrowed, b.borrowed)
	}
	sparesVoters := f.config.Self.Role == status.Replica
	return cmp.Or(compareFlags(sparesVoters && a.isVoter, sparesVoters && b.isVoter), compareFlags(f.isFar(a), f.isFar(b)), cmp.Compare(a.lot, b.lot))
}

// isFar reports whether a borrowed upstream took much longer to connect than a sound one of its role.
func (f *Follower) isFar(u *upstream) bool {
	return slices.ContainsFunc(f.upstreams, func(other *upstream) bool {
		return other.borrowed && other.isVoter == u.isVoter && other.distance > 0 && other.soundAt == f.now &&
			u.distance > other.distance*3/2+nearEnough
	})
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
