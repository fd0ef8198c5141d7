package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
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
	// Describe says what the node has, once it has fetched what it lacks from the peer addresses of the survivors.
	Describe(ctx context.Context, survivors []string) (Description, error)
	// Promote returns the number of the new epoch.
	Promote(ctx context.Context, request httpapi.PromoteRequest) (epoch uint64, err error)
}

// Description is what a Candidate says of itself.
type Description struct {
	Survivor
	// Dropped names the voters that would lose their place.
	Dropped []string
	Lost    []primary.LostRef
	Mirrors map[string]string
}

// Promotion says what promoting a node keeps and loses.
type Promotion struct {
	Name string `json:"name"`
	// Epoch is the number of the new epoch. Until Done it is the lowest that this can be.
	Epoch uint64 `json:"epoch"`
	// Position is the last that is sure to be kept. A voter also keeps the later writes of its Raft log.
	Position reflog.Position `json:"position"`
	// Lost counts the entries after Position that a survivor has. Nodes that did not answer may have more.
	Lost uint64 `json:"lost"`
	// Ahead names the survivors that have such entries. They stop, until their data is moved aside.
	Ahead   []string `json:"ahead"`
	Dropped []string `json:"dropped"`
	// LostRefs are moved back or deleted, because no node that answered could give their commits.
	LostRefs []primary.LostRef `json:"lost_refs"`
	// Mirrors maps databases to the sources that the node must now reach. A primary that runs lists none.
	Mirrors map[string]string `json:"mirrors,omitempty"`
	// Leader names a leader that still works.
	Leader    string     `json:"leader,omitempty"`
	Survivors []Survivor `json:"survivors"`
	Done      bool       `json:"done"`
}

// PlanPromotion changes nothing that any node shows.
func PlanPromotion(ctx context.Context, candidate Candidate, survivors []Survivor) (Promotion, error) {
	self, err := candidate.Describe(ctx, sourcesAmong(survivors))
	if err != nil {
		return Promotion{}, err
	}
	plan := Promotion{
		Name: self.Name, Epoch: self.Epoch + 1, Position: self.Position, Leader: self.Leader,
		Ahead: []string{}, Dropped: self.Dropped, LostRefs: append([]primary.LostRef{}, self.Lost...),
		Mirrors: self.Mirrors,
	}
	plan.Survivors = slices.DeleteFunc(slices.Clone(survivors), func(s Survivor) bool { return s.Name == self.Name })
	for _, s := range plan.Survivors {
		plan.Epoch, plan.Leader = max(plan.Epoch, s.Epoch+1), cmp.Or(plan.Leader, s.Leader)
		if s.compare(self.Survivor) > 0 {
			plan.Ahead = append(plan.Ahead, s.Name)
			plan.Lost = max(plan.Lost, s.entriesBeyond(self.Survivor))
		}
	}
	return plan, nil
}

// entriesBeyond is at least how many entries s has that a node which is behind it lacks.
func (s Survivor) entriesBeyond(behind Survivor) uint64 {
	after := behind.Position
	if start := reflog.Position(s.Epoch); after < start && start <= s.Position { // a hole lies between the two
		after = start - 1
	}
	return uint64(s.Position - min(s.Position, after))
}

// sourcesAmong lists the peer addresses of the survivors that answered, those that hold the most first.
func sourcesAmong(survivors []Survivor) (addresses []string) {
	byHolding := func(a, b Survivor) int { return cmp.Compare(b.Whole, a.Whole) }
	for _, s := range slices.SortedStableFunc(slices.Values(survivors), byHolding) {
		if s.peer != "" {
			addresses = append(addresses, s.peer)
		}
	}
	return addresses
}

