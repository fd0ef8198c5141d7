package operations_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestOnlyQueriesCountInTheHitRate(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Topology{Nodes: []config.Member{
		{Name: "primary", Role: status.Primary},
		{Name: "caching", Role: status.Replica, Upstreams: []string{"primary"}, Settings: config.Overrides{"keep": "[]"}},
	}})
	caching := c.Node("caching")
	addPlaces(t, c.Node("primary"), 1, 1)
	exits(t, 0, "wait", "--node", c.Node("primary").HTTP)
	counted := func() uint64 {
		node, err := caching.Client.Node(t.Context())
		require.NoError(t, err)
		return node.LocalReads + node.RemoteReads
	}
	db := connect(t, caching.DSN(""))
	db.SetMaxOpenConns(1)
	execAll(t, db, "USE atlas", "SHOW TABLES", "DESCRIBE places", "BEGIN", "SELECT relaychain_position()", "COMMIT")
	for _, path := range []string{"/v1/log?after=0&wait=0s", "/v1/ref?database=atlas&ref=main"} {
		response, err := http.Get("http://" + caching.HTTP + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, path)
	}
	execAll(t, db, "SELECT * FROM information_schema.columns", "SELECT * FROM dolt_branches")
	require.Zero(t, counted())

	execAll(t, db, "SELECT * FROM places WHERE id = 1", "SELECT COUNT(*) FROM places WHERE id + 1 > 0",
		"BEGIN", "SELECT * FROM places", "SELECT * FROM places", "COMMIT")
	eventually(t, func(c *assert.CollectT) { assert.EqualValues(c, 3, counted()) })
}

func TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 1))
	primary, lost := c.Node("primary-1"), c.Node("replica-1")
	member := func(t require.TestingT) status.Member {
		seen, err := primary.Client.Status(context.Background())
		require.NoError(t, err)
		require.NotNil(t, seen.Cluster)
		i := slices.IndexFunc(seen.Cluster.Nodes, func(m status.Member) bool { return m.Name == lost.Name })
		require.GreaterOrEqual(t, i, 0)
		return seen.Cluster.Nodes[i]
	}
	upstreams := func(t require.TestingT) (names []string) {
		for _, upstream := range member(t).Upstreams {
			names = append(names, upstream.Name)
		}
		return names
	}
	eventually(t, func(c *assert.CollectT) { assert.Contains(c, upstreams(c), "relay-1") })
	lost.Kill()
	require.NoError(t, c.Node("relay-1").Stop())
	// The leader proposes what it has heard within 5 s, though nothing is written. It gets as long again to commit that.
	eventually(t, func(c *assert.CollectT) { assert.Greater(c, member(c).Age, 10*time.Second) })
	require.NoError(t, primary.Stop())
	start(t, c, primary)

	var after []string
	eventually(t, func(c *assert.CollectT) { after = upstreams(c) })
	require.Contains(t, after, "relay-1")
}
