// Package clocks tells the time by the wall clocks of all voters, so that no one wrong clock decides it.
//
// A voter asks the others for the time now and then, and notes each answer against its own boot clock, which does not
// jump. So it can read all the wall clocks at any moment without a message, and take the middle one.
package clocks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/rawio"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// memory is how long the last answer of a silent voter counts. Boot clocks drift apart by at most one part in
	// driftParts, which over that time stays within the tolerance.
	memory     = 10 * time.Minute
	driftParts = 5000
	// probation is how long a voter that knows no other clock doubts its own after a jump.
	probation = 5 * time.Minute
)

// Source is a machine's clocks.
type Source interface {
	// Now reads the wall clock and the boot clock at one moment.
	Now() (wall time.Time, uptime time.Duration)
	// Slewed is how far a time service has moved both of those since the boot, which they cannot show themselves.
	Slewed() time.Duration
}

// System is the Source of this machine.
type System struct{}

// Slewed implements Source.
func (System) Slewed() time.Duration { return rawio.Slewed() }

// Now implements Source.
func (System) Now() (wall time.Time, uptime time.Duration) {
	for { // a pause between the two would look like a jump
		uptime, wall = rawio.Uptime(), time.Now().Round(0)
		if rawio.Uptime()-uptime < reflog.ClockTolerance/10 {
			return wall, uptime
		}
	}
}

// Reading has the true time between its ends, unless several clocks are wrong. They are equal if the clocks agree.
type Reading struct {
	Earliest, Latest time.Time
	// TakesLatest says that only followers' clocks speak for Earliest.
	TakesLatest bool
	// Unconfirmed says that no other clock has shown that the time is not too late.
	Unconfirmed bool
}

// Time is the end that dates a write.
func (r Reading) Time() time.Time {
	if r.TakesLatest {
		return r.Latest
	}
	return r.Earliest
}

// Set is the clocks that one voter knows. It is safe for concurrent use.
//
// A clock is kept as the time at which it says that this machine booted, which changes only if it jumps or drifts.
type Set struct {
	self   string
	source Source

	mu     sync.Mutex
	others map[string]bounds
	// readings has the time that each of the others takes for the group's.
	readings map[string]bounds
	// trusted is this voter's clock, or during a probation that clock as it was before its jump.
	trusted time.Time
	// jumpedAt is the uptime at which the probation began, or zero.
	jumpedAt  time.Duration
	followers followers
}

// bounds has another voter's clock between its ends, as of an uptime. It was read at some point of a round trip.
type bounds struct {
	low, high time.Time
	at        time.Duration
}

func (b bounds) widened(uptime time.Duration) bounds {
	drift := (uptime - b.at) / driftParts
	return bounds{b.low.Add(-drift), b.high.Add(drift), uptime}
}

// New returns the set of a voter that has yet to hear from any other.
func New(self string, source Source) *Set {
	wall, uptime := source.Now()
	return &Set{
		self: self, source: source, others: map[string]bounds{}, readings: map[string]bounds{}, trusted: wall.Add(-uptime),
		followers: followers{run: rand.Uint64() | 1, listed: map[string]bounds{}, joined: map[string]bounds{}},
	}
}

// Question asks another voter for the time.
type Question struct{ Sent time.Duration }

// Answer has the wall clock of the voter that was asked.
type Answer struct {
	Question
	UnixMicro int64
	// GroupAhead is by how much its reading of the group's time is ahead of that.
	GroupAhead time.Duration `cbor:",omitempty"`
}

// Ask must be called just before the question is sent.
func (s *Set) Ask() Question {
	_, uptime := s.source.Now()
	return Question{Sent: uptime}
}

// Answer tells the time by this voter's clock.
func (s *Set) Answer(q Question) Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	wall, group := s.read()
	return Answer{Question: q, UnixMicro: wall.UnixMicro(), GroupAhead: group.Time().Sub(wall)}
}

// Note takes a voter's answer. One that was long on its way tells little, so what was known holds unless they disagree.
func (s *Set) Note(from string, a Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteIn(s.others, from, time.UnixMicro(a.UnixMicro), a.Sent)
	s.noteIn(s.readings, from, time.UnixMicro(a.UnixMicro).Add(a.GroupAhead), a.Sent)
}

