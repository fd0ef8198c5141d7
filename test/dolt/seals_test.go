package dolt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestDoltReadsAndWritesASealedTable(t *testing.T) {
	dolt, primary := dolttest.NewDolt(t), localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	run(t, connect(t, primary, ""), "CREATE DATABASE atlas")
	db := connect(t, primary, "atlas")
	run(t, db, "CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, n INT, KEY (n))",
		"INSERT INTO t WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 60) "+
			"SELECT CONCAT(a.i, 'x', b.i), a.i FROM s a, s b")
	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	dolt = dolt.With("SSL_CERT_FILE=" + cfg.Authority)
	dolt.Run("clone", "https://"+primary.HTTP+"/atlas")
	dolt = dolt.In("atlas")
	dolt.Run("gc", "--full")
	dolt.Run("fsck")
	assert.Equal(t, "7", dolt.Query("SELECT n FROM t WHERE name = '7X8'"))
	dolt.Query("UPDATE t SET n = 99 WHERE name = '7x8'; CALL dolt_commit('-Am', 'Change')")
	dolt.Run("push", "origin", "main")
	await(t, db, "SELECT name FROM t WHERE n = 99", "7x8")
}
