package node

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// stalenessLimit is for how long a node that is cut off goes on answering the cluster's users.
func stalenessLimit(cfg *config.Live) time.Duration {
	return max(cfg.MaxStaleness.Duration, cfg.MaxStalenessCap.Duration)
}

// bounded is the node as SQL and the Dolt remote see it.
type bounded struct {
	repo.Node
	instance *instance
}

var _ interface {
	repo.Attended
	repo.Bounded
	repo.Described
	repo.LockPoster
	repo.Mirroring
	repo.Timely
} = bounded{}

func (b bounded) UsersLimit() time.Duration {
	return b.instance.leeway.bound(stalenessLimit(&b.instance.config.Load().Live))
}

func (b bounded) MaxStaleness() time.Duration {
	return b.instance.leeway.bound(b.instance.config.Load().MaxStaleness.Duration)
}

func (b bounded) CheckUsers() error {
	cfg := b.instance.config.Load()
	limit := b.UsersLimit()
	if b.instance.waiver.heeded.Load() || b.instance.replicator.ProvenWithin(limit) {
		return nil
	}
	return fmt.Errorf("%w: %s has had no proof for over %s, and so cannot know which users were removed",
		repo.ErrStale, cfg.Name, limit)
}

func (b bounded) CheckSource(view repo.View, database string, need repo.Need) (unproven bool, _ error) {
	return b.instance.CheckSource(view, database, need)
}

func (b bounded) PostLock(ctx context.Context, note repo.LockNote) (repo.LockNews, error) {
	return b.instance.replicator.PostLock(ctx, note)
}

func (b bounded) CallRoll(ctx context.Context, order repo.RollOrder) (repo.Roll, error) {
	return b.instance.replicator.CallRoll(ctx, order)
}

func (b bounded) Readers() *repo.Readers { return b.instance.readers }

func (b bounded) Status() status.Node { return b.instance.Status() }
