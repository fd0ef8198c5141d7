package consensus

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// A command is applied at most once, however often it is sent. Each copy names a term, and only that term's leader
// takes it, which remembers what it took. The origin names a new term only after it has applied an entry of a later
// term than the last that it named without meeting the command: by then no log that can win has it.

// ErrOutcomeLost ends a command whose entry, if it has one, was skipped by a snapshot.
var ErrOutcomeLost = errors.New("this voter was resynced while the command was under way")

// RefusedError ends a command that the leader would not take.
type RefusedError struct{ Reason string }

func (e *RefusedError) Error() string { return e.Reason }

const (
	// resendTicks doubles with each copy, up to maxDoublings times.
	resendTicks = 5
	// A parked proposal is dropped after parkTicks, unless its origin has sent it again.
	parkTicks = 4 * resendTicks << maxDoublings
	maxParked = 4096
)

type pendingCommand struct {
	Proposal
	copies   int
	resendAt ticks
	// via is the voter to which the last copy went first.
	via string
}

// pendingCommands are this voter's own, in order of Seq. One whose Term is zero is in nobody's log.
type pendingCommands struct {
	list    []*pendingCommand
	lastSeq uint64
}

func (p *pendingCommands) find(id ID, run uint64) (int, bool) {
	if id.Run != run {
		return 0, false
	}
	return slices.BinarySearchFunc(p.list, id.Seq, func(c *pendingCommand, seq uint64) int {
		return cmp.Compare(c.ID.Seq, seq)
	})
}

func (p *pendingCommands) remove(id ID, run uint64) *pendingCommand {
	i, ok := p.find(id, run)
	if !ok {
		return nil
	}
	command := p.list[i]
	p.list = slices.Delete(p.list, i, i+1)
	return command
}

func (p *pendingCommands) expire(appliedTerm uint64) {
	for _, command := range p.list {
		if command.Term < appliedTerm {
			command.Term = 0
		}
	}
}

// NextID returns the ID that the next call of Submit or SubmitChange will use.
func (c *Core) NextID() ID { return ID{Run: c.run, Seq: c.pending.lastSeq + 1} }

// Submit has the group commit data, which is not empty and which the host can secure until the command ends:
// in Host.Apply, in Host.Fail or with Abandon.
func (c *Core) Submit(data []byte) { c.submit(Proposal{Command: Command{Data: data}}) }

// SubmitOn is Submit for a command that is to be refused unless a premise holds.
func (c *Core) SubmitOn(premise Premise, data []byte) {
	c.submit(Proposal{Command: Command{Data: data}, Premise: premise})
}

// SubmitChange is Submit for a change of membership.
func (c *Core) SubmitChange(change Change) { c.submit(Proposal{Change: &change}) }

func (c *Core) submit(p Proposal) {
	p.ID = c.NextID()
	c.pending.lastSeq++
	command := &pendingCommand{Proposal: p}
	c.pending.list = append(c.pending.list, command)
	c.sendCommand(command)
	c.drain()
}

// Abandon stops sending a command, and reports whether it may be applied nonetheless.
func (c *Core) Abandon(id ID) (uncertain bool) {
	command := c.pending.remove(id, c.run)
	return command == nil || command.Term != 0
}

func (c *Core) sendPending() {
	// Sending can end a command, if this voter leads and refuses it.
	for _, command := range slices.Clone(c.pending.list) {
		c.sendCommand(command)
	}
}

// sendCommand keeps the commands in order across an election: one is sent in a term only after the one before it was.
// Otherwise a write could overtake the one that it builds on, and be refused as a conflict.
func (c *Core) sendCommand(command *pendingCommand) {
	i, _ := c.pending.find(command.ID, c.run)
	via := c.routes.bulkyHop(c.leader, c.now)
	switch {
	case c.leader == "" || i > 0 && c.pending.list[i-1].Term != c.state.Term:
		return
	case command.Term == 0:
		command.Term, command.copies = c.state.Term, 0
	case command.Term != c.state.Term || c.now < command.resendAt:
		return
	case via != c.leader && command.via == c.leader: // the last copy may never leave the link that is now gone round
	case c.now < command.resendAt+c.routes.transit(c.leader):
		return
	}
	command.via = via
	command.resendAt = c.now + resendTicks<<min(command.copies, maxDoublings)
	command.copies++
	p := command.Proposal
	p.Oldest = c.pending.list[0].ID.Seq
	if c.leader == c.name {
		c.receiveProposal(c.name, &p)
	} else {
		c.send(c.leader, Message{Proposal: &p})
	}
}

