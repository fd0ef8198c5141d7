package follower

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// reclaim gets a relay the commits that a promotion gave up. Its sources may get them at any time, or never, so it asks ever
// more rarely, until the floor has passed them.
func (f *Follower) reclaim(ctx context.Context) {
	waits := backoff.Range{Shortest: time.Second, Longest: 6 * time.Hour}
	var epoch uint64
	var notBefore time.Time
	for wait := waits.Shortest; f.store.KeepsHistory() && parallel.Sleep(ctx, waits.Shortest); {
		now := f.store.Head().Epoch
		if now.Number != epoch {
			epoch, wait, notBefore = now.Number, waits.Shortest, time.Time{}
		}
		if now.Start <= f.Floor() || f.store.WholeAt() < now.Start || time.Now().Before(notBefore) {
			continue
		}
		f.mu.Lock()
		sources, isLed := f.core.Sources(), len(f.route.Path) > 0
		f.mu.Unlock()
		if !isLed {
			continue
		}
		if err := f.transfer.Reclaim(ctx, sources, f.Floor()); errors.Is(err, transfer.ErrNoRoomForHistory) {
			wait = waits.Longest
		} else if err != nil {
			f.opts.Logger.Debug("cannot get the commits that a promotion gave up", "error", err)
		}
		wait = waits.After(wait)
		notBefore = time.Now().Add(wait)
	}
}
