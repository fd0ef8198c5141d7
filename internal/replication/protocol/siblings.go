package protocol

import "time"

// shared says how a replica shares a subscription with its siblings.
type shared int

const (
	unshared shared = iota
	sharedNear
	sharedFar
)

// siblings decides which subscriptions a replica shares with the others of its region, and when it leaves a courier.
type siblings struct {
	*locality
	config *Config
	judge  courierJudge
}

func (s *siblings) howShared(now time.Duration, u, parent *upstream) shared {
	isNear := 0 < u.shortestTrip && u.shortestTrip < localTrip && !u.onOwnHost
	switch {
	case !s.config.Settings.Discover || now < s.judge.alone.Until():
	case s.isFar(u):
		return sharedFar
	case isNear && u == parent && s.config.SiblingAddress != "":
		return sharedNear
	}
	return unshared
}

// sharing describes the node to an upstream, for a shared subscription.
func (s *siblings) sharing(u *upstream, lacking bool) *Sharing {
	return &Sharing{
		Home: s.homeName(), Address: s.config.SiblingAddress, Refuses: u.refused, Near: u.subscription.shared == sharedNear,
		Lacking: lacking,
	}
}

// awaitsCourier reports whether a far parent has yet to say who the courier is. The node asks nobody for chunks
// meanwhile, since all its siblings would do the same.
func (s *siblings) awaitsCourier(now time.Duration, parent *upstream) bool {
	return parent != nil && s.howShared(now, parent, parent) == sharedFar && parent.pickup.Address == "" && !parent.carries
}

// leavesCourier refuses the parent's courier if that brings nothing, or brings it too slowly. The node must then subscribe
// again. The courier of an extra feed cannot be judged, since it leaves entries out.
func (s *siblings) leavesCourier(p *parent, at headway) bool {
	u := p.upstream
	if u == nil || !u.hasCourier() || u.subscription.wants != AllEntries {
		return false
	}
	if u.subscription.shared == sharedNear && u.waited(at.now, at.received) > 0 {
		p.relievedAt = at.now
	}
	return s.judge.dismisses(u, at)
}
