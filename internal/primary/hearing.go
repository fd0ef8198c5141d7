package primary

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// If the machines of all voters were rolled back whole, only a follower can show it. So a group that starts from cold
// offers its route, and answers nobody until every follower has reported or a running one would have.
const (
	// hearingPatience is enough for a follower to dial again, and then for its next report.
	hearingPatience = 2 * protocol.ReportInterval
	hearingPoll     = 10 * time.Millisecond
)

// hearFollowers closes g.heard.
func (g *Group) hearFollowers(ctx context.Context) {
	for _, changed := g.Route(); !g.standing().current; _, changed = g.Route() {
		select {
		case <-changed:
		case <-time.After(checkInterval): // a voter whose link to the leader is cut offers no route
		case <-ctx.Done():
			return
		}
	}
	for began := time.Now(); g.awaitsFollowers() && time.Since(began) < hearingPatience; {
		if !parallel.Sleep(ctx, hearingPoll) {
			return
		}
	}
	close(g.heard)
	g.sendBulletin()
}

// awaitsFollowers goes by the leader, which gets all reports. One that has been running for longer awaits nobody.
func (g *Group) awaitsFollowers() (awaits bool) {
	if !g.hasRun && len(g.roster().Members) == 0 && g.store.Head().Position == 0 { // the cluster's first start
		return false
	}
	// A roster that is empty may be from before the first follower joined.
	if g.leading(func(t *term) { awaits = len(t.roster.Members) == 0 || !t.tracker.HeardAll(t.roster) }) == nil {
		return awaits
	}
	news, _ := g.routing.news()
	return news.at.IsZero() || news.Hearing
}

func (g *Group) hasHeard() bool {
	select {
	case <-g.heard:
		return true
	default:
		return false
	}
}
