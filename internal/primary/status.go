package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// trouble names a part of the voter that can fail and recover.
type trouble string

const (
	troubleClock   trouble = "clock"
	troubleLog     trouble = "log"
	troubleTidy    trouble = "tidy"
	troubleApply   trouble = "apply"
	troubleRoom    trouble = "room"
	troubleHistory trouble = "history"
	troubleFiles   trouble = "files"
)

// troubles has the parts that are failing now. No other lock is taken under its own.
type troubles struct {
	mu      sync.Mutex
	byPart  map[trouble]status.Problem
	logging rate.Sometimes
}

// set ends a trouble if err is nil.
func (ts *troubles) set(part trouble, kind status.ProblemKind, err error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if err == nil {
		delete(ts.byPart, part)
	} else {
		ts.byPart[part] = status.Problem{Kind: kind, Detail: err.Error()}
	}
}

func (ts *troubles) of(part trouble) (_ status.Problem, found bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	problem, found := ts.byPart[part]
	return problem, found
}

func (ts *troubles) list() (problems []status.Problem) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, part := range slices.Sorted(maps.Keys(ts.byPart)) {
		problems = append(problems, ts.byPart[part])
	}
	return problems
}

// failed records how an attempt went, and reports whether it must be repeated. A damaged store ends the group, so
// that the voter copies afresh. It goes on trying while it has no leader, since only it may have its data.
func (g *Group) failed(part trouble, kind status.ProblemKind, err error) bool {
	if errors.Is(err, store.ErrCorrupt) && g.standing().Leader != "" {
		g.end(err)
	}
	g.troubles.set(part, kind, err)
	if err != nil {
		g.complain("the voter is held up, and will keep trying", err)
	}
	return err != nil
}

// retryOnDisk repeats a write until it succeeds, and reports whether that came before ctx ended.
func (g *Group) retryOnDisk(ctx context.Context, part trouble, write func() error) bool {
	for g.failed(part, status.Disk, write()) {
		if !parallel.Sleep(ctx, retryInterval) {
			return false
		}
	}
	return true
}

func (g *Group) complain(message string, err error) {
	if g.life.Err() == nil {
		g.troubles.logging.Do(func() { g.opts.Logger.Warn(message, "error", err) })
	}
}

// Status is the node's account of itself.
func (g *Group) Status() status.Node {
	head, stats := g.store.Head(), g.store.Stats()
	node := status.Node{
		Self: g.opts.Self, State: status.Ready, Epoch: head.Epoch.Number, Position: head.Position, Whole: head.Position,
		Durable: g.store.Durable().Position, Oldest: g.store.Oldest(), Floor: g.roster().Rules.Floor,
		Staleness: -1, Refs: stats.Refs, DiskBytes: stats.DiskBytes, BytesReceived: g.transfer.Received(),
	}
	node.Retention = new(g.settings.Load().Retention())
	s, refusal, lacksHistory := g.standing(), g.refusal(), g.lacksHistory()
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
	node.Problems = append(append(node.Problems, g.troubles.list()...), g.linkProblems(s)...)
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

// Cluster returns the leader's picture of the cluster.
func (g *Group) Cluster(ctx context.Context) (status.Cluster, error) {
	return clusterCall.ask(ctx, g, struct{}{})
}

// confirmPatience is short, because the picture is wanted most when the voters are in trouble.
const confirmPatience = 700 * time.Millisecond

func (g *Group) describe(ctx context.Context, _ struct{}) (status.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	unconfirmed := g.checkCurrent(ctx) != nil
	self := g.Status()
	cluster := status.Cluster{
		ID: g.opts.Credentials.Cluster, Epoch: self.Epoch, Position: self.Position, Floor: self.Floor, Leader: g.name,
		Holes: g.store.Head().Holes(), Setbacks: g.store.Head().Setbacks, Unconfirmed: unconfirmed,
	}
	err := g.leading(func(t *term) {
		t.voters[g.name] = voterStatus{Node: self, at: time.Now()}
		voters := g.census(t)
		followers, problems := t.tracker.Describe(t.roster, g.limits(voters), t.now)
		cluster.Nodes, cluster.Problems = append(t.describeVoters(), followers...), append(problems, g.retentionProblems(voters)...)
		cluster.FloorHeldBy, cluster.Lost = t.roster.HeldBy, t.tracker.Lost()
		cluster.Lingering = t.tracker.Lingering(t.roster, t.now)
		if g.mayHaveUnknownReplicas(t, self) {
			cluster.Lingering = append(cluster.Lingering, "any replica that joined before the promotion")
		}
		cluster.UnixMilli, cluster.Transfers = time.Now().UnixMilli(), g.describeTransfers(t)
		if err := g.refusal(); err != nil {
			cluster.Problems = append(cluster.Problems, status.Problem{Kind: status.Contradicted, Detail: err.Error()})
		}
		for _, node := range cluster.Nodes {
			silent := node.Age >= protocol.Silence || node.Age < 0 && time.Since(t.began) >= protocol.Silence
			if node.Suffrage != "" && silent {
				detail := fmt.Sprintf("the %s %s is not in touch with the leader; if it is gone for good, replace it",
					node.Suffrage, node.Name)
				problem := status.Problem{Kind: status.Silent, About: node.Name, Detail: detail}
				cluster.Problems = append(cluster.Problems, problem)
			}
		}
	})
	return cluster, err
}

// mayHaveUnknownReplicas reports whether one that came by a token could still answer on a proof of the lost primaries. A
// promoted follower has no record of those. The epoch's number is the time of its promotion, which also came before
// this term.
func (g *Group) mayHaveUnknownReplicas(t *term, self status.Node) bool {
	sincePromotion := max(time.Since(time.UnixMicro(int64(self.Epoch))), time.Since(t.began))
	return g.Decided().AdmitsReplicas() && sincePromotion < self.StalenessLimit
}

func (g *Group) describeTransfers(t *term) (transfers []status.Transfer) {
	_, announced := g.routing.news()
	for _, notice := range announced {
		var transfer status.Transfer
		for _, ref := range notice.Refs {
			transfer.Refs = append(transfer.Refs, ref.String())
		}
		transfer.Have, transfer.Live = t.tracker.Prefetched(notice.ID, t.now)
		transfers = append(transfers, transfer)
	}
	return transfers
}

func (t *term) describeVoters() (voters []status.Member) {
	for _, m := range t.Members {
		voter := status.Member{Node: status.Node{State: status.Joining, Staleness: -1}, Age: -1, Suffrage: "voter"}
		voter.Peer = m.Address
		if heard, ok := t.voters[m.Name]; ok {
			voter.Node, voter.Age = heard.Node, time.Since(heard.at)
		}
		voter.Name, voter.Role = m.Name, status.Primary
		if m.Learner {
			voter.Suffrage = "learner"
		} else if m.Name == t.name {
			voter.Suffrage = "leader"
		}
		voters = append(voters, voter)
	}
	slices.SortFunc(voters, func(a, b status.Member) int { return cmp.Compare(a.Name, b.Name) })
	return voters
}
