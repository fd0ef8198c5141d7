package operations_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
	exits(t, 0, "voter", "add", "--node", only.HTTP, learner.Name, learner.Peer)
	addPlaces(t, learner, 4, 4)
	awaitPlaces(t, "1,2,3,4", only, learner)
	require.NoDirExists(t, filepath.Join(only.Data, "damaged"))
}

func TestAnOnlyVoterWithALearnerLeavesAloneWhatItCannotOpen(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	only := c.Node("primary-1")
	addPlaces(t, only, 1, 1)
	added, err := c.Add(config.Member{Name: "primary-9", Role: status.Primary})
	require.NoError(t, err)
	adding := exec.CommandContext(t.Context(), localtest.Binary(t), "voter", "add", "--node", only.HTTP, added[0].Name, added[0].Peer)
	require.NoError(t, adding.Start()) // it waits for ever, since that node does not run
	t.Cleanup(func() { _ = adding.Wait() })
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, runWith(t, "", "status", "--node", only.HTTP).stdout, added[0].Name)
	})

	only.Kill()
	spoil(t, only, "MANIFEST") // so that it cannot look up who votes
	require.Contains(t, exits(t, 1, "serve", "--config", only.Config), "this is the only primary")
	require.NoDirExists(t, filepath.Join(only.Data, "damaged"))
}

func TestAnOnlyPrimaryWithADamagedLogServesItsFirstRelay(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	only := c.Node("primary-1")
	spoilOldEntry(t, c, only)
	added, err := c.Add(config.Member{Name: "relay-9", Role: status.Relay, Upstreams: []string{only.Name}})
	require.NoError(t, err)
	require.NoError(t, added[0].Start())
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, runWith(t, "", "status", "--node", only.HTTP).stdout, "has given up its log")
	})
	addPlaces(t, only, 4, 4)
	awaitPlaces(t, "1,2,3,4", only, added[0])
	exits(t, 0, "verify", "--node", only.HTTP)
	collectFully(t, only)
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

// withRefsInAFile starts three voters. The first has many branches in a file that it has not read since its start, and the
// last is dead.
func withRefsInAFile(t *testing.T) (c *localcluster.Cluster, branch string) {
	c = localtest.Up(t, config.Standard(3, 0, 0))
	first := c.Node("primary-1")
	addPlaces(t, first, 1, 1)
	db, name := connect(t, first.DSN("atlas")), func(i int) string { return fmt.Sprintf("b%04d-%x", i, sha256.Sum224(fmt.Append(nil, i))) }
	for i := range 300 {
		execAll(t, db, "CALL dolt_branch('"+name(i)+"')")
	}
	// A store that is nearly empty would take a first copy, for which it reads none of its refs.
	execAll(t, db, "CREATE TABLE tiles (id INT PRIMARY KEY, data VARBINARY(1000))",
		"INSERT INTO tiles WITH RECURSIVE s (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 79) "+
			"SELECT 80 * a.i + b.i, RANDOM_BYTES(1000) FROM s a, s b")
	require.NoError(t, first.Stop())
	start(t, c, first)
	collectFully(t, first)
	c.Node("primary-3").Kill()
	time.Sleep(4 * time.Second) // until then the others take its disk for sound
	return c, name(100)
}

func makeLead(t *testing.T, voter *localcluster.Node) {
	eventually(t, func(c *assert.CollectT) {
		assert.Zero(c, runWith(t, "", "voter", "lead", "--node", voter.HTTP, voter.Name).code)
	})
}

func TestADamagedLeaderLetsAnEmptyVoterCopyFromASoundOne(t *testing.T) {
	t.Parallel()
	c, branch := withRefsInAFile(t)
	damaged, empty := c.Node("primary-1"), c.Node("primary-3")
	makeLead(t, damaged)
	spoilText(t, filepath.Join(damaged.Data, "*.refs"), branch[6:])
	require.NoError(t, errors.Join(empty.Wipe(), empty.Start()))
	awaitPlaces(t, "1", empty)
	eventually(t, func(c *assert.CollectT) { assert.Zero(c, runWith(t, "", "verify", "--node", damaged.HTTP).code) })
}

func TestAVoterThatTheGroupNeedsGoesOnPastItsDamagedRefs(t *testing.T) {
	t.Parallel()
	c, branch := withRefsInAFile(t)
	damaged, sound := c.Node("primary-1"), c.Node("primary-2")
	makeLead(t, sound)
	spoilText(t, filepath.Join(damaged.Data, "*.refs"), branch[6:])
	execAll(t, connect(t, sound.DSN("atlas%2F"+branch)), "INSERT INTO places VALUES (2, 'confirmed')")
	addPlaces(t, sound, 3, 3)
	awaitPlaces(t, "1,3", damaged)
	require.Contains(t, damaged.LogTail(50), "must be copied afresh")
	require.Equal(t, "1,2", valueOf(t, connect(t, damaged.DSN("atlas%2F"+branch)), allPlaces))

	heir := startNewPrimary(t, c)
	exits(t, 0, "voter", "replace", "--node", sound.HTTP, "primary-3", heir.Name, heir.Peer)
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, damaged.LogTail(50), "copying the data afresh") })
	addPlaces(t, sound, 4, 4)
	awaitPlaces(t, "1,3,4", damaged, sound, heir)
}

func TestAnOnlyPrimaryServesWhileNobodyNeedsItsDamagedEntry(t *testing.T) {
	t.Parallel()
	for name, relays := range map[string]int{"alone": 0, "with a relay": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, relays, 0))
			only := c.Node("primary-1")
			addPlaces(t, only, 1, 1)
			_, err := connect(t, only.DSN("atlas")).Exec("CALL dolt_branch('long-ago')")
			require.NoError(t, err)
			addPlaces(t, only, 2, 2)
			exits(t, 0, "wait", "--node", only.HTTP)
			require.NoError(t, only.Stop())
			exits(t, 0, "promote", "--config", only.Config, "--yes", "--force")
			spoilText(t, filepath.Join(only.Data, "*.log"), "long-ago")
			start(t, c, only)
			assert.Never(t, func() bool { return strings.Contains(only.LogTail(20), "damaged") }, 2*time.Second, time.Second/10)
			addPlaces(t, only, 3, 3)
		})
	}
}
