package operations_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func statusOf(t require.TestingT, n *localcluster.Node) status.Node {
	s, err := n.Client.Node(context.Background())
	require.NoError(t, err)
	return s
}

func backUp(t *testing.T, n *localcluster.Node) string {
	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", n.HTTP, backup)
	return backup
}

func restore(t *testing.T, n *localcluster.Node, backup string) {
	require.NoError(t, n.Wipe())
	require.NoError(t, os.CopyFS(n.Data, os.DirFS(backup)))
	exits(t, 0, "promote", "--config", n.Config, "--yes", "--all-named")
}

// readAtLeast reads with a bare minimum position, by a fast lookup and by the engine, which must agree.
func readAtLeast(t *testing.T, n *localcluster.Node, position reflog.Position) error {
	db := connect(t, n.DSN("atlas"))
	db.SetMaxOpenConns(1)
	_, err := db.Exec(fmt.Sprint("SET @@relaychain_min_position = ", position))
	require.NoError(t, err)
	lookup := db.QueryRow("SELECT id FROM places WHERE id = 1").Scan(new(int))
	require.Equal(t, lookup, db.QueryRow("SELECT COUNT(*) FROM places").Scan(new(int)))
	return lookup
}

func TestALostPositionIsRefusedForEver(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 2)
	topology.Settings = config.Overrides{"min_history": "1h", "hold": "2s"}
	c := localtest.Up(t, topology)
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	replica, ahead := c.Node("replica-1"), c.Node("replica-2")
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", relay, replica)
	kept, backup := statusOf(t, primary).Position, backUp(t, primary)
	require.NoError(t, replica.Stop())
	addPlaces(t, primary, 2, 2)
	lost := statusOf(t, primary).Position
	awaitPlaces(t, "1,2", ahead)
	require.NoError(t, ahead.Stop())
	require.NoError(t, relay.Wipe())

	restore(t, primary, backup)
	start(t, c, primary, relay, replica)
	addPlaces(t, primary, 3, 5)
	const refusal = "was lost in a promotion"
	requireRefused := func() {
		t.Helper()
		for _, n := range []*localcluster.Node{primary, relay, replica} {
			awaitPlaces(t, "1,3,4,5", n)
			require.NoError(t, readAtLeast(t, n, kept), n.Name)
			require.ErrorContains(t, readAtLeast(t, n, lost), "1297", n.Name)
			require.ErrorContains(t, readAtLeast(t, n, lost), refusal, n.Name)
			require.Contains(t, exits(t, 1, "log", "--node", n.HTTP, "--after", fmt.Sprint(lost)), refusal)
			require.Contains(t, exits(t, 1, "wait", "--node", n.HTTP, fmt.Sprint(lost)), refusal)
		}
	}
	requireRefused()
	require.Contains(t, exits(t, 1, "undo", "--node", primary.HTTP, "atlas/*", "--to", fmt.Sprint(lost)), refusal)
	exits(t, 0, "undo", "--node", primary.HTTP, "atlas/*", "--to", fmt.Sprint(kept))

	// The log reads on across the hole, in both directions.
	page, err := replica.Client.Log(t.Context(), httpapi.LogQuery{After: kept})
	require.NoError(t, err)
	require.Len(t, page.Events, 4)
	require.Equal(t, kept, page.Events[0].After)
	require.Equal(t, reflog.Holes{{After: kept, Next: reflog.Position(page.Epoch)}}, page.Holes)
	require.Equal(t, exits(t, 0, "log", "--node", replica.HTTP, "--after", fmt.Sprint(kept-1)),
		exits(t, 0, "log", "--node", replica.HTTP, "--last", "5"))
	db := connect(t, replica.DSN("atlas"))
	require.Equal(t, []string{fmt.Sprint(kept)}, rowsAsText(t, db,
		"SELECT position FROM relaychain_log ORDER BY position DESC LIMIT 1 OFFSET 3"))
	require.ErrorContains(t, db.QueryRow(
		fmt.Sprint("SELECT COUNT(*) FROM relaychain_log WHERE position > ", lost)).Scan(new(int)), refusal)

	// A session's own later write does not hide the loss.
	writer := connect(t, primary.DSN("atlas"))
	writer.SetMaxOpenConns(1)
	for _, statement := range []string{"CALL dolt_branch('b')", fmt.Sprint("SET @@relaychain_min_position = ", lost)} {
		_, err = writer.Exec(statement)
		require.NoError(t, err)
	}
	_, err = writer.Exec("INSERT INTO places VALUES (9, '')")
	require.ErrorContains(t, err, refusal)

	// Another promotion, then pruning, and then copies that never saw the hole in a log.
	require.NoError(t, primary.Stop())
	require.NoError(t, primary.Edit(func(cfg *config.Node) error {
		cfg.MinHistory.Duration = time.Second
		return nil
	}))
	second := asJSON[operate.Promotion](t, 0, "promote", "--config", primary.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, primary)
	eventually(t, func(c *assert.CollectT) {
		_, err := primary.Client.Collect(t.Context(), httpapi.CollectRequest{})
		require.NoError(c, err)
		assert.GreaterOrEqual(c, uint64(statusOf(c, primary).Oldest), second.Epoch)
	})
	require.NoError(t, errors.Join(relay.Wipe(), replica.Wipe()))
	start(t, c, relay, replica)
	requireRefused()

	require.NoError(t, ahead.Start())
	awaitFinding(t, ahead, status.Fork, "move its data directory aside")
	require.Equal(t, status.Stopped, statusOf(t, ahead).State)
	require.Equal(t, lost, statusOf(t, ahead).Position)
}

