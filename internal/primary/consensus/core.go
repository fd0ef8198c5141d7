// Package consensus holds one voter's decisions: Raft, and what Raft leaves open when a disk may be old, a command
// needs data from outside the log, or a client must ride through an election. Commands are opaque to it.
// It has no I/O, goroutines or clock, so a simulation drives the same code as production.
package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// TickInterval is how often the host calls Tick.
const TickInterval = 50 * time.Millisecond

// ticks counts calls of Tick, so a process that was paused sees no time pass.
type ticks int64

const (
	heartbeatTicks = 2
	// quorumTicks is how long a leader goes on without hearing a majority. Safety does not rest on it.
	quorumTicks = 40

	maxMessageBytes  = 1 << 20
	maxInflight      = 1024
	maxInflightBytes = 32 << 20
	// maxBacklog bounds the bytes of entries that are not yet settled, however much memory there is.
	maxBacklog = 256 << 20
)

// Host does a Core's I/O. No method may block, or call back before it returns.
type Host interface {
	// Send may lose, repeat or reorder messages.
	Send(to string, m Message)
	// Write makes a record durable, and then calls Written. There is one at a time.
	Write(r Record)
	// Secure reports whether everything that the command needs, besides its own bytes, is known to be here even after a
	// power loss. If so, that stays true until release, which may be nil, is called.
	Secure(c Command) (release func(), ok bool)
	// Fetch looks for what Secure lacked, here and then at a voter, and then calls Fetched.
	Fetch(from string, c Command)
	// Apply applies entries and then calls Applied; or it takes a snapshot beyond them and calls Restored.
	Apply(entries []Committed)
	// Copy tries to take a snapshot from a voter, and then calls Restored. It never overlaps an Apply.
	Copy(from string)
	// Fail ends a command that will not be seen in Apply, with a *RefusedError or ErrOutcomeLost.
	Fail(id ID, err error)
	// Confirm says that the state machine is current for all read rounds up to this one, but for what the
	// leader had yet to commit. The voter is in that term now.
	Confirm(round, term uint64, unsaved Unsaved)
}

// Config is what a voter starts from.
type Config struct {
	Name string
	// Peers names the voters in the node's configuration, which unlike its disk cannot be old.
	Peers []string
	// Reached is an entry that this voter is known to have applied, on other evidence than its disk. It is committed,
	// so the voter helps nobody to lead who lacks it, whatever the others answer. Saved is such an entry that its disk had too.
	Reached, Saved Point
	// KeepNote, unless it is nil, keeps a note where no restore of a disk takes it back, and Note is what it last kept. If it
	// fails, there must be no note.
	KeepNote func(Note)
	Note     Note
	// Halted says that the host will answer nobody, so the voter must not lead.
	Halted bool
	// Checkpoint describes the state machine, and is zero if that has none.
	Checkpoint Checkpoint
	// Log is all records on disk, merged.
	Log Record
	// Date, unless it is nil, may write the time into a command that a leader takes into its log, and reports whether it
	// did. Reads are told of such commands while they are Unsaved.
	Date func(data []byte) bool
	// OwnDelay, unless it is nil, tells how long work has lately waited inside the host, as when it is short of CPU.
	OwnDelay func() time.Duration
	Random   *rand.Rand
	Logger   *slog.Logger
}

// Core is one run of one voter. It is not safe for concurrent use.
type Core struct {
	name   string
	id     uint64
	host   Host
	random *rand.Rand
	logger *slog.Logger
	date   func([]byte) bool
	// run is random for each start. It keeps answers meant for an earlier process from being believed.
	run uint64
	now ticks

	checkpoint Checkpoint
	state      State
	log        entryLog
	// node is nil until the voter knows how much its disk may have forgotten.
	node *raft.RawNode
	// leader is empty if none is known.
	leader string
	// names has every voter heard of, by Raft ID.
	names map[uint64]string

	survey       survey
	routes       routes
	recovery     recovery
	testimony    testimony
	notes        notes
	succession   succession
	ownDelay     ownDelay
	election     election
	disk         diskQueue
	machine      machineQueue
	gate         gate
	pending      pendingCommands
	reads        reads
	lacksHistory bool
	halted       bool
	// withheld has, by learner, the appends that wait for their commit.
	withheld map[string][]*pb.Message
	// reign is nil unless this voter leads.
	reign *reign
	// leave is nil until Leave. From then on the voter neither sends nor takes any other message.
	leave *leave
}