func (c *Core) receiveRefusal(r *Refusal) {
	if i, ok := c.pending.find(r.ID, c.run); ok && c.pending.list[i].Term == r.Term {
		c.pending.remove(r.ID, c.run)
		c.host.Fail(r.ID, &RefusedError{Reason: r.Reason})
	}
}

func (c *Core) loseOutcomes() {
	c.pending.list = slices.DeleteFunc(c.pending.list, func(command *pendingCommand) bool {
		if command.Term != 0 {
			c.host.Fail(command.ID, ErrOutcomeLost)
		}
		return command.Term != 0
	})
}

// session is what a leader remembers of one run of one origin.
type session struct {
	// oldest is the lowest Seq that the origin still waits for.
	oldest uint64
	// taken has the reason for each refusal, and an empty one for each command in the log.
	taken map[uint64]string
}

func (s *session) prune() {
	maps.DeleteFunc(s.taken, func(seq uint64, _ string) bool { return seq < s.oldest })
}

// parked is a proposal that the leader cannot take yet.
type parked struct {
	*Proposal
	from string
	// commit was the commit index when it arrived. Its data may be in an entry up to there.
	commit uint64
	until  ticks
}

func (c *Core) receiveProposal(from string, proposal *Proposal) {
	r := c.reign
	if r == nil || proposal.Term != r.term {
		return
	}
	s := r.sessions[proposal.ID.Run]
	if s == nil {
		s = &session{taken: map[uint64]string{}}
		r.sessions[proposal.ID.Run] = s
	}
	s.oldest = max(s.oldest, proposal.Oldest)
	p := parked{Proposal: proposal, from: from, commit: c.state.Commit, until: c.now + parkTicks}
	if i := slices.IndexFunc(r.parked, func(old parked) bool { return old.ID == p.ID }); i >= 0 {
		r.parked[i].Proposal, r.parked[i].until = proposal, p.until // the first copy may be damaged
	} else if !c.propose(p) && len(r.parked) < maxParked {
		r.parked = append(r.parked, p)
		c.keep(p.Command)
	}
}

func (c *Core) proposeParked() {
	if r := c.reign; r != nil {
		r.parked = slices.DeleteFunc(r.parked, func(p parked) bool {
			return c.reign != r || c.now > p.until || c.propose(p)
		})
	}
}

// propose reports whether the leader is done with p.
func (c *Core) propose(p parked) bool {
	s := c.reign.sessions[p.ID.Run]
	reason, taken := s.taken[p.ID.Seq]
	index := c.log.last().Index + 1
	switch {
	case taken || p.ID.Seq < s.oldest:
	case !c.reign.upholds(p.Premise):
		reason, s.taken[p.ID.Seq] = FalsePremise, FalsePremise
	case c.backlogged() || c.changing() || c.node.BasicStatus().LeadTransferee != 0:
		return false
	case p.Change != nil:
		if taken, reason = c.proposeChange(p.ID, *p.Change); !taken {
			return false
		}
		s.taken[p.ID.Seq] = reason
	case c.secure(Point{Term: c.reign.term, Index: index}, p.Command):
		entry := p.encode()
		dated := c.date != nil && c.date(entry[idSize:])
		if c.node.Propose(entry) != nil {
			return false
		}
		if dated {
			c.reign.dated.note(Point{Term: c.reign.term, Index: index}, c.now, c.state.Commit)
		}
		s.taken[p.ID.Seq] = ""
		c.drain()
	default:
		if c.checkpoint.Applied.Index >= p.commit {
			c.fetch(p.from, p.Command)
		}
		return false
	}
	if refusal := (&Refusal{ID: p.ID, Term: p.Term, Reason: reason}); reason != "" && p.from == c.name {
		c.receiveRefusal(refusal)
	} else if reason != "" {
		c.send(p.from, Message{Refusal: refusal})
	}
	return true
}
