package operations_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestTwoArchivesThatLackALostStretchOfTheLogAreResynced(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 1)
	topology.Settings = config.Overrides{"discover": "false", "history": "forever"}
	c := localtest.Up(t, topology)
	primary, first, second, heir := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, errors.Join(first.Stop(), second.Stop(), heir.Wipe()))
	addPlaces(t, primary, 2, 3)
	exits(t, 0, "seed", "--node", primary.HTTP, "--at", fmt.Sprint(statusOf(t, primary).Position), heir.Data)
	primary.Kill()
	require.NoError(t, errors.Join(first.Follow(heir.Name), second.Follow(heir.Name), first.Start(), second.Start()))
	eventually(t, func(c *assert.CollectT) { statusOf(c, first); statusOf(c, second) })
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--force")
	require.NoError(t, heir.Start())

	var outcome status.Node
	eventually(t, func(c *assert.CollectT) {
		outcome = statusOf(c, first)
		assert.Regexp(c, "^ready|may be on relay-2", fmt.Sprint(outcome.State, outcome.Problems))
	})
	knownbug.Open(t, "archive-waits-for-its-own-follower", "waits for the other", func(t require.TestingT) {
		require.Equal(t, status.Ready, outcome.State, "each archive waits for the other")
	})
	require.NoError(t, first.Follow(heir.Name, second.Name))
	awaitPlaces(t, "1,2,3", first)
}