// New returns a voter that has secured what its log needs.
func New(config Config, host Host) *Core {
	c := &Core{
		name: config.Name, id: idOf(config.Name), host: host, random: config.Random, logger: config.Logger,
		run: config.Random.Uint64() | 1, names: map[uint64]string{}, state: config.Log.State,
		date: config.Date, halted: config.Halted, ownDelay: ownDelay{measure: config.OwnDelay},
		withheld: map[string][]*pb.Message{},
		survey:   survey{self: config.Name, peers: map[string]*surveyed{}},
		gate:     gate{leases: map[uint64][]lease{}, fetching: map[ID]bool{}, kept: map[ID]func(){}},
		notes:    notes{keep: config.KeepNote, told: map[string]heardTally{}, askers: map[string]askers{}},
	}
	c.routes.survey = &c.survey
	c.disk.saved, c.disk.sound = c.state, c.state.Sound
	c.learn(c.name)
	c.recovery.reached, c.recovery.saved = config.Reached, config.Saved
	c.SetPeers(config.Peers)
	c.adopt(config.Checkpoint, config.Log.Entries)
	c.disk.logged = c.log.last().Index
	for _, e := range c.log.after(c.checkpoint.Applied.Index) {
		c.secureEntry(e)
	}
	c.noteOpenings(c.log.after(c.checkpoint.Applied.Index))
	c.notes.inherited = config.Note
	c.doubt()
	return c
}

// Tick advances time by TickInterval.
func (c *Core) Tick() {
	c.now++
	c.releaseKept()
	if c.leave != nil {
		c.sayFarewell()
		return
	}
	c.ownDelay.tick()
	c.tickSurvey()
	c.tickRecovery()
	c.chooseWitness()
	switch {
	case c.node == nil:
		return
	case c.reign != nil:
		c.tickReign()
	default:
		c.tickElection()
		c.tickSuccession()
	}
	c.drain()
	c.retry()
}

// Receive takes a message from another voter.
func (c *Core) Receive(from string, m Message) {
	if size := m.commandBytes(); size > 0 {
		c.survey.peer(from).intake += size
	}
	c.receive(from, m)
}

func (c *Core) receive(from string, m Message) {
	ours := c.checkpoint.Group
	if from == c.name || m.Group != ours && !m.Group.IsZero() && !ours.IsZero() {
		return
	}
	c.learn(from)
	if !c.isBystander(from, m) {
		c.testimony.noteHeard(from, m.Probe)
	}
	c.hearTally(from, m.Tally)
	switch {
	case c.leave != nil:
		c.receiveReceipt(from, m.Receipt)
	case m.Forward != nil:
		c.receiveForward(from, m.Forward)
	case m.Pulse != nil:
		c.receivePulse(from, m.Pulse)
	case m.Echo != nil:
		c.receiveEcho(from, m.Echo)
	case m.Probe != 0:
		if c.reign != nil { // it may have started again since it was last heard
			c.reign.fit[from] = m.Fit
		}
		c.answer(from, m.Probe, m.Glance)
	case m.Answer != nil && m.Glance:
		c.claimNote(from, m.Tally, m.Answer)
	case m.Answer != nil:
		c.hear(from, m.Group, c.withNote(from, m.Tally, m.Answer))
	case m.Trusted == c.run:
		c.TrustDisk("an admin, at " + from)
	case c.node == nil || m.Group != ours:
	case m.Farewell != nil:
		c.receiveFarewell(from, m.Farewell)
	case m.Raft != nil && m.Raft.GetFrom() == idOf(from) && m.Raft.GetTo() == c.id:
		if c.reign != nil {
			c.reign.heard[from], c.reign.fit[from] = c.now, m.Fit
		}
		c.receiveRaft(from, m.Raft)
	case m.ReadAnswer != nil:
		c.noteRead(*m.ReadAnswer)
	case m.Forgot:
		c.resetProgress(from)
	case m.Lacking != 0 && c.reign != nil:
		c.reign.lacking[from] = m.Lacking
	case m.Heir != "" && c.reign != nil:
		c.handOver(m.Heir)
	case m.Proposal != nil:
		c.receiveProposal(from, m.Proposal)
	case m.Refusal != nil:
		c.receiveRefusal(m.Refusal)
	}
	c.drain()
}

