package consensus

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A learner gets an entry only once that is committed. It cannot stand, so if a power loss left the latest log with it,
// the voters would wait for ever for a candidate that is as far. No commit waits for a learner, so none is delayed.

// withhold reports whether it has kept a message back, for that reason or for the follower's window.
func (c *Core) withhold(to string, m *pb.Message) bool {
	if m.GetType() != pb.MsgApp || c.reign == nil || m.GetTerm() != c.reign.term {
		return false
	}
	c.rewind(to, m)
	switch waiting := c.withheld[to]; {
	case len(waiting) == 0:
		c.sendAppends(to, []*pb.Message{m})
	case len(m.Entries) > 0:
		c.withheld[to] = append(waiting, m)
	case waiting[0].GetTerm() == m.GetTerm() && waiting[0].GetIndex() < c.state.Commit && !c.wouldOvertake(to):
		// Raft repeats an empty append. The answer to this one shows whether what fills the window was lost.
		c.send(to, Message{Raft: part(waiting[0], 0, 0, c.state.Commit)})
	}
	return true
}

// sendAppends sends what may go now, and withholds the rest.
func (c *Core) sendAppends(to string, appends []*pb.Message) {
	member, _ := c.checkpoint.Find(to)
	for i, m := range appends {
		overtakes := c.wouldOvertake(to)
		window, count := c.reign.windowOf(m.GetTo()), len(m.Entries)
		if lastOf(m) > c.state.Commit && member.Learner || overtakes {
			count = 0
		}
		count = window.admit(m.Entries[:count], c.state.Commit, max(leastWindow, c.takenLately(to)))
		if count > 0 || len(m.Entries) == 0 && !overtakes {
			// The present commit index tells a former learner that it votes.
			c.send(to, Message{Raft: part(m, 0, count, max(m.GetCommit(), c.state.Commit))})
		}
		if count < len(m.Entries) {
			if count > 0 {
				appends[i] = part(m, count, len(m.Entries), m.GetCommit())
			}
			c.withheld[to] = appends[i:]
			return
		}
	}
	delete(c.withheld, to)
}

func (c *Core) sendWithheld() {
	if len(c.withheld) == 0 {
		return
	}
	for _, to := range slices.Sorted(maps.Keys(c.withheld)) {
		c.sendAppends(to, slices.DeleteFunc(c.withheld[to], func(m *pb.Message) bool {
			return c.reign == nil || m.GetTerm() != c.reign.term // the commit index may be of other entries by now
		}))
	}
}
