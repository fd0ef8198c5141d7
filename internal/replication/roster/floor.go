package roster

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Limits say how much log is kept.
type Limits struct {
	// Hold is how long the log is kept for a member that is behind and makes no progress.
	Hold time.Duration
	// MinHistory is how long every entry is kept.
	MinHistory time.Duration
	// MaxBytes caps the retained log whatever the others say. Zero means no cap.
	MaxBytes int64
}

// Interval is how often a leader should call Tracker.Progress.
func (l Limits) Interval() time.Duration {
	shortest, longest := 100*time.Millisecond, 5*time.Second
	if l.MaxBytes > 0 {
		longest = time.Second
	}
	return min(max(min(l.Hold, l.MinHistory)/8, shortest), longest)
}

// Progress is the Raft command that advances the roster's time and moves the floor. It carries the limits, so that all
// voters use the leader's.
type Progress struct {
	Limits
	Elapsed time.Duration
	// Term is the only one in which it counts, since a later leader counts the same time. Earlier releases left it zero.
	Term uint64 `cbor:",omitempty"`
	// Advances are the members whose reports differ from the roster.
	Advances []Advance
	// Departures are the transient members that have gone. One that has started again since then stays.
	Departures []protocol.Process `cbor:",omitempty"`
	// Traits are those that have changed.
	Traits map[string]Traits `cbor:",omitempty"`
	// Steps are the new values of Traits.InStep.
	Steps map[string]bool `cbor:",omitempty"`
	// Outlived are those of Roster.Dismissed whose last proofs have run out.
	Outlived []Dismissal `cbor:",omitempty"`
}

// Advance is the part of a report that the roster keeps.
type Advance struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Role    status.Role
	Start   uint64
	Durable reflog.Position
	Copied  uint64
}

// Sample says that the log had reached a position, and a size, by some uptime.
type Sample struct {
	_        struct{} `cbor:",toarray"`
	Uptime   time.Duration
	Position reflog.Position
	Bytes    int64
}

// maxSamples bounds a roster's samples. Dropping one can only make the floor rise later.
const maxSamples = 256

// Advance applies p.
func (r *Roster) Advance(p Progress, log Log) {
	r.Uptime += p.Elapsed
	for i := range r.Members {
		// Only a member that was behind for all of the time is charged for it.
		if m := &r.Members[i]; m.Durable < r.Head {
			m.Held += p.Elapsed
		}
		if traits, holds := r.ownHold(r.Members[i], p.Limits); holds && traits.Own < r.Head {
			traits.OwnHeld += p.Elapsed
			r.Traits[r.Members[i].Name] = traits
		}
	}
	for _, a := range p.Advances {
		r.advance(a, log.Head)
	}
	for name, traits := range p.Traits {
		if _, member := r.index(name); member {
			r.Traits = withTraits(r.Traits, name, traits)
		}
	}
	for name, isInStep := range p.Steps {
		if _, member := r.index(name); member {
			traits := r.Traits[name]
			traits.InStep = isInStep
			r.Traits = withTraits(r.Traits, name, traits)
		}
	}
	for _, departed := range p.Departures {
		if m, _ := r.Member(departed.Name); m.Start == departed.Start {
			r.Drop(departed.Name)
		}
	}
	r.Dismissed = slices.DeleteFunc(r.Dismissed, func(d Dismissal) bool { return slices.Contains(p.Outlived, d) })
	if log.Head > r.Head {
		r.Head = log.Head
		r.sample(Sample{Uptime: r.Uptime, Position: log.Head, Bytes: log.Bytes})
	}
	r.raiseFloor(p.Limits, log)
}

func (r *Roster) advance(a Advance, head reflog.Position) {
	// A process that the roster does not know got its number from an earlier primary, and carries on with it.
	m, err := r.enrol(a.Name)
	if err != nil || a.Start < m.Start {
		return
	}
	if a.Start > m.Start {
		m.Role, m.Start, m.Instance, m.Place = a.Role, a.Start, 0, ""
	}
	m.note(a, head)
}

// note records a member's progress. It renews the hold only if the member has got further than any of its earlier
// processes did. Otherwise a member that keeps crashing would hold the log for ever.
func (m *Member) note(a Advance, head reflog.Position) {
	switch {
	case a.Durable >= head:
		m.Reached, m.Copied, m.Held = head, 0, 0
	case a.Durable > m.Reached || a.Copied > m.Copied:
		m.Reached, m.Copied, m.Held = max(m.Reached, a.Durable), a.Copied, 0
	}
	m.Durable = a.Durable
}

func (r *Roster) sample(s Sample) {
	r.Samples = append(r.Samples, s)
	if len(r.Samples) <= maxSamples {
		return
	}
	gap := func(i int) time.Duration { return r.Samples[i+1].Uptime - r.Samples[i-1].Uptime }
	densest := 1
	for i := 2; i < len(r.Samples)-1; i++ {
		if gap(i) < gap(densest) {
			densest = i
		}
	}
	r.Samples = slices.Delete(r.Samples, densest, densest+1)
}

func (r *Roster) raiseFloor(limits Limits, log Log) {
	floor := r.Rules.Floor
	for _, s := range r.Samples {
		if r.Uptime-s.Uptime >= limits.MinHistory {
			floor = s.Position
		}
	}
	r.HeldBy = ""
	for _, m := range r.Members {
		if m.Durable < floor && !limits.Expired(m) {
			floor, r.HeldBy = m.Durable, m.Name
		}
		if traits, holds := r.ownHold(m, limits); holds && traits.Own < floor {
			floor, r.HeldBy = traits.Own, m.Name
		}
	}
	floor = max(floor, r.Rules.Floor)
	if limits.MaxBytes > 0 {
		floor = max(floor, r.cappedFloor(limits.MaxBytes, log))
	}
	if floor > r.Rules.Floor {
		r.Rules.Floor = floor
		r.Rules.Version++
		r.Samples = slices.DeleteFunc(r.Samples, func(s Sample) bool { return s.Position <= floor })
	}
}

// cappedFloor is the highest sampled position that has more than maxBytes of log after it, or zero.
func (r *Roster) cappedFloor(maxBytes int64, log Log) (floor reflog.Position) {
	for _, s := range r.Samples {
		if log.Bytes-s.Bytes > maxBytes {
			floor = s.Position
		}
	}
	return floor
}

// Expired reports whether a member's hold has run out.
func (l Limits) Expired(m Member) bool { return m.Held > l.Hold }

// ownHold reports whether a member holds the log at Traits.Own, whatever has become of its reader's hold.
func (r *Roster) ownHold(m Member, limits Limits) (_ Traits, holds bool) {
	traits := r.Traits[m.Name]
	return traits, traits.Own > m.Reached && traits.OwnHeld <= limits.Hold
}

// settled reports whether the passing of time would leave the roster as it is.
func (r *Roster) settled(limits Limits, head reflog.Position) bool {
	return r.Head == head && len(r.Samples) == 0 &&
		!slices.ContainsFunc(r.Members, func(m Member) bool { return m.Durable < head && !limits.Expired(m) })
}
