package follower

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// A relay asks its sources for the commits that a promotion gave up, whenever the nodes above it have got all that they can.
// An archive holds the floor until then.

// reclaiming is guarded by the follower's lock.
type reclaiming struct {
	// askedIn and answeredIn are the epochs of the relay's latest question and answer. Both are zero while the nodes above it
	// are still asking, which isEarly says.
	askedIn, answeredIn uint64
	isEarly             bool
}

// noteReclaims takes a route with the upstream's Reclaims, and returns this node's. The caller holds the lock.
func (f *Follower) noteReclaims(route protocol.Route) bool {
	if f.reclaiming.isEarly = route.Reclaims; route.Reclaims || len(route.Path) == 0 { // cut off, it may miss their asking
		f.reclaiming.askedIn, f.reclaiming.answeredIn = 0, 0
	}
	return route.Reclaims || f.owesReclaim(route)
}

func (f *Follower) owesReclaim(route protocol.Route) bool {
	epoch := f.store.Head().Epoch
	return f.store.KeepsHistory() && epoch.Start > route.Rules.Floor && f.reclaiming.answeredIn != epoch.Number
}

func (f *Follower) reclaim(ctx context.Context) {
	waits := backoff.Range{Shortest: 250 * time.Millisecond, Longest: 10 * time.Minute}
	for wait := waits.Shortest; f.store.KeepsHistory() && parallel.Sleep(ctx, wait); {
		epoch := f.store.Head().Epoch
		f.mu.Lock()
		sources, floor := f.core.Sources(), f.route.Rules.Floor
		hasLog := f.store.WholeAt() >= epoch.Start && f.store.Oldest() <= max(floor, f.route.Lost)
		isDue := f.owesReclaim(f.route) && !f.reclaiming.isEarly && hasLog && len(f.route.Path) > 0
		if isDue {
			f.reclaiming.askedIn = epoch.Number
		} else if !f.owesReclaim(f.route) {
			f.reclaimLacksRoom.Store(false)
		}
		f.mu.Unlock()
		if !isDue {
			continue
		}
		err := f.transfer.Reclaim(ctx, sources, floor)
		if f.reclaimLacksRoom.Store(f.store.IsArchive() && errors.Is(err, syscall.ENOSPC)); errors.Is(err, transfer.ErrNoRoomForHistory) {
			f.opts.Logger.Warn("leaving some history from before the promotion to other nodes", "reason", err)
		} else if err != nil {
			f.opts.Logger.Debug("cannot get the commits that a promotion gave up", "error", err)
			wait = waits.After(wait)
			continue
		}
		f.tell(func(time.Duration) { f.reclaiming.answeredIn = f.reclaiming.askedIn })
		wait = waits.Shortest
	}
}
