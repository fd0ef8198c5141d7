package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A learner gets an entry only once that is committed. It cannot stand, so if a power loss left the latest log with it,
// the voters would wait for ever for a candidate that is as far. No commit waits for a learner, so none is delayed.

// withhold reports whether it has kept a message back.
func (c *Core) withhold(to string, m *pb.Message) bool {
	waiting := c.withheld[to]
	if m.GetType() != pb.MsgApp || len(waiting) == 0 && c.mayAppend(to, m) {
		return false
	}
	if len(m.Entries) > 0 { // Raft repeats an empty one
		c.withheld[to] = append(waiting, m)
	}
	return true
}

func (c *Core) mayAppend(to string, m *pb.Message) bool {
	if len(m.Entries) == 0 || m.GetIndex()+uint64(len(m.Entries)) <= c.state.Commit {
		return true
	}
	member, _ := c.checkpoint.Find(to)
	return !member.Learner
}

// sendWithheld gives each message the present commit index, which tells a former learner that it votes.
func (c *Core) sendWithheld() {
	if len(c.withheld) == 0 {
		return
	}
	for _, to := range slices.Sorted(maps.Keys(c.withheld)) {
		waiting := slices.DeleteFunc(c.withheld[to], func(m *pb.Message) bool {
			return c.reign == nil || m.GetTerm() != c.reign.term // the commit index may be of other entries by now
		})
		for ; len(waiting) > 0 && c.mayAppend(to, waiting[0]); waiting = waiting[1:] {
			c.send(to, Message{Raft: part(waiting[0], 0, len(waiting[0].Entries), c.state.Commit)})
		}
		if c.withheld[to] = waiting; len(waiting) == 0 {
			delete(c.withheld, to)
		}
	}
}
