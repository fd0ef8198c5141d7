package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// gate keeps an entry from a follower's Raft log until the host has secured it, so that no acknowledgement can help
// to commit an entry whose data is not here. Heartbeats and votes pass it by. So do entries that are already
// committed: a majority has their data, and the host fetches what it lacks when it applies them.
type gate struct {
	held []*pb.Message
	// blocked is an entry that could not be secured, and is not tried again until something has changed.
	blocked Point
	// committed is the highest commit index that a leader has named, in the latest term heard.
	committed Point
	// acked is the highest index that this Raft node has acknowledged, in the latest term that it did.
	acked Point
	// leases are kept by index until that is applied, even if another term's entry takes the place.
	leases   map[uint64][]lease
	fetching map[ID]bool
	// kept has the releases of the commands that wait in held or on the leader, and were secured as they came. Without
	// that, each would need a fetch of its own when its turn comes.
	kept map[ID]func()
}

type lease struct {
	term    uint64
	release func()
}

const maxHeld = 4 * maxInflight

func (c *Core) receiveFromLeader(from string, m *pb.Message) {
	if m.GetTerm() < c.state.Term {
		c.step(m) // the reply deposes the sender
		return
	}
	if !c.election.lost || m.GetType() == pb.MsgHeartbeat || m.GetTerm() > c.state.Term {
		c.awaitLeader(from, silenceTicks)
	}
	known := c.leader == from && m.GetTerm() == c.state.Term
	c.gate.committed = later(c.gate.committed, Point{Term: m.GetTerm(), Index: m.GetCommit()})
	switch {
	case m.GetType() == pb.MsgHeartbeat:
		c.receiveHeartbeat(from, m)
	case c.machine.copying || c.disk.full || c.disk.failing:
	case m.GetType() == pb.MsgApp && c.disk.isOutOfRoom() && (len(m.Entries) > 0 || c.log.has(precedent(m))):
		// The leader sends the entries again, and would do so at once if an empty probe were accepted.
	case m.GetType() == pb.MsgApp:
		for _, e := range m.Entries {
			c.disk.allowed -= sizeOf(e)
		}
		c.hold(m)
	case m.GetSnapshot().GetMetadata().GetIndex() > c.state.Commit:
		c.copyFrom(from)
	default:
		c.step(m) // Raft answers with how far it is
	}
	if !known {
		c.retry()
	}
}

// receiveHeartbeat trusts a commit index only as far as this run has acknowledged. A leader that names more is going
// by what an earlier run said, of a log that may have been rolled back since.
func (c *Core) receiveHeartbeat(from string, m *pb.Message) {
	var acked uint64
	if c.gate.acked.Term == m.GetTerm() {
		acked = c.gate.acked.Index
	}
	if m.GetCommit() > acked {
		c.send(from, Message{Forgot: true})
	}
	c.step(&pb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term, Context: m.Context, Commit: new(min(m.GetCommit(), acked)),
	})
}

func (c *Core) hold(m *pb.Message) {
	g := &c.gate
	g.held = slices.DeleteFunc(g.held, func(old *pb.Message) bool {
		return old.GetTerm() < m.GetTerm() ||
			old.GetIndex() >= m.GetIndex() && (len(m.Entries) > 0 || len(old.Entries) == 0)
	})
	if len(g.held) < maxHeld {
		g.held = append(g.held, m)
	}
	if c.openGate(); len(g.held) > 0 {
		for _, command := range (Message{Raft: m}).Uncommitted() {
			c.keep(command)
		}
	}
}

func (c *Core) keep(command Command) {
	if len(command.Data) == 0 || c.gate.kept[command.ID] != nil {
		return
	}
	if release, ok := c.host.Secure(command); ok && release != nil {
		c.gate.kept[command.ID] = release
	}
}

// releaseKept lets go of the commands that wait no more.
func (c *Core) releaseKept() {
	if len(c.gate.kept) == 0 {
		return
	}
	waiting := map[ID]bool{}
	for _, m := range c.gate.held {
		for _, e := range m.Entries {
			waiting[Decode(e).ID] = true
		}
	}
	if c.reign != nil {
		for _, p := range c.reign.parked {
			waiting[p.ID] = true
		}
	}
	for id, release := range c.gate.kept {
		if !waiting[id] {
			release()
			delete(c.gate.kept, id)
		}
	}
}

