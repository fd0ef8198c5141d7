package operate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

const surveyPatience = 10 * time.Second

// Survivor is what another node has, as far as it would say.
type Survivor struct {
	// Lacking means that it keeps only some refs, and so cannot be promoted.
	Lacking bool `json:"lacking,omitempty"`
	// Name is the address or path that was asked, if the node did not answer.
	Name     string          `json:"name"`
	Epoch    uint64          `json:"epoch"`
	Position reflog.Position `json:"position"`
	// Whole is the latest position at which the node had all the data that it keeps.
	Whole reflog.Position `json:"whole"`
	// Leader names the leader that the node still reaches.
	Leader string `json:"leader,omitempty"`
	Error  string `json:"error,omitempty"`
	// Unasked means that Error is the fault of the question, such as a wrong password. The node may well be running.
	Unasked bool `json:"unasked,omitempty"`

	peer string
	role status.Role
	// head is the last entry that it shows. A voter's Position also counts the writes that only its Raft log has.
	head reflog.Mark
	// lacks, if it is set, asks whether those writes lead past another entry than a given one.
	lacks func(context.Context, reflog.Mark) bool
}

// Survey asks the nodes in dir, which may be empty, and those at addresses. The most advanced comes first.
func Survey(ctx context.Context, dir provision.Dir, addresses []string, login httpapi.Login) ([]Survivor, error) {
	survivors, targets := []Survivor{}, slices.Clone(addresses)
	for _, address := range addresses {
		survivors = append(survivors, Survivor{Name: address})
	}
	if dir != "" {
		names, err := dir.Names()
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			cfg, _ := config.Read(dir.Config(name)) // asking the node fails in the same way
			survivors = append(survivors, Survivor{Name: name, role: cfg.Role})
			targets = append(targets, dir.Config(name))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	var asking sync.WaitGroup
	for i, target := range targets {
		asking.Go(func() { survivors[i].ask(ctx, target, login) })
	}
	asking.Wait()
	slices.SortStableFunc(survivors, func(a, b Survivor) int { return b.compare(a) })
	return survivors, nil
}

func (s Survivor) compare(other Survivor) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Position, other.Position))
}

func (s *Survivor) ask(ctx context.Context, target string, login httpapi.Login) {
	client, err := Connect(target, login)
	if err != nil {
		s.Error, s.Unasked = err.Error(), true
		return
	}
	defer client.Close()
	answer, err := client.Status(ctx)
	if err != nil {
		s.Error, s.Unasked = err.Error(), !httpapi.Temporary(err)
		return
	}
	*s = survivorOf(answer)
	if s.role == status.Primary && s.Leader == "" {
		if plan, err := askPlan(ctx, client, httpapi.PromoteRequest{}); err == nil {
			s.Position = max(s.Position, plan.Head.Position)
			s.lacks = func(ctx context.Context, entry reflog.Mark) bool { return logLacks(ctx, target, login, entry) }
		}
	}
}

// logLacks is false unless a voter says so, since its writes may be confirmed ones.
func logLacks(ctx context.Context, target string, login httpapi.Login, entry reflog.Mark) bool {
	client, err := Connect(target, login)
	if err != nil {
		return false
	}
	defer client.Close()
	plan, err := askPlan(ctx, client, httpapi.PromoteRequest{Shown: []reflog.Mark{entry}})
	return err == nil && slices.Contains(plan.Foreign, entry)
}

// dropRefuted stops counting the writes of a voter's Raft log if a confirmed entry has taken the place of one of them.
// The voter was then a deposed leader, and none from there on was committed.
func (s *Survivor) dropRefuted(ctx context.Context, confirmed reflog.Mark) {
	among := s.Epoch == confirmed.Epoch.Number && s.head.Position < confirmed.Position && confirmed.Position < s.Position
	if among && s.lacks != nil && s.lacks(ctx, confirmed) {
		s.Position = s.head.Position
	}
}

func survivorOf(answer httpapi.Status) Survivor {
	n := answer.Node
	s := Survivor{
		Name: n.Name, Epoch: n.Epoch, Position: n.Position, Whole: n.Whole, Lacking: n.Partial,
		peer: n.Peer, role: n.Role, head: answer.Head,
	}
	if answer.Cluster == nil {
		return s
	}
	// Only the leader's own word counts. Other voters may lag, or be cut off from it.
	isBroken := func(f httpapi.Finding) bool {
		return f.Node == answer.Cluster.Leader && (f.Kind == status.Contradicted || f.Kind == status.NoQuorum)
	}
	if !slices.ContainsFunc(answer.Findings, isBroken) {
		s.Leader = answer.Cluster.Leader
	}
	return s
}
