package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// This file has the side of a replica that takes from a courier. See couriers.go.

const (
	// courierPatience is how long a courier may bring nothing that the upstream has. It doubles with each one that is
	// left, up to maxCourierDoublings times, since the cause may be a link that all of them share. But it stays within a
	// sixth of max_staleness, or else a few couriers that hang in turn would make all their siblings stale.
	courierPatience     = 700 * time.Millisecond
	maxCourierDoublings = 5
	// slowPatience is how far behind a courier may keep its siblings. It doubles with each slowPerDoubling that were
	// behind themselves, since the cause is then likely to be the region's link, on which each change wastes a window.
	slowPatience    = 2 * time.Second
	slowPerDoubling = 3
	// On a crowded link a courier also gets queuesPerRecord times the link's queue, in which each piece of a record waits.
	queuesPerRecord = 4
	// A replica that cannot reach maxUnreached couriers in a row, or gets late what they have, is cut off from its
	// siblings, and takes its own copy for a while.
	maxUnreached = 3
)

// Pickup is what the host should take from a courier: the records of an upstream that follow a position.
type Pickup struct {
	Referral
	Upstream string
	After    reflog.Position
	// subscription makes the pickups of two subscriptions differ.
	subscription uint64
}

// pickup is the state of a link's Pickup, which is zero if it has none.
type pickup struct {
	Pickup
	since   time.Duration
	reached bool
	// applying is the time that the node has spent on applying entries since it last lacked none, at levelAt.
	applying, levelAt time.Duration
	// queue is the longest that the upstream's own offers have waited on their way since then.
	queue time.Duration
}

// courierRecord is how couriers have lately failed this node.
type courierRecord struct {
	unreached int
	alone     backoff.Backoff
	// direct keeps the node from sharing with near siblings.
	direct backoff.Backoff
	// Of those that were left for a delay, stalled counts the ones that brought nothing, behind those that got their entries
	// late, and withheld those that passed them on late. The last was left at leftAt.
	stalled, behind, withheld uint
	leftAt                    time.Duration
}

// Pickup says what the host should take from a courier on behalf of a link, if anything.
func (f *Follower) Pickup(address string) (p Pickup, ok bool) {
	if u := f.upstream(address); u != nil {
		p = u.pickup.Pickup
	}
	return p, p.Address != ""
}

// Courier returns the courier that brings the parent's records, or else says whether this node may be the courier of its
// siblings.
func (f *Follower) Courier() (courier Referral, isSelf bool) {
	u := f.parent.upstream
	if u == nil || u.subscription.shared != sharedFar || f.awaitsCourier() {
		return courier, false
	}
	return u.pickup.Referral, u.pickup.Address == ""
}

// awaitsCourier reports whether a far parent has yet to say who the courier is. The node asks nobody for chunks
// meanwhile, since all its siblings would do the same.
func (f *Follower) awaitsCourier() bool {
	u := f.parent.upstream
	return u != nil && f.sharesFar(u) && f.mayCopy() && u.pickup.Address == "" && !u.carries
}

// CourierReached says that the courier of a link has answered.
func (f *Follower) CourierReached(address string, p Pickup) {
	if u := f.upstream(address); u != nil && u.pickup.Pickup == p {
		u.pickup.reached, f.couriers.unreached = true, 0
	}
}

// CourierFailed says that the courier of a link gives no more.
func (f *Follower) CourierFailed(now time.Duration, address string, p Pickup) {
	if u := f.upstream(address); u != nil && u.pickup.Pickup == p && u.hasCourier() {
		defer f.step(now)()
		f.refuseCourier(u, false)
	}
}

// hasCourier reports whether the present subscription comes by a courier. The pickup of an earlier one goes on until
// the upstream has answered, but is not judged.
func (u *upstream) hasCourier() bool {
	return u.pickup.Address != "" && u.pickup.subscription == u.subscription.number
}

// shared says how a replica shares a subscription with its siblings.
type shared int

const (
	unshared shared = iota
	sharedNear
	sharedFar
)

func (f *Follower) howShared(u *upstream) shared {
	switch {
	case f.sharesFar(u):
		return sharedFar
	case f.sharesNear(u):
		return sharedNear
	}
	return unshared
}

func (f *Follower) sharesFar(u *upstream) bool {
	return f.config.Settings.Discover && f.isFar(u) && f.now >= f.couriers.alone.Until()
}

