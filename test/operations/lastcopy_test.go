package operations_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// spoilOldEntry restarts a voter with a wrong byte in its log, where no start reads it.
func spoilOldEntry(t *testing.T, c *localcluster.Cluster, voter *localcluster.Node) {
	addPlaces(t, voter, 1, 1)
	_, err := connect(t, voter.DSN("atlas")).Exec("CALL dolt_branch('long-ago')")
	require.NoError(t, err)
	addPlaces(t, voter, 2, 3)
	require.NoError(t, voter.Stop())
	spoilText(t, filepath.Join(voter.Data, "*.log"), "long-ago")
	start(t, c, voter)
}

func startNewPrimary(t *testing.T, c *localcluster.Cluster) *localcluster.Node {
	added, err := c.Add(config.Member{Name: "primary-9", Role: status.Primary})
	require.NoError(t, err)
	require.NoError(t, added[0].Start())
	return added[0]
}

func TestAnOnlyVoterKeepsItsDamagedDataThoughItHasALearner(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	only := c.Node("primary-1")
	spoilOldEntry(t, c, only)
	learner := startNewPrimary(t, c)
	runWith(t, "", "voter", "add", "--node", only.HTTP, learner.Name, learner.Peer)
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, only.LogTail(20), "this is the only primary") })
	require.NoDirExists(t, filepath.Join(only.Data, "damaged"))

	only.Kill()
	spoil(t, only, "MANIFEST") // so that it cannot look up who votes
	require.Contains(t, exits(t, 1, "serve", "--config", only.Config), "this is the only primary")
	require.NoDirExists(t, filepath.Join(only.Data, "damaged"))
}

func TestADamagedVoterKeepsItsDataUntilADeadOneIsReplaced(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	damaged, sound, dead := c.Node("primary-1"), c.Node("primary-2"), c.Node("primary-3")
	spoilOldEntry(t, c, damaged)
	dead.Kill()
	require.NotZero(t, runWith(t, "", "verify", "--node", damaged.HTTP).code)
	assert.Never(t, func() bool { return anyFileHas(filepath.Join(damaged.Data, "damaged"), "Cluster") }, 3*time.Second, time.Second/10)
	addPlaces(t, sound, 4, 4)

	heir := startNewPrimary(t, c)
	exits(t, 0, "voter", "replace", "--node", sound.HTTP, dead.Name, heir.Name, heir.Peer)
	eventually(t, func(c *assert.CollectT) { assert.Zero(c, runWith(t, "", "verify", "--node", damaged.HTTP).code) })
	awaitPlaces(t, "1,2,3,4", damaged, sound, heir)
}

func TestAnOnlyPrimaryRepairsWhatItsRaftLogBuildsOnOnceItsRelayIsBack(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"sync_interval": "1m"}
	c := localtest.Up(t, topology)
	voter, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, voter, 1, 1)
	exits(t, 0, "wait", "--node", voter.HTTP)
	db := connect(t, voter.DSN("atlas"))
	for _, statement := range []string{
		"CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(200))",
		"INSERT INTO t VALUES (1, SHA2(1, 512)), (2, 'Quixotic-Marker'), (3, SHA2(3, 512)), (4, 'old')",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	eventually(t, func(collect *assert.CollectT) { // it has recorded the relay once it names its address unheard
		require.NoError(collect, errors.Join(relay.Stop(), voter.Stop()))
		start(t, c, voter)
		defer start(t, c, relay)
		s, err := voter.Client.Status(t.Context())
		require.NoError(collect, err)
		require.NotNil(collect, s.Cluster)
		require.True(collect, slices.ContainsFunc(s.Cluster.Nodes, func(m status.Member) bool { return m.Peer == relay.Peer }))
	})
	_, err := connect(t, voter.DSN("atlas")).Exec("UPDATE t SET v = 'new' WHERE id = 4")
	require.NoError(t, err)
	voter.Kill()
	spoilText(t, filepath.Join(voter.Data, "*.pack"), "Quixotic")
	require.NoError(t, errors.Join(relay.Stop(), voter.Start()))
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, voter.LogTail(20), "will keep trying") })

	require.NoError(t, relay.Start())
	awaitPlaces(t, "1", voter)
	var updated int
	require.NoError(t, connect(t, voter.DSN("atlas")).QueryRow("SELECT id FROM t WHERE v = 'new'").Scan(&updated))
	require.Equal(t, 4, updated)
}
