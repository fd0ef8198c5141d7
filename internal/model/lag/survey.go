package lag

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// stuckAfter is the wait from which the entries that a node has measured no longer describe it.
const stuckAfter = time.Second

// Survey completes the nodes' own measurements. A node cannot measure an entry that it lacks, so one that is stuck or silent
// would look best of all.
type Survey struct {
	// Silence is the age from which a report no longer says where a node is.
	Silence time.Duration
	// TimeAfter gives the time of the entry that follows a position, or a later one, or zero.
	TimeAfter func(reflog.Position) time.Time
}

// Complete sets the Lag of a picture, and the Lag and Hop of its members. It changes nothing that they point to.
func (s Survey) Complete(c *status.Cluster) {
	w := ways{Survey: s, leader: c.Leader, members: make(map[string]*status.Member, len(c.Nodes))}
	for i := range c.Nodes {
		m := &c.Nodes[i]
		m.Lag, w.members[m.Name] = s.lagOf(m, c), m
	}
	for i := range c.Nodes {
		c.Nodes[i].Hop = w.hopTo(&c.Nodes[i])
	}
	if c.Lag = sumUp(c); c.Lag != nil && c.Lag.Node != "" {
		c.Lag.Cause, c.Lag.Via = w.blame(w.members[c.Lag.Node])
	}
}

func (s Survey) lagOf(m *status.Member, c *status.Cluster) *status.Lag {
	if m.Age < 0 || m.Epoch != c.Epoch {
		return nil
	}
	// The time is the node's own word, since its report may have waited at each relay.
	own, lackedAt := m.Lag, time.UnixMilli(c.UnixMilli)
	switch {
	case m.Age >= s.Silence: // it is taken to be where it last was
		own = &status.Lag{}
	case own == nil:
		lackedAt = lackedAt.Add(-s.Silence)
	default:
		lackedAt = time.UnixMicro(own.UnixMicro)
	}
	if m.Position >= c.Position {
		return own
	}
	lacked, dated := *cmp.Or(own, &status.Lag{}), s.TimeAfter(m.Position)
	if dated.IsZero() && lacked.IsIdle() {
		return nil
	}
	if waited := lackedAt.Sub(dated); !dated.IsZero() && waited > lacked.Worst {
		lacked.Worst, lacked.AtLeast = waited, true
		if lacked.Entries == 0 || waited >= stuckAfter {
			lacked.Mean = waited
		}
		return &lacked
	}
	return own
}

// isStarting is true of a node that has yet to answer a read. The age of the log that it fetches is nobody's lag.
func isStarting(m *status.Member) bool {
	serves := m.State == status.Ready || m.State == status.Unproven
	return !serves && m.State != status.Unheard && (m.Position == 0 || m.Staleness < 0)
}

// sumUp is nil if no node's lag is known.
func sumUp(c *status.Cluster) *status.ClusterLag {
	isFollower := func(m status.Member) bool { return m.Role != status.Primary }
	hasFollowers := slices.ContainsFunc(c.Nodes, isFollower)
	sum := &status.ClusterLag{UnixMilli: c.UnixMilli}
	var means []time.Duration
	var someKnown, someUnknown bool
	for i := range c.Nodes {
		m := &c.Nodes[i]
		if isFollower(*m) != hasFollowers || isStarting(m) {
			continue
		}
		someKnown, someUnknown = someKnown || m.Lag != nil, someUnknown || m.Lag == nil
		if m.Lag == nil || m.Lag.IsIdle() {
			continue
		}
		if means = append(means, m.Lag.Mean); sum.Node == "" || m.Lag.Worst > sum.Worst {
			sum.Node, sum.Worst, sum.AtLeast = m.Name, m.Lag.Worst, m.Lag.AtLeast
		}
	}
	if !someKnown || someUnknown && len(means) == 0 {
		return nil
	}
	if slices.Sort(means); len(means) > 0 {
		sum.Median = means[len(means)/2]
	}
	sum.AtLeast = sum.AtLeast || someUnknown
	return sum
}
