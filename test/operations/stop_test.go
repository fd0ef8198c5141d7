package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAStoppingReplicaWaitsForNoMachineThatIsLost(t *testing.T) {
	t.Parallel()
	const numbers = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 99) "
	topology := config.Standard(1, 0, 1)
	// Each wait would end by itself after 10 s, so the drain would run out first.
	topology.Settings = config.Overrides{"keep": "[]", "drain_timeout": "8s"}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	// The replica does not take the rows of a commit that is this big.
	_, err := connect(t, primary.DSN("atlas")).Exec("INSERT INTO places " + numbers +
		"SELECT 100 * (100 * a.i + b.i) + c.i, SHA2(RAND(), 512) FROM n a, n b, n c WHERE a.i < 9")
	require.NoError(t, err)
	exits(t, 0, "wait", "--node", primary.HTTP)
	require.NoError(t, primary.Pause())

	db := connect(t, replica.DSN(""))
	unread, err := db.Query(numbers + "SELECT REPEAT('x', 1000000) FROM n")
	require.NoError(t, err)
	defer unread.Close()
	failures := make(chan error)
	for _, settings := range []string{"", "?relaychain_min_position=999"} {
		db := connect(t, replica.DSN(settings))
		go func() { failures <- db.QueryRow("SELECT MAX(name) FROM atlas.places").Scan(new(string)) }()
	}
	eventually(t, func(c *assert.CollectT) {
		assert.Equal(c, 2, strings.Count(fmt.Sprint(rowsAsText(c, db, "SHOW PROCESSLIST")), "SELECT MAX"))
	})
	require.NoError(t, replica.Stop())
	require.ErrorContains(t, <-failures, "1297")
	require.ErrorContains(t, <-failures, "1297")
	for unread.Next() {
	}
	require.Error(t, unread.Err())
	assert.NotContains(t, replica.LogTail(10), "outlasted drain_timeout")
}
