package dolt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestDoltReadsAndEditsAMergeOfTwoMigrations(t *testing.T) {
	dolt, primary := dolttest.NewDolt(t), localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	run(t, connect(t, primary, ""), "CREATE DATABASE atlas")
	db := connect(t, primary, "atlas")
	run(t, db, "CREATE TABLE roads (id INT PRIMARY KEY, name VARCHAR(9), kind ENUM('road', 'path'), KEY (kind))",
		"INSERT INTO roads VALUES (1, 'High', 'road'), (2, 'Low', 'path')", "CALL dolt_branch('edit')",
		"ALTER TABLE roads MODIFY id BIGINT, MODIFY name TEXT, MODIFY kind ENUM('road', 'path', 'ferry')",
		"ALTER TABLE roads ADD lanes INT NOT NULL DEFAULT 2", "RENAME TABLE roads TO ways")

	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	dolt = dolt.With("SSL_CERT_FILE=" + cfg.Authority)
	url := "https://" + primary.HTTP + "/atlas"
	dolt.Run("clone", "-b", "edit", url, "editor")
	dolt.In("editor").Query("ALTER TABLE roads MODIFY kind ENUM('road', 'path', 'rail'); " +
		"ALTER TABLE roads ADD lanes INT NOT NULL DEFAULT 2; ALTER TABLE roads ADD toll INT; CREATE INDEX paid ON roads (toll, lanes); " +
		"UPDATE roads SET kind = 'rail', toll = 5, lanes = 1 WHERE id = 2; CALL dolt_commit('-Am', 'Add tolls')")
	dolt.In("editor").Run("push", "origin", "edit")
	run(t, db, "CALL dolt_merge('edit')")

	dolt.Run("clone", url)
	dolt = dolt.In("atlas")
	assert.Equal(t, "2,Low,rail,1,5", dolt.Query("SELECT * FROM ways WHERE toll = 5"))
	assert.Equal(t, "2", dolt.Query("SELECT id FROM ways WHERE kind = 'rail'"))
	dolt.Run("fsck")
	const changed = "SELECT CONCAT_WS(' ', from_table_name, to_table_name, MD5(from_create_statement), MD5(to_create_statement)) " +
		"FROM dolt_schema_diff('HEAD~', 'HEAD')"
	var own string
	require.NoError(t, db.QueryRowContext(t.Context(), changed).Scan(&own))
	assert.Equal(t, dolt.Query(changed), own)
	dolt.Query("UPDATE ways SET toll = 7 WHERE id = 1; CALL dolt_commit('-Am', 'Charge')")
	dolt.Run("push", "origin", "main")
	await(t, db, "SELECT name FROM ways WHERE toll = 7", "High")
}
