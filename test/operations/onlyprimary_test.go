package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAnOnlyPrimaryIsReplaced(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	old := c.Node("primary-1")
	addPlaces(t, old, 1, 1)
	added, err := c.Add(config.Member{Name: "primary-9", Role: status.Primary})
	require.NoError(t, err)
	heir := added[0]
	require.NoError(t, heir.Start())
	exits(t, 0, "voter", "replace", "--node", old.HTTP, old.Name, heir.Name, heir.Peer)
	awaitVoters(t, heir, heir.Name)
	require.NoError(t, old.Wipe())
	addPlaces(t, heir, 2, 2)
	awaitPlaces(t, "1,2", heir)
}
