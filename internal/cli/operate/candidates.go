package operate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

const promotionPatience = 2 * time.Minute

// Running is a primary that is up.
type Running struct{ Client *httpapi.Client }

// Describe implements Candidate.
func (r Running) Describe(ctx context.Context, request httpapi.PromoteRequest) (self Description, err error) {
	answer, err := r.Client.Status(ctx)
	if err != nil {
		return self, err
	}
	if n := answer.Node; n.Role != status.Primary {
		return self, fmt.Errorf("%s is a %s at position %d, and needs a primary's certificate: "+
			"stop it, and promote it with --config and --dir", n.Name, n.Role, n.Position)
	}
	self.Name, self.Leader = answer.Node.Name, survivorOf(answer).Leader
	self.Promotion, err = askPlan(ctx, r.Client, request)
	return self, err
}

func askPlan(ctx context.Context, voter *httpapi.Client, request httpapi.PromoteRequest) (node.Promotion, error) {
	request.Plan = true
	return httpapi.Operate[node.Promotion](ctx, voter, "/v1/promote", request, nil)
}

// Promote returns once the node serves in its new epoch.
func (r Running) Promote(ctx context.Context, request httpapi.PromoteRequest) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, promotionPatience)
	defer cancel()
	if _, err := httpapi.Operate[node.Promotion](ctx, r.Client, "/v1/promote", request, nil); err != nil {
		return 0, err
	}
	for ticks := time.Tick(pollInterval); ; {
		self, err := r.Client.Node(ctx)
		if err == nil && self.Epoch > *request.AboveEpoch && self.State == status.Ready {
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
func (s Stopped) Describe(ctx context.Context, request httpapi.PromoteRequest) (Description, error) {
	plan, err := s.Node.PlanPromotion(ctx, request)
	return Description{Name: s.Node.Config().Name, Promotion: plan}, err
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
	if err := provision.Install(authority, cfg, s.Path); err != nil {
		return 0, fmt.Errorf("%w; %w", err, promotion.ErrHalfDone)
	}
	return mark.Epoch.Number, nil
}
