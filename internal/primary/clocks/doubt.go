package clocks

import (
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Doubt is what a lone voter's followers have against its clock, in a form that outlasts its process. The zero value is none.
type Doubt struct {
	// Booted is the voter's clock, as in Set, and Offset how far the followers' are ahead of it.
	Booted time.Time     `json:"booted"`
	Offset time.Duration `json:"offset"`
	// Followers are those that were counted, in order. They joined by tokens unless AreListed.
	Followers []string `json:"followers"`
	AreListed bool     `json:"listed"`
}

// Resembles reports whether either would do for the other.
func (d Doubt) Resembles(other Doubt) bool {
	return max(d.Booted.Sub(other.Booted).Abs(), (d.Offset-other.Offset).Abs()) <= reflog.ClockTolerance/10 &&
		d.AreListed == other.AreListed && slices.Equal(d.Followers, other.Followers)
}

// Doubt is for the next process to Resume.
func (s *Set) Doubt() Doubt {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read()
	f := &s.followers
	if len(s.others) > 0 || f.doubt.at == 0 {
		return Doubt{}
	}
	d := Doubt{Booted: f.own, Offset: f.doubt.high.Sub(f.own), Followers: slices.Sorted(slices.Values(f.counted)), AreListed: true}
	if behind := f.own.Sub(f.doubt.low); behind > d.Offset {
		d.Offset = -behind
	}
	if d.Offset.Abs() <= reflog.ClockTolerance {
		return Doubt{}
	}
	if len(d.Followers) == 0 {
		d.Followers, d.AreListed = slices.Sorted(maps.Keys(f.joined)), false
	}
	return d
}

// Resume acts as if the followers had just said again what raised a doubt, until any tells its time. It does nothing if the clock has
// since been set to theirs. Only the same boot can show that: after another, a clock that was set looks like one that was not.
func (s *Set) Resume(d Doubt) {
	wall, uptime := s.source.Now()
	if agree(wall.Add(-uptime), d.Booted.Add(d.Offset)) {
		return
	}
	for _, name := range d.Followers {
		s.NoteFollower(name, d.AreListed, wall.Add(d.Offset), Stamp{s.followers.run, uptime})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followers.areGuessed = len(d.Followers) > 0
}
