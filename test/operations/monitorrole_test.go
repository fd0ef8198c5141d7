package operations_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func getAsMonitor(t require.TestingT, n *localcluster.Node, path string) (code int, body string) {
	request, err := http.NewRequest(http.MethodGet, "http://"+n.HTTP+path, nil)
	require.NoError(t, err)
	request.SetBasicAuth("prometheus", userPassword)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestAMonitorReadsStatusAndMetricsAndNoData(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = config.Overrides{"keep": `["atlas/secret"]`}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 3)
	govern(t, primary, "user add prometheus --role monitor", c.Nodes()...)
	assert.Contains(t, exits(t, 0, "user", "list", "--node", primary.HTTP), "monitor")
	refused := runWith(t, "", "user", "grant", "--node", primary.HTTP, "prometheus", "atlas", "--role", "monitor")
	assert.Contains(t, refused.stderr, "monitor is a role on the whole cluster")
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, bodyOf(c, "http://"+primary.HTTP+"/v1/status"), "atlas/secret", "others see what a node keeps")
	})

	for _, n := range c.Nodes() {
		for path, want := range map[string]int{
			"/": 200, "/metrics": 200, "/v1/status": 200, "/v1/node": 200, "/v1/targets": 200,
			"/v1/log?after=0": 403, "/v1/access": 403, "/v1/tokens": 403, "/debug/pprof/": 403,
		} {
			code, body := getAsMonitor(t, n, path)
			assert.Equal(t, want, code, "%s: %s", path, body)
			assert.NotContains(t, body, "secret", path)
		}
		_, body := getAsMonitor(t, n, "/v1/ref?database=atlas&ref=main")
		assert.Contains(t, body, `"database_exists":false`)

		db := connect(t, "prometheus:"+userPassword+"@tcp("+n.SQL+")/?tls=skip-verify")
		var count int
		require.NoError(t, db.QueryRow("SELECT COUNT(*) FROM information_schema.schemata "+
			"WHERE schema_name = 'atlas'").Scan(&count))
		assert.Zero(t, count)
		assert.Error(t, db.QueryRow("SELECT COUNT(*) FROM atlas.places").Scan(&count))
		_, err := db.Exec("CREATE DATABASE mine")
		assert.Regexp(t, "Access denied|this node is read-only", err)
		assert.Regexp(t, "(?i)denied|not found|no database", exits(t, 1, "mirror", "--node", primary.HTTP,
			"http://prometheus:"+userPassword+"@"+n.HTTP+"/atlas", "clone"))
	}

	_, targets := getAsMonitor(t, replica, "/v1/targets")
	assert.JSONEq(t, `[
		{"targets": ["`+primary.HTTP+`"], "labels": {"node": "primary-1", "__meta_relaychain_role": "primary"}},
		{"targets": ["`+replica.HTTP+`"], "labels": {"node": "replica-1", "__meta_relaychain_role": "replica"}}
	]`, targets)
}