func (c *Core) openGate() {
	g := &c.gate
	for len(g.held) > 0 {
		m := g.held[0]
		commit := m.GetCommit()
		if g.committed.Term == m.GetTerm() {
			commit = g.committed.Index
		}
		n := c.appendable(m, commit)
		if n == len(m.Entries) {
			g.held = slices.Delete(g.held, 0, 1)
			c.step(part(m, 0, n, commit))
			continue
		}
		rest := part(m, n, len(m.Entries), commit)
		g.held[0] = rest
		known := min(commit, rest.GetIndex())
		if n > 0 || known > c.state.Commit {
			c.step(part(m, 0, n, commit))
		}
		// Most often the data is in an earlier entry that is about to be applied.
		if c.checkpoint.Applied.Index >= known && !c.backlogged() {
			c.fetch(c.names[m.GetFrom()], Decode(rest.Entries[0]).Command)
		}
		return
	}
}

// appendable counts the leading entries of m that Raft may see.
func (c *Core) appendable(m *pb.Message, commit uint64) int {
	if m.GetTerm() < c.state.Term || m.GetIndex() < c.state.Commit || !c.log.has(precedent(m)) {
		return len(m.Entries) // Raft will take none of them
	}
	if c.backlogged() && c.settled() < c.state.Commit {
		return 0
	}
	for i, e := range m.Entries {
		if e.GetIndex() > commit && (pointOf(e) == c.gate.blocked || !c.secureEntry(e)) {
			c.gate.blocked = pointOf(e)
			return i
		}
	}
	return len(m.Entries)
}

// precedent is the entry that those of an append message follow.
func precedent(m *pb.Message) Point { return Point{Term: m.GetLogTerm(), Index: m.GetIndex()} }

// part is the append message for m.Entries[from:to].
func part(m *pb.Message, from, to int, commit uint64) *pb.Message {
	prev := precedent(m)
	if from > 0 {
		prev = pointOf(m.Entries[from-1])
	}
	return &pb.Message{
		Type: m.Type, From: m.From, To: m.To, Term: m.Term,
		LogTerm: &prev.Term, Index: &prev.Index, Entries: m.Entries[from:to:to], Commit: &commit,
	}
}

func (c *Core) secureEntry(e *pb.Entry) bool {
	at := pointOf(e)
	if slices.ContainsFunc(c.gate.leases[at.Index], func(l lease) bool { return l.term == at.Term }) {
		return true
	}
	return c.secure(at, Decode(e).Command)
}

func (c *Core) secure(at Point, command Command) bool {
	if len(command.Data) == 0 {
		return true
	}
	release, ok := c.host.Secure(command)
	if ok && release != nil {
		c.gate.leases[at.Index] = append(c.gate.leases[at.Index], lease{term: at.Term, release: release})
	}
	return ok
}

func (c *Core) release(index uint64) {
	for _, l := range c.gate.leases[index] {
		l.release()
	}
	delete(c.gate.leases, index)
}

func (c *Core) fetch(from string, command Command) {
	if len(command.Data) > 0 && !c.gate.fetching[command.ID] {
		c.gate.fetching[command.ID] = true
		c.host.Fetch(c.routes.sourceFor(from), command)
	}
}

// Fetched ends a Host.Fetch. If the data came and is still wanted, it is secured before this returns.
func (c *Core) Fetched(id ID, ok bool) {
	delete(c.gate.fetching, id)
	if held := c.gate.held; !ok && len(held) > 0 && Decode(held[0].Entries[0]).ID == id {
		c.send(c.names[held[0].GetFrom()], Message{Lacking: held[0].GetIndex() + 1})
	}
	c.retry()
}

// wedgeTicks is how long a leader waits on an entry that no majority can secure, before it steps down.
const wedgeTicks = 20

// wedged reports whether the log has been held up for long by an entry whose data the leader cannot supply,
// as when it finds only now that its disk has damaged it. A follower's word that it lacks an entry holds until it has
// acknowledged that entry, since its next try may take any time to fail.
func (c *Core) wedged() bool {
	r, voters := c.reign, c.checkpoint.Voters()
	var able, lacking int
	for _, name := range voters {
		if index := r.lacking[name]; index > c.state.Commit && index > c.matches()[idOf(name)] {
			lacking++
		} else if c.live(name) {
			able++
		}
	}
	r.wedgedFor++
	if lacking == 0 || able > len(voters)/2 {
		r.wedgedFor = 0
	}
	return r.wedgedFor > wedgeTicks
}

// retract ends the term and takes back its uncommitted entries, as if the leader had crashed before it wrote them.
// Nobody else can have committed those. Then it lets the others stand first.
func (c *Core) retract() {
	c.logger.Warn("stepping down: the other voters cannot get the data of a write from this one")
	kept := c.log.after(c.state.Commit)
	if own := slices.IndexFunc(kept, func(e *pb.Entry) bool { return e.GetTerm() == c.reign.term }); own >= 0 {
		c.log.truncate(kept[own].GetIndex() - 1)
	}
	c.start()
	c.awaitLeader("", quorumTicks)
}
