package transfer

import (
	"slices"
	"time"
)

const (
	// hopCost is the delay that each link of a chain is assumed to add.
	hopCost = 10 * time.Millisecond
	// chainRate is the most bytes a second that a chain is assumed to carry, since each member checks all signatures
	// one after another.
	chainRate = 128 << 20
	// judgingPeriod is the time over which a link's progress is measured.
	judgingPeriod = 400 * time.Millisecond
	// A member is judged by comparing it with the one before it, and the head of the chain has none. So a slow head is
	// never noticed, and heads take turns instead. The first moves to the end after firstTerm, and each later one after
	// termGrowth times as long.
	firstTerm  = time.Second
	termGrowth = 4
	// leastToCome is how much more an unfinished shipment is assumed to bring at least.
	leastToCome = 1 << 20
)

// chain decides from whom each replica of one upstream takes one shipment. It has no I/O or clock.
//
// At first the upstream sends to all. Once that would take longer than passing the rest along, it sends to the head of
// the chain alone, and each other member takes from the one before it. Either end of a slow link may be to blame, so
// both go to the end, where they hold up nobody else.
type chain struct {
	members []*member
	formed  bool
	// judgedAt is the start of the present judging period, and pace is the bytes that a sound link carries in one.
	judgedAt time.Duration
	pace     int64
	// moved is the sum of moved over the incomplete members, which last changed at movedAt.
	moved   int64
	movedAt time.Duration
	// The head's term began at termFrom.
	termFrom, term time.Duration
}

// member is one replica in a chain.
type member struct {
	*sibling
	// The upstream keeps headway and refused up to date.
	headway
	// refused says that the member could not take from its source. The chain clears it.
	refused bool

	// source is nil for the upstream.
	source *member
	// joined is the member's headway when it joined, and before its headway at the start of the period.
	joined, before headway
}

// headway is how far a member has come.
type headway struct {
	offset int64
	// moved counts the bytes of all shipments, since one may wait behind another on a sound link.
	moved int64
	// detoured is set while the member takes from a sibling, and the upstream sends it nothing.
	detoured bool
	complete bool
}

// add puts a replica at the end.
func (c *chain) add(s *sibling, now headway) *member {
	m := &member{sibling: s, headway: now, joined: now, before: now}
	c.members = append(c.members, m)
	return m
}

func (c *chain) remove(m *member) {
	c.members = slices.DeleteFunc(c.members, func(other *member) bool { return other == m })
}

// update sets each member's source. now is the age of the chain, and spooled is how much of the shipment the upstream
// has. It returns false once all members are complete, or the incomplete ones have stopped taking.
func (c *chain) update(now time.Duration, spooled extent) (useful bool) {
	var moved int64
	for _, m := range c.members {
		if !m.complete {
			moved, useful = moved+m.moved, true
		}
	}
	if moved != c.moved || !spooled.ended {
		c.moved, c.movedAt = moved, now
	}
	if !c.formed && c.pays(now, spooled) {
		c.formed, c.termFrom, c.term = true, now, firstTerm
		c.beginPeriod(now)
	}
	if c.formed {
		c.mend(now, spooled.size)
	}
	return useful && len(c.members) > 1 && now-c.movedAt < stallPatience
}

// mend moves the members that hold others up to the end.
func (c *chain) mend(now time.Duration, size int64) {
	judging := now-c.judgedAt >= judgingPeriod
	if judging {
		c.measurePace()
	}
	for _, m := range slices.Clone(c.members) {
		if m.refused || judging && c.lags(m, size) {
			c.demote(m)
			if m.refused || m.detoured {
				c.demote(m.source)
			}
		}
		m.refused = false
	}
	if now-c.termFrom >= c.term {
		c.rotate(size)
		c.termFrom, c.term = now, c.term*termGrowth
	}
	if c.link() || judging {
		c.beginPeriod(now)
	}
}

// pays reports whether a chain would finish sooner than sending to all, at the rate that the upstream has shown so far.
func (c *chain) pays(now time.Duration, spooled extent) bool {
	// Sending to all can slow the upstream's own download so much that the members never fall behind it. So a shipment
	// that has not ended is assumed to be half done at most.
	size := spooled.size
	if !spooled.ended {
		size += max(size, leastToCome)
	}
	var sent, owed, waiting float64
	for _, m := range c.members {
		sent += float64(m.moved - m.joined.moved)
		if !m.complete {
			owed, waiting = owed+float64(size-m.offset), waiting+1
		}
	}
	if sent == 0 || waiting < 2 {
		return false
	}
	rate := sent / now.Seconds()
	return owed/rate > owed/waiting/min(rate, chainRate)+waiting*hopCost.Seconds()
}

func (c *chain) measurePace() {
	c.pace -= c.pace / 4
	for _, m := range c.members {
		c.pace = max(c.pace, m.moved-m.before.moved)
	}
}

// lags reports whether a member got little in a period, although its source had more for it all that time. The members
// that the upstream sends to share its link, so they lag only if they get nothing.
func (c *chain) lags(m *member, size int64) bool {
	gain := m.moved - m.before.moved
	switch {
	case m.complete || m.detoured != m.before.detoured:
		return false
	case m.detoured && m.source != nil:
		return m.offset < m.source.before.offset && gain <= c.pace/2
	}
	return m.offset < size && gain == 0 && c.pace > 0 && m.source == nil
}

func (c *chain) demote(m *member) {
	if m != nil && slices.Contains(c.members, m) {
		m.strike()
		c.remove(m)
		c.members = append(c.members, m)
	}
}

// rotate ends the term of the head, unless that keeps up with the upstream.
func (c *chain) rotate(size int64) {
	at := slices.IndexFunc(c.members, func(m *member) bool { return !m.isOut() })
	if at >= 0 && size-c.members[at].offset > c.pace {
		head := c.members[at]
		head.goLast()
		c.members = append(slices.Delete(c.members, at, at+1), head)
	}
}

// link makes each member's source the member before it, and reports whether anything changed.
func (c *chain) link() (changed bool) {
	var last *member
	for _, m := range c.members {
		var source *member
		if !m.isOut() {
			source, last = last, m
		}
		changed = changed || source != m.source && !m.complete
		m.source = source
	}
	return changed
}

func (c *chain) beginPeriod(now time.Duration) {
	c.judgedAt = now
	for _, m := range c.members {
		m.before = m.headway
	}
}
