package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader can be alive and still be a poor one. Each other voter compares itself with it, and takes its place:
//
//   - If it hears from a majority much sooner. A leader's links carry the writes and its own do not, so it first sends
//     the others as many bytes as those have carried meanwhile. When all links are equally narrow, that trial
//     fails. If it passes, the voter stands at once, since a handover would have to cross the slow links.
//   - If it reaches more voters, and is no slower. Messages go round a cut link, but chunks do not. The leader is quick
//     enough to be asked for a handover.

const (
	// A leader is slow if it takes twice as long as another voter would, and slackTicks more.
	slackTicks = 4
	// It must have been so for slowTicks in all, and each pardonTicks in which it is quick take one off. A narrow link
	// drains between two large writes, and is idle for as long again while the next is on its way to the leader.
	slowTicks   = quorumTicks
	pardonTicks = 4
	// A leader whose pulses come, while it has had no echo from a majority for jamTicks, need not be slow for so long.
	jamTicks = 2 * silenceTicks
	// One large entry takes any leader long to send and any follower long to check. It gets a second for each MiB.
	largeBytesPerTick = maxMessageBytes / 20
	// That is withdrawn once the entry is seen to arrive at a rate at which a trial's bytes would need crawlTicks. A trial that
	// passes then shows links that are over twice as wide.
	crawlTicks = 5 * slowTicks / 2
	// A cut link gets longer, in which to be dialled again.
	cutTicks = 2 * quorumTicks
)

func muchSlower(delay, other ticks) bool { return delay > 2*other+slackTicks }

// succession is a follower's case against the leader of one term.
type succession struct {
	term uint64
	// slowFor and cutFor count the ticks for which each fault has lasted. They are negative during a rest.
	slowFor, cutFor ticks
	// While the leader was slow, its highest Pulse.Load was load, and the busiest link carried so many bytes.
	load, carried int64
	// largest is the highest Pulse.Largest of that time.
	largest int64
	// crawlsUntil is when the latest sign that this entry is held up by the leader's link runs out.
	crawlsUntil ticks
	// trialBegan is zero unless a trial runs, and passed has the voters that have had all its bytes.
	trialBegan ticks
	passed     map[string]bool
}

func (s *succession) noteEcho(from string, sent ticks) {
	if s.trialBegan != 0 && sent == s.trialBegan {
		s.passed[from] = true
	}
}

// NoteUnfinished says that one message from a voter has been arriving for all of a span, in which so many bytes of it came.
func (c *Core) NoteUnfinished(from string, bytes int64, span time.Duration) {
	s, took := &c.succession, ticks(span/TickInterval)
	if from == c.leader && bytes*crawlTicks < min(s.largest, maxInflightBytes)*int64(took) {
		s.crawlsUntil = c.now + took
	}
}

// allowance is how much longer the leader may be slow, for its largest entry.
func (s *succession) allowance(now ticks) ticks {
	if now < s.crawlsUntil {
		return 0
	}
	return ticks(s.largest / largeBytesPerTick)
}

func (c *Core) tickSuccession() {
	s, pulse := &c.succession, c.survey.latest(c.leader, c.now)
	if s.term != c.state.Term || pulse == nil || !c.mayCampaign() {
		*s = succession{term: c.state.Term}
		return
	}
	voters := c.checkpoint.Voters()
	theirs, theyReach := c.routes.chart.asLeader(c.leader, voters)
	own, reach := c.routes.chart.asLeader(c.name, voters)
	turn := c.rank(c.leader) * 2 * turnTicks

	s.cutFor++
	if reach <= theyReach || own > theirs+slackTicks/2 {
		s.cutFor = min(s.cutFor, 0)
	} else if s.cutFor > cutTicks+turn {
		s.cutFor = -cutTicks // a handover that fails holds writes up
		c.send(c.leader, Message{Heir: c.name})
	}

	switch {
	case s.trialBegan != 0:
		c.judgeTrial(theirs, len(voters))
	case s.slowFor < 0:
		s.slowFor++
	case s.slowFor > slowTicks+turn+s.allowance(c.now), c.isJammed(theirs-turn/2, own):
		c.beginTrial(voters)
	case muchSlower(theirs, own):
		s.slowFor++
		s.load, s.largest = max(s.load, pulse.Load), max(s.largest, pulse.Largest)
		s.carried += c.survey.busiest(c.now)
	case s.slowFor == 0:
		*s = succession{term: s.term, cutFor: s.cutFor}
	case c.now%pardonTicks == 0:
		s.slowFor--
	}
}

// isJammed reports whether the leader's links hold up more than the bytes on them explain, as when they drop large packets.
func (c *Core) isJammed(theirs, own ticks) bool {
	s := &c.succession
	return s.slowFor > silenceTicks && theirs < unreachable/2 && muchSlower(theirs, own) &&
		theirs > jamTicks+ticks((s.load+s.carried)/largeBytesPerTick) &&
		c.now-c.survey.peer(c.leader).heardAt <= pulseTicks
}

// padding is never written to.
var padding [maxMessageBytes / 16]byte

func (c *Core) beginTrial(voters []string) {
	s := &c.succession
	s.trialBegan, s.passed = c.now, map[string]bool{c.name: true}
	for _, name := range voters {
		if name == c.name || name == c.leader {
			continue
		}
		for left := int(min(s.load+s.carried, maxInflightBytes)); left > 0; left -= len(padding) {
			c.sendDirectly(name, Message{Padding: padding[:min(left, len(padding))]})
		}
		c.sendDirectly(name, Message{Pulse: &Pulse{Stamp: Stamp{Run: c.run, Sent: c.now, Trial: true}}})
	}
}

func (c *Core) judgeTrial(leaders ticks, voters int) {
	s := &c.succession
	took := c.now - s.trialBegan - 1
	switch {
	case !muchSlower(max(leaders, s.slowFor), took) || took > 2*quorumTicks:
		// The rest keeps trials to a small share of the links.
		*s = succession{term: s.term, slowFor: -8 * took}
	case len(s.passed) > voters/2:
		c.logger.Warn("standing for election: the leader is slow to reach a majority", "leader", c.leader)
		*s = succession{}
		// This asks for votes even of those that still hear the leader.
		c.step(&pb.Message{Type: new(pb.MsgTimeoutNow), From: new(idOf(c.leader)), To: &c.id, Term: new(c.state.Term)})
	}
}
