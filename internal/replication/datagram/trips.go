package datagram

import "time"

const (
	// baseMemory is how long the shortest round trip is remembered, at least. A route may have become longer.
	baseMemory = 5 * time.Minute
	// A queue counts once it has stood for standingFor.
	standingFor = 15 * time.Millisecond
	// lateMemory is about how long a stall is allowed for.
	lateMemory = 2 * time.Second
)

// trips divides the time until an ack into the link's delay, its queue, its jitter, and stalls. A queue delays every
// packet. A stall, of either process or of a machine between them, ends with packets that were not delayed at all.
// It has no I/O or clock.
type trips struct {
	empty, recent shortest
	// jitter is how far the round trip changes by chance. idle is the last that it was measured from.
	jitter, idle time.Duration
	// late is the longest recent stall, as of lateAt.
	late, lateAt time.Duration
}

// base is the round trip of the empty link.
func (t *trips) base() time.Duration { return t.empty.value() }

// trip is the round trip with the queue that stands now.
func (t *trips) trip() time.Duration { return t.recent.value() }

// queue is the part of a round trip that only a queue or a stall explains.
func (t *trips) queue(trip time.Duration) time.Duration { return trip - t.base() - t.jitter }

func (t *trips) add(r reading) {
	t.empty.add(r.at, r.trip, baseMemory)
	t.recent.add(r.arrival, r.trip, standingFor)
}

// addIdle takes the round trip of a packet that no earlier one of this path can have delayed.
func (t *trips) addIdle(trip time.Duration) {
	if t.idle != 0 {
		change := min((trip - t.idle).Abs(), ownQueue+t.jitter)
		t.jitter += (2*change - t.jitter) / 8
	}
	t.idle = trip
}

// rest forgets the queue that the path itself had made.
func (t *trips) rest() {
	if t.idle != 0 {
		t.recent.earlier = min(t.recent.earlier, t.idle)
	}
}

// addWait takes how long the sender has waited to hear of a packet that was not lost. A queue that is still
// growing explains a round trip of trip.
func (t *trips) addWait(now, waited, trip time.Duration) {
	kept := max(0, 1-float64(now-t.lateAt)/float64(lateMemory))
	stall := min(waited-trip-t.jitter-ackDelay-grain, lateMemory)
	t.late, t.lateAt = max(time.Duration(kept*float64(t.late)), stall), now
}

// slack is how much later than trip an ack may be. It is tight while acks are prompt, since a block that an outage took
// has a change waiting for it. On a busy machine, blocks that are sent again in vain would make it busier.
func (t *trips) slack() time.Duration {
	return t.base()/32 + t.jitter + (t.trip()-t.base())/2 + ackDelay + grain + t.late
}

// shortest is the least of the values in the latest two periods that had any.
type shortest struct{ earlier, present, since time.Duration }

func (s *shortest) value() time.Duration { return min(s.earlier, s.present) }

func (s *shortest) add(now, value, period time.Duration) {
	switch {
	case s.present == 0:
		*s = shortest{value, value, now}
	case now-s.since > period:
		*s = shortest{s.present, value, now}
	default:
		s.present = min(s.present, value)
	}
}
