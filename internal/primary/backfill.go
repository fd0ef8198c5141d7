package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// A snapshot brings no log. Until the voter has also copied the log above the floor, the others may hold the only
// copies of it. So the voter is not called ready, and a learner gets no vote, until it has that log or has found that
// no voter in touch has more.

// lacksHistory reports whether the voter has yet to copy some of the log that it should keep.
func (g *Group) lacksHistory() bool {
	oldest := g.store.Oldest()
	return oldest > g.roster().Rules.Floor && uint64(oldest) != g.historyEnd.Load()
}

// backfill extends the log back to the floor, so that followers can use this voter as well as any other.
func (g *Group) backfill(ctx context.Context) {
	var disk downloads
	var pause backoff.Backoff
	pauses := backoff.Range{Shortest: 2 * tidyInterval, Longest: 30 * time.Second}
	// The last try asked these voters, and left the log starting at tried.
	var asked []string
	var tried reflog.Position
	var notBefore time.Time
	for parallel.Sleep(ctx, tidyInterval) {
		s, floor, oldest := g.standing(), g.roster().Rules.Floor, g.store.Oldest()
		if oldest <= floor {
			g.troubles.set(troubleHistory, status.Resynced, nil)
			continue
		}
		sources := slices.DeleteFunc(s.others(), g.links.isDown)
		hasNewSource := slices.ContainsFunc(sources, func(name string) bool { return !slices.Contains(asked, name) })
		if !s.current || oldest == tried && !hasNewSource && time.Now().Before(notBefore) {
			continue
		}
		if hasNewSource { // it may have the log, so followers must not give up while that is being copied
			g.historyEnd.Store(0)
		}
		err := g.backfillFrom(ctx, sources, &disk, floor)
		asked, tried = sources, g.store.Oldest()
		wait := pause.Next(pauses)
		switch {
		case tried <= floor:
			wait, pause = 0, backoff.Backoff{}
		case isDiskFull(err):
			wait, pause = 0, backoff.Backoff{} // disk spaces the tries
			g.troubles.set(troubleHistory, status.Disk, err)
		case err != nil:
			wait = min(wait, time.Second)
			g.troubles.set(troubleHistory, status.Unreachable,
				fmt.Errorf("%s cannot copy the log before position %d yet: %w", g.name, tried, err))
		default:
			g.historyEnd.Store(uint64(tried))
			g.troubles.set(troubleHistory, status.Resynced,
				fmt.Errorf("%s has the log only after position %d, which is above the floor, "+
					"and no voter in touch has more. A follower that needs the rest is resynced", g.name, tried))
		}
		notBefore = time.Now().Add(wait)
	}
}

// backfillFrom returns nil once it has all that the voters can give.
func (g *Group) backfillFrom(ctx context.Context, voters []string, disk *downloads, floor reflog.Position) (err error) {
	for _, name := range voters {
		if g.store.Oldest() > floor {
			copyLog := func() error { return g.transfer.Backfill(ctx, g.links.address(name), floor) }
			err = cmp.Or(g.download(disk, name, copyLog), err)
		}
	}
	return err
}