func TestAPositionWhoseCommitAPromotionGaveUpIsNoMinimum(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 1)
	topology.Settings = config.Overrides{"min_history": "1h"}
	topology.Nodes[1].Settings = config.Overrides{"keep": `["*/main"]`}
	c := localtest.Up(t, topology)
	primary, relay, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	require.NoError(t, replica.Wipe())
	addPlaces(t, primary, 1, 1)
	db := connect(t, primary.DSN("atlas"))
	for _, statement := range []string{"CREATE TABLE tiles (data LONGBLOB)", "CALL dolt_branch('draft')"} {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	kept, tile := statusOf(t, primary).Position, make([]byte, 1<<20) // too large to travel with its entry
	_, _ = rand.Read(tile)                                           // it never fails
	_, err := db.Exec("INSERT INTO `atlas/draft`.tiles VALUES (?)", tile)
	require.NoError(t, err)
	undone := statusOf(t, primary).Position
	addPlaces(t, primary, 2, 2)
	eventually(t, func(c *assert.CollectT) { assert.Greater(c, statusOf(c, relay).Whole, undone) })
	require.NoError(t, errors.Join(primary.Wipe(), relay.Edit(func(cfg *config.Node) error {
		cfg.Keep = config.DefaultSettings().Keep
		return nil
	})))
	eventually(t, func(c *assert.CollectT) { assert.False(c, statusOf(c, relay).Partial) })
	require.NoError(t, errors.Join(relay.Stop(), os.RemoveAll(filepath.Join(relay.Data, "cache"))))
	require.Contains(t, exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--force"),
		"atlas/refs/heads/draft")
	start(t, c, relay, replica)

	const refusal = "was lost in a promotion"
	for _, n := range []*localcluster.Node{relay, replica} {
		awaitPlaces(t, "1,2", n)
		require.NoError(t, readAtLeast(t, n, kept), n.Name)
		require.NoError(t, readAtLeast(t, n, statusOf(t, relay).Position), n.Name)
		for _, position := range []reflog.Position{undone, undone + 1} {
			require.ErrorContains(t, readAtLeast(t, n, position), "1297", n.Name)
			require.Contains(t, exits(t, 1, "wait", "--node", n.HTTP, fmt.Sprint(position)), refusal)
		}
	}
}

// startDrill restores a backup on a spare machine, which has a primary's files and other addresses to listen on.
func startDrill(t *testing.T, c *localcluster.Cluster, primary *localcluster.Node, backup string) *localcluster.Node {
	added, err := c.Add(config.Member{Name: "spare", Role: status.Primary})
	require.NoError(t, err)
	spare := added[0]
	authority, err := c.Dir().Authority()
	require.NoError(t, err)
	original, err := config.Read(primary.Config)
	require.NoError(t, err)
	cfg, err := config.Read(spare.Config)
	require.NoError(t, err)
	cfg.Name, cfg.Voters = primary.Name, original.Voters
	cfg.Voters[primary.Name] = spare.Peer
	require.NoError(t, provision.Install(authority, cfg, spare.Config))
	restore(t, spare, backup)
	require.NoError(t, spare.Start())
	return spare
}

func TestABackupIsTriedBesideTheLivingCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	first, second, replica := c.Node("primary-1"), c.Node("primary-2"), c.Node("replica-1")
	addPlaces(t, first, 1, 1)
	backup := backUp(t, first)
	spare := startDrill(t, c, first, backup)
	awaitPlaces(t, "1", spare)
	addPlaces(t, spare, 7, 7)
	require.NotContains(t, second.LogTail(100), "epoch")

	// The copy has all that the cluster has, and is even told to call on it.
	exits(t, 0, "voter", "add", "--node", spare.HTTP, second.Name, second.Peer)
	awaitFinding(t, spare, status.Unreachable, "earlier epoch")
	addPlaces(t, second, 2, 2)
	awaitPlaces(t, "1,2", first, second, replica)
	awaitHealthy(t, second)
}

func TestPromoteIsRunAgainFromAnyPoint(t *testing.T) {
	t.Parallel()
	// The files are replaced in this order. Those that are named are put back, as if the command had not got to them.
	files := []string{"node-key.pem", "node.pem", "relaychain.toml"}
	for written := range len(files) + 1 {
		t.Run(fmt.Sprint(written, " files written"), func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, 1, 1))
			relay, dir := c.Node("relay-1"), string(c.Dir())
			addPlaces(t, c.Node("primary-1"), 1, 1)
			awaitPlaces(t, "1", relay)
			require.NoError(t, errors.Join(c.Node("primary-1").Wipe(), relay.Stop()))
			before := map[string][]byte{}
			for _, name := range files[written:] {
				path := filepath.Join(filepath.Dir(relay.Config), name)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				before[path] = content
			}
			exits(t, 0, "promote", "--config", relay.Config, "--dir", dir, "--yes", "--all-named")
			for path, content := range before {
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
			exits(t, 0, "promote", "--config", relay.Config, "--dir", dir, "--yes", "--all-named")
			// The topology still has the node as a relay.
			exits(t, 0, "init", "--topology", filepath.Join(dir, "local.toml"), "--dir", dir, "--renew", relay.Name)
			start(t, c, relay)
			addPlaces(t, relay, 2, 2)
			awaitPlaces(t, "1,2", c.Node("replica-1"))
		})
	}
}
