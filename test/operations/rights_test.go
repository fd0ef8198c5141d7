package operations_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestOtherAccountsCannotReadABackup(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 2)
	backup := t.TempDir()
	require.NoError(t, os.Chmod(backup, 0o755))
	exits(t, 0, "seed", "--node", primary.HTTP, backup)
	require.NoError(t, filepath.Walk(backup, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() > 0 {
			assert.Zero(t, info.Mode()&0o007, path)
		}
		return err
	}))
}

func TestNamesKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	root := connect(t, primary.DSN("atlas"))
	for _, statement := range []string{"CALL dolt_tag('release/1')", "CALL dolt_branch('x')", "CREATE DATABASE `İz`"} {
		_, err := root.Exec(statement)
		require.NoError(t, err)
	}
	govern(t, primary, "protect atlas/release/*")
	refusesAll(t, root, "would hide it", "CALL dolt_branch('release/1')", "CALL dolt_branch('-c', 'x', 'release/1')",
		"CALL dolt_branch('-m', 'x', 'release/1')", "CALL dolt_checkout('-b', 'release/1')")
	refusesAll(t, root, "exists", "CREATE DATABASE iz")

	govern(t, primary, "protect atlas/main")
	govern(t, primary, "user add bot --role read-write")
	const choose = "CALL relaychain_default_branch('x')"
	refusesAll(t, connectAs(t, "bot", primary, "atlas"), "only an admin", choose)
	_, err := root.Exec(choose)
	require.NoError(t, err)
}

func TestANarrowerGrantSaysThatItChangesNothing(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add ann --role read-write")
	assert.Contains(t, exits(t, 0, "user", "grant", "ann", "atlas", "--role", "read-only", "--node", primary.HTTP),
		"this grant changes nothing")
}

func TestAUserWhoIsShutOutLosesItsNamedLocks(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add job --role read-write")
	require.Equal(t, "1", valueOf(t, connectAs(t, "job", primary, ""), "SELECT GET_LOCK('nightly', 0)"))
	govern(t, primary, "user remove job")
	assert.Equal(t, "1", valueOf(t, connect(t, primary.DSN("")), "SELECT GET_LOCK('nightly', 60)"))
}

func TestAReaderOfAReleaseSeesNoCounterOfMain(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	root := connect(t, primary.DSN("atlas"))
	for _, statement := range []string{
		"CREATE TABLE orders (id INT PRIMARY KEY AUTO_INCREMENT)", "CALL dolt_branch('release/1')",
		"INSERT INTO orders VALUES (424242)",
	} {
		_, err := root.Exec(statement)
		require.NoError(t, err)
	}
	govern(t, primary, "user add customer")
	govern(t, primary, "user grant customer atlas/release/* --role read-only")
	var name, definition string
	customer := connectAs(t, "customer", primary, "")
	require.NoError(t, customer.QueryRow("SHOW CREATE TABLE `atlas/release/1`.orders").Scan(&name, &definition))
	assert.NotContains(t, definition, "4242")
}

func TestAReplicaLeavesAForgottenRelayThatItLists(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 2, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	require.NoError(t, replica.Follow("relay-1", "relay-2"))
	awaitLink := func(connected bool) {
		eventually(t, func(c *assert.CollectT) {
			self, err := replica.Client.Node(t.Context())
			require.NoError(c, err)
			require.GreaterOrEqual(c, len(self.Upstreams), 2)
			assert.Equal(c, connected, self.Upstreams[0].Connected)
		})
	}
	awaitLink(true)
	exits(t, 0, "forget", "--node", primary.HTTP, "relay-1")
	awaitLink(false)
	awaitFinding(t, replica, status.Forgotten, "lists relay-1")
	exits(t, 0, "forget", "--node", primary.HTTP, "--undo", "relay-1")
	awaitLink(true)
}

func TestAReplicaThatCannotDiscoverHearsOfAReadmission(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 1)
	topology.Settings = config.Overrides{"discover": "false"}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	require.NoError(t, c.Node("relay-2").Follow("primary-1"))
	require.NoError(t, replica.Follow("relay-1", "relay-2"))
	exits(t, 0, "forget", "--node", primary.HTTP, "relay-1")
	awaitFinding(t, replica, status.Forgotten, "lists relay-1")
	c.Node("relay-2").Kill()
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "forget", "--node", primary.HTTP, "--undo", "relay-1")
	awaitPlaces(t, "1", replica)
}

func TestARunningRelaysNameIsNoVoters(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	relay := c.Node("relay-1")
	assert.Contains(t, exits(t, 1, "voter", "add", relay.Name, relay.Peer, "--node", c.Node("primary-1").HTTP),
		"is a relay")
}

func TestAUserWhoMayNotReadADefaultBranchCanListRoutines(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add customer")
	govern(t, primary, "user grant customer atlas/release/* --role read-only")
	customer := connectAs(t, "customer", primary, "")
	assert.Equal(t, "0", valueOf(t, customer, "SELECT COUNT(*) FROM information_schema.routines"))
	_, err := customer.Exec("SHOW FUNCTION STATUS")
	assert.NoError(t, err)
	refusesAll(t, customer, "", "SELECT name FROM information_schema.schemata JOIN atlas.places")
}
