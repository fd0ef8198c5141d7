package protocol

import "time"

// A follower knows better than any upstream that its own line is full, since each of those sees only its own link, and only
// from the latest subscription on. To change parent does not help then, and wastes all that was on its way.

// manyShippersLeft are more than faults of their own explain.
const manyShippersLeft = 3

// lineIsFull reports whether bundles come detached, or parents were left in vain. A short link is hardly the narrow place.
func (f *Follower) lineIsFull(to *upstream) bool {
	return to.shortestTrip >= localTrip &&
		(f.feeds.detached != 0 || f.busyParentsLeft > 0 || f.shippersLeft >= manyShippersLeft)
}

// isNarrow reports whether entries should go first from the start of a subscription. By the time that u saw the need, its
// sockets could hold megabytes ahead of the next proof. A node that lacks data shares a long link with its own fill, and
// one that has been away with those that stood in for it.
func (f *Follower) isNarrow(u *upstream) bool {
	return f.lineIsFull(u) || u.shortestTrip >= localTrip && (f.freshness.wasAway(f.now) || f.isLate() || f.freshness.refill.hasGap)
}

// isLate reports whether entries are reaching the node too late to wait for any bundles.
func (f *Follower) isLate() bool { return f.lag() >= lateAfter }

// parentIsShipping reports whether the parent's own shipments fill the line. Its offers and proofs wait behind those, so
// their delay is no fault.
func (f *Follower) parentIsShipping() bool {
	return f.lineIsFull(f.parent.upstream) && f.host.IsShipping(f.parent.address)
}

// tricklesFor is how long after its last entry a node still takes its line for the reason why it is behind.
const tricklesFor = 5 * time.Second

// LogIsLate reports whether bulk should give way to the log. That from the near upstreams need not.
func (f *Follower) LogIsLate() (late bool, near []string) {
	if f.behindFor() < lateAfter || f.now-max(f.advancedAt, f.began) >= tricklesFor {
		return false, nil
	}
	for _, u := range f.upstreams {
		if 0 < u.shortestTrip && u.shortestTrip < localTrip {
			near = append(near, u.address)
		}
	}
	return true, near
}

// firstBytesWithin is the time that a new parent has to begin. It grows if several have not, since their bytes may be waiting
// in the queue of this node's line, which each change lengthens.
func (f *Follower) firstBytesWithin() time.Duration { return busyFor << min(max(f.changes-2, 0), 2) }

// crowding is the latest time in which all of the node's long links had a queue. That is then on its own line.
type crowding struct{ since, until time.Duration }

// crowdingLasts bridges the moments in which one link is lucky, or has yet to be measured.
const crowdingLasts = 5 * time.Second

// queue is how long the link's messages now wait on their way.
func (u *upstream) queue() time.Duration { return u.lateness + u.measured - u.shortestTrip }

func (f *Follower) watchLine() {
	var crowded int
	for _, u := range f.upstreams {
		if u.measured == 0 || u.shortestTrip < localTrip || f.now-u.heardAt >= silentAfter {
			continue
		}
		if u.queue() < crowdedAfter {
			return
		}
		crowded++
	}
	if crowded < 2 {
		return
	}
	if f.now >= f.crowding.until {
		f.crowding.since = f.now
	}
	f.crowding.until = f.now + crowdingLasts
}

// bearsWith reports whether the node should keep a slow parent, since rival would be no better. Behind a crowded line, only a
// sound one on this side of it is, or one at which the siblings meet. Any other is tried once in max_staleness.
func (f *Follower) bearsWith(rival *upstream) bool {
	p := f.parent
	switch {
	case p.failedJob:
		return false
	case f.siblings.howShared(f.now, p.upstream, p.upstream) == sharedFar && !f.isSound(rival) && rival.offer.Head.Position < f.position():
		return true // it has nothing to give, and one courier is not what keeps it behind
	case f.now >= f.crowding.until || p.offer.Route.Lagging || f.holdsUp(p.upstream) || p.probation.lasts(f.now):
		return false
	case rival.shortestTrip < localTrip && f.isSound(rival) && rival.measured != 0:
		return false
	case f.locality.isFar(p.upstream) && f.siblings.howShared(f.now, p.upstream, p.upstream) != sharedFar:
		return false // its own copy may be what crowds the line
	}
	return f.now-max(p.since, f.crowding.since) < f.config.Settings.MaxStaleness
}
