package consensus

// A writer that has read its voter's state machine must know that this lacked nothing that had been confirmed. A read round shows
// that. So does the commit of the write itself, which costs no round trip of its own, if the leader took it on a premise.

// Premise is a condition on which a leader takes a command. The zero Premise always holds.
type Premise struct {
	// Term is the only one whose leader may take it. If the writer read at that leader, all that had been confirmed by then was
	// committed there: had a later leader committed anything, no entry that this one made afterwards could be committed too.
	Term uint64 `cbor:",omitempty"`
	// After, unless it is zero, is an entry of that term, and no dated entry may lie between it and the command.
	After uint64 `cbor:",omitempty"`
}

// FalsePremise is the Reason of a RefusedError for a command whose Premise did not hold.
const FalsePremise = "its premise did not hold"

func (r *reign) upholds(p Premise) bool {
	return p.Term == 0 || p.Term == r.term && (p.After == 0 || r.dated.after(p.After, 0).Last == Point{})
}

// Premise returns one for a writer that reads the state machine after this call, once that has applied an index. It is zero if
// there is none that could hold.
func (c *Core) Premise() (_ Premise, index uint64) {
	switch applied := c.checkpoint.Applied; {
	case c.reign != nil && c.isSecure():
		return Premise{Term: c.reign.term}, c.state.Commit
	case c.reign == nil && c.leader != "" && applied.Term == c.state.Term:
		return Premise{Term: applied.Term, After: applied.Index}, applied.Index
	}
	return Premise{}, 0
}

// isSecure reports whether a leader knows what is committed, and has no reason to think that its next entry will not be.
func (c *Core) isSecure() bool {
	var voters, live int
	for _, member := range c.checkpoint.Members {
		if !member.Learner {
			if voters++; c.live(member.Name) {
				live++
			}
		}
	}
	return c.hasCommittedInTerm() && live > voters/2 && c.node.BasicStatus().LeadTransferee == 0 &&
		c.reign.pendingHeir == "" && c.reign.dated.after(c.state.Commit, c.now).Overdue == Point{}
}