// Request is the order that carries the plan out.
func (p Promotion) Request() httpapi.PromoteRequest {
	return httpapi.PromoteRequest{AboveEpoch: new(p.Epoch - 1), Survivors: sourcesAmong(p.Survivors)}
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

// Objection says why the plan may lose more data than another would. It is nil if there is no such reason.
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
		return fmt.Errorf("%s has more of the log, but keeps only some refs, and cannot be promoted; "+
			"bring back a node that has it, or use --force to give it up", p.Ahead[0])
	}
	for _, lost := range p.LostRefs {
		if lost.Since == 0 {
			return fmt.Errorf("%s had not finished copying %s/%s, which would be deleted; "+
				"promote another node, or use --force", p.Name, lost.Database, lost.Ref)
		}
		for _, s := range p.Survivors {
			if !s.Lacking && s.Whole >= p.Position {
				return fmt.Errorf("%s has the commit of %s/%s, but could not give it; "+
					"promote it instead, or use --force", s.Name, lost.Database, lost.Ref)
			}
		}
	}
	if s, found := p.Unasked(); found {
		return fmt.Errorf("%s may be running, and could not be asked what it has (%s); correct that, or use --force",
			s.Name, s.Error)
	}
	return nil
}

// Running is a primary that is up.
type Running struct{ Client *httpapi.Client }

// Describe implements Candidate.
func (r Running) Describe(ctx context.Context, _ []string) (self Description, err error) {
	answer, err := r.Client.Status(ctx)
	if err != nil {
		return self, err
	}
	if n := answer.Node; n.Role != status.Primary {
		return self, fmt.Errorf("%s is a %s at position %d, and needs a primary's certificate: "+
			"stop it, and promote it with --config and --dir", n.Name, n.Role, n.Position)
	}
	voters, err := httpapi.Get[[]primary.Voter](ctx, r.Client, "/v1/voters")
	for _, voter := range voters {
		if voter.Name != answer.Node.Name {
			self.Dropped = append(self.Dropped, voter.Name)
		}
	}
	self.Survivor = survivorOf(answer)
	return self, err
}

// Promote returns once the node serves in its new epoch.
func (r Running) Promote(ctx context.Context, request httpapi.PromoteRequest) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, promotionPatience)
	defer cancel()
	if _, err := httpapi.Operate[httpapi.PromoteRequest](ctx, r.Client, "/v1/promote", request, nil); err != nil {
		return 0, err
	}
	above := *request.AboveEpoch
	for ticks := time.Tick(pollInterval); ; {
		if self, err := r.Client.Node(ctx); err == nil && self.Epoch > above && self.State == status.Ready {
			return self.Epoch, nil
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("the node took the order, but is not ready in a new epoch; see its log: %w", ctx.Err())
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
func (s Stopped) Describe(ctx context.Context, survivors []string) (Description, error) {
	plan, err := s.Node.PlanPromotion(ctx, survivors)
	self := Survivor{Name: s.Node.Config().Name, Epoch: plan.Head.Epoch.Number, Position: plan.Head.Position}
	return Description{
		Survivor: self, Dropped: plan.Dropped, Lost: plan.Lost, Mirrors: mirror.Followed(plan.Mirrors),
	}, err
}

// Promote also rewrites a follower's configuration and certificate.
func (s Stopped) Promote(ctx context.Context, request httpapi.PromoteRequest) (uint64, error) {
	cfg, err := config.Read(s.Path)
	if err != nil {
		return 0, err
	}
	if cfg.Role == status.Primary {
		mark, err := s.Node.Promote(ctx, request)
		return mark.Epoch.Number, err
	}
	if s.Dir == "" {
		return 0, errors.New("a follower needs a primary's certificate: name the directory with the cluster's " +
			"authority in --dir")
	}
	authority, err := s.Dir.Authority()
	if err != nil {
		return 0, err
	}
	if authority.Cluster != s.Node.ClusterID() {
		return 0, fmt.Errorf("%s holds the authority of cluster %s, but the node is of %s",
			s.Dir, authority.Cluster, s.Node.ClusterID())
	}
	secret, err := authority.GroupSecret()
	if err != nil {
		return 0, err
	}
	mark, err := s.Node.PromoteWith(ctx, request, secret)
	if err != nil {
		return 0, err
	}
	cfg.Role, cfg.Upstreams, cfg.Voters = status.Primary, nil, map[string]string{cfg.Name: cfg.Peer()}
	return mark.Epoch.Number, provision.Install(authority, cfg, s.Path)
}
