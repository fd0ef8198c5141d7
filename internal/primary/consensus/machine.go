package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// CopyFromLeader asks for a snapshot, by which a voter that sits out can skip what it has no room for.
func (c *Core) CopyFromLeader() {
	if c.leader != "" && c.reign == nil {
		c.copyFrom(c.leader)
	}
}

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

// adopt fits a log to a state machine, which is durable if it has moved. It returns false if that loses entries that the voter may have acknowledged.
func (c *Core) adopt(checkpoint Checkpoint, entries []*pb.Entry) (intact bool) {
	applied := checkpoint.Applied
	intact = c.state.Group == checkpoint.Group.ID && applied.Index >= c.checkpoint.Applied.Index &&
		(len(entries) == 0 || entries[0].GetIndex() <= applied.Index+1)
	if !intact {
		entries, c.state = nil, State{Group: checkpoint.Group.ID}
	}
	switch d := &c.disk; {
	case intact && applied == c.checkpoint.Applied && applied.Index > 0: // a copy has failed, and applied may not be durable
	case c.log.load(applied, entries):
		d.logged = max(d.logged, applied.Index)
	default:
		d.next, d.logged, d.logging, c.state.Commit = Record{Reset: true}, applied.Index, applied.Index, applied.Index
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

func (c *Core) stalled() bool {
	return c.disk.isStalled(c.now) || c.machine.busy() && c.now-c.machine.since > stallTicks
}
