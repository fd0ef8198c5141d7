// Package lag measures how long entries take to reach each node, and finds out who causes that. No decision of the protocol
// rests on it. See journal/the-true-lag.md.
package lag

import (
	"sync"
	"time"
)

// driftParts is how fast a reading loses its worth: common quartz clocks drift apart by less than one part in so many.
const driftParts = 20_000

// Reading has the log's time, which is that of the clock that dates entries, within Doubt of Time.
type Reading struct {
	Time  time.Time
	Doubt time.Duration
}

// Between is the Reading of a time that lies between two others.
func Between(earliest, latest time.Time) Reading {
	doubt := latest.Sub(earliest) / 2
	return Reading{earliest.Add(doubt), doubt}
}

func (r Reading) earliest() time.Time { return r.Time.Add(-r.Doubt) }

func (r Reading) latest() time.Time { return r.Time.Add(r.Doubt) }

// Clock tells the log's time by the best reading so far and the monotonic clock, so the node's wall clock plays no part.
// It is safe for concurrent use, and its zero value knows no time.
type Clock struct {
	mu   sync.Mutex
	best Reading
	// takenAt is zero until the first reading.
	takenAt time.Time
}

// Now is false until the first reading.
func (c *Clock) Now() (_ Reading, isKnown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(time.Now())
}

func (c *Clock) at(now time.Time) (_ Reading, isKnown bool) {
	if c.takenAt.IsZero() {
		return Reading{}, false
	}
	since := now.Sub(c.takenAt)
	return Reading{c.best.Time.Add(since), c.best.Doubt + since/driftParts}, true
}

// Note takes a reading of this moment. A vaguer one than the clock has counts only as far as it refutes that. A queue
// delays one direction alone, and the middle of such a round trip would hide half of the very lag that is wanted.
func (c *Clock) Note(r Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	r.Time = r.Time.Round(0)
	switch old, isKnown := c.at(now); {
	case !isKnown || r.Doubt <= old.Doubt || old.latest().Before(r.earliest()) || r.latest().Before(old.earliest()):
	case old.Time.Before(r.earliest()):
		r = Reading{r.earliest(), old.Doubt}
	case old.Time.After(r.latest()):
		r = Reading{r.latest(), old.Doubt}
	default:
		r = old
	}
	c.best, c.takenAt = r, now
}

// Telling is a primary's Reading as it answers a follower.
type Telling struct {
	UnixMicro int64         `cbor:"1,keyasint"`
	Doubt     time.Duration `cbor:"2,keyasint,omitempty"`
	// Held is how long the primary had the question.
	Held time.Duration `cbor:"3,keyasint,omitempty"`
}

// Tell answers a question that came so long ago. The answer is zero if the clock knows no time.
func (c *Clock) Tell(held time.Duration) Telling {
	now, isKnown := c.Now()
	if !isKnown {
		return Telling{}
	}
	return Telling{UnixMicro: now.Time.UnixMicro(), Doubt: now.Doubt, Held: held}
}

// Hear takes the answer to a question that was sent a round trip ago. It ignores one that cannot be true.
func (c *Clock) Hear(t Telling, roundTrip time.Duration) {
	if t.UnixMicro <= 0 || t.Doubt < 0 || t.Doubt > time.Hour || t.Held < 0 || t.Held > roundTrip {
		return
	}
	told := Reading{time.UnixMicro(t.UnixMicro), t.Doubt}
	c.Note(Between(told.earliest(), told.latest().Add(roundTrip-t.Held)))
}
