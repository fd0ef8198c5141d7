package operations_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAMirrorWithoutItsSourceIsStale(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 2)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	topology.Nodes[2].Settings = config.Overrides{"serve_without_proof": "true"}
	c := localtest.Up(t, topology)
	primary, strict, lenient := c.Node("primary-1"), c.Nodes()[:2], c.Node("replica-2")
	source := mirrorOfAnother(t, primary)
	govern(t, primary, "user add reader --role read-only", c.Nodes()...)
	execAll(t, connect(t, primary.DSN("")), "CREATE DATABASE own", "CREATE TABLE own.t (id INT PRIMARY KEY)",
		"CREATE DATABASE atlas_edits", "CREATE TABLE atlas_edits.t (id INT PRIMARY KEY)")
	hash := valueOf(t, connect(t, primary.DSN("atlas")), "SELECT dolt_hashof('main')")
	const reason, lookup = "has not followed its source", "SELECT id FROM atlas.places WHERE id = 1"
	awaitStale := func() {
		for _, n := range strict {
			db := connect(t, n.DSN(""))
			eventually(t, func(c *assert.CollectT) {
				_, err := db.Exec(lookup)
				assert.ErrorContains(c, err, reason)
			})
		}
	}

	require.NoError(t, source.Pause()) // it refuses no connection, and answers nothing
	awaitStale()
	awaitFinding(t, primary, node.FailingMirror, "atlas is stale")
	refusesAll(t, connect(t, primary.DSN("")), "1297", "INSERT INTO own.t SELECT id FROM atlas.places")
	for _, n := range strict {
		db := connect(t, n.DSN("atlas"))
		db.SetMaxOpenConns(1)
		refusesAll(t, db, "1297", "SELECT * FROM `ATLAS/main`.places", "SELECT * FROM dolt_branches",
			"SELECT * FROM places AS OF 'main'", "SELECT * FROM `atlas/"+hash+"`.dolt_branches", "SHOW TABLES",
			"SELECT * FROM dolt_log('"+hash+"', '--decorate', 'short')", "SELECT hashof('absent')")
		assert.Equal(t, "1", valueOf(t, db, "SELECT id FROM places AS OF '"+hash+"'"), "a commit cannot be stale")
		execAll(t, db, "USE own", "SHOW DATABASES")
		assert.Equal(t, "0", valueOf(t, db, "SELECT COUNT(*) FROM t"))
		const tablesOf = "SELECT table_name FROM information_schema.tables WHERE table_schema = "
		assert.Equal(t, "t", valueOf(t, db, tablesOf+"'own'"))
		assert.Equal(t, "t", valueOf(t, db,
			"SELECT atlas.table_name FROM information_schema.tables atlas WHERE atlas.table_schema = 'own'"))
		refusesAll(t, db, "1297", tablesOf+"'atlas'")
		execAll(t, db, "USE atlas_edits")
		assert.Equal(t, "t", valueOf(t, db, tablesOf+"DATABASE() AND table_name <> 'old_atlas'"))

		execAll(t, db, "SET @@relaychain_max_staleness = '2s'")
		refusesAll(t, db, reason, lookup)
		execAll(t, db, "SET @@relaychain_max_staleness = '1h'")
		assert.Equal(t, "1", valueOf(t, db, lookup), "a connection may choose old data over none")
		execAll(t, db, "SET @@relaychain_consistency = 'latest'")
		refusesAll(t, db, reason, lookup)

		_, err := httpapi.Get[struct{}](t.Context(), n.Client, "/v1/ref?database=atlas&ref=main")
		assert.Equal(t, http.StatusServiceUnavailable, httpStatus(err))
		assert.Contains(t, exits(t, 1, "mirror", "--node", primary.HTTP,
			"http://reader:"+userPassword+"@"+n.HTTP+"/atlas", "copy"), reason)
	}
	exits(t, 0, "mirror", "--node", primary.HTTP, "http://"+primary.HTTP+"/atlas", "rescued")
	below := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	assert.Contains(t, exits(t, 1, "mirror", "--node", below.HTTP, "--follow", "http://"+primary.HTTP+"/atlas", "atlas"),
		reason, "a mirror is no rescue, even as an admin")
	exits(t, 0, "wait", "--node", primary.HTTP)
	db := connect(t, lenient.DSN(""))
	db.SetMaxOpenConns(1)
	assert.Equal(t, "1", valueOf(t, db, lookup))
	var level, code, message string
	require.NoError(t, db.QueryRow("SHOW WARNINGS").Scan(&level, &code, &message))
	assert.Equal(t, "1297", code)

	require.NoError(t, source.Resume())
	awaitPlaces(t, "1", c.Nodes()...)
	source.Kill()
	awaitStale()
	exits(t, 0, "mirror", "--node", primary.HTTP, "--stop", "atlas")
	awaitPlaces(t, "1", c.Nodes()...)
}
