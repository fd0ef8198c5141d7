package operations_test

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// answerOf gives the one value that a query selects, or its error.
func answerOf(db *sql.DB, query string) (answer string) {
	if err := db.QueryRow(query).Scan(&answer); err != nil {
		return err.Error()
	}
	return answer
}

func execAll(t testing.TB, db *sql.DB, statements ...string) {
	for _, statement := range statements {
		_, err := db.ExecContext(t.Context(), statement)
		require.NoError(t, err, "%.200s", statement)
	}
}

func TestAnOldCommitReadsAlikeOnEveryNode(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Topology{Nodes: []config.Member{
		{Name: "primary", Role: status.Primary},
		{Name: "relay", Role: status.Relay, Upstreams: []string{"primary"}},
		{Name: "full", Role: status.Replica, Upstreams: []string{"relay"}},
		{Name: "wiped", Role: status.Replica, Upstreams: []string{"relay"}},
		{Name: "caching", Role: status.Replica, Upstreams: []string{"relay"}, Settings: config.Overrides{"keep": "[]"}},
	}})
	primary := c.Node("primary")
	addPlaces(t, primary, 1, 1)
	db := connect(t, primary.DSN("atlas"))
	execAll(t, db, "CREATE DATABASE other")
	byHash := map[string]string{}
	for i, branch := range []string{"forced", "deleted"} {
		execAll(t, db, fmt.Sprintf("CALL dolt_branch('%s')", branch))
		for id := 2; id <= 3; id++ {
			execAll(t, db, fmt.Sprintf("INSERT INTO `atlas/%s`.places VALUES (%d, 'on %[1]s')", branch, 10*i+10+id))
			hash := answerOf(db, fmt.Sprintf("SELECT HASHOF('%s')", branch))
			byHash["SELECT COUNT(name) FROM places AS OF '"+hash+"'"] = fmt.Sprint(id)
			byHash["SELECT name FROM `atlas/"+hash+"`.places ORDER BY id DESC LIMIT 1"] = "on " + branch
			byHash["SELECT COUNT(*) FROM dolt_diff('main', '"+hash+"', 'places')"] = fmt.Sprint(id)
			byHash["SELECT COUNT(*) FROM `other/"+hash+"`.places"] = "Error 1049"
		}
	}
	byTime := "SELECT COUNT(name) FROM `atlas/forced`.places AS OF '" + answerOf(db, "SELECT NOW(6)") + "'"
	execAll(t, db, "CALL dolt_branch('-f', 'forced', 'main')", "CALL dolt_branch('-D', 'deleted')")
	addPlaces(t, primary, 2, 2)
	// After this many entries, an empty replica starts from a snapshot, and then fetches the log before it.
	for i := range 50 {
		execAll(t, db, fmt.Sprintf("CALL dolt_tag('v%d')", i))
	}
	wiped := c.Node("wiped")
	require.NoError(t, wiped.Stop())
	require.NoError(t, wiped.Wipe())
	start(t, c, wiped)
	eventually(t, func(c *assert.CollectT) {
		node, err := wiped.Client.Node(t.Context())
		require.NoError(c, err)
		assert.Zero(c, node.Oldest)
	})
	awaitPlaces(t, "1,2", c.Nodes()...)

	collect := func(n *localcluster.Node) { collectFully(t, n) }
	for _, n := range c.Nodes() {
		collect(n)
		reader := connect(t, n.DSN("atlas"))
		assert.Equal(t, "3", answerOf(reader, byTime), n.Name)
		for query, want := range byHash {
			assert.Regexp(t, "^"+want, answerOf(reader, query), "%s: %s", n.Name, query)
		}
	}

	// Once the log has let them go, no node answers, whatever it has read before.
	require.NoError(t, primary.Set(config.Overrides{"min_history": "1s"}))
	for _, n := range c.Nodes() {
		reader := connect(t, n.DSN("atlas"))
		eventually(t, func(c *assert.CollectT) {
			collect(n)
			assert.Regexp(c, "^Error 1049", answerOf(reader, byTime), n.Name)
			for query := range byHash {
				assert.Regexp(c, "^Error 1049", answerOf(reader, query), "%s: %s", n.Name, query)
			}
		})
	}
}
