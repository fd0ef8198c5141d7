package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAReplicaBelowAForkSaysSo(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 1)
	topology.Settings = config.Overrides{"discover": "false"}
	topology.Nodes[3].Upstreams = []string{"relay-2"}
	c := localtest.Up(t, topology)
	primary, upper, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", replica)
	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", primary.HTTP, backup)
	require.NoError(t, c.Node("relay-2").Stop())
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", upper)

	require.NoError(t, primary.Wipe())
	require.NoError(t, os.CopyFS(primary.Data, os.DirFS(backup)))
	exits(t, 0, "promote", "--config", primary.Config, "--yes", "--all-named")
	start(t, c, primary)
	addPlaces(t, primary, 3, 3)
	awaitFinding(t, upper, status.Fork, "move its data directory aside")
	require.NoError(t, c.Node("relay-2").Start())
	awaitFinding(t, replica, status.Fork, "replica-1 is below relay-1")

	for _, n := range c.Nodes(status.Relay, status.Replica) {
		require.NoError(t, n.Wipe())
	}
	start(t, c)
	awaitPlaces(t, "1,3", replica)
	awaitHealthy(t, replica)
}
