package bulk

import "time"

const (
	// Bulk may keep a queue of leastQueue at the link's bottleneck, so entries wait that long at each busy hop. The
	// delay of a long link varies more by itself, so it is also allowed its round trip divided by tripsPerQueue.
	leastQueue    = 5 * time.Millisecond
	tripsPerQueue = 8

	// Rates are in bytes a second. A link is taken to carry firstRate until it shows otherwise.
	firstRate = 8e6
	leastRate = 32e3
	// growth is how far the limit may run ahead of deliveries until a queue has shown what the link can carry.
	growth = 1.5
	// yieldTo is the share of its best rate down to which bulk slows to empty a queue. A queue that still remains is
	// another flow's.
	yieldTo = 0.7

	// leastSpan is the shortest time over which a rate is measured. Over less, it is mostly the scheduler's noise.
	leastSpan = 50 * time.Millisecond
	// memory is how long the governor remembers the best rate, and a delay that it has blamed on other traffic. All
	// links forget at the same time by the clock. Otherwise links that share a bottleneck would each go on blaming the
	// others for the queue.
	memory = 5 * time.Second
)

// reading is what TCP knows of a link at one moment.
type reading struct {
	at time.Time
	// trip is the smoothed round trip. Unlike a message's, it leaves out the time that a lost packet takes to resend.
	trip time.Duration
	// delivered counts the bytes that have reached the other machine, in order or not.
	delivered uint64
	// resent counts the packets that were sent again.
	resent uint32
	// unsent is what waits in the socket of each lane.
	unsent [lanes]int
	// backlog says that there was more to send than could go.
	backlog bool
}

// span sums up about one round trip of readings.
type span struct {
	rate           float64
	least, longest time.Duration
	// busy says that there was a backlog throughout, so that rate is all that the link gave.
	busy bool
}

// governor limits the rate at which data is handed to TCP, so that bulk's own queue at the bottleneck stays short.
// Loss and fairness are left to TCP. So is any delay that bulk does not cause: jitter, or another flow's queue.
// It has no I/O or clock, and is not safe for concurrent use.
type governor struct {
	// queue is the queue that bulk may keep on a link of no length. See leastQueue.
	queue time.Duration
	// shortest is the round trip of the empty link, and base is that plus the delay that is not bulk's doing.
	shortest, base time.Duration
	// rate is what the link is thought to carry, and best is the most that it has carried lately.
	rate, best float64
	// found says that rate was measured while bulk itself kept a queue, and so is the link's capacity.
	found    bool
	forgetAt time.Time
	// recent begins with the last reading that is at least a span old.
	recent []record
}

// record is a reading, with what was made of it at the time.
type record struct {
	reading
	span
	best float64
}

// limit takes the latest reading, and returns the rate to send at.
func (g *governor) limit(r reading) float64 {
	if g.shortest == 0 {
		g.shortest, g.rate = r.trip, firstRate
	}
	g.shortest = min(g.shortest, r.trip)
	if r.at.After(g.forgetAt) {
		g.base, g.best, g.forgetAt = g.shortest, 0, r.at.Truncate(memory).Add(memory)
	}
	allowed, now := g.queue+g.shortest/tripsPerQueue, g.measure(r)
	if now.busy {
		g.judge(r, now, g.base+allowed*3/2)
	}
	g.rate, g.best = max(g.rate, now.rate), max(g.best, now.rate)
	g.recent = append(g.recent, record{r, now, g.best})

	// At this rate, as much is in flight as fills the link and the allowed queue.
	limit := g.rate * float64(g.base+allowed) / float64(r.trip)
	if !g.found && r.trip < g.base+allowed/2 {
		limit = max(limit, growth*now.rate)
	}
	return max(limit, leastRate)
}

// measure returns the span that ends with r, or the zero span if the readings do not yet cover one.
func (g *governor) measure(r reading) span {
	start := r.at.Add(-max(r.trip, leastSpan))
	for len(g.recent) > 1 && !g.recent[1].at.After(start) {
		g.recent = g.recent[1:]
	}
	if len(g.recent) == 0 || g.recent[0].at.After(start) {
		return span{}
	}
	first := g.recent[0]
	s := span{least: r.trip, longest: r.trip, busy: r.backlog}
	s.rate = (float64(r.delivered) - float64(first.delivered)) / r.at.Sub(first.at).Seconds()
	for _, other := range g.recent {
		s.least, s.longest, s.busy = min(s.least, other.trip), max(s.longest, other.trip), s.busy && other.backlog
	}
	return s
}

// judge decides whether bulk is the cause of a delay. While bulk alone keeps a queue, the link delivers at its full
// rate. So bulk is not the cause if the rate could still grow after the delay began, or if the delay lasted while the
// rate was well below its best.
func (g *governor) judge(r reading, now span, late time.Duration) {
	before := g.recent[0]
	grew := before.busy && now.rate > growth*before.best
	slowed := before.busy && (max(before.rate, now.rate) < yieldTo*g.best || now.rate < 2*leastRate)
	switch {
	case now.least > late && (grew || slowed):
		g.base = now.longest
		g.rate, g.best, g.found = max(g.best, firstRate), now.rate, false
	case grew:
		g.base = max(g.base, now.least)
	case r.trip > late:
		g.rate, g.found = now.rate, true
	}
}
