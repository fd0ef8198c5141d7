package clocks

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A voter that knows no other voter's clock compares its own with its followers'. They cannot move an entry's time, since
// their keys are trusted less. They can only put it in doubt.

// Stamp is a reading of one process's boot clock.
type Stamp struct {
	Run    uint64
	Uptime time.Duration
}

// followers is the part of a Set that has their clocks.
type followers struct {
	// run tells this process's stamps from all others.
	run uint64
	// listed has the followers of the topology. Those that joined by a token count only while there is none of those.
	listed, joined map[string]bounds
	// areGuessed says that those are all from Resume. They must not outvote a real one.
	areGuessed bool
	// confirmed is the clock that was surely nearest to the voter's, when that last had a majority. It is zero until then.
	confirmed bounds
	// slewedThen is Source.Slewed as of that count.
	slewedThen time.Duration
	// doubt has the voter's clock and the middle of all, as of the last count. It is zero while they agree.
	doubt bounds
	// counted has the listed followers of the last count that had any clock. A doubt outlasts their silence.
	counted []string
	// own is the voter's clock at the last count.
	own time.Time
	// countedAt is zero if a clock has changed since the last count.
	countedAt time.Duration
}

// recountAfter spares each write the sorting of hundreds of clocks.
const recountAfter = time.Second

// Stamp is for a follower to repeat.
func (s *Set) Stamp() Stamp {
	_, uptime := s.source.Now()
	return Stamp{s.followers.run, uptime}
}

// NoteFollower takes a follower's wall clock, which it has read no sooner than a stamp. Without a stamp of this process, the
// reading may be of any age, and can show only that the follower's clock is ahead.
func (s *Set) NoteFollower(name string, isListed bool, wall time.Time, notBefore Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, known := &s.followers, s.followers.joined
	if isListed {
		known = f.listed
	}
	if f.areGuessed {
		if own, _ := s.source.Now(); notBefore.Run != f.run && wall.Sub(own) <= reflog.ClockTolerance {
			return // it shows nothing
		}
		clear(f.listed)
		clear(f.joined)
		f.areGuessed = false
	}
	if notBefore.Run != f.run {
		notBefore.Uptime = -100 * 365 * 24 * time.Hour
	}
	old, wasKnown := known[name]
	s.noteIn(known, name, wall, notBefore.Uptime)
	now := known[name]
	if !wasKnown || max(now.low.Sub(old.low).Abs(), now.high.Sub(old.high).Abs()) > reflog.ClockTolerance/10 {
		f.countedAt = 0
	}
}

// ForgetFollowers drops the clocks of those that are gone for good, and a doubt that only they have raised.
func (s *Set) ForgetFollowers(isForgotten func(name string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &s.followers
	for _, known := range []map[string]bounds{f.listed, f.joined} {
		maps.DeleteFunc(known, func(name string, _ bounds) bool { return isForgotten(name) })
	}
	f.counted = slices.DeleteFunc(f.counted, isForgotten)
}

// Lag is how far the voter's clock may be behind, by the other voters' or else its followers'. booted is that clock, as in Set.
func (s *Set) Lag() (lag time.Duration, booted time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, group := s.read()
	switch f := &s.followers; {
	case len(s.others) > 0:
		lag = group.Latest.Sub(own)
	case f.doubt.at != 0:
		lag = f.doubt.high.Sub(f.own)
	}
	if lag <= reflog.ClockTolerance {
		lag = 0
	}
	wall, uptime := s.source.Now()
	return lag, wall.Add(-uptime)
}

// widen adds to a reading the times that the followers' clocks make possible.
func (f *followers) widen(r Reading, own time.Time, uptime time.Duration, source Source) Reading {
	if f.countedAt == 0 || uptime-f.countedAt >= recountAfter {
		f.doubt, f.countedAt, f.own = f.count(own, uptime, source.Slewed()), uptime, own
	}
	r.Unconfirmed = own.Sub(f.confirmed.widened(uptime).low) > reflog.ClockTolerance
	if f.doubt.at == 0 {
		return r
	}
	// A report's time on the way makes a clock seem nearer than it is, so the doubt reaches a little further.
	earliest, latest := f.doubt.low.Add(uptime), f.doubt.high.Add(uptime)
	if earliest.Before(r.Earliest.Add(-reflog.ClockTolerance)) {
		r.Earliest, r.TakesLatest = earliest.Add(-reflog.ClockTolerance), r.Earliest.Equal(r.Latest)
	}
	if latest.After(r.Latest.Add(reflog.ClockTolerance)) {
		r.Latest = latest.Add(reflog.ClockTolerance)
	}
	return r
}

func (f *followers) count(own time.Time, uptime, slewed time.Duration) (doubt bounds) {
	known, values := f.joined, nearest(f.joined, own, uptime)
	if listed := nearest(f.listed, own, uptime); len(listed) > 0 {
		known, values = f.listed, listed
	}
	// A member's silence settles nothing. A joined replica that has been silent for so long is no member.
	if len(values) == 0 && len(f.counted) > 0 && agree(own, f.own) {
		return f.doubt
	}
	if f.counted = slices.Collect(maps.Keys(f.listed)); len(values) == 0 {
		return bounds{}
	}
	low, high := middle(append(values, own))
	if agree(own, low) && agree(own, high) {
		reach := func(b bounds) time.Duration { return max(own.Sub(b.low), b.high.Sub(own)) }
		f.confirmed = slices.MinFunc(slices.Collect(maps.Values(known)), func(a, b bounds) int { return cmp.Compare(reach(a), reach(b)) })
		f.slewedThen = slewed
		return bounds{}
	}
	// In a tie, a clock that had a majority and has not jumped since can only have drifted, or been slewed.
	if isTie := agree(own, low) || agree(own, high); isTie && f.confirmed.at != 0 {
		since, slew := f.confirmed.widened(uptime), slewed-f.slewedThen
		since.low, since.high = since.low.Add(min(0, -slew)), since.high.Add(max(0, -slew))
		low, high = clamp(low, since.low, since.high), clamp(high, since.low, since.high)
	}
	ends := []time.Time{own, low, high}
	return bounds{slices.MinFunc(ends, time.Time.Compare), slices.MaxFunc(ends, time.Time.Compare), uptime}
}

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= reflog.ClockTolerance }