// ReadingOf bounds the time that another voter would give a write now.
func (s *Set) ReadingOf(name string) (earliest, latest time.Time, isKnown bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, uptime := s.source.Now()
	b, isKnown := s.readings[name]
	b = b.widened(uptime)
	return b.low.Add(uptime), b.high.Add(uptime), isKnown
}

// noteIn takes a clock that was read since an uptime.
func (s *Set) noteIn(clocks map[string]bounds, from string, wall time.Time, since time.Duration) {
	_, uptime := s.source.Now()
	b := bounds{wall.Add(-uptime), wall.Add(time.Microsecond - since), uptime}
	if old, known := clocks[from]; known {
		if old = old.widened(uptime); !old.low.After(b.high) && !b.low.After(old.high) {
			b.low, b.high = clamp(b.low, old.low, old.high), clamp(b.high, old.low, old.high)
		}
	}
	clocks[from] = b
}

// Keep forgets the clocks of all but the named voters.
func (s *Set) Keep(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isGone := func(name string, _ bounds) bool { return !slices.Contains(names, name) }
	maps.DeleteFunc(s.others, isGone)
	maps.DeleteFunc(s.readings, isGone)
}

// Read returns the group's time.
func (s *Set) Read() Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, reading := s.read()
	return reading
}

// Skew says how this voter's clock is wrong, or may be. It is nil for one that agrees with the group's time.
// It must be called often, for a probation to begin with its jump.
func (s *Set) Skew() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, group := s.read()
	skew, way := own.Sub(group.Earliest), "ahead of"
	if behind := group.Latest.Sub(own); behind > skew {
		skew, way = behind, "behind"
	}
	if skew <= reflog.ClockTolerance {
		return nil
	}
	lead := fmt.Sprintf("the clock of %s is %s %s", s.self, skew.Round(100*time.Millisecond), way)
	const refused = "AS OF and undo refuse the times in doubt"
	switch {
	case group.Earliest.Equal(group.Latest):
		return fmt.Errorf("%s those of the other primaries, which date the changes meanwhile; set it right", lead)
	case len(s.others) == 0 && s.jumpedAt == 0:
		return fmt.Errorf("%s those of its followers, so %s; set the wrong ones, or forget those that are gone", lead, refused)
	case len(s.others) == 0:
		return fmt.Errorf("%s where it would be without its jump. It is believed after %s, and %s", lead, probation, refused)
	}
	return fmt.Errorf("%s another primary's, and no majority says which is right, so %s; set the wrong one", lead, refused)
}

// read takes the middle clock, or of an even number the middle two. Where it can it takes the voter's own, which it
// knows exactly.
func (s *Set) read() (wall time.Time, _ Reading) {
	wall, uptime := s.source.Now()
	own := wall.Add(-uptime)
	s.watchOwn(own, uptime)
	all := append(nearest(s.others, own, uptime), own)
	if len(all) == 1 {
		all = append(all, s.trusted)
	}
	low, high := middle(all)
	if high.Sub(low) <= reflog.ClockTolerance {
		low = clamp(own, low, high)
		high = low
	}
	reading := Reading{Earliest: low.Add(uptime), Latest: high.Add(uptime)}
	if len(s.others) == 0 {
		reading = s.followers.widen(reading, own, uptime, s.source)
	}
	return wall, reading
}

// nearest gives for each clock the possible value that is nearest to own. It forgets those that have long been silent.
func nearest(clocks map[string]bounds, own time.Time, uptime time.Duration) []time.Time {
	values := make([]time.Time, 0, len(clocks)+2)
	for name, b := range clocks {
		if uptime-b.at > memory {
			delete(clocks, name)
		} else {
			b = b.widened(uptime)
			values = append(values, clamp(own, b.low, b.high))
		}
	}
	return values
}

func middle(clocks []time.Time) (low, high time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}

func (s *Set) watchOwn(own time.Time, uptime time.Duration) {
	if s.jumpedAt == 0 {
		s.jumpedAt = uptime
	}
	if agree(own, s.trusted) || uptime-s.jumpedAt > probation {
		s.trusted, s.jumpedAt = own, 0
	}
}

func clamp(t, low, high time.Time) time.Time {
	switch {
	case t.Before(low):
		return low
	case t.After(high):
		return high
	}
	return t
}
