package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// Cluster returns the leader's picture of the cluster.
func (g *Group) Cluster(ctx context.Context) (status.Cluster, error) {
	return g.calls.cluster.ask(ctx, struct{}{})
}

// confirmPatience is short, because the picture is wanted most when the voters are in trouble.
const confirmPatience = 700 * time.Millisecond

func (l *leadership) describe(ctx context.Context, _ struct{}) (status.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	unconfirmed := l.seat.checkCurrent(ctx) != nil
	cluster, err := l.picture()
	cluster.Unconfirmed, cluster.LagHistory = unconfirmed, l.lags.history.Points()
	return cluster, err
}

func (l *leadership) picture() (status.Cluster, error) {
	self := l.ownStatus()
	cluster := status.Cluster{
		ID: l.opts.Credentials.Cluster, Epoch: self.Epoch, Position: self.Position, Floor: self.Floor, Leader: l.name,
		Holes: l.store.Head().Holes(), Setbacks: l.store.Head().Setbacks,
	}
	err := l.leading(func(t *term) {
		t.voters[l.name] = voterStatus{Node: self, at: time.Now()}
		voters := l.census(t)
		followers, problems := t.tracker.Describe(t.roster, l.limits(voters), t.now)
		cluster.Nodes, cluster.Problems = append(t.describeVoters(), followers...), append(problems, l.retentionProblems(voters)...)
		cluster.FloorHeldBy, cluster.Lost = t.roster.HeldBy, t.tracker.Lost()
		cluster.Lingering = t.tracker.Lingering(t.roster, t.now)
		cluster.Strangers = l.mayHaveUnknownReplicas(t, self)
		cluster.UnixMilli, cluster.Transfers = l.logTime(l.name).Time.UnixMilli(), l.describeTransfers(t)
		if err := l.seat.refusal(); err != nil {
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
	if err == nil {
		l.lags.complete(&cluster, l.store)
	}
	return cluster, err
}

func (l *leadership) describeTransfers(t *term) (transfers []status.Transfer) {
	_, announced := l.routing.news()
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
		voter := status.Member{Node: status.Node{State: status.Unheard, Staleness: -1}, Age: -1, Suffrage: "voter"}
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
