package node

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// leastMirrorLag is tolerated even under a lower max_staleness, since a quiet source is polled only once a second.
	leastMirrorLag = 3 * time.Second
	// decisionInterval is how much later than its bound a mirror may become stale.
	decisionInterval = leastMirrorLag / 30
)

// keepDecisions puts in the log what only this voter can see: sources that are gone, and admins that left its file.
func (i *instance) keepDecisions(ctx context.Context) {
	pausedSince := map[string]time.Time{}
	for parallel.Sleep(ctx, decisionInterval) {
		if err := errors.Join(i.markStaleMirrors(ctx, pausedSince), i.endOrphanedTokens(ctx)); err != nil {
			i.logger.Debug("cannot record a decision yet", "error", err)
		}
	}
}

func (i *instance) mirrorBound() time.Duration {
	return max(i.Config().MaxStaleness.Duration, leastMirrorLag)
}

// markStaleMirrors spares a mirror that is behind because it is busy copying. A new leader leaves a mirror stale until
// it has reached the source itself.
func (i *instance) markStaleMirrors(ctx context.Context, pausedSince map[string]time.Time) (err error) {
	if !i.group.Leading() {
		clear(pausedSince)
		return nil
	}
	bound := i.mirrorBound()
	for _, m := range i.mirrors.Statuses() {
		if m.State != mirror.Paused {
			delete(pausedSince, m.Database)
		} else if pausedSince[m.Database].IsZero() {
			pausedSince[m.Database] = time.Now()
		}
		switch {
		case m.State == mirror.Paused && time.Since(pausedSince[m.Database]) > bound,
			m.State == mirror.Failing && m.Lag > bound, m.Unheard > bound:
			err = errors.Join(err, i.setStale(ctx, m.Database, true))
		case !m.Synced.IsZero() && m.Lag <= bound:
			err = errors.Join(err, i.setStale(ctx, m.Database, false))
		}
	}
	return err
}

func (i *instance) setStale(ctx context.Context, database string, stale bool) error {
	if i.group.Decided().Stale[database] == stale {
		return nil
	}
	edit := decision.StaleEdit{Database: []byte(database), Stale: stale}
	return i.group.Decide(ctx, reflog.Author{}, decision.Edit{Stale: &edit})
}
