package dolt_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestDoltAndWeReadEachOthersViews(t *testing.T) {
	dolt, primary := dolttest.NewDolt(t), localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	run(t, connect(t, primary, ""), "CREATE DATABASE atlas")
	db := connect(t, primary, "atlas")
	run(t, db, "CREATE TABLE roads (id INT PRIMARY KEY, Area INT)", "CREATE TABLE floods (area INT, depth INT)",
		"INSERT INTO roads VALUES (1, 30)", "INSERT INTO floods VALUES (30, 4)",
		"CREATE VIEW whole AS SELECT * FROM atlas.roads",
		"CREATE VIEW joined AS SELECT * FROM roads JOIN floods USING (area)",
		"CREATE VIEW nested AS SELECT d.* FROM (SELECT *, depth + 1 FROM joined) d")

	cfg, err := config.Load(primary.Config)
	require.NoError(t, err)
	dolt = dolt.With("SSL_CERT_FILE=" + cfg.Authority)
	dolt.Run("clone", "https://"+primary.HTTP+"/atlas")
	dolt = dolt.In("atlas")
	assert.Equal(t, "1,30", dolt.Query("SELECT * FROM whole"))
	assert.Equal(t, "30,1,4", dolt.Query("SELECT * FROM joined"))
	assert.Equal(t, "30,1,4,5", dolt.Query("SELECT * FROM nested"))

	dolt.Query("CREATE VIEW theirs (a, b) AS SELECT r.* FROM roads r JOIN floods USING (area); " +
		"CALL dolt_commit('-Am', 'Add a view')")
	dolt.Run("push", "origin", "main")
	await(t, db, "SELECT CONCAT(a, ',', b) FROM theirs", "1,30")
}
