package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// With one of three voters down, another that restarts cannot hear from all the others, and no leader can commit
// without it. But a voter that stops cleanly can leave its bounds with a witness, which gives them to its next run in
// place of the absent voter's answer. They are right only if no run has taken part in between. Such a run would have
// needed one of these:
//
//   - An answer from the witness. So the witness gives the bounds to the first run that asks, and to no other.
//   - A new entry that the third voter has committed with the witness. So the witness forgets them when it hears from
//     the third, or from anyone else who claims to lead.
//   - Other members. So neither has a change of members in its log, and one of them would have had to acknowledge it.
//   - Another witness. So there is only one.
//
// The witness keeps them in memory alone, since its own disk may be old too.

// Farewell has the bounds of a run that will say nothing more to Raft. With a zero Lull it only asks for one.
type Farewell struct {
	Lull Lull
	Term uint64
	Last Point
	// Absent is the voter that is neither the sender nor the witness.
	Absent string
}

// Lull names a time in which a voter has heard from only one other, and has answered no probe. A farewell names the
// lull in which it was sent, so one that comes late is not taken for the latest.
type Lull struct{ Run, Count uint64 }

// Receipt answers a Farewell.
type Receipt struct {
	Lull Lull
	// Final says that the Farewell had a Lull, whether or not it was kept.
	Final bool
}

// leave is the state of a voter that is about to stop.
type leave struct {
	Farewell
	others []string
	began  ticks
	// witness is the first of the others to reply.
	witness string
	done    bool
}

// testimony is what a voter knows as a witness.
type testimony struct {
	// of is the only one that has been heard in this lull, besides bystanders.
	of       string
	lull     uint64
	farewell *Farewell
	// heir is the run that has been given the farewell.
	heir uint64
}

// Leave ends this run's part in the group, if it has something to leave with a witness, and then names the voters that
// could be one. The host should go on until HasLeft, but may stop at any time.
func (c *Core) Leave() (candidates []string) {
	if others := c.otherTwo(); c.leave == nil && others != nil {
		c.leave = &leave{Farewell: Farewell{Term: c.state.Term, Last: c.log.last()}, others: others, began: c.now}
		c.sayFarewell()
		return others
	}
	return nil
}

// HasLeft reports whether a witness has had the farewell.
func (c *Core) HasLeft() bool { return c.leave != nil && c.leave.done }

// otherTwo is nil unless the voter is one of three, has caught up since its start, and knows of no change of members
// under way.
func (c *Core) otherTwo() []string {
	voters := c.checkpoint.Voters()
	if len(voters) != 3 || !slices.Contains(voters, c.name) || c.node == nil || !c.state.Sound ||
		c.recovery.bound != (Point{}) || c.ownAnswer().Changes > 0 {
		return nil
	}
	return allBut(voters, c.name)
}

func allBut(names []string, except string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == except })
}

// sayFarewell holds the bounds back while the log is being saved. They must cover all of it, since a write that ends
// later can still commit an entry. But if the run ended before that write, they might name an entry that no voter has,
// and the next run would help nobody to lead. Past a stall they go all the same, as the witness may have the entry.
func (c *Core) sayFarewell() {
	l := c.leave
	if l.witness != "" && c.disk.busy && c.now-l.began < stallTicks {
		return
	}
	for _, name := range l.others {
		if !l.done && (l.witness == "" || l.witness == name) {
			c.host.Send(name, c.sign(Message{Farewell: new(l.Farewell)}))
		}
	}
}

func (c *Core) receiveReceipt(from string, r *Receipt) {
	switch l := c.leave; {
	case r == nil || !slices.Contains(l.others, from):
	case l.witness == "" && !r.Final:
		l.witness, l.Lull, l.Absent = from, r.Lull, allBut(l.others, from)[0]
		c.notes.witness = from
		c.writeNote()
		c.sayFarewell()
	case l.witness == from && r.Final:
		l.done = true
	}
}

// isBystander reports whether a message comes from a primary that has no vote and does not claim to lead. That can commit
// nothing with the witness, and can gain a vote only by an entry that the witness commits with another voter.
func (c *Core) isBystander(from string, m Message) bool {
	if member, found := c.checkpoint.Find(from); found && !member.Learner || from == c.testimony.of {
		return false
	}
	if m.Raft != nil && !slices.Contains(followersMessages, m.Raft.GetType()) {
		return false
	}
	return m.Farewell == nil && len(c.checkpoint.Voters()) == 3
}

var followersMessages = []pb.MessageType{pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgReadIndex}

// noteHeard is called for every message but a bystander's, before it has any effect.
func (t *testimony) noteHeard(from string, probe uint64) {
	if from != t.of || probe != 0 && t.heir != 0 && probe != t.heir {
		*t = testimony{of: from, lull: t.lull + 1}
	}
	if probe != 0 {
		t.lull, t.heir = t.lull+1, probe
	}
}

func (c *Core) receiveFarewell(from string, f *Farewell) {
	t := &c.testimony
	lull := Lull{Run: c.run, Count: t.lull}
	if f.Lull == lull && slices.Equal(allBut(c.otherTwo(), from), []string{f.Absent}) {
		t.farewell, t.heir = f, 0
	}
	c.sendDirectly(from, Message{Receipt: &Receipt{Lull: lull, Final: f.Lull != Lull{}}})
	c.Lost(from) // the election need not wait until its connection breaks
}

// lastFarewell returns the bounds of the run before this one, if they must stand in for a voter that has not answered.
func (r *recovery) lastFarewell() *Farewell {
	for _, a := range r.answers {
		if a.Farewell != nil && r.answers[a.Farewell.Absent] == nil {
			return a.Farewell
		}
	}
	return nil
}
