package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// A link may be narrow, and a copy that queues behind its original only makes both later. So no command is sent again
// while it may still be on its way.

// withoutRepeats empties an append that repeats the one before it. Raft repeats a probe, with up to maxMessageBytes of
// entries, at each answer to a heartbeat, and so at each read. The empty probe queues behind the full one, so its
// answer tells whether that was lost.
func (r *reign) withoutRepeats(m *pb.Message) *pb.Message {
	if m.GetType() != pb.MsgApp || len(m.Entries) == 0 {
		return m
	}
	if index, ok := r.offered[m.GetTo()]; ok && index == m.GetIndex() {
		return part(m, 0, 0, m.GetCommit())
	}
	r.offered[m.GetTo()] = m.GetIndex()
	return m
}

// noteAnswer lets entries go again to a follower that is ready for them and has not had them.
func (r *reign) noteAnswer(m *pb.Message, now ticks) {
	if m.GetReject() || m.GetTerm() != r.term {
		return
	}
	r.windowOf(m.GetFrom()).noteAcknowledged(m.GetIndex(), now)
	if m.GetIndex() == r.offered[m.GetFrom()] {
		delete(r.offered, m.GetFrom())
	}
}

// transit is how long a bulky message to a voter may be on its way, as far as is known. It grows with the time for
// which a queue stands still. The direct link counts beside a detour, since an earlier copy may have gone by it.
func (c *Core) transit(to string) (longest ticks) {
	for _, via := range []string{to, c.nextHop(to)} {
		if delay := c.chart.delay(c.name, via) + c.chart.delay(via, to); delay < unreachable {
			longest = max(longest, delay+pulseTicks+1) // the other end's findings are that old
		}
	}
	return longest
}

// sendsFreely reports whether bulky messages reach a voter soon, however long those take that come from it. A detour
// would then gain them nothing, and would reorder them.
func (c *Core) sendsFreely(to string) bool {
	age := c.now - c.survey.peer(to).heardAt // the last findings before a cut look good
	return c.chart.delay(c.name, to) < unreachable && c.chart[to][c.name]+age <= silenceTicks
}
