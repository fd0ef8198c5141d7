// Package dolt_test moves Dolt databases into and out of a running cluster.
package dolt_test

import (
	"database/sql"
	"os/exec"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func mirror(t testing.TB, n *localcluster.Node, args ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), localtest.Binary(t),
		append([]string{"mirror", "--node", n.HTTP}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func connect(t *testing.T, n *localcluster.Node, database string) *sql.DB {
	db, err := sql.Open("mysql", n.DSN(database))
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func run(t *testing.T, db *sql.DB, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.ExecContext(t.Context(), statement)
		require.NoError(t, err, statement)
	}
}

func await(t *testing.T, db *sql.DB, query, want string) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var got string
		require.NoError(c, db.QueryRow(query).Scan(&got))
		assert.Equal(c, want, got)
	}, time.Minute, 20*time.Millisecond)
}

func TestOneClusterMirrorsAnotherThroughAChangeOfLeader(t *testing.T) {
	source, cluster := localtest.Up(t, config.Standard(1, 0, 1)), localtest.Up(t, config.Standard(3, 1, 1))
	mirror(t, source.Node("primary-1"), "file://"+dolttest.SampleDir(t), "atlas")
	await(t, connect(t, source.Node("replica-1"), "atlas"), "SELECT COUNT(*) FROM numbers", "2300")

	replica := cluster.Node("replica-1")
	mirror(t, replica, "--follow", "http://"+source.Node("replica-1").HTTP+"/atlas", "atlas")
	editor, reader := connect(t, source.Node("primary-1"), "atlas"), connect(t, replica, "atlas")
	await(t, reader, "SELECT MAX(LENGTH(body)) FROM notes", "900001")
	_, err := connect(t, cluster.Node("primary-2"), "atlas").Exec("CALL dolt_branch('local')")
	require.ErrorContains(t, err, "mirror")

	status, err := cluster.Node("primary-1").Client.Status(t.Context())
	require.NoError(t, err)
	cluster.Node(status.Cluster.Leader).Kill()
	run(t, editor, "CALL dolt_branch('-D', 'survey')", "INSERT INTO numbers VALUES (6000)")
	await(t, reader, "SELECT MAX(n) FROM numbers", "6000")
	await(t, reader, "SELECT GROUP_CONCAT(name) FROM dolt_branches", "main")
}

func TestDoltTakesWhatSQLWroteAndPushesItBackOverTLS(t *testing.T) {
	dolt, cluster := dolttest.NewDolt(t), localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := cluster.Node("primary-1"), cluster.Node("replica-1")
	run(t, connect(t, primary, ""), "CREATE DATABASE atlas")
	run(t, connect(t, primary, "atlas"),
		"CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, height DECIMAL(8, 2), KEY (height))",
		"INSERT INTO notes VALUES (1, REPEAT('x', 9000), 1.5)", "CALL dolt_tag('v1')", "CALL dolt_branch('side')",
		"INSERT INTO notes VALUES (2, 'on main', 2)")
	reader := connect(t, replica, "atlas")
	await(t, reader, "SELECT COUNT(*) FROM notes", "2")

	cfg, err := config.Load(replica.Config)
	require.NoError(t, err)
	dolt = dolt.With("SSL_CERT_FILE=" + cfg.Authority)
	dolt.Run("clone", "https://"+replica.HTTP+"/atlas")
	dolt = dolt.In("atlas")
	require.Contains(t, dolt.Run("fsck"), "No problems found")
	require.Equal(t, "9000", dolt.Query("SELECT LENGTH(body) FROM notes WHERE height = 1.5"))
	dolt.Query("CALL dolt_checkout('side'); INSERT INTO notes VALUES (3, 'by Dolt', 3); CALL dolt_commit('-am', 'Add')")
	dolt.Run("merge", "side")
	dolt.Run("remote", "add", "primary", "https://"+primary.HTTP+"/atlas")
	dolt.Run("push", "primary", "main")
	await(t, reader, "SELECT GROUP_CONCAT(id ORDER BY id) FROM notes WHERE height > 0", "1,2,3")
}
