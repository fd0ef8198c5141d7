package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// Nothing is written after the wipe, so the leader's last word from the voter says that it has everything.
func TestWaitingForWholeNodesIncludesAWipedVoter(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h"}, voters(threeVoters...)))
	leader, others := r.roles()
	wiped := others[0]
	loaded := r.atlas(leader).load(places{"big", 1, 20_000})
	wait := func(timeout string) (string, error) {
		return r.relaychain("wait", "--node", leader.HTTP, "--whole", "--timeout", timeout)
	}
	requireWaitsForIt := func(when string) {
		output, err := wait("2s")
		require.Error(t, err, when)
		require.Contains(t, output, "Still without it: "+wiped.Name, when)
	}
	limitLinks := func(bytesPerSecond int64) {
		for _, source := range []string{leader.Name, others[1].Name} {
			r.link(wiped.Name, source).SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: bytesPerSecond})
		}
	}
	r.awaitSound(loaded, wiped)
	r.awaitCluster(leader, "has heard that all are whole", func(c *status.Cluster) bool {
		return min(c.Nodes[0].Whole, c.Nodes[1].Whole, c.Nodes[2].Whole) == c.Position
	})

	require.NoError(t, wiped.Wipe())
	requireWaitsForIt("before it starts")
	limitLinks(50 << 10)
	require.NoError(t, wiped.Start())
	requireWaitsForIt("as it starts")
	r.awaitStatus(wiped, "is copying", func(s status.Node) bool { return s.State == status.Copying })
	requireWaitsForIt("while it copies")

	limitLinks(0)
	output, err := wait("1m")
	require.NoError(t, err, output)
	s := r.status(wiped)
	require.GreaterOrEqual(t, checker.Position(s.Whole), loaded)
	require.LessOrEqual(t, s.Oldest, s.Floor)
}
