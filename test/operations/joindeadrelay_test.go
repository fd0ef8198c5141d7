package operations_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAReplicaThatJoinsBelowADeadRelayServes(t *testing.T) {
	t.Parallel()
	cluster := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := cluster.Node("primary-1"), cluster.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	awaitMembers(t, primary, 2)
	token := tokenOf(t, primary, "--upstream", relay.Name).Token
	relay.Kill()

	replica := join(t, t.TempDir(), token)
	require.Len(t, replica.upstreams, 1)
	eventually(t, func(c *assert.CollectT) {
		s, err := primary.Client.Status(t.Context())
		require.NoError(c, err)
		assert.True(c, slices.ContainsFunc(s.Cluster.Nodes, func(m status.Member) bool {
			return m.Name == replica.Name && m.State == status.Ready
		}))
	})
}
