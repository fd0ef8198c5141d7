package primary

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Status is the node's account of itself.
func (g *Group) Status() status.Node {
	head, stats := g.store.Head(), g.store.Stats()
	node := status.Node{
		Self: g.opts.Self, State: status.Ready, Epoch: head.Epoch.Number, Position: head.Position, Whole: head.Position,
		Durable: g.store.Durable().Position, Oldest: g.store.Oldest(), Floor: g.seat.roster().Rules.Floor,
		Staleness: -1, Refs: stats.Refs, DiskBytes: stats.DiskBytes, BytesReceived: g.transfer.Received(),
		OwnDelay: g.ownDelay.Delay(),
	}
	node.Retention, node.SeeksHistory = new(g.settings.Load().Retention()), g.history.seeksHistory()
	node.FillsHistory = node.SeeksHistory && !g.history.beganComplete.Load()
	s, refusal, lacksHistory := g.seat.standing(), g.seat.refusal(), g.history.lacksHistory()
	if !s.provenAt.IsZero() {
		node.Staleness = time.Since(s.provenAt)
	}
	if s.Copying || lacksHistory {
		node.Whole = 0
	}
	switch {
	case refusal != nil:
		node.State = status.Stopped
		node.Problems = []status.Problem{{Kind: status.Contradicted, Detail: refusal.Error()}}
	case s.current && s.waiting != nil:
		node.State, node.Problems = status.Joining, []status.Problem{{Kind: Unvouched, Detail: *s.waiting}}
	case s.current && lacksHistory, !s.current && s.Copying:
		node.State = status.Copying
	case !s.current:
		node.State, node.Problems = status.Stale, []status.Problem{{Kind: status.NoQuorum, Detail: s.whyNotCurrent()}}
		if s.Leader != "" && s.Leader != g.name && !s.Doubting {
			node.Problems[0].Kind = status.Behind
		}
		if s.Doubting {
			node.State = status.Joining
		}
	}
	node.Problems = append(append(node.Problems, g.seat.troubles.list()...), g.linkProblems(s)...)
	if stats.Damage != nil && s.isOnlyVoter() {
		stats.Damage = fmt.Errorf("%w; this is the only primary, so promote a follower, or restore a backup", stats.Damage)
	}
	if err := cmp.Or(stats.Damage, stats.Failure); err != nil {
		node.Problems = append(node.Problems, status.Problem{Kind: status.Disk, Detail: err.Error()})
	}
	if g.opts.Describe != nil {
		g.opts.Describe(&node)
	}
	return node
}

// linkProblems names the members that cannot be reached. A voter that doubts its disk needs the configured ones too.
func (g *Group) linkProblems(s standing) (problems []status.Problem) {
	names := s.others()
	if s.Doubting {
		names = slices.Concat(names, s.Unheard, namesOf(g.settings.Load().Peers))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if err := g.links.failure(name); err != nil {
			detail := fmt.Sprintf("%s cannot reach %s: %v", g.name, name, err)
			problems = append(problems, status.Problem{Kind: status.Unreachable, About: name, Detail: detail})
		}
	}
	return problems
}
