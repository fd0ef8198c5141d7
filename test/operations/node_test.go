package operations_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

func TestFilesAreTakenUpWithoutARestart(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Nodes = append(topology.Nodes,
		config.Member{Name: "relay", Role: status.Relay, Upstreams: []string{"primary-1"}},
		config.Member{Name: "replica", Role: status.Replica, Upstreams: []string{"relay"}})
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica")

	c.Node("relay").Kill()
	addPlaces(t, primary, 1, 1)
	require.NoError(t, replica.Follow(primary.Name))
	awaitPlaces(t, "1", replica)

	good, err := os.ReadFile(replica.Config)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(replica.Config, append(good, "colour = 'red'\n"...), 0o600))
	awaitFinding(t, replica, node.BadConfig, "colour: unknown key")
	awaitFinding(t, primary, node.BadConfig, "colour: unknown key")
	assert.Contains(t, exits(t, 1, "serve", "--config", replica.Config, "--check"), "colour: unknown key")
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica)
}

func TestUsersChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	n, users := c.Node("primary-1"), c.Dir().Users()
	addPlaces(t, n, 1, 1)
	require.Zero(t, runWith(t, "s3cret\r\n", "user", "add", "--users", users, "tiles").code)
	db := connect(t, "tiles:s3cret@tcp("+n.SQL+")/atlas?tls=skip-verify")
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, db.Ping()) })
	session, err := db.Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	_, err = session.ExecContext(t.Context(), "DELETE FROM places")
	assert.Error(t, err)
	login := []string{"--node", n.HTTP, "--ca", c.Dir().AuthorityCert(), "--user", "tiles", "--password", "s3cret"}
	exits(t, 0, append([]string{"log"}, login...)...)
	assert.Contains(t, exits(t, 1, append([]string{"gc"}, login...)...), "needs the role admin")

	_, err = session.ExecContext(t.Context(), "SELECT * FROM places")
	require.NoError(t, err)
	exits(t, 0, "user", "remove", "--users", users, "tiles")
	eventually(t, func(c *assert.CollectT) {
		_, err := session.ExecContext(t.Context(), "SELECT * FROM places")
		assert.Error(c, err)
	})
	assert.Contains(t, exits(t, 1, append([]string{"log"}, login...)...), "access denied")
}

func TestSIGTERMLetsARunningWriteFinish(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"drain_timeout": "25s"}
	c := localtest.Up(t, topology)
	n := c.Node("primary-1")
	addPlaces(t, n, 1, 1)
	db, written := connect(t, n.DSN("atlas")), make(chan error, 1)
	go func() {
		_, err := db.Exec("INSERT INTO places SELECT 2 + SLEEP(3), 'place 2'")
		written <- err
	}()
	eventually(t, func(c *assert.CollectT) {
		var running int
		require.NoError(c,
			db.QueryRow("SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'INSERT%'").Scan(&running))
		assert.Equal(c, 1, running)
	})
	require.NoError(t, n.Stop())
	require.NoError(t, <-written)
	start(t, c)
	awaitPlaces(t, "1,2", n)
}

// spoil overwrites part of each file that matches. It replaces the files, as other directories may share them.
func spoil(t *testing.T, n *localcluster.Node, pattern string) {
	paths, err := filepath.Glob(filepath.Join(n.Data, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(data[len(data)/2:], rand.Text())
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestDamageHealsWithNoOperator(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	voter, replica := c.Node("primary-2"), c.Node("replica-1")
	addPlaces(t, c.Node("primary-1"), 1, 3)
	awaitPlaces(t, "1,2,3", voter, replica)

	assert.Contains(t, exits(t, 1, "verify", "--config", replica.Config), "another node is using it")
	require.NoError(t, replica.Stop())
	spoil(t, replica, "*.pack")
	assert.Positive(t, asJSON[store.Verified](t, 0, "verify", "--config", replica.Config).Repaired)

	for _, n := range []*localcluster.Node{replica, voter} {
		require.NoError(t, n.Stop())
		spoil(t, n, "MANIFEST")
		assert.Contains(t, exits(t, 2, "verify", "--config", n.Config), "damaged")
		start(t, c, n)
		awaitPlaces(t, "1,2,3", n)
	}
	eventually(t, func(c *assert.CollectT) { assert.NoDirExists(c, filepath.Join(voter.Data, "damaged")) })
}

func TestTheOnlyPrimaryKeepsItsDamagedData(t *testing.T) {
	t.Parallel()
	n := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, n, 1, 1)
	require.NoError(t, n.Stop())
	spoil(t, n, "MANIFEST")
	assert.Contains(t, exits(t, 1, "serve", "--config", n.Config), "this is the only primary")
	assert.FileExists(t, filepath.Join(n.Data, "MANIFEST"))
}

func TestInitThenAddANodeAndSeedIt(t *testing.T) {
	t.Parallel()
	// A local cluster that is never started lends its ports.
	lender := localtest.Open(t, localcluster.Options{Topology: config.Standard(1, 0, 1)})
	dir, path, topology := provision.Dir(t.TempDir()), filepath.Join(t.TempDir(), "topology.toml"), ""
	grow := func(n *localcluster.Node, extra string) {
		port := func(address string) string { _, port, _ := net.SplitHostPort(address); return port }
		topology += fmt.Sprintf("[[node]]\nname = %q\nrole = %q\npeer_port = %s\nsql_port = %s\nhttp_port = %s\n%s\n",
			n.Name, n.Role, port(n.Peer), port(n.SQL), port(n.HTTP), extra)
		require.NoError(t, os.WriteFile(path, []byte(topology), 0o600))
		assert.Contains(t, exits(t, 0, "init", "--topology", path, "--dir", string(dir)), "Wrote 1 node")
	}
	primary, replica := lender.Node("primary-1"), lender.Node("replica-1")
	grow(primary, "")
	background(t, localtest.Binary(t), "serve", "--config", dir.Config(primary.Name))
	awaitHealthy(t, primary)
	addPlaces(t, primary, 1, 2)

	grow(replica, "upstreams = ['primary-1']")
	data := filepath.Join(string(dir), replica.Name, "data")
	exits(t, 0, "seed", "--node", dir.Config(primary.Name), data)
	assert.Contains(t, exits(t, 1, "seed", "--node", primary.HTTP, data), "not empty")
	addPlaces(t, primary, 3, 3)
	background(t, localtest.Binary(t), "serve", "--config", dir.Config(replica.Name))
	awaitPlaces(t, "1,2,3", replica)
}

func TestInitGivesAClusterBeyondLoopbackAPassword(t *testing.T) {
	t.Parallel()
	dir := provision.Dir(t.TempDir())
	assert.Contains(t, exits(t, 0, "init", "--topology", "../../deploy/topology.toml", "--dir", string(dir)),
		"The password of root")
	exits(t, 0, "serve", "--check", "--config", dir.Config("primary-1"))
	require.NoError(t, os.WriteFile(dir.Users(), []byte("[users.root]\nrole = 'admin'"), 0o600))
	assert.Contains(t, exits(t, 1, "serve", "--check", "--config", dir.Config("primary-1")),
		"has no password, and this node listens beyond loopback")
}
