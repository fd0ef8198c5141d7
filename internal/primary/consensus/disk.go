package consensus

import (
	"cmp"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Only promises wait for a voter's disk: its votes, its requests for votes, and its acknowledgements of entries that it does not
// know to be committed. It applies whatever a majority has, so its state machine may be ahead of its own disk's log. A start
// takes that as it takes a snapshot. See journal/confirming-at-the-majority.md.

// stallTicks is how long the disk or the state machine may be busy with one job before the voter avoids leading.
const stallTicks = 40

// diskQueue makes one write of all that arrives during the write before it.
type diskQueue struct {
	// saved is the state in the latest write. sound says that a write with State.Sound has finished.
	saved State
	sound bool
	next  Record
	// The disk agrees with the log in memory up to the index logged, and will up to logging once the write in progress has ended.
	logged, logging uint64
	// waiting is delivered once next is durable, inFlight once the write in progress is.
	waiting, inFlight []*pb.Message
	busy              bool
	since             ticks
	// slowness is the whole ticks that the slowest of the latest writes took, up to stallTicks.
	slowness ticks
	// full is set while the voter sits out for want of room, and failing while the host tries a write again.
	full, failing bool
	// isHung is the host's word, which covers all that the node writes.
	isHung bool
	// allowed is the bytes of entries that may still come, if the host has limited those.
	allowed int64
	limited bool
	// mostBacklog is zero until SetMemory.
	mostBacklog int64
}

func (d *diskQueue) append(entries []*pb.Entry) {
	if len(entries) > 0 {
		kept := entries[0].GetIndex() - 1
		d.logged, d.logging = min(d.logged, kept), min(d.logging, kept)
		d.next.Merge(Record{Entries: entries})
	}
}

// hold keeps a promise back. It drops an acknowledgement that the new one implies: the leader would otherwise commit the entries
// of one write one by one, and tell every follower of each step.
func (d *diskQueue) hold(m *pb.Message) {
	if n := len(d.waiting); n > 0 && isAck(m) {
		if last := d.waiting[n-1]; isAck(last) && last.GetTerm() == m.GetTerm() && last.GetIndex() <= m.GetIndex() {
			d.waiting = d.waiting[:n-1]
		}
	}
	d.waiting = append(d.waiting, m)
}

func isAck(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

func isAckToLeader(m *pb.Message, state State) bool {
	return isAck(m) && m.GetTerm() == state.Term && m.GetTo() != m.GetFrom()
}

// mayOvertake reports whether a message need not wait for a slow disk, since all that it acknowledges is committed. It may
// answer a probe, and the leader sends nothing more until then.
func (d *diskQueue) mayOvertake(m *pb.Message, state State, now ticks) bool {
	return d.delay(now) > 0 && isAckToLeader(m, state) && m.GetIndex() <= state.Commit
}

// holdsVote reports whether a vote, or a request for votes, waits for the disk.
func (d *diskQueue) holdsVote() bool {
	return slices.ContainsFunc(slices.Concat(d.inFlight, d.waiting), func(m *pb.Message) bool {
		return m.GetType() == pb.MsgVote || m.GetType() == pb.MsgVoteResp && !m.GetReject()
	})
}

// earlyAck returns the part of a waiting acknowledgement that promises nothing, since it is committed, if that goes beyond
// acked. A leader sends only so much that is not acknowledged. It is nil while the disk is quick, which saves the message.
func (d *diskQueue) earlyAck(state State, acked Point, now ticks) *pb.Message {
	if d.delay(now) == 0 {
		return nil
	}
	for _, held := range [...][]*pb.Message{d.waiting, d.inFlight} {
		for _, m := range slices.Backward(held) {
			committed := Point{Term: state.Term, Index: min(m.GetIndex(), state.Commit)}
			if isAckToLeader(m, state) && acked.Before(committed) {
				return &pb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: new(committed.Index)}
			}
		}
	}
	return nil
}

// delay is slowness, or the whole ticks of the write in progress if those are more.
func (d *diskQueue) delay(now ticks) ticks {
	if d.busy {
		return max(d.slowness, now-d.since-1)
	}
	return d.slowness
}

// hangs reports whether the write in progress has taken longer than a span.
func (d *diskQueue) hangs(span, now ticks) bool { return d.busy && now-d.since > span }

func (d *diskQueue) isStalled(now ticks) bool { return d.full || d.hangs(stallTicks, now) }

func (d *diskQueue) isOutOfRoom() bool { return d.limited && d.allowed <= 0 }

// SitOut says whether the voter should take no more entries, and avoid leading, because its disk is full.
func (c *Core) SitOut(full bool) { c.disk.full = full }

// SetDiskHangs says whether any write of the node has hung for seconds. A leader then gives way to a voter whose disk works.
// That bars nobody from an election, since it may be true of all, while their logs still take votes.
func (c *Core) SetDiskHangs(hangs bool) { c.disk.isHung = hangs }

// AllowEntries limits the bytes of entries that the voter takes from a leader, until the next call. Those that are not
// settled yet count too. A voter that its group needs may always take one more message, which may have a delete.
func (c *Core) AllowEntries(bytes int64, needed bool) {
	c.disk.limited, c.disk.allowed = true, bytes-c.log.bytesAfter(c.settled())
	if needed {
		c.disk.allowed = max(c.disk.allowed, 1)
	}
}

// settled is the index up to which the log is both applied and on this voter's disk.
func (c *Core) settled() uint64 { return min(c.checkpoint.Applied.Index, c.disk.logged) }

// SetMemory says how much the whole node may use, or zero if it has no limit. The backlog gets an eighth, since it is
// there twice while it is written, and again while a start reads it.
func (c *Core) SetMemory(bytes int64) { c.disk.mostBacklog = min(bytes/8, maxBacklog) }

func (c *Core) backlogged() bool {
	return c.log.bytesAfter(c.settled()) > cmp.Or(c.disk.mostBacklog, maxBacklog)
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
	d.saved, d.logging, d.inFlight, d.busy, d.since = c.state, c.log.last().Index, messages, true, c.now
	c.notes.saving = c.bounds()
	c.host.Write(record)
}

// WriteFailed says that the host is trying the write in progress again. The voter takes no entries until that has ended.
func (c *Core) WriteFailed() { c.disk.failing = true }

// Written ends a Host.Write.
func (c *Core) Written() {
	d := &c.disk
	messages := d.inFlight
	d.slowness = max(d.slowness*3/4, min(c.now-d.since-1, stallTicks))
	d.logged, d.sound = max(d.logged, d.logging), d.saved.Sound
	d.inFlight, d.busy, d.failing = nil, false, false
	c.keepNote(c.notes.saving)
	c.deliverAll(messages)
	c.flush()
	c.drain()
}

func (c *Core) deliverAll(messages []*pb.Message) {
	for _, m := range messages {
		c.deliver(m)
	}
}
