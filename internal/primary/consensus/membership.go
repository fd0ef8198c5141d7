package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// MaxMembers bounds voters and learners together.
const MaxMembers = 9

// maxFormer bounds Membership.Former.
const maxFormer = 64

// Group tells one Raft log from any other in the cluster's life. Voters of different groups ignore each other.
type Group struct{ Epoch, ID uint64 }

// IsZero reports whether g names no group.
func (g Group) IsZero() bool { return g == Group{} }

// Member is a voter, or a learner that will become one when it has caught up.
type Member struct {
	Name, Address string
	Learner       bool
	// Replaces names a member that is removed once this one votes.
	Replaces string
}

// Membership is never changed in place.
type Membership struct {
	Members []Member
	// Former names voters that were removed, and that a configuration may still list.
	Former []string
}

// Checkpoint is what a state machine must keep, atomically with its state, to serve as a Raft snapshot.
type Checkpoint struct {
	Group   Group
	Applied Point
	Membership
}

// Advance moves c past an entry.
func (c *Checkpoint) Advance(e Committed) {
	c.Applied = e.Point
	if e.Membership != nil {
		c.Membership = *e.Membership
	}
}

// FirstTerm is that of a group which has had no election.
const FirstTerm = 1

// Found returns the state machine's checkpoint and the log's first record for each founder of a group.
// The group's ID covers the founders' names and the hash of their data, so those that disagree cannot form one.
// The log starts after index 1, so whoever joins later needs a snapshot, and gets that data with it.
func Found(epoch uint64, dataHash []byte, membership Membership) (Checkpoint, Record) {
	group := Group{Epoch: epoch, ID: xxh3.HashString(fmt.Sprintf("%x %q", dataHash, membership.Voters())) | 1}
	return Checkpoint{Group: group, Applied: Point{Term: FirstTerm, Index: 1}, Membership: membership},
		Record{State: State{Group: group.ID, Term: FirstTerm, Commit: 1, Sound: true}, Reset: true}
}

// Find returns a member by name.
func (m Membership) Find(name string) (Member, bool) {
	for _, member := range m.Members {
		if member.Name == name {
			return member, true
		}
	}
	return Member{}, false
}

// Voters names the members that vote.
func (m Membership) Voters() []string {
	var names []string
	for _, member := range m.Members {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	return names
}

func (m Membership) with(member Member) Membership {
	m = m.without(member.Name)
	m.Members, m.Former = append(m.Members, member), m.Former[:len(m.Former)-1]
	return m
}

func (m Membership) without(name string) Membership {
	former := slices.DeleteFunc(slices.Clone(m.Former), func(old string) bool { return old == name })
	next := Membership{Former: append(former[max(0, len(former)-maxFormer):], name)}
	for _, member := range m.Members {
		if member.Name != name {
			next.Members = append(next.Members, member)
		}
	}
	return next
}

func (m Membership) confState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, member := range m.Members {
		if member.Learner {
			state.Learners = append(state.Learners, idOf(member.Name))
		} else {
			state.Voters = append(state.Voters, idOf(member.Name))
		}
	}
	return state
}

// idOf gives a name its Raft ID, clear of the values that Raft reserves. A wiped voter can keep its ID, since
// every voter is treated as one that may have forgotten.
func idOf(name string) uint64 { return xxh3.HashString(name)>>2 | 1<<62 }

func confChange(kind pb.ConfChangeType, id uint64) *pb.ConfChange {
	return &pb.ConfChange{Type: &kind, NodeId: &id}
}

func (m Member) addition() *pb.ConfChange {
	if m.Learner {
		return confChange(pb.ConfChangeAddLearnerNode, idOf(m.Name))
	}
	return confChange(pb.ConfChangeAddNode, idOf(m.Name))
}

// Change is an operator's request. With a Name it adds a learner or records a member's address; Remove then takes
// effect once that member votes. Without one, Remove takes effect at once.
type Change struct {
	Name, Address string
	Remove        string
}

// mayChange keeps to one change at a time, and to none before an entry of this term is applied.
func (c *Core) mayChange() bool {
	applied := c.checkpoint.Applied
	return applied.Term == c.reign.term && applied.Index >= c.reign.lastChange
}

// changing holds back other entries until a change is committed. Any that follow it then tell a learner that it votes.
// Otherwise a power loss could leave the longest log with a voter that does not know that it may stand.
func (c *Core) changing() bool { return c.reign.lastChange > c.state.Commit }

