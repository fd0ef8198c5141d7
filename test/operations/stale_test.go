package operations_test

import (
	"database/sql"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAProxysMonitorSeesThatAReplicaIsStale(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	replica := connect(t, c.Node("replica-1").DSN(""))
	awaitLag := func(known bool) {
		eventually(t, func(c *assert.CollectT) {
			rows, err := replica.Query("SHOW REPLICA STATUS")
			require.NoError(c, err)
			defer rows.Close()
			names, err := rows.Columns()
			require.NoError(c, err)
			values, into := make([]sql.NullString, len(names)), make([]any, len(names))
			for i := range values {
				into[i] = &values[i]
			}
			require.True(c, rows.Next(), rows.Err())
			require.NoError(c, rows.Scan(into...))
			assert.Equal(c, known, values[slices.Index(names, "Seconds_Behind_Source")].Valid)
		})
	}
	awaitLag(true)
	require.NoError(t, c.Node("primary-1").Stop())
	awaitLag(false)
}
