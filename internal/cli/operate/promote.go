package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
)

const promotionPatience = 2 * time.Minute

// Candidate is a node that may be promoted.
type Candidate interface {
	// Describe says what the node has, and which voters would lose their place.
	Describe(ctx context.Context) (self Survivor, dropped []string, err error)
	Promote(ctx context.Context, aboveEpoch uint64) error
}

// Promotion says what promoting a node keeps and loses.
type Promotion struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
	// Position is the last that is sure to be kept. A voter also keeps what only its Raft log has so far.
	Position reflog.Position `json:"position"`
	// Lost counts the entries after Position that a survivor has. Nodes that did not answer may have more.
	Lost uint64 `json:"lost"`
	// Ahead names the survivors that have such entries. They stop, until they are wiped.
	Ahead   []string `json:"ahead"`
	Dropped []string `json:"dropped"`
	// Leader names a leader that still works.
	Leader    string     `json:"leader,omitempty"`
	Survivors []Survivor `json:"survivors"`
	Done      bool       `json:"done"`
}

// PlanPromotion changes nothing.
func PlanPromotion(ctx context.Context, candidate Candidate, survivors []Survivor) (Promotion, error) {
	self, dropped, err := candidate.Describe(ctx)
	if err != nil {
		return Promotion{}, err
	}
	plan := Promotion{Name: self.Name, Epoch: self.Epoch + 1, Position: self.Position, Ahead: []string{}, Dropped: dropped, Leader: self.Leader}
	plan.Survivors = slices.DeleteFunc(slices.Clone(survivors), func(s Survivor) bool { return s.Name == self.Name })
	for _, s := range plan.Survivors {
		plan.Epoch, plan.Leader = max(plan.Epoch, s.Epoch+1), cmp.Or(plan.Leader, s.Leader)
		if s.compare(self) > 0 {
			plan.Ahead, plan.Lost = append(plan.Ahead, s.Name), max(plan.Lost, uint64(s.Position-min(s.Position, self.Position)))
		}
	}
	return plan, nil
}

// Unasked returns the first of the survivors that could not be asked.
func (p Promotion) Unasked() (Survivor, bool) {
	for _, s := range p.Survivors {
		if s.Unasked {
			return s, true
		}
	}
	return Survivor{}, false
}

// Objection says why the plan may lose more than it must, or is nil.
func (p Promotion) Objection() error {
	switch {
	case p.Leader != "":
		return fmt.Errorf("the primary group still works, led by %s; stop it first, or use --force", p.Leader)
	case len(p.Ahead) > 0:
		for _, s := range p.Survivors {
			if !s.Lacking && slices.Contains(p.Ahead, s.Name) {
				return fmt.Errorf("%s has more of the log; promote it instead, or use --force", s.Name)
			}
		}
		return fmt.Errorf("%s has more of the log, but not all of its data, and cannot be promoted; "+
			"bring back a node that has it, or use --force to give it up", p.Ahead[0])
	}
	if s, found := p.Unasked(); found {
		return fmt.Errorf("%s may be running, and could not be asked what it has (%s); correct that, or use --force", s.Name, s.Error)
	}
	return nil
}

// Running is a primary that is up.
type Running struct{ Client *httpapi.Client }

// Describe implements Candidate.
func (r Running) Describe(ctx context.Context) (self Survivor, dropped []string, err error) {
	answer, err := r.Client.Status(ctx)
	if err != nil {
		return self, nil, err
	}
	if n := answer.Node; n.Role != status.Primary {
		return self, nil, fmt.Errorf("%s is a %s at position %d, and needs a primary's certificate: stop it, and promote it with --config and --dir", n.Name, n.Role, n.Position)
	}
	voters, err := httpapi.Get[[]primary.Voter](ctx, r.Client, "/v1/voters")
	for _, voter := range voters {
		if voter.Name != answer.Node.Name {
			dropped = append(dropped, voter.Name)
		}
	}
	return survivorOf(answer), dropped, err
}

// Promote returns once the node serves in its new epoch.
func (r Running) Promote(ctx context.Context, aboveEpoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, promotionPatience)
	defer cancel()
	if _, err := httpapi.Operate[httpapi.PromoteRequest](ctx, r.Client, "/v1/promote", httpapi.PromoteRequest{AboveEpoch: &aboveEpoch}, nil); err != nil {
		return err
	}
	for ticks := time.Tick(pollInterval); ; {
		if self, err := r.Client.Node(ctx); err == nil && self.Epoch > aboveEpoch && self.State == status.Ready {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the node took the order, but is not ready in a new epoch; see its log: %w", ctx.Err())
		case <-ticks:
		}
	}
}

// Stopped is a node of any role that is not running.
type Stopped struct {
	Node *node.Node
	// Path is that of its configuration.
	Path string
	// Dir has the authority, which only a follower needs.
	Dir provision.Dir
}

// Describe implements Candidate.
func (s Stopped) Describe(context.Context) (self Survivor, dropped []string, err error) {
	plan, err := s.Node.PlanPromotion(0)
	return Survivor{Name: s.Node.Config().Name, Epoch: plan.Epoch - 1, Position: plan.Head.Position}, plan.Dropped, err
}

// Promote also rewrites a follower's configuration and certificate.
func (s Stopped) Promote(ctx context.Context, aboveEpoch uint64) error {
	cfg, err := config.Read(s.Path)
	if err != nil {
		return err
	}
	if cfg.Role == status.Primary {
		_, err := s.Node.Promote(ctx, aboveEpoch)
		return err
	}
	if s.Dir == "" {
		return errors.New("a follower needs a primary's certificate: name the directory with the cluster's authority in --dir")
	}
	authority, err := s.Dir.Authority()
	if err != nil {
		return err
	}
	if authority.Cluster != s.Node.ClusterID() {
		return fmt.Errorf("%s holds the authority of cluster %s, but the node is of %s", s.Dir, authority.Cluster, s.Node.ClusterID())
	}
	secret, err := authority.GroupSecret()
	if err != nil {
		return err
	}
	if _, err := s.Node.PromoteWith(ctx, aboveEpoch, secret); err != nil {
		return err
	}
	cfg.Role, cfg.Upstreams, cfg.Voters = status.Primary, nil, map[string]string{cfg.Name: cfg.Peer()}
	return provision.Install(authority, cfg, s.Path)
}
