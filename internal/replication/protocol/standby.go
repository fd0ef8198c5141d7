package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// A trial shows only how a link was in those seconds, and nothing tells a node when a link that it has closed gets better.
// So a relay never closes the few that are likely to be its quickest path, and goes on measuring them. Such a standby
// carries heartbeats and probes, and costs no dial.

// maxStandbyRelays bounds the standbys that are no voters.
const maxStandbyRelays = 2

// standbys are the distributors to which a relay keeps a link, whether it uses them or not.
type standbys struct {
	addresses []string
	chosenAt  time.Duration
}

func (s *standbys) has(u *upstream) bool {
	return !u.listed() && slices.Contains(s.addresses, u.address)
}

// choose takes every voter, and the relays that have once been clearly quicker than the node's present delay.
func (s *standbys) choose(now time.Duration, from *discovery, present time.Duration) {
	s.addresses, s.chosenAt = s.addresses[:0], now
	var relays []string
	for _, distributor := range from.distributors {
		if d := from.known[distributor.Address]; distributor.Role == status.Primary {
			s.addresses = append(s.addresses, distributor.Address)
		} else if d != nil && d.leastDelay != 0 && !closeTo(present, d.leastDelay) {
			relays = append(relays, distributor.Address)
		}
	}
	slices.SortStableFunc(relays, func(a, b string) int { return cmp.Compare(from.known[a].leastDelay, from.known[b].leastDelay) })
	s.addresses = append(s.addresses, relays[:min(len(relays), maxStandbyRelays)]...)
}