// sharing describes the node to an upstream, for a shared subscription.
func (f *Follower) sharing(u *upstream) *Sharing {
	var self status.Node
	f.host.Describe(&self)
	return &Sharing{
		Home: f.homeName(), Address: f.config.SiblingAddress, Refuses: u.refused, Near: u.subscription.shared == sharedNear,
		Lacking: self.Partial || f.freshness.refill.wholeAt == 0,
	}
}

// takeReferral follows the offer that answers the present subscription.
func (f *Follower) takeReferral(u *upstream) {
	to := u.offer.Referral
	switch {
	case u.offer.Subscription != u.subscription.number:
	case u.offer.CourierRetired:
		f.sendSubscription(u, u.subscription.wants)
	case to.Address == "":
		u.pickup, u.carries = pickup{}, u.subscription.wants == AllEntries
	case to != u.pickup.Referral || u.pickup.subscription != u.subscription.number:
		u.carries = false
		u.pickup = pickup{since: f.now, levelAt: f.now, Pickup: Pickup{
			Referral: to, Upstream: u.name, After: f.position(), subscription: u.subscription.number,
		}}
	}
}

// watchCourier leaves the parent's courier if that brings nothing, or brings it too slowly. The courier of an extra feed
// cannot be judged, since it leaves entries out.
func (f *Follower) watchCourier() {
	u, record := f.parent.upstream, &f.couriers
	if f.now-record.leftAt > refusalLasts {
		record.stalled, record.behind, record.withheld = 0, 0, 0
	}
	if u == nil || !u.hasCourier() || u.subscription.wants != AllEntries {
		return
	}
	if u.subscription.shared == sharedNear {
		f.watchNearCourier(u)
		return
	}
	waited := min(u.waited(f.now, f.Received()), f.now-u.pickup.since)
	if waited == 0 {
		u.pickup.applying, u.pickup.queue, u.pickup.levelAt = 0, 0, f.now
	}
	if queue := u.queue(); queue >= crowdedAfter && u.offer.CourierHas <= f.Received() {
		u.pickup.queue = max(u.pickup.queue, queue)
	}
	forNothing, forLittle := f.courierPatiences(u.pickup)
	forDelay := true
	switch stalled := min(waited, f.now-f.advancedAt) >= forNothing; {
	case !stalled && waited < forLittle:
		return
	case !u.pickup.reached:
		f.refuseCourier(u, false)
		return
	case stalled:
		record.stalled++
	case u.offer.CourierHas <= f.Received() || f.isBusyWith(u.pickup):
		record.behind++
	default:
		forDelay = false
		if record.withheld++; record.withheld >= maxUnreached {
			record.alone.Begin(f.now, pausesUpTo(longestAvoided))
		}
	}
	record.leftAt = f.now
	f.refuseCourier(u, forDelay)
}

// courierPatiences says how long a courier may bring nothing, and how far behind it may keep the node.
func (f *Follower) courierPatiences(p pickup) (forNothing, forLittle time.Duration) {
	record, maxStaleness := f.couriers, f.config.Settings.MaxStaleness
	brief := max(courierPatience, maxStaleness/6)
	forLittle = min(slowPatience, brief, maxStaleness/3) << min(record.behind/slowPerDoubling, maxCourierDoublings)
	if f.isBusyWith(p) {
		forLittle = max(forLittle, maxStaleness/3)
	}
	forNothing = min(courierPatience<<min(record.stalled, maxCourierDoublings), brief)
	inQueue := min(queuesPerRecord*p.queue, maxStaleness/3)
	return forNothing + inQueue, min(forLittle+inQueue, maxStaleness*2/3)
}

// isBusyWith reports whether the node may itself be too slow for what its courier brings.
func (f *Follower) isBusyWith(p pickup) bool { return p.applying > (f.now-p.levelAt)/4 }

func (f *Follower) refuseCourier(u *upstream, forDelay bool) {
	if u.subscription.shared == sharedNear {
		f.couriers.direct.Begin(f.now, pausesUpTo(surveyInterval))
	} else if !u.pickup.reached {
		if f.couriers.unreached++; f.couriers.unreached >= maxUnreached {
			f.couriers.alone.Begin(f.now, pausesUpTo(surveyInterval))
		}
	}
	u.refused, u.pickup = Refusal{Address: u.pickup.Address, ForDelay: forDelay}, pickup{}
	f.sendSubscription(u, u.subscription.wants)
}
