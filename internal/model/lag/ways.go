package lag

import (
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/model/status"
)

// ways follows entries back from the members to the leader.
type ways struct {
	Survey
	leader  string
	members map[string]*status.Member
}

func isMeasured(m *status.Member) bool { return m != nil && m.Lag != nil && !m.Lag.IsIdle() }

// feedOf returns the member that has m's entries soonest, of those that send them, or nil.
func (w ways) feedOf(m *status.Member) (quickest *status.Member) {
	names := m.Feeds
	if m.Role == status.Primary {
		names = []string{w.leader}
	} else if len(names) == 0 && len(m.Upstreams) > 0 {
		names = []string{m.Upstreams[0].Name}
	}
	for _, name := range names {
		if feed := w.members[name]; feed != m && isMeasured(feed) && (quickest == nil || feed.Lag.Mean < quickest.Lag.Mean) {
			quickest = feed
		}
	}
	return quickest
}

func (w ways) hopTo(m *status.Member) *status.Hop {
	feed := w.feedOf(m)
	if feed == nil || !isMeasured(m) || m.Lag.AtLeast || feed.Lag.AtLeast || m.Age >= w.Silence {
		return nil
	}
	return &status.Hop{From: feed.Name, Link: max(0, m.Lag.Mean-feed.Lag.Mean-m.OwnDelay-feed.OwnDelay)}
}

// wayTo lists the members that an entry passes, with m at the end.
func (w ways) wayTo(m *status.Member) (way []*status.Member) {
	for ; m != nil && !slices.Contains(way, m); m = w.feedOf(m) {
		way = append(way, m)
	}
	slices.Reverse(way)
	return way
}

// blame finds the hop that adds most to a member's worst lag. That is the link's doing, unless one of its ends is silent or has
// an own delay that explains it. The reports are of different moments, so a late entry that any node above has seen counts as
// late from there on.
func (w ways) blame(worst *status.Member) (cause, via string) {
	var feed *status.Member
	var soFar, most time.Duration
	for _, m := range w.wayTo(worst) {
		added := max(0, min(max(m.Lag.Worst, m.Lag.Earlier), worst.Lag.Worst)-soFar)
		switch {
		case feed != nil && added <= most:
		case feed == nil || m.Age >= w.Silence || m.OwnDelay >= max(leastToBlame(feed, m, added), feed.OwnDelay):
			cause, via = m.Name, ""
		case feed.OwnDelay >= leastToBlame(feed, m, added):
			cause, via = feed.Name, ""
		default:
			cause, via = m.Name, feed.Name
		}
		feed, soFar, most = m, soFar+added, max(most, added)
	}
	return cause, via
}

// leastToBlame is the own delay that explains what a hop has added: a third of it. But that delay is a median, and a starved
// node's worst entry waits many times as long. So for such a node a third of the hop's mean is enough.
func leastToBlame(feed, m *status.Member, added time.Duration) time.Duration {
	return min(added/3, max((m.Lag.Mean-feed.Lag.Mean)/3, owndelay.LeastDetour))
}
