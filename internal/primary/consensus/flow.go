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
