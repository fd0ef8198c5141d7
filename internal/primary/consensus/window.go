package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft would send a follower that is behind maxInflightBytes at once. A narrow link drops such a queue, and the appends that
// follow the gap are then carried only to be refused. So committed entries, for which no write waits, go no faster than the
// follower acknowledges them: it has as many bytes under way as it took in the last round trip and queueTicks.
const (
	queueTicks  = 24
	windowTicks = 100
	leastWindow = 256 << 10
)

// window is what a leader has sent to one follower. Its zero value is empty.
type window struct {
	// via is the voter to which the latest append went first.
	via string
	// sent has the entries that are not acknowledged, and taken the bytes that were at each recent tick.
	sent      []sentEntry
	sentBytes int64
	taken     [windowTicks]struct {
		at    ticks
		bytes int64
	}
}

type sentEntry struct {
	index uint64
	bytes int64
}

func (r *reign) windowOf(id uint64) *window {
	if r.windows[id] == nil {
		r.windows[id] = &window{}
	}
	return r.windows[id]
}

func lastOf(m *pb.Message) uint64 { return m.GetIndex() + uint64(len(m.Entries)) }

// admit counts the leading entries that may go now, and notes them as sent. Those beyond commit always may.
func (w *window) admit(entries []*pb.Entry, commit uint64, size int64) int {
	for i, e := range entries {
		if e.GetIndex() <= commit && w.sentBytes >= size {
			return i
		}
		w.sent, w.sentBytes = append(w.sent, sentEntry{index: e.GetIndex(), bytes: sizeOf(e)}), w.sentBytes+sizeOf(e)
	}
	return len(entries)
}

func (w *window) noteAcknowledged(index uint64, now ticks) {
	taken := &w.taken[now%windowTicks]
	if taken.at != now {
		taken.at, taken.bytes = now, 0
	}
	for ; len(w.sent) > 0 && w.sent[0].index <= index; w.sent = w.sent[1:] {
		taken.bytes += w.sent[0].bytes
		w.sentBytes -= w.sent[0].bytes
	}
}

// takenLately is the bytes that a follower has acknowledged in the last round trip and queueTicks. The leader's own
// measure of the round trip leaves out the queue of appends. An overdue echo must not count: the span would grow with a silence,
// and a dead link look busy.
func (c *Core) takenLately(to string) (bytes int64) {
	span := min(queueTicks+c.survey.peer(to).roundTrip, windowTicks)
	for _, taken := range &c.reign.windowOf(idOf(to)).taken {
		if c.now-taken.at < span {
			bytes += taken.bytes
		}
	}
	return bytes
}

// wouldOvertake reports whether an append would now go by another way than a backlog that is still arriving. It would come
// first and be refused, and all of that backlog be sent again.
func (c *Core) wouldOvertake(to string) bool {
	w, via := c.reign.windowOf(idOf(to)), c.routes.bulkyHop(to, c.now)
	if via != w.via && len(w.sent) > 0 && w.sent[0].index <= c.state.Commit && c.takenLately(to) >= leastWindow {
		return true
	}
	w.via = via
	return false
}

// rewind forgets what was sent or withheld beyond the point from which Raft sends again.
func (c *Core) rewind(to string, m *pb.Message) {
	if w := c.reign.windowOf(m.GetTo()); len(w.sent) > 0 && m.GetIndex() < w.sent[len(w.sent)-1].index {
		w.sent, w.sentBytes = nil, 0
	}
	if waiting := c.withheld[to]; len(waiting) > 0 && m.GetIndex() < lastOf(waiting[len(waiting)-1]) {
		c.withheld[to] = slices.DeleteFunc(waiting, func(old *pb.Message) bool { return m.GetIndex() < lastOf(old) })
	}
}
