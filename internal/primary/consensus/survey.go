package consensus

import (
	"maps"
	"slices"
	"time"
)

// Every voter times its link to every other, and tells them all what it found. So each can tell which voter would make
// a better leader, and which way leads round a bad link. Safety rests on none of this.

const (
	pulseTicks = 2 * heartbeatTicks
	// unreachable is the delay of a link that is cut, either way. It is longer than any other.
	unreachable ticks = 1 << 20
)

// Pulse asks for an Echo, and has the sender's findings.
type Pulse struct {
	Stamp
	// Delays has the round trip to each voter that the sender hears.
	Delays map[string]ticks `cbor:",omitempty"`
	// Load, from a leader, is the bytes of entries that wait for a majority.
	Load int64 `cbor:",omitempty"`
	// Intake is the bytes that the sender's busiest link has brought since its previous pulse.
	Intake int64 `cbor:",omitempty"`
	// Largest, from a leader, is the size of the largest of those entries.
	Largest int64 `cbor:",omitempty"`
	// Applied is the index up to which the sender has applied the log.
	Applied uint64 `cbor:",omitempty"`
	// Unable says that the sender could not help a new leader: it may not vote, or its disk is full, or has been busy with one
	// write since the previous pulse.
	Unable bool `cbor:",omitempty"`
	// NeedsWord says that the sender takes no part for want of answers, and would if an admin vouched for its disk.
	NeedsWord bool `cbor:",omitempty"`
	// Slowness is how long the sender's latest writes of the log have taken, counting the one in progress.
	Slowness ticks `cbor:",omitempty"`
	// OwnDelay is the recent worst of Config.OwnDelay at the sender.
	OwnDelay time.Duration `cbor:",omitempty"`
}

// Stamp names a Pulse. It comes back as an echo, which is bulky so that it waits as long as an entry would.
type Stamp struct {
	Run  uint64
	Sent ticks
	// Trial marks a pulse that is bulky too, and follows padding.
	Trial bool `cbor:",omitempty"`
}

// survey is what one voter knows of the links in its group.
type survey struct {
	self  string
	peers map[string]*surveyed
	// own is this voter's latest pulse.
	own Pulse
}

type surveyed struct {
	// pulse is the peer's latest, and came at heardAt.
	pulse   *Pulse
	heardAt ticks
	// echoed is when the latest pulse that the peer has answered was sent, or zero. That took roundTrip.
	echoed, roundTrip ticks
	// intake is the bytes of commands that have come from the peer since this voter's latest pulse.
	intake int64
	// bypassedFor is how long the link has carried nothing, while there was a way round it.
	bypassedFor ticks
}

func (s survey) peer(name string) *surveyed {
	if s.peers[name] == nil {
		s.peers[name] = &surveyed{}
	}
	return s.peers[name]
}

func (s survey) notePulse(from string, pulse *Pulse, now ticks) {
	peer := s.peer(from)
	peer.pulse, peer.heardAt = pulse, now
}

func (s survey) noteEcho(from string, sent, now ticks) {
	if peer := s.peer(from); sent > peer.echoed {
		peer.echoed, peer.roundTrip = sent, now-sent
	}
}

// latest returns a peer's pulse, or nil if it has been silent.
func (s survey) latest(name string, now ticks) *Pulse {
	if peer := s.peers[name]; peer != nil && now-peer.heardAt <= quorumTicks {
		return peer.pulse
	}
	return nil
}

// measure returns this voter's own findings. An echo that is overdue counts before it comes.
func (s survey) measure(now ticks) map[string]ticks {
	delays := map[string]ticks{}
	for name, peer := range s.peers {
		if peer.echoed != 0 && s.latest(name, now) != nil {
			delays[name] = max(peer.roundTrip, now-peer.echoed-pulseTicks)
		}
	}
	return delays
}

// takeIntake returns the next Pulse.Intake.
func (s survey) takeIntake() (most int64) {
	for _, peer := range s.peers {
		most, peer.intake = max(most, peer.intake), 0
	}
	return most
}

// busiest returns the bytes that the busiest link in the group carries in a tick.
func (s survey) busiest(now ticks) int64 {
	most := s.own.Intake
	for name := range s.peers {
		if pulse := s.latest(name, now); pulse != nil {
			most = max(most, pulse.Intake)
		}
	}
	return most / pulseTicks
}

