package operations_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// promoteRivals promotes two relays that know nothing of each other, as if the first one's clock were fast by some time.
// All nodes are then stopped.
func promoteRivals(t *testing.T, fastBy time.Duration) (c *localcluster.Cluster, earlier, later *localcluster.Node) {
	c = localtest.Up(t, config.Standard(1, 2, 1))
	earlier, later = c.Node("relay-1"), c.Node("relay-2")
	addPlaces(t, c.Node("primary-1"), 1, 1)
	exits(t, 0, "wait", "--node", c.Node("primary-1").HTTP, "--whole")
	for _, n := range c.Nodes() {
		require.NoError(t, n.Stop())
	}
	require.NoError(t, c.Dir().RecordEpoch(uint64(time.Now().Add(fastBy).UnixMicro())))
	for _, n := range []*localcluster.Node{earlier, later} {
		exits(t, 0, "promote", "--config", n.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
		require.NoError(t, c.Dir().RecordEpoch(0))
	}
	return c, earlier, later
}

// meetAtAReplica starts a group with a replica, and then a rival that the replica lists too.
func meetAtAReplica(t *testing.T, c *localcluster.Cluster, own, rival *localcluster.Node) {
	replica := c.Node("replica-1")
	require.NoError(t, errors.Join(replica.Follow(own.Name, rival.Name), replica.Set(config.Overrides{"discover": "false"})))
	start(t, c, own, replica)
	addPlaces(t, own, 2, 2)
	awaitPlaces(t, "1,2", replica)
	require.NoError(t, rival.Start())
}

func awaitStopped(t *testing.T, n *localcluster.Node) {
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, status.Stopped, statusOf(c, n).State) })
	assert.ErrorContains(t, firstVerdict(connect(t, n.DSN("")), "CREATE DATABASE lost"), "has been replaced")
}

func TestAFollowerThatSeesARivalPromotionEndsTheWritesOfItsOwn(t *testing.T) {
	t.Parallel()
	c, earlier, later := promoteRivals(t, 0)
	meetAtAReplica(t, c, earlier, later)
	awaitStopped(t, earlier)
	start(t, c, later)
	addPlaces(t, later, 3, 3)
}

func TestAnAbandonedPromotionWhoseNumberIsAheadOfTheClockDoesNotTakeOver(t *testing.T) {
	t.Parallel()
	c, abandoned, living := promoteRivals(t, time.Hour)
	meetAtAReplica(t, c, living, abandoned)
	awaitStopped(t, abandoned)
	awaitStopped(t, living)

	require.NoError(t, errors.Join(abandoned.Stop(), living.Stop()))
	exits(t, 0, "promote", "--config", living.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, living)
	addPlaces(t, living, 3, 3)
	require.NoError(t, c.Node("replica-1").Restart())
	awaitPlaces(t, "1,2,3", living, c.Node("replica-1"))
}