// proposeChange reports whether the leader has dealt with change, and if so, the reason if that was by refusing.
func (c *Core) proposeChange(id ID, change Change) (done bool, refusal string) {
	if !c.mayChange() {
		return false, ""
	}
	if _, ok := c.checkpoint.Find(change.Remove); !ok && (change.Remove != "" || change.Name == "") {
		return true, fmt.Sprintf("%q is not a member of the primary group", change.Remove)
	}
	if change.Name == "" {
		return c.tryRemoval(id, change.Remove)
	}
	member, exists := c.checkpoint.Find(change.Name)
	if !exists && len(c.checkpoint.Members) >= MaxMembers {
		return true, fmt.Sprintf("the primary group has %d members, which is the limit", MaxMembers)
	}
	member.Name, member.Address, member.Learner = change.Name, change.Address, member.Learner || !exists
	if change.Remove != change.Name && change.Remove != "" {
		member.Replaces = change.Remove
	}
	return c.proposeMembership(id, member.addition(), c.checkpoint.with(member)), ""
}

func (c *Core) tryRemoval(id ID, name string) (done bool, refusal string) {
	if refusal := c.checkRemoval(name); refusal != "" {
		// A new leader may not have heard from everyone yet.
		return c.now-c.reign.since > silenceTicks, refusal
	}
	behind := c.lackData(name, c.checkpoint.without(name).Voters())
	if behind == nil {
		return c.proposeRemoval(id, name), ""
	}
	if c.now-c.reign.handovers[name].since <= quorumTicks {
		return false, ""
	}
	delete(c.reign.handovers, name)
	return true, fmt.Sprintf("without %s, no majority of the voters would have all confirmed data: wait for %s to "+
		"catch up", name, strings.Join(behind, " and "))
}

// handover is a leader's wait until the voters that a change would leave have the data of all that was committed.
type handover struct {
	// index was the commit index at the tick since.
	index uint64
	since ticks
	// askAt is when those that are not known to have applied index are asked again.
	askAt   ticks
	applied map[string]bool
}

// lackData names the voters that are behind, unless a majority of them has settled all that was committed when the
// change of a member was first considered. So must that member have, if it is among them.
//
// A voter acknowledges committed entries without their data, so Raft's own count does not say who has it. What is
// committed meanwhile is on a majority from before this one change, and every majority from after it has one of those.
func (c *Core) lackData(member string, voters []string) (behind []string) {
	h := c.reign.handovers[member]
	if h == nil {
		h = &handover{index: c.state.Commit, since: c.now, applied: map[string]bool{}}
		c.reign.handovers[member] = h
	}
	h.applied[c.name] = c.settled() >= h.index
	behind = slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return h.applied[name] })
	if len(voters)-len(behind) > len(voters)/2 && !slices.Contains(behind, member) {
		return nil
	}
	if c.now >= h.askAt {
		h.askAt = c.now + probeTicks
		for _, name := range behind {
			if name != c.name {
				c.send(name, Message{Probe: c.run})
			}
		}
	}
	return behind
}

// noteApplied takes a voter's word on how far it has applied. One that has no log could not vote, and does not count.
func (r *reign) noteApplied(name string, a *Answer) {
	for _, h := range r.handovers {
		h.applied[name] = a.Applied-a.Unsaved >= h.index && a.Last != Point{}
	}
}

func (c *Core) checkRemoval(name string) (refusal string) {
	voters, live := c.checkpoint.without(name).Voters(), 0
	for _, voter := range voters {
		if c.live(voter) {
			live++
		}
	}
	if live <= len(voters)/2 {
		return fmt.Sprintf("without %s, only %d of %d voters would be in touch, which is no majority",
			name, live, len(voters))
	}
	return ""
}

func (c *Core) proposeRemoval(id ID, name string) bool {
	if name == c.name {
		c.Abdicate() // the next leader does it, and writes need not wait for a timeout
		return false
	}
	next := c.checkpoint.without(name)
	for i := range next.Members {
		if next.Members[i].Replaces == name {
			next.Members[i].Replaces = ""
		}
	}
	return c.proposeMembership(id, confChange(pb.ConfChangeRemoveNode, idOf(name)), next)
}

func (c *Core) proposeMembership(id ID, change *pb.ConfChange, next Membership) bool {
	data, err := cbor.Marshal(next)
	change.Context = Command{ID: id, Data: data}.encode()
	if err != nil || c.node.ProposeConfChange(change) != nil {
		return false
	}
	c.reign.lastChange = c.log.last().Index + 1
	clear(c.reign.handovers)
	c.drain()
	return true
}

// advanceMembership takes the steps that need no operator: a vote for a learner that has caught up, and then the
// removal of the member that it replaces.
func (c *Core) advanceMembership() {
	if c.reign == nil || !c.mayChange() {
		return
	}
	for _, member := range c.checkpoint.Members {
		switch {
		case member.Learner && c.live(member.Name) && c.reign.fit[member.Name]:
			member.Learner = false
			if next := c.checkpoint.with(member); c.lackData(member.Name, next.Voters()) == nil {
				c.proposeMembership(ID{}, member.addition(), next)
				return
			}
		case !member.Learner && member.Replaces != "" && c.checkRemoval(member.Replaces) == "":
			if c.lackData(member.Replaces, c.checkpoint.without(member.Replaces).Voters()) == nil {
				c.proposeRemoval(ID{}, member.Replaces)
				return
			}
		}
	}
}