// chart gathers the findings of all voters that are heard.
func (s survey) chart(now ticks) chart {
	findings := chart{s.self: s.measure(now)}
	for name := range s.peers {
		if pulse := s.latest(name, now); pulse != nil {
			findings[name] = pulse.Delays
		}
	}
	return findings
}

// chart has each voter's Pulse.Delays.
type chart map[string]map[string]ticks

// delay is the worse of what the two ends say of their link.
func (c chart) delay(a, b string) ticks {
	if a == b {
		return 0
	}
	ofA, hearsB := c[a][b]
	ofB, hearsA := c[b][a]
	_, knowsA := c[a]
	_, knowsB := c[b]
	if knowsA && !hearsB || knowsB && !hearsA || !knowsA && !knowsB {
		return unreachable
	}
	return max(ofA, ofB)
}

// asLeader returns how long a voter takes to hear from a majority, and how many voters it reaches at all.
func (c chart) asLeader(name string, voters []string) (majority ticks, reached int) {
	delays := make([]ticks, len(voters))
	for i, voter := range voters {
		if delays[i] = c.delay(name, voter); delays[i] < unreachable {
			reached++
		}
	}
	slices.Sort(delays)
	return delays[len(voters)/2], reached
}

func (c *Core) tickSurvey() {
	names := slices.Sorted(maps.Values(c.names))
	if c.node != nil { // a voter that doubts its disk cannot tell who the members are
		names = slices.DeleteFunc(names, func(name string) bool {
			_, member := c.checkpoint.Find(name)
			return !member && c.survey.latest(name, c.now) == nil
		})
	}
	c.routes.update(names, c.mayForward, c.now)
	if c.now%pulseTicks != 1 {
		return
	}
	pulse := &Pulse{Stamp: Stamp{Run: c.run, Sent: c.now}, Delays: c.routes.chart[c.name], Intake: c.survey.takeIntake()}
	pulse.Applied, pulse.Slowness = c.checkpoint.Applied.Index, c.disk.delay(c.now)
	pulse.OwnDelay, pulse.NeedsWord = c.ownDelay.worst, c.needsWord()
	pulse.Unable = c.node == nil || !c.state.Sound || c.disk.full || c.disk.isHung || c.disk.hangs(pulseTicks, c.now)
	if c.reign != nil {
		pulse.Load = c.log.bytesAfter(c.state.Commit)
		for _, e := range c.log.after(c.state.Commit) {
			pulse.Largest = max(pulse.Largest, sizeOf(e))
		}
	}
	c.survey.own = *pulse
	for _, name := range names {
		if name != c.name {
			c.sendDirectly(name, Message{Pulse: pulse, Tally: c.tallyOf(name)})
		}
	}
}

// HaveApplied lists the other voters that have lately said that they have applied the log up to an index.
func (c *Core) HaveApplied(index uint64) (names []string) {
	for name := range c.survey.peers {
		if pulse := c.survey.latest(name, c.now); pulse != nil && pulse.Applied >= index {
			names = append(names, name)
		}
	}
	return names
}

func (c *Core) receivePulse(from string, pulse *Pulse) {
	if !pulse.Trial {
		c.survey.notePulse(from, pulse, c.now)
	}
	echo := Message{Echo: &pulse.Stamp}
	if from == c.leader && pulse.hasLateLink() {
		echo.Padding = padding[:fullPacket]
	}
	c.sendDirectly(from, echo)
}

// fullPacket is more than most paths take in one. If one of the leader's links is late because it drops such packets,
// the others may too, and an idle link would not show it.
const fullPacket = 2 << 10

// hasLateLink reports whether one of the sender's links is much slower than another.
func (p *Pulse) hasLateLink() bool {
	delays := slices.Sorted(maps.Values(p.Delays))
	return len(delays) > 0 && muchSlower(delays[len(delays)-1], delays[0])
}

func (c *Core) receiveEcho(from string, echo *Stamp) {
	switch {
	case echo.Run != c.run:
	case echo.Trial:
		c.succession.noteEcho(from, echo.Sent)
	default:
		c.survey.noteEcho(from, echo.Sent, c.now)
	}
}
