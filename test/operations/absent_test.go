package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestANewLeaderKnowsTheAddressOfASilentNode(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 3))
	dead, witness := c.Node("replica-1"), c.Node("replica-3")
	leader := awaitHealthy(t, witness).Cluster.Leader
	dead.Kill()
	awaitFinding(t, witness, status.Silent, dead.Name)
	c.Node("replica-2").Kill() // by the time that this is noticed, the other voters have been told of the first
	awaitFinding(t, witness, status.Silent, "replica-2")
	c.Node(leader).Kill()
	eventually(t, func(c *assert.CollectT) {
		s, err := witness.Client.Status(t.Context())
		require.NoError(c, err)
		require.NotNil(c, s.Cluster)
		require.NotEqual(c, leader, s.Cluster.Leader)
		addresses := map[string]string{}
		for _, member := range s.Cluster.Nodes {
			addresses[member.Name] = member.SQL
		}
		assert.Equal(c, dead.SQL, addresses[dead.Name])
	})
}
