package node

import (
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

// stalenessLimit is the most staleness at which the node answers any read.
func (i *instance) stalenessLimit() time.Duration {
	cfg := i.config.Load()
	if cfg.ServeWithoutProof && cfg.Role != status.Primary {
		return repo.AnyAge
	}
	return cfg.StalenessCap()
}

// checkStaleness fails once the node is past its limit, and so cannot know who may still read.
func (i *instance) checkStaleness() error {
	if limit := i.stalenessLimit(); limit != repo.AnyAge && !i.replicator.ProvenWithin(limit) {
		return fmt.Errorf("%w: %s has had no proof for over %s, so an open transaction cannot go on until it has one",
			repo.ErrStale, i.config.Load().Name, limit)
	}
	return nil
}
