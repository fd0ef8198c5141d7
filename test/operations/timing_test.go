package operations_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestSlowStatementsAreLoggedAndAllAreCounted(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	replica := c.Node("replica-1")
	addPlaces(t, c.Node("primary-1"), 1, 1)
	awaitPlaces(t, "1", replica)
	addPlaces(t, c.Node("primary-1"), 2, 2)
	awaitPlaces(t, "1,2", replica)
	db := connect(t, replica.DSN("atlas?multiStatements=true"))
	execAll(t, db, "SELECT SLEEP(0.02), 'while it is off'")

	response, err := http.Get("http://" + replica.HTTP + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	for _, name := range []string{"lag_seconds", "sql_statement_seconds"} {
		assert.Contains(t, string(metrics), "# TYPE relaychain_"+name+" histogram")
		assert.Regexp(t, "relaychain_"+name+`_bucket{le="300"} [1-9]`, string(metrics))
	}

	require.NoError(t, replica.Set(config.Overrides{"slow_query": "10ms"}))
	eventually(t, func(c *assert.CollectT) {
		execAll(t, db, "SELECT SLEEP(0.02), 'first'; SELECT SLEEP(0.02), '"+strings.Repeat("x", 5000)+"'")
		log := replica.LogTail(1000)
		assert.Regexp(c, `slow query.* user=root .*database=atlas .*statement="SELECT SLEEP\(0.02\), 'first';? ?"`, log)
		assert.Regexp(c, `slow query.*'x{900}x{0,124}\.\.\."`, log)
		assert.NotContains(c, log, "while it is off")
	})
}
