package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A snapshot brings no log. Until the voter has copied the log above the floor too, the others may hold the only copies
// of it, so the voter is not called ready, and a learner gets no vote. That ends too if no voter in touch has more.

// lacksHistory reports whether the voter has yet to copy some of the log that it should keep.
func (g *Group) lacksHistory() bool {
	oldest := g.store.Oldest()
	return oldest > g.roster().Rules.Floor && uint64(oldest) != g.historyEnd.Load()
}

// backfill extends the log back to the floor, so that followers can use this voter as well as any.
func (g *Group) backfill(ctx context.Context) {
	const shortest, longest = 100 * time.Millisecond, 30 * time.Second
	var disk backoff
	var tried reflog.Position
	var notBefore time.Time
	for wait := shortest; parallel.Sleep(ctx, shortest); {
		route, _ := g.Route()
		floor, oldest := route.Rules.Floor, g.store.Oldest()
		if oldest <= floor {
			g.troubles.set(troubleHistory, status.Resynced, nil)
			continue
		}
		if len(route.Path) == 0 || oldest == tried && time.Now().Before(notBefore) {
			continue
		}
		err := g.backfillFromAll(ctx, &disk, floor)
		now := g.store.Oldest()
		wait = min(2*wait, longest)
		switch {
		case now <= floor:
			wait = shortest
		case isDiskFull(err):
			wait = shortest // the backoff spaces the tries
			g.troubles.set(troubleHistory, status.Disk, err)
		case err != nil:
			wait = min(wait, time.Second)
			g.troubles.set(troubleHistory, status.Unreachable,
				fmt.Errorf("%s cannot copy the log before position %d yet: %w", g.name, now, err))
		default:
			g.historyEnd.Store(uint64(now))
			g.troubles.set(troubleHistory, status.Resynced,
				fmt.Errorf("%s has the log only after position %d, which is above the floor, "+
					"and no voter in touch has more. A follower that needs the rest is resynced", g.name, now))
		}
		tried, notBefore = now, time.Now().Add(wait)
	}
}

// backfillFromAll returns nil once it has all that the voters in touch can give.
func (g *Group) backfillFromAll(ctx context.Context, disk *backoff, floor reflog.Position) (failure error) {
	for _, name := range g.standing().others() {
		if !g.links.reaches(name) || g.store.Oldest() <= floor {
			continue
		}
		err := g.download(disk, name, func() error { return g.transfer.Backfill(ctx, g.links.address(name), floor) })
		if err != nil {
			failure = err
		}
	}
	return failure
}