func (c *Core) receiveRaft(from string, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		c.receiveFromLeader(from, m)
	case pb.MsgPreVote, pb.MsgVote:
		if c.mayVoteFor(Point{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
			c.step(m)
		}
	case pb.MsgTimeoutNow:
		if c.mayCampaign() {
			c.step(m)
		}
	case pb.MsgReadIndex:
		c.receiveRead(from, m)
	case pb.MsgAppResp:
		// Raft would offer the same entries again at once, for ever, to a follower that has lost what it acknowledged.
		if c.reign != nil && m.GetReject() && m.GetTerm() == c.reign.term && m.GetIndex() <= c.matches()[m.GetFrom()] {
			c.resetProgress(from)
		}
		if c.reign != nil {
			c.reign.noteAnswer(m, c.now)
		}
		c.step(m)
	case pb.MsgHeartbeatResp, pb.MsgPreVoteResp, pb.MsgVoteResp:
		c.step(m)
	default: // no voter sends the other types
	}
}

// start makes a Raft node of the log, as a restart would if disks could be trusted.
func (c *Core) start() {
	applied := c.checkpoint.Applied.Index
	c.state.Commit = min(max(c.state.Commit, applied), c.log.last().Index)
	c.stop()
	node, err := raft.NewRawNode(&raft.Config{
		ID: c.id, Storage: storage{c}, Applied: applied, Logger: raftLogger{c.logger},
		ElectionTick: quorumTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxInflightBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("start Raft: %v", err))
	}
	c.node = node
	c.awaitLeader("", 0)
	if voters := c.checkpoint.Voters(); len(voters) == 1 && c.mayCampaign() {
		_ = c.node.Campaign()
	}
	c.drain()
}

// stop drops the Raft node with all that was meant for it. What it gave the disk is still written.
func (c *Core) stop() {
	c.node, c.reign, c.leader = nil, nil, ""
	c.disk.waiting, c.disk.inFlight = nil, nil
	c.machine.waiting = nil
	clear(c.withheld)
	c.gate.held, c.gate.acked = nil, Point{}
}

// step gives Raft a message. Raft's only errors are for messages that it has dropped, as a network may.
func (c *Core) step(m *pb.Message) {
	_ = c.node.Step(m)
	c.drain()
}

// drain hands out all that Raft wants done. Afterwards c.log, c.state and c.leader are as Raft has them.
func (c *Core) drain() {
	for c.node != nil && c.node.HasReady() {
		before, ready := c.state.Term, c.node.Ready()
		if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
			c.state.Term, c.state.Vote, c.state.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
		}
		c.routeAll(ready.Messages)
		if ready.SoftState != nil || c.state.Term != before {
			c.noteLeader()
		}
		c.sendWithheld()
		c.flush()
		c.dispatch()
		for _, s := range ready.ReadStates {
			c.noteRead(c.answerRead(s.RequestCtx, s.Index))
		}
	}
	if ack := c.disk.earlyAck(c.state, c.gate.acked, c.now); ack != nil {
		c.deliver(ack)
	}
}

// routeAll has a leader start its own write before it sends the entries. The host's scheduler runs first what it was given last,
// so the other order keeps the entries waiting behind the sync until another thread has woken.
func (c *Core) routeAll(messages []*pb.Message) {
	own := slices.IndexFunc(messages, func(m *pb.Message) bool {
		return c.reign != nil && m.GetType() == pb.MsgStorageAppend && len(m.Entries) > 0 && c.reign.term == c.state.Term
	})
	if own >= 0 {
		c.route(messages[own])
		c.flush()
	}
	for i, m := range messages {
		if i != own {
			c.route(m)
		}
	}
}

func (c *Core) route(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend:
		c.log.append(m.Entries)
		c.noteOpenings(m.Entries)
		c.disk.append(m.Entries)
		for _, response := range m.Responses {
			// Raft's storage is the log in memory, and Raft applies only what it has been told is there.
			isRejection := response.GetType() == pb.MsgAppResp && response.GetReject()
			if response.GetType() == pb.MsgStorageAppendResp || isRejection || c.disk.mayOvertake(response, c.state, c.now) {
				c.deliver(response)
			} else {
				c.disk.hold(response)
			}
		}
	case pb.MsgStorageApply:
		c.machine.waiting = append(c.machine.waiting, m)
	case pb.MsgVote:
		// Recovery counts on a candidate to remember every term that it asked votes for.
		c.disk.hold(m)
	case pb.MsgSnap:
		// This only tells the follower to copy. Raft may say so again until the follower has.
		c.deliver(m)
		c.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	default:
		c.deliver(m)
	}
}

