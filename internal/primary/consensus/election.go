package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Followers keep their own election timer instead of Raft's, which draws from a source that cannot be seeded and
// knows nothing of broken connections. Pre-vote makes an early campaign harmless: it fails while a majority still
// hears the leader.
type election struct {
	// At forgetAt the voter stops defending its leader, and at campaignAt it stands.
	forgetAt, campaignAt ticks
	failures             int
	// lost is set from a broken connection until the next heartbeat. Entries that were still under way mean nothing.
	lost bool
}

const (
	silenceTicks = 10
	// Voters stand turnTicks apart. That lets one ask for votes before the next stands, at 80 ms round trips.
	turnTicks = 3
	// retryTicks doubles with every third failure, up to maxDoublings times, so that slow disks and links get their
	// time.
	retryTicks   = 5
	maxDoublings = 3
)

// awaitLeader gives a leader, which may be empty, some time to be heard. Then the other voters stand in turn, since at
// random times they would often split the vote over a slow network.
func (c *Core) awaitLeader(leader string, patience ticks) {
	c.election = election{forgetAt: c.now + patience, campaignAt: c.now + patience + 1 + c.rank(leader)*turnTicks}
}

// rank counts the voters whose turn to follow a leader comes before this one's.
func (c *Core) rank(leader string) (rank ticks) {
	for _, member := range c.checkpoint.Members {
		if !member.Learner && member.Name != leader && member.Name < c.name {
			rank++
		}
	}
	return rank
}

// Lost says that the connection that brings a voter's heartbeats broke, as it does at once when its process dies.
func (c *Core) Lost(name string) {
	delete(c.notes.told, name)
	c.chooseWitness()
	if c.node != nil && c.reign == nil && name == c.leader && c.routes.nextHop(name) == name {
		c.awaitLeader(name, 0)
		c.election.lost = true
		c.tickElection()
		c.drain()
	}
}

func (c *Core) tickElection() {
	e := &c.election
	if c.now >= e.forgetAt && c.leader != "" {
		_ = c.node.ForgetLeader()
	}
	if c.now >= e.campaignAt && c.mayCampaign() && !c.disk.holdsVote() {
		c.postponeCampaign()
		e.failures++
		_ = c.node.Campaign()
	}
}

// postponeCampaign gives an election that is under way its time. That includes two writes, the candidate's and then the
// other voters'. Whoever stands meanwhile begins a later term, which deposes the winner.
func (c *Core) postponeCampaign() {
	wait := retryTicks<<min(c.election.failures/3, maxDoublings) + 2*int(c.disk.slowness)
	c.election.campaignAt = c.now + ticks(wait+c.random.IntN(wait))
}

func (c *Core) mayCampaign() bool {
	self, member := c.checkpoint.Find(c.name)
	return member && !self.Learner && c.fit()
}

// fit reports whether the voter has caught up since its start, and has a disk and a state machine that keep going.
func (c *Core) fit() bool {
	return c.node != nil && c.mayVoteFor(c.log.last()) && !c.machine.copying && !c.stalled() && !c.halted
}

// reign is the state that a leader keeps for one term.
type reign struct {
	since ticks
	term  uint64
	// priorTerm is as in Status.
	priorTerm uint64
	heard     map[string]ticks
	// fit has the members whose latest message said so.
	fit map[string]bool
	// lacking has the index of the latest entry whose data each follower could not get.
	lacking   map[string]uint64
	wedgedFor ticks
	// offered has, by Raft ID, the index after which each follower was last sent entries.
	offered map[uint64]uint64
	windows map[uint64]*window
	// outpacedFor is how long another voter has had the entries applied that this one is still applying.
	outpacedFor ticks
	// starvedFor is how long another voter would have made a quicker leader. It is negative during a rest.
	starvedFor ticks
	vouchers   map[string]voucher
	sessions   map[uint64]*session
	parked     []parked
	dated      datedEntries
	// pendingHeir is handed the lead once the end of its log is known, as after resetProgress, and no reads are owed.
	pendingHeir string
	// lastChange is the index of the latest change of membership.
	lastChange uint64
	// handovers has, by member, the changes that wait for data.
	handovers map[string]*handover
}

func newReign(term uint64, now ticks) *reign {
	return &reign{
		term: term, since: now, heard: map[string]ticks{}, fit: map[string]bool{}, lacking: map[string]uint64{},
		vouchers: map[string]voucher{}, sessions: map[uint64]*session{}, handovers: map[string]*handover{},
		offered: map[uint64]uint64{}, windows: map[uint64]*window{},
	}
}

func (c *Core) tickReign() {
	for _, s := range c.reign.sessions {
		s.prune()
	}
	if c.wedged() && !c.machine.busy() {
		c.retract()
		return
	}
	if c.outpaced() || c.disk.isStalled(c.now) {
		c.Abdicate()
	} else if c.disk.isHung {
		c.handOver(c.ableHeir())
	} else if heir := c.quickerHeir(); heir != "" {
		c.logger.Warn("handing over: this leader is short of CPU", "own_delay", c.ownDelay.present, "heir", heir)
		c.handOver(heir)
	}
	if c.reign != nil && c.reign.pendingHeir != "" {
		c.handOver(c.reign.pendingHeir)
	}
	c.advanceMembership()
	if c.reign != nil {
		c.node.Tick()
	}
}

func (c *Core) live(name string) bool {
	heard, ok := c.reign.heard[name]
	return name == c.name || ok && c.now-heard <= silenceTicks
}

func (c *Core) matches() map[uint64]uint64 {
	matches := map[uint64]uint64{}
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { matches[id] = p.Match })
	return matches
}

// resetProgress makes Raft find out afresh what a follower has. Raft never lowers that figure for a member, so the
// follower is taken out and put back, in memory only. A stand-in that never answers holds its seat meanwhile, or a
// smaller quorum could commit.
func (c *Core) resetProgress(name string) {
	member, ok := c.checkpoint.Find(name)
	if c.reign == nil || !ok {
		return
	}
	// Raft now probes at the end of the log, and heeds no answer to an earlier append. So none may stand before the probe.
	delete(c.withheld, name)
	delete(c.reign.windows, idOf(name))
	const standIn = 1 // idOf gives no such ID
	isHeir := c.node.BasicStatus().LeadTransferee == idOf(name)
	c.node.ApplyConfChange(confChange(pb.ConfChangeAddNode, standIn))
	c.node.ApplyConfChange(confChange(pb.ConfChangeRemoveNode, idOf(name)))
	c.node.ApplyConfChange(member.addition())
	c.node.ApplyConfChange(confChange(pb.ConfChangeRemoveNode, standIn))
	// The removal has ended a hand-over. The heir may be standing already, and would lose if the leader took another entry.
	if isHeir && c.mayInherit(name) {
		c.node.TransferLeader(idOf(name))
	}
}
