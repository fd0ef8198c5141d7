package operations_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 2, 0))
	primary, relay, away := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, away.Stop())
	for range 2 {
		require.Contains(t, exits(t, 1, "token", "--node", primary.HTTP), away.Name)
	}
	tokenOf(t, primary, "--force")
	tokenOf(t, primary)

	primary.Kill()
	require.NoError(t, relay.Stop())
	assert.Contains(t, exits(t, 1, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes"), "--all-named")
	unaware := runWith(t, "", "promote", "--config", away.Config, "--dir", string(c.Dir()), "--yes")
	knownbug.Open(t, "forced-token-hides-joined-replicas", "without a question", func(t require.TestingT) {
		require.NotZero(t, unaware.code, "the node that missed the token is promoted without a question")
	})
}

func TestAJoinedReplicaHeedsNoLooserBoundOfWhichTheLeaderCannotKnow(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	db := connect(t, replica.DSN(""))

	cut()
	path := filepath.Join(replica.dir, provision.ConfigName)
	cfg, err := config.Read(path)
	require.NoError(t, err)
	cfg.MaxStaleness.Duration = time.Hour
	require.NoError(t, cfg.Write(path))
	addPlaces(t, primary, 2, 2)
	exits(t, 0, "wait", "--node", primary.HTTP)
	refusesAll(t, db, "1297", "SELECT name FROM atlas.places")
}

func TestAfterARestoreWaitCountsAReplicaThatServesWithoutProofAndJoinedLater(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	tokenOf(t, primary)
	backup := backUp(t, primary)
	granted := statusOf(t, primary).Position + 3 // after another token, and the waiver's record
	replica, cut := joinThroughProxy(t, primary, "--set", "serve_without_proof=true")
	awaitPlaces(t, "1", replica.Node)
	eventually(t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, statusOf(c, primary).Position, granted) })
	exits(t, 0, "wait", "--node", primary.HTTP)
	cut()

	restore(t, primary, backup)
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	waited := runWith(t, "", "wait", "--node", primary.HTTP, "--timeout", "1m")
	awaitPlaces(t, "1", replica.Node)
	knownbug.Open(t, "wait-misses-unproven-replica", "wait has passed", func(t require.TestingT) {
		require.NotZero(t, waited.code, "wait has passed")
	})
}
