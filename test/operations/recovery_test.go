package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary"
)

// These are the procedures of docs/guides/runbook.md.

func awaitVoters(t *testing.T, n *localcluster.Node, names ...string) {
	t.Helper()
	eventually(t, func(c *assert.CollectT) {
		s, err := n.Client.Status(t.Context())
		require.NoError(c, err)
		require.NotNil(c, s.Cluster)
		var voters []string
		for _, m := range s.Cluster.Nodes {
			if m.Suffrage == "leader" || m.Suffrage == "voter" {
				voters = append(voters, m.Name)
			}
		}
		assert.ElementsMatch(c, names, voters)
	})
}

func TestReplaceAndRemoveAVoter(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	first, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 1)
	require.NoError(t, c.Node("primary-2").Wipe())
	added, err := c.Add(config.Member{Name: "primary-4", Role: status.Primary})
	require.NoError(t, err)
	require.NoError(t, added[0].Start())
	awaitVoters(t, first, "primary-1", "primary-2", "primary-3")
	exits(t, 0, "voter", "replace", "--node", first.HTTP, "primary-2", "primary-4", added[0].Peer)
	awaitVoters(t, first, "primary-1", "primary-3", "primary-4")
	exits(t, 0, "forget", "--node", first.HTTP, "primary-2")
	awaitPlaces(t, "1", added[0])
	addPlaces(t, added[0], 2, 2)
	awaitHealthy(t, first)
	assert.Len(t, asJSON[[]primary.Voter](t, 0, "voter", "remove", "--node", first.HTTP, first.Name), 2)
	awaitPlaces(t, "1,2", replica)
}

func TestPromoteTheSurvivingVoter(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	survivor, replica := c.Node("primary-1"), c.Node("replica-1")
	promote := []string{"promote", "--node", survivor.HTTP, "--dir", string(c.Dir()), "--all-named"}
	addPlaces(t, survivor, 1, 2)
	assert.Contains(t, exits(t, 1, append(promote, "--yes")...), "still works")

	require.NoError(t, c.Node("primary-2").Wipe())
	require.NoError(t, c.Node("primary-3").Wipe())
	eventually(t, func(c *assert.CollectT) { assert.Error(c, survivor.Client.Ready(t.Context())) })
	plan := asJSON[operate.Promotion](t, 0, promote...)
	assert.Equal(t, []string{"primary-2", "primary-3"}, plan.Dropped)
	assert.Zero(t, plan.Lost)
	assert.False(t, plan.Done)

	assert.True(t, asJSON[operate.Promotion](t, 0, append(promote, "--yes")...).Done)
	addPlaces(t, survivor, 3, 3)
	awaitPlaces(t, "1,2,3", replica)
}

func TestPromoteAFollowerShowsWhatWouldBeLost(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 2)
	c := localtest.Up(t, topology)
	lost, relay, behind, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1"), c.Node("replica-2")
	addPlaces(t, lost, 1, 1)
	awaitPlaces(t, "1", behind)
	require.NoError(t, behind.Stop())
	addPlaces(t, lost, 2, 3)
	awaitPlaces(t, "1,2,3", replica)
	require.NoError(t, lost.Wipe())

	refusal := exits(t, 1, "promote", "--config", behind.Config, "--dir", string(c.Dir()), "--yes")
	assert.Contains(t, refusal, "LOST: at least 2 confirmed entries")
	assert.Contains(t, refusal, "promote it instead")

	require.NoError(t, relay.Stop())
	exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, relay, behind)
	addPlaces(t, relay, 4, 4)
	awaitPlaces(t, "1,2,3,4", behind, replica)
}

func TestRestoreTheWholeClusterFromABackup(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 2))
	first, ahead := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 2)
	awaitPlaces(t, "1,2", c.Node("relay-1"))
	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", c.Node("relay-1").HTTP, backup)
	exits(t, 0, "verify", "--config", first.Config, "--data", backup)
	addPlaces(t, first, 3, 4)
	awaitPlaces(t, "1,2,3,4", ahead)
	require.NoError(t, ahead.Stop())
	for _, n := range c.Nodes() {
		if n != ahead {
			require.NoError(t, n.Wipe())
		}
	}

	require.NoError(t, os.CopyFS(first.Data, os.DirFS(backup)))
	promoted := asJSON[operate.Promotion](t, 0, "promote", "--config", first.Config, "--yes", "--all-named")
	require.NotZero(t, promoted.Epoch)
	start(t, c, first)
	for _, n := range c.Nodes(status.Primary)[1:] {
		require.NoError(t, n.Start())
		exits(t, 0, "voter", "add", "--node", first.HTTP, n.Name, n.Peer)
	}
	awaitVoters(t, first, "primary-1", "primary-2", "primary-3")
	start(t, c, c.Node("relay-1"), c.Node("replica-2"))
	addPlaces(t, first, 5, 7)

	require.NoError(t, ahead.Start())
	awaitFinding(t, ahead, status.Fork, "move its data directory aside")
	assert.Error(t, ahead.Client.Ready(t.Context()))
	require.NoError(t, ahead.Wipe())
	start(t, c)
	awaitPlaces(t, "1,2,5,6,7", c.Nodes()...)
	assert.Equal(t, promoted.Epoch, awaitHealthy(t, ahead).Cluster.Epoch)
}

func TestNoBackupIsMadeInsideTheDataThroughALink(t *testing.T) {
	t.Parallel()
	n := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	cfg, err := config.Load(n.Config)
	require.NoError(t, err)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(cfg.Data, link))
	for _, data := range []string{cfg.Data, link} {
		assert.Contains(t, exits(t, 1, "seed", "--node", n.HTTP, filepath.Join(data, "rehearsal", "monday")), "outside")
	}
}
