package protocol

import (
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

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

// courierJudge decides when a replica leaves its courier, from how couriers have lately failed it.
type courierJudge struct {
	unreached int
	// alone is the time for which the replica takes its own copy.
	alone backoff.Backoff
	// Of those that were left for a delay, stalled counts the ones that brought nothing, behind those that got their entries
	// late, and withheld those that passed them on late. The last was left at leftAt.
	stalled, behind, withheld uint
	leftAt                    time.Duration
}

// headway is how a replica is getting on.
type headway struct {
	now, advancedAt, ownDelay time.Duration
	received                  reflog.Position
	maxStaleness              time.Duration
}

// dismisses refuses the courier of u if that has used up its patience, and reports whether it has.
func (j *courierJudge) dismisses(u *upstream, at headway) bool {
	if at.now-j.leftAt > refusalLasts {
		j.stalled, j.behind, j.withheld = 0, 0, 0
	}
	p, isNear := &u.pickup, u.subscription.shared == sharedNear
	waited, hasMore := min(u.waited(at.now, at.received), at.now-p.since), u.offer.CourierHas > at.received
	if waited == 0 {
		p.queue = 0
	}
	if queue := u.queue(); queue >= crowdedAfter && !hasMore {
		p.queue = max(p.queue, queue)
	}
	isOwnFault := at.ownDelay > max(owndelay.LeastDetour, waited/4)
	forNothing, forLittle := j.farPatiences(p, at, isOwnFault)
	if isNear {
		forNothing, forLittle = j.nearPatiences(p, at)
	}
	// A near courier is left within moments, and so short a delay is no sign that the way from it is too narrow.
	withholds := hasMore && !isOwnFault && (!isNear || p.reached && waited >= courierPatience)
	forDelay := p.reached
	switch stalled := min(waited, at.now-at.advancedAt) >= forNothing; {
	case !stalled && waited < forLittle:
		return false
	case !p.reached && !isNear:
		j.refuse(at.now, u, false)
		return true
	case stalled && !(isNear && withholds):
		j.stalled++
	case !withholds:
		j.behind++
	default:
		forDelay = false
		if j.withheld++; j.withheld >= maxUnreached {
			j.alone.Begin(at.now, pausesUpTo(longestAvoided))
		}
	}
	j.leftAt = at.now
	j.refuse(at.now, u, forDelay)
	return true
}

// farPatiences says how long a courier may bring nothing, and how far behind it may keep the node.
func (j *courierJudge) farPatiences(p *pickup, at headway, isOwnFault bool) (forNothing, forLittle time.Duration) {
	brief := max(courierPatience, at.maxStaleness/6)
	forLittle = doubled(min(slowPatience, brief, at.maxStaleness/3), j.behind/slowPerDoubling)
	if isOwnFault {
		forLittle = max(forLittle, at.maxStaleness/3)
	}
	inQueue := min(queuesPerRecord*p.queue, at.maxStaleness/3)
	return min(doubled(courierPatience, j.stalled), brief) + inQueue, min(forLittle+inQueue, at.maxStaleness*2/3)
}

// nearPatiences are shorter, since another courier is only a moment away. A replica that was cut off from its siblings is
// likely to be so still, and has the least for one that has not answered.
func (j *courierJudge) nearPatiences(p *pickup, at headway) (forNothing, forLittle time.Duration) {
	if !p.reached && j.unreached >= maxUnreached {
		return overdueAfter, busyFor
	}
	forNothing = min(doubled(overdueAfter, j.stalled+j.behind), max(courierPatience, at.maxStaleness/6), longestNearDelay)
	return forNothing, min(doubled(busyFor, j.behind), at.maxStaleness/3, longestNearDelay)
}

func doubled(patience time.Duration, times uint) time.Duration {
	return patience << min(times, maxCourierDoublings)
}

// refuse ends the pickup of u. The next subscription tells the upstream.
func (j *courierJudge) refuse(now time.Duration, u *upstream, forDelay bool) {
	if !u.pickup.reached {
		if j.unreached++; j.unreached >= maxUnreached {
			j.alone.Begin(now, pausesUpTo(surveyInterval))
		}
	}
	u.refused, u.pickup = Refusal{Address: u.pickup.Address, ForDelay: forDelay}, pickup{}
}
