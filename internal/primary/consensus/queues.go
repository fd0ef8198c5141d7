package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// stallTicks is how long the disk or the state machine may be busy with one job before the voter avoids leading.
const stallTicks = 40

// diskQueue makes one write of all that arrives during the write before it.
type diskQueue struct {
	// saved is the state in the latest write. sound says that a write with State.Sound has finished.
	saved State
	sound bool
	next  Record
	// waiting is delivered once next is durable, inFlight once the write in progress is.
	waiting, inFlight []*pb.Message
	busy              bool
	since             ticks
	// slowness is the whole ticks that the slowest of the latest writes took, up to stallTicks.
	slowness ticks
	// full is set while the voter sits out for want of room.
	full bool
	// allowed is the bytes of entries that may still come, if the host has limited those.
	allowed int64
	limited bool
}

// holdsVote reports whether a vote, or a request for votes, waits for the disk.
func (d *diskQueue) holdsVote() bool {
	return slices.ContainsFunc(slices.Concat(d.inFlight, d.waiting), func(m *pb.Message) bool {
		return m.GetType() == pb.MsgVote || m.GetType() == pb.MsgVoteResp && !m.GetReject()
	})
}

// SitOut says whether the voter should take no more entries, and avoid leading, because its disk is full.
func (c *Core) SitOut(full bool) { c.disk.full = full }

// AllowEntries limits the bytes of entries that the voter takes from a leader, until the next call. Those that are not
// applied yet count too. A voter that its group needs may always take one more message, which may have a delete.
func (c *Core) AllowEntries(bytes int64, needed bool) {
	c.disk.limited, c.disk.allowed = true, bytes-c.log.bytesAfter(c.checkpoint.Applied.Index)
	if needed {
		c.disk.allowed = max(c.disk.allowed, 1)
	}
}

// CopyFromLeader asks for a snapshot, by which a voter that sits out can skip what it has no room for.
func (c *Core) CopyFromLeader() {
	if c.leader != "" && c.reign == nil {
		c.copyFrom(c.leader)
	}
}

func (c *Core) flush() {
	d := &c.disk
	if d.busy {
		return
	}
	record, messages := d.next, d.waiting
	d.next, d.waiting = Record{}, nil
	// A commit index is not worth a write of its own, but must be saved with the entries that came with it.
	record.State, d.saved.Commit = c.state, c.state.Commit
	if record.State == d.saved && len(record.Entries) == 0 && !record.Reset {
		c.deliverAll(messages)
		return
	}
	d.saved, d.inFlight, d.busy, d.since = c.state, messages, true, c.now
	c.notes.saving = c.bounds()
	c.host.Write(record)
}

// Written ends a Host.Write.
func (c *Core) Written() {
	messages := c.disk.inFlight
	c.disk.slowness = max(c.disk.slowness*3/4, min(c.now-c.disk.since-1, stallTicks))
	c.disk.inFlight, c.disk.busy, c.disk.sound = nil, false, c.disk.saved.Sound
	c.keepNote(c.notes.saving)
	c.deliverAll(messages)
	c.flush()
	c.drain()
}

// deliverAll leaves out each acknowledgement that the last one implies. The leader would otherwise commit the entries
// of one write one by one, and tell every follower of each step.
func (c *Core) deliverAll(messages []*pb.Message) {
	var last *pb.Message
	for _, m := range messages {
		if isAck(m) {
			last = m
		}
	}
	for _, m := range messages {
		if implied := m != last && isAck(m) && m.GetTerm() == last.GetTerm() && m.GetIndex() <= last.GetIndex(); !implied {
			c.deliver(m)
		}
	}
}

func isAck(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

// machineQueue gives the state machine one job at a time.
type machineQueue struct {
	waiting []*pb.Message
	// entries are being applied, and Raft wants responses afterwards.
	entries   []Committed
	responses []*pb.Message
	copying   bool
	since     ticks
}

func (q *machineQueue) busy() bool { return q.copying || len(q.entries) > 0 }

func (c *Core) dispatch() {
	q := &c.machine
	if q.busy() || len(q.waiting) == 0 {
		return
	}
	for _, m := range q.waiting {
		for _, e := range m.Entries {
			q.entries = append(q.entries, Decode(e))
		}
		q.responses = append(q.responses, m.Responses...)
	}
	q.waiting, q.since = nil, c.now
	c.host.Apply(q.entries)
}

// Applied ends a Host.Apply.
func (c *Core) Applied() {
	entries, responses := c.machine.entries, c.machine.responses
	c.machine.entries, c.machine.responses = nil, nil
	for _, e := range entries {
		c.checkpoint.Advance(e)
		if e.change != nil {
			c.learnMembers()
			c.node.ApplyConfChange(e.change)
		}
		c.release(e.Index)
		c.pending.remove(e.ID, c.run)
	}
	c.pending.expire(c.checkpoint.Applied.Term)
	c.deliverAll(responses)
	c.drain()
	c.dispatch()
	c.noteCaughtUp()
	c.confirmReads()
	c.retry()
}

func (c *Core) copyFrom(name string) {
	if !c.machine.busy() {
		c.machine.copying, c.machine.since = true, c.now
		c.host.Copy(name)
	}
}

// Restored ends a Host.Copy or Host.Apply with the checkpoint that the state machine now has, moved or not.
func (c *Core) Restored(checkpoint Checkpoint) {
	c.machine = machineQueue{}
	if checkpoint.Group.IsZero() { // the first copy failed
		return
	}
	if checkpoint.Applied != c.checkpoint.Applied {
		c.loseOutcomes()
		c.notes.opening = later(c.notes.opening, checkpoint.Applied)
	}
	sameGroup := checkpoint.Group == c.checkpoint.Group
	intact := c.adopt(checkpoint, c.log.entries)
	for _, index := range slices.Sorted(maps.Keys(c.gate.leases)) {
		if index <= checkpoint.Applied.Index {
			c.release(index)
		}
	}
	if !sameGroup || !intact {
		c.doubt()
		return
	}
	c.start()
	c.flush()
	c.noteCaughtUp()
	c.confirmReads()
}

// adopt fits a log to a state machine. It returns false if that loses entries that the voter may have acknowledged.
func (c *Core) adopt(checkpoint Checkpoint, entries []*pb.Entry) (intact bool) {
	applied := checkpoint.Applied
	intact = c.state.Group == checkpoint.Group.ID && applied.Index >= c.checkpoint.Applied.Index &&
		(len(entries) == 0 || entries[0].GetIndex() <= applied.Index+1)
	if !intact {
		entries, c.state = nil, State{Group: checkpoint.Group.ID}
	}
	if !c.log.load(applied, entries) {
		c.disk.next, c.state.Commit = Record{Reset: true}, applied.Index
	}
	c.checkpoint = checkpoint
	c.learnMembers()
	if applied.Term > c.state.Term {
		c.abstainThrough(applied.Term)
	}
	return intact
}

func (c *Core) learnMembers() {
	for _, member := range c.checkpoint.Members {
		c.learn(member.Name)
	}
}

func (c *Core) diskStalled() bool {
	return c.disk.full || c.diskHangs(stallTicks)
}

// diskHangs reports whether the write in progress has taken longer than a span.
func (c *Core) diskHangs(span ticks) bool { return c.disk.busy && c.now-c.disk.since > span }

func (c *Core) stalled() bool {
	return c.diskStalled() || c.machine.busy() && c.now-c.machine.since > stallTicks
}

func (c *Core) backlogged() bool { return c.log.bytesAfter(c.checkpoint.Applied.Index) > maxBacklog }
