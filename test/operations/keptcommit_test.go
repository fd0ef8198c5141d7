package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAKeptCommitIsReadByItsHashWithNoUpstream(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = config.Overrides{"keep": `["atlas/release/*"]`}
	c := localtest.Up(t, topology)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	db := connect(t, primary.DSN("atlas"))
	earlier := rowsAsText(t, db, "SELECT dolt_hashof('main')")[0]
	addPlaces(t, primary, 2, 2)
	release := rowsAsText(t, db, "SELECT dolt_hashof('main')")[0]
	_, err := db.Exec("CALL dolt_branch('release/1')")
	require.NoError(t, err)
	addPlaces(t, primary, 3, 5)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, errors.Join(replica.Stop(), os.RemoveAll(filepath.Join(replica.Data, "cache"))))
	start(t, c, replica)
	primary.Kill()

	for hash, want := range map[string]string{release: "2", earlier: "1"} {
		count := rowsAsText(t, connect(t, replica.DSN("")), "SELECT COUNT(*) FROM `atlas/"+hash+"`.places")
		require.Equal(t, []string{want}, count)
	}
}

func TestNodesAgreeOnACommitBelowTheFloor(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "0s"}
	c := localtest.Up(t, topology)
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	db := connect(t, primary.DSN("atlas"))
	_, err := db.Exec("CALL dolt_branch('gone')")
	require.NoError(t, err)
	_, err = db.Exec("INSERT INTO `atlas/gone`.places VALUES (2, '')")
	require.NoError(t, err)
	hash := rowsAsText(t, db, "SELECT dolt_hashof('gone')")[0]
	_, err = db.Exec("CALL dolt_branch('-D', 'gone')")
	require.NoError(t, err)
	answers := func(n *localcluster.Node) bool {
		return connect(t, n.DSN("")).QueryRow("SELECT COUNT(*) FROM `atlas/"+hash+"`.places").Scan(new(int)) == nil
	}
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	eventually(t, func(c *assert.CollectT) {
		_, err := primary.Client.Collect(t.Context(), httpapi.CollectRequest{Full: true})
		require.NoError(c, err)
		assert.False(c, answers(primary))
		assert.Equal(c, statusOf(c, primary).Floor, statusOf(c, relay).Floor)
	})
	require.False(t, answers(relay))
}
