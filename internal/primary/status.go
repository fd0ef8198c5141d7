package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// A voter passes a read barrier every checkInterval, and counts as caught up for currentFor after one began.
	checkInterval = 500 * time.Millisecond
	currentFor    = 3 * time.Second
)

// trouble names a part of the voter that can fail and recover.
type trouble string

const (
	troubleLog     trouble = "log"
	troubleTidy    trouble = "tidy"
	troubleApply   trouble = "apply"
	troubleRoom    trouble = "room"
	troubleHistory trouble = "history"
	troubleLink    trouble = "link to "
)

func (g *Group) setTrouble(part trouble, kind status.ProblemKind, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		delete(g.troubles, part)
	} else {
		g.troubles[part] = status.Problem{Kind: kind, Detail: err.Error()}
	}
}

// failed records how an attempt went, and reports whether it must be repeated. A damaged store ends the group.
func (g *Group) failed(part trouble, kind status.ProblemKind, err error) bool {
	if errors.Is(err, store.ErrCorrupt) {
		g.end(err)
	}
	if g.setTrouble(part, kind, err); err != nil {
		g.complain("the voter is held up, and will keep trying", err)
	}
	return err != nil
}

func (g *Group) complain(message string, err error) {
	if g.life.Err() == nil {
		g.complaints.Do(func() { g.opts.Logger.Warn(message, "error", err) })
	}
}

// refusal says why this voter answers nothing until an operator acts, or is nil. The caller holds mu.
func (g *Group) refusal() error {
	if halted := cmp.Or(g.machine.state.Load().halted, g.halted); halted != "" {
		return errors.New(halted)
	}
	return nil
}

// current reports whether this voter has caught up lately and is in touch with a leader. The caller holds mu.
func (g *Group) current() bool {
	return g.core.Status().Leader != "" && time.Since(g.provenAt) < currentFor && g.refusal() == nil && g.life.Err() == nil
}

// whyNotCurrent is called with mu held.
func (g *Group) whyNotCurrent() string {
	s := g.core.Status()
	_, member := s.Find(g.name)
	switch {
	case s.Copying:
		return g.name + " is copying the state of another voter"
	case !member && slices.Contains(s.Former, g.name):
		return g.name + " was removed from the primary group"
	case s.Doubting && s.Blank:
		return g.name + " has no Raft log, and waits for a leader that the other voters have elected. A new voter must be " +
			"added to the group. If most voters have lost their data, promote the most advanced node"
	case s.Doubting:
		return fmt.Sprintf("%s has restarted and cannot know that its disk is current, so it waits for a leader or for %s. "+
			"If those are gone for good, promote the most advanced node", g.name, strings.Join(s.Unheard, " and "))
	case s.Leader == "":
		return g.name + " is not in touch with a majority of the voters"
	case s.Leader == g.name:
		return g.name + " leads, but no majority of the voters is keeping up"
	}
	return fmt.Sprintf("%s has not caught up with the leader, %s", g.name, s.Leader)
}

// refresh brings the term and the route into line with the core. The caller holds mu.
func (g *Group) refresh() {
	s := g.core.Status()
	if s.Leader != g.name {
		g.term = nil
	} else if g.term == nil || g.term.number != s.Term {
		g.opts.Logger.Info("leading the primary group", "term", s.Term)
		g.term = &term{number: s.Term, began: time.Now(), tracker: roster.NewTracker(time.Since(g.opened)), voters: map[string]voterStatus{}}
		g.term.tracker.Inherit(g.bulletin.Absences, g.bulletin.at.Sub(g.opened))
	}
	g.expireRounds()
	old, route := g.route, protocol.Route{Writers: g.settings.Writers, Rules: g.machine.state.Load().roster.Rules}
	if g.current() {
		route.Path, route.Staging = []string{g.name}, g.stagings
	}
	if time.Since(g.bulletin.at) < protocol.Silence {
		route.Claims = g.bulletin.Claims
	}
	route.Feeders = g.bulletin.Feeders
	sameStaging := func(a, b bundle.Notice) bool { return a.ID == b.ID }
	if len(route.Path) != len(old.Path) || route.Writers != old.Writers || route.Rules.Newer(old.Rules) || old.Rules.Newer(route.Rules) ||
		!route.Claims.Equal(old.Claims) || !slices.Equal(route.Feeders, old.Feeders) ||
		!slices.EqualFunc(route.Staging, old.Staging, sameStaging) {
		close(g.rerouted)
		g.route, g.rerouted = route, make(chan struct{})
	}
}

// Route returns what flows down to followers, and a channel that is closed when that changes.
func (g *Group) Route() (protocol.Route, <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.route, g.rerouted
}

// keepCurrent finds out whether this voter is caught up, and swaps news with the leader.
func (g *Group) keepCurrent(ctx context.Context) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, checkInterval)
		_ = g.barrier(attempt) // a late success counts too
		g.tell(g.refresh)
		var news bulletin
		err := g.leading(func(t *term, r *roster.Roster, now time.Duration) {
			news = bulletin{
				Claims: t.tracker.Claims(now), Feeders: g.feeders(t, now), Absences: t.tracker.Absences(r, now), at: time.Now(),
			}
			g.bulletin = news
			duplicates := t.tracker.Duplicates(now)
			for _, name := range duplicates {
				if !slices.Contains(t.duplicates, name) {
					g.opts.Logger.Warn("refused a second process with the same identity", "name", name)
				}
			}
			t.duplicates = duplicates
		})
		if leader := g.consensusStatus().Leader; err != nil && leader != "" && leader != g.name {
			postValue(g, leader, kindStatus, g.Status())
		} else if err == nil {
			for _, name := range g.otherMembers() {
				postValue(g, name, kindBulletin, news)
			}
		}
		<-attempt.Done()
		cancel()
	}
}