func (c *Core) deliver(m *pb.Message) {
	if m.GetTo() == c.id {
		_ = c.node.Step(m)
		return
	}
	switch kind := m.GetType(); {
	case m.GetReject():
	case kind == pb.MsgAppResp:
		c.gate.acked = later(c.gate.acked, Point{Term: m.GetTerm(), Index: m.GetIndex()})
	case kind == pb.MsgVote || kind == pb.MsgVoteResp || kind == pb.MsgPreVoteResp:
		c.postponeCampaign()
	}
	name, known := c.names[m.GetTo()]
	if c.reign != nil && m.GetTerm() == c.reign.term {
		m = c.reign.withoutRepeats(m)
	}
	if known && m.GetType() == pb.MsgReadIndexResp {
		c.send(name, Message{ReadAnswer: new(c.answerRead(m.Entries[0].Data, m.GetIndex()))})
	} else if known && !c.withhold(name, m) {
		c.send(name, Message{Raft: m})
	}
}

// sign adds what every message says of its sender.
func (c *Core) sign(m Message) Message {
	self, isMember := c.checkpoint.Find(c.name) // a leader whose disk hangs has not applied this one's removal
	m.Group, m.Fit = c.checkpoint.Group, isMember && c.fit() && c.disk.sound && (!self.Learner || !c.lacksHistory)
	return m
}

// SetLacksHistory says whether the host still has old log to copy. Meanwhile a learner gets no vote, so the member that
// it replaces stays in the group.
func (c *Core) SetLacksHistory(lacks bool) { c.lacksHistory = lacks }

func (c *Core) learn(name string) { c.names[idOf(name)] = name }

func (c *Core) noteLeader() {
	status := c.node.BasicStatus()
	c.leader = c.names[status.Lead]
	switch {
	case status.RaftState != raft.StateLeader:
		if c.reign != nil && c.state.Term > c.reign.term { // the others have called an election, so they stand first
			c.awaitLeader(c.leader, quorumTicks)
		} else if c.reign != nil {
			c.awaitLeader(c.leader, silenceTicks)
		}
		c.reign = nil
	case c.reign == nil || c.reign.term != c.state.Term:
		c.reign = newReign(c.state.Term, c.now)
		c.reign.priorTerm = c.log.termBefore(c.state.Term)
	}
	c.reads.inFlight = false
}

// retry takes up whatever waited for time, a leader, the state machine or a fetch.
func (c *Core) retry() {
	if c.node == nil {
		return
	}
	c.gate.blocked = Point{}
	c.openGate()
	c.sendPending()
	c.proposeParked()
	c.askRead()
	c.drain()
}

// Status is a voter's state.
type Status struct {
	Checkpoint
	Term uint64
	// PriorTerm is set on a leader, to the last earlier term in its log. No leader in between has committed or read anything.
	PriorTerm uint64
	// Last is the end of the log, and Saved the last entry that is both committed and on this voter's disk.
	Last, Saved Point
	// Leader is empty if none is known.
	Leader string
	// WayToLeader is the voter by way of which the leader is best reached, which is most often the leader itself.
	WayToLeader string
	// Doubting is set until the voter has learnt how much its disk may have forgotten. It takes no part meanwhile.
	Doubting bool
	// Blank is set from a start without a Raft log until the voter has caught up.
	Blank   bool
	Copying bool
	// Unheard names those whose answers a doubting voter waits for.
	Unheard []string
	// Unvouched names the other voters that wait for answers and would take an admin's word, while there is no leader.
	Unvouched []string
	// Old is set while the voter's log is behind Config.Saved.
	Old bool
	// Cut lists the voters that have for some time been reached only by way of another. A link that is merely late is
	// not cut, though Raft's messages may go round it.
	Cut []string
}

// Status returns the voter's state. Callers must not change the slices.
func (c *Core) Status() Status {
	s := Status{
		Checkpoint: c.checkpoint, Term: c.state.Term, Leader: c.leader, WayToLeader: c.routes.nextHop(c.leader), Cut: c.routes.cut,
		Doubting: c.node == nil, Blank: !c.state.Sound, Copying: c.machine.copying,
		Old: c.log.last().Before(c.recovery.saved), Last: c.log.last(),
	}
	s.Saved.Index = min(c.disk.logged, max(c.state.Commit, s.Applied.Index), s.Last.Index)
	s.Saved.Term, _ = c.log.term(s.Saved.Index) // only what is settled is compacted
	if c.reign != nil {
		s.PriorTerm = c.reign.priorTerm
	}
	if s.Doubting {
		s.Unheard = c.unheard()
	}
	if s.Leader == "" {
		s.Unvouched = slices.DeleteFunc(s.Voters(), func(name string) bool {
			pulse := c.survey.latest(name, c.now)
			return pulse == nil || !pulse.NeedsWord
		})
	}
	return s
}
