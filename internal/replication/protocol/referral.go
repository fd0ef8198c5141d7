package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// This file has the side of a replica that takes from a courier. See couriers.go, and siblings.go for when it does.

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
	// queue is the longest that the upstream's own offers have waited on their way since the node last lacked no entry.
	queue time.Duration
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
	if u == nil || u.subscription.shared != sharedFar || f.mayCopy() && f.siblings.awaitsCourier(f.now, u) {
		return courier, false
	}
	return u.pickup.Referral, u.pickup.Address == ""
}

// CourierReached says that the courier of a link has answered.
func (f *Follower) CourierReached(address string, p Pickup) {
	if u := f.upstream(address); u != nil && u.pickup.Pickup == p {
		u.pickup.reached, f.siblings.judge.unreached = true, 0
	}
}

// CourierFailed says that the courier of a link gives no more.
func (f *Follower) CourierFailed(now time.Duration, address string, p Pickup) {
	if u := f.upstream(address); u != nil && u.pickup.Pickup == p && u.hasCourier() {
		defer f.step(now)()
		f.siblings.judge.refuse(now, u, false)
		f.sendSubscription(u, u.subscription.wants)
	}
}

// hasCourier reports whether the present subscription comes by a courier. The pickup of an earlier one goes on until
// the upstream has answered, but is not judged.
func (u *upstream) hasCourier() bool {
	return u.pickup.Address != "" && u.pickup.subscription == u.subscription.number
}

// takeReferral follows the offer that answers the present subscription. It reports whether the node must subscribe again.
func (u *upstream) takeReferral(now time.Duration, position reflog.Position) (retired bool) {
	to := u.offer.Referral
	switch {
	case u.offer.Subscription != u.subscription.number:
	case u.offer.CourierRetired:
		return true
	case to.Address == "":
		u.pickup, u.carries = pickup{}, u.subscription.wants == AllEntries
	case to != u.pickup.Referral || u.pickup.subscription != u.subscription.number:
		u.carries = false
		u.pickup = pickup{since: now, Pickup: Pickup{
			Referral: to, Upstream: u.name, After: position, subscription: u.subscription.number,
		}}
	}
	return false
}
