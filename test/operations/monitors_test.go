package operations_test

import (
	"database/sql"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// onlyRow gives the first row of a result by the names of its columns, or nil if there is none.
func onlyRow(t require.TestingT, db *sql.DB, query string) (row map[string]sql.NullString) {
	rows, err := db.Query(query)
	require.NoError(t, err)
	defer func() { _ = rows.Close() }()
	if !rows.Next() {
		require.NoError(t, rows.Err())
		return nil
	}
	names, err := rows.Columns()
	require.NoError(t, err)
	values, targets := make([]sql.NullString, len(names)), make([]any, len(names))
	for i := range values {
		targets[i] = &values[i]
	}
	require.NoError(t, rows.Scan(targets...))
	row = make(map[string]sql.NullString)
	for i, name := range names {
		row[name] = values[i]
	}
	return row
}

func TestAProxyLearnsTheLagOfAReplica(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), connect(t, c.Node("replica-1").DSN(""))
	assert.Nil(t, onlyRow(t, connect(t, primary.DSN("")), "SHOW REPLICA STATUS"))
	awaitStatus := func(running, lag string) {
		eventually(t, func(c *assert.CollectT) {
			current, older := onlyRow(c, replica, "SHOW REPLICA STATUS"), onlyRow(c, replica, "SHOW SLAVE STATUS")
			assert.Equal(c, running, current["Replica_IO_Running"].String)
			assert.Equal(c, running, older["Slave_SQL_Running"].String)
			for _, seconds := range []sql.NullString{current["Seconds_Behind_Source"], older["Seconds_Behind_Master"]} {
				assert.Equal(c, sql.NullString{String: lag, Valid: lag != ""}, seconds)
			}
		})
	}
	awaitStatus("Yes", "0")
	require.NoError(t, primary.Stop())
	awaitStatus("No", "")
}

func TestOnlyQueriesCountInTheHitRate(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Topology{Nodes: []config.Member{
		{Name: "primary", Role: status.Primary},
		{Name: "caching", Role: status.Replica, Upstreams: []string{"primary"}, Settings: config.Overrides{"keep": "[]"}},
	}})
	caching := c.Node("caching")
	addPlaces(t, c.Node("primary"), 1, 1)
	counted := func() uint64 {
		node, err := caching.Client.Node(t.Context())
		require.NoError(t, err)
		return node.LocalReads + node.RemoteReads
	}
	db := connect(t, caching.DSN(""))
	db.SetMaxOpenConns(1)
	execAll(t, db, "SET @@relaychain_consistency = 'latest'", "USE atlas", "SHOW TABLES", "DESCRIBE places", "BEGIN",
		"SELECT relaychain_position()", "COMMIT", "SELECT hashof('main')", "SELECT * FROM information_schema.columns")
	for _, path := range []string{"/v1/log?after=0&wait=0s", "/v1/ref?database=atlas&ref=main"} {
		response, err := http.Get("http://" + caching.HTTP + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, path)
	}
	require.Zero(t, counted())

	execAll(t, db, "SELECT name FROM places WHERE id = 1", "SELECT UPPER(name) FROM places")
	_, err := db.ExecContext(t.Context(), "SELECT UPPER(name) FROM places WHERE id = ?", 1)
	require.NoError(t, err)
	execAll(t, db, "SELECT 1") // a transaction ends after its last row is sent
	assert.EqualValues(t, 3, counted())
}
