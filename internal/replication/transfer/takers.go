package transfer

import (
	"maps"
	"time"
)

const (
	// thisNode is the name of the taker that stores a copy here.
	thisNode = ""
	// The takers in front wait for those behind for firstWait, plus one part in waitShare of the time for which they
	// did not have to. They never save up more than longestWait, which is about what replicas differ by in checking a
	// commit of terabytes.
	firstWait   = 5 * time.Second
	waitShare   = 4
	longestWait = 5 * time.Minute
)

// takers are the nodes that take one copy from this one. They decide when its window moves. One that is left behind
// costs the link a second copy of the rest, which is worth some waiting. It has no I/O or clock.
type takers struct {
	at map[string]taking
	// heardAt is the last time that any taker was there.
	heardAt time.Time
	// patience is how long those in front would still wait, as of decidedAt. areWaiting says that they have since.
	patience   time.Duration
	decidedAt  time.Time
	areWaiting bool
}

// taking says that a taker needs no volume before this one.
type taking struct {
	volume  uint64
	heardAt time.Time
}

func newTakers(now time.Time) takers {
	return takers{at: map[string]taking{}, heardAt: now, patience: firstWait, decidedAt: now}
}

func (t *takers) hear(name string, volume uint64, now time.Time) (moved bool) {
	before, known := t.at[name]
	t.at[name], t.heardAt = taking{volume, now}, now
	return !known || before.volume != volume
}

func (t *takers) leave(name string, now time.Time) {
	delete(t.at, name)
	t.heardAt = now
}

// count forgets those that have fallen silent.
func (t *takers) count(now time.Time) int {
	maps.DeleteFunc(t.at, func(name string, at taking) bool {
		return name != thisNode && now.Sub(at.heardAt) >= stallPatience
	})
	return len(t.at)
}

func (t *takers) includeOtherThan(name string, now time.Time) bool {
	count := t.count(now)
	_, included := t.at[name]
	return count > 1 || count == 1 && !included
}

// idleFor is the time since there was a taker.
func (t *takers) idleFor(now time.Time) time.Duration {
	if _, isRead := t.at[thisNode]; isRead {
		return 0
	}
	return now.Sub(t.heardAt)
}

// allow reports whether the window may now reach from oldest to newest. This node itself is never left behind.
func (t *takers) allow(oldest, newest uint64, now time.Time) bool {
	if passed := now.Sub(t.decidedAt); t.areWaiting {
		t.patience = max(0, t.patience-passed)
	} else {
		t.patience = min(t.patience+passed/waitShare, longestWait)
	}
	t.count(now)
	var isNear, isAwaited, leavesSome bool
	for _, at := range t.at {
		isNear, isAwaited = isNear || at.volume+1 >= newest, isAwaited || at.volume >= newest
		leavesSome = leavesSome || at.volume < oldest
	}
	own, isRead := t.at[thisNode]
	leavesThisNode := isRead && own.volume < oldest
	allowed := isNear && !leavesThisNode && (!leavesSome || isAwaited && t.patience == 0)
	t.decidedAt, t.areWaiting = now, isAwaited && !allowed && !leavesThisNode
	if allowed {
		maps.DeleteFunc(t.at, func(_ string, at taking) bool { return at.volume < oldest })
	}
	return allowed
}