// noteVoter is called with mu held.
func (g *Group) noteVoter(name string, node status.Node) {
	if g.refresh(); g.term != nil {
		g.term.voters[name] = voterStatus{Node: node, at: time.Now()}
	}
}

// Status is the node's account of itself.
func (g *Group) Status() status.Node {
	node := g.ownStatus()
	if g.opts.Describe != nil {
		g.opts.Describe(&node)
	}
	return node
}

func (g *Group) ownStatus() status.Node {
	head, stats := g.store.Head(), g.store.Stats()
	node := status.Node{
		Self: g.opts.Self, State: status.Ready, Epoch: head.Epoch.Number, Position: head.Position, Whole: head.Position,
		Durable: g.store.Durable().Position, Oldest: g.store.Oldest(), Floor: g.machine.state.Load().roster.Rules.Floor,
		Staleness: -1, Refs: stats.Refs, DiskBytes: stats.DiskBytes, BytesReceived: g.transfer.Received(),
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.provenAt.IsZero() {
		node.Staleness = time.Since(g.provenAt)
	}
	s := g.core.Status()
	if err := g.refusal(); err != nil {
		node.State, node.Problems = status.Stopped, []status.Problem{{Kind: status.Contradicted, Detail: err.Error()}}
	} else if !g.current() {
		node.State, node.Problems = status.Stale, []status.Problem{{Kind: status.NoQuorum, Detail: g.whyNotCurrent()}}
		if s.Copying {
			node.State, node.Problems = status.Copying, nil
		} else if s.Doubting {
			node.State = status.Joining
		}
	} else if g.lacksHistory() {
		node.State = status.Copying
	}
	if s.Copying || g.lacksHistory() {
		node.Whole = 0
	}
	for _, part := range slices.Sorted(maps.Keys(g.troubles)) {
		name, isLink := strings.CutPrefix(string(part), string(troubleLink))
		if _, member := s.Find(name); !isLink || member || s.Doubting {
			problem := g.troubles[part]
			if isLink {
				problem.About = name
			}
			node.Problems = append(node.Problems, problem)
		}
	}
	if err := cmp.Or(stats.Damage, stats.Failure); err != nil {
		node.Problems = append(node.Problems, status.Problem{Kind: status.Disk, Detail: err.Error()})
	}
	return node
}

// Cluster returns the leader's picture of the cluster.
func (g *Group) Cluster(ctx context.Context) (status.Cluster, error) {
	return clusterCall.ask(ctx, g, struct{}{})
}

func (g *Group) describe(context.Context, struct{}) (status.Cluster, error) {
	self := g.Status()
	cluster := status.Cluster{ID: g.opts.Credentials.Cluster, Epoch: self.Epoch, Position: self.Position, Floor: self.Floor, Leader: g.name}
	err := g.leading(func(t *term, r *roster.Roster, now time.Duration) {
		t.voters[g.name] = voterStatus{Node: self, at: time.Now()}
		followers, problems := t.tracker.Describe(r, g.settings.limits(), now)
		cluster.Nodes, cluster.Problems, cluster.FloorHeldBy = append(g.describeVoters(t), followers...), problems, r.HeldBy
		cluster.UnixMilli, cluster.Transfers, cluster.Lost = time.Now().UnixMilli(), g.describeTransfers(t, now), t.tracker.Lost()
		if err := g.refusal(); err != nil {
			cluster.Problems = append(cluster.Problems, status.Problem{Kind: status.Contradicted, Detail: err.Error()})
		}
		for _, node := range cluster.Nodes {
			if node.Suffrage != "" && (node.Age >= protocol.Silence || node.Age < 0 && time.Since(t.began) >= protocol.Silence) {
				cluster.Problems = append(cluster.Problems, status.Problem{Kind: status.Silent, About: node.Name, Detail: fmt.Sprintf(
					"the %s %s is not in touch with the leader; if it is gone for good, replace it", node.Suffrage, node.Name)})
			}
		}
	})
	return cluster, err
}

// describeTransfers is called with mu held.
func (g *Group) describeTransfers(t *term, now time.Duration) (transfers []status.Transfer) {
	for _, notice := range g.stagings {
		var transfer status.Transfer
		for _, ref := range notice.Refs {
			transfer.Refs = append(transfer.Refs, ref.String())
		}
		transfer.Have, transfer.Live = t.tracker.Staged(notice.ID, now)
		transfers = append(transfers, transfer)
	}
	return transfers
}

func (g *Group) describeVoters(t *term) (voters []status.Member) {
	for _, m := range g.core.Status().Members {
		voter := status.Member{Node: status.Node{State: status.Joining, Staleness: -1}, Age: -1, Suffrage: "voter"}
		voter.Peer = m.Address
		if heard, ok := t.voters[m.Name]; ok {
			voter.Node, voter.Age = heard.Node, time.Since(heard.at)
		}
		if voter.Name, voter.Role = m.Name, status.Primary; m.Learner {
			voter.Suffrage = "learner"
		} else if m.Name == g.name {
			voter.Suffrage = "leader"
		}
		voters = append(voters, voter)
	}
	slices.SortFunc(voters, func(a, b status.Member) int { return cmp.Compare(a.Name, b.Name) })
	return voters
}
