package lag

import (
	"time"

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
	if feed == nil || !isMeasured(m) || m.Age >= w.Silence {
		return nil
	}
	return &status.Hop{From: feed.Name, Link: max(0, m.Lag.Mean-feed.Lag.Mean-m.OwnDelay-feed.OwnDelay)}
}

// blame finds the hop that adds most to a member's worst lag. That is the link's doing, unless one of its ends is silent or has
// an own delay of a third of it.
func (w ways) blame(m *status.Member) (cause, via string) {
	most := time.Duration(-1)
	for seen := map[*status.Member]bool{}; m != nil && !seen[m]; m = w.feedOf(m) {
		seen[m] = true
		feed, added := w.feedOf(m), m.Lag.Worst
		if feed != nil {
			added -= feed.Lag.Worst
		}
		if added <= most {
			continue
		}
		switch most = added; {
		case feed == nil || m.Age >= w.Silence || m.OwnDelay >= max(added/3, feed.OwnDelay):
			cause, via = m.Name, ""
		case feed.OwnDelay >= added/3:
			cause, via = feed.Name, ""
		default:
			cause, via = m.Name, feed.Name
		}
	}
	return cause, via
}
