package sim

import (
	"fmt"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// top is the primary group as the faults and the checks see it: a *realGroup, or the stand-in *primary.
type top interface {
	// change makes or begins a few writes.
	change()
	// faults draws a voter, and lists what may befall the group while the other faults would hit n.
	faults(n *node) (voter string, _ []fault)
	heal()
	// observe brings the world's truth up to date.
	observe()
	head() reflog.Head
	floor() reflog.Position
	// watchFor returns a function that reports whether any voter has been behind a position since this call.
	watchFor(reflog.Position) (wasBehind func() bool)
	// stragglers describes what has yet to settle.
	stragglers() []string
	// stores are by the names of their owners.
	stores() map[string]*store.Store
	collect(full bool)
	close()
}

// voterPort ends the address of a real voter, which must have a port. The network ignores it.
const voterPort = ":7100"

func hostOf(address string) string { return strings.TrimSuffix(address, voterPort) }

func (s *Scenario) voterAddresses() []string {
	addresses := s.voterNames()
	for i := 0; s.Real != nil && i < len(addresses); i++ {
		addresses[i] += voterPort
	}
	return addresses
}

func (s *Scenario) voterNames() (names []string) {
	for i := range s.Voters {
		names = append(names, fmt.Sprint("voter", i))
	}
	return names
}
