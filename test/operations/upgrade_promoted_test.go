package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAClusterThatAnEarlierReleasePromotedOpensWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"1252a5d", "5677a85", "9cc68fa"} {
		t.Run(name, release{name + "-promoted", 1, 2}.testPromotedClusterGoesOn)
	}
}

func (r release) testPromotedClusterGoesOn(t *testing.T) {
	t.Parallel()
	c := r.open(t)
	primary, replica, ahead := c.Node("primary-1"), c.Node("replica-1"), c.Node("replica-2")
	nodes := append(c.Nodes(status.Primary, status.Relay), replica)
	for _, n := range c.Nodes() {
		exits(t, 0, "verify", "--config", n.Config)
	}
	start(t, c, nodes...)
	requireAnswers(t, []answer{{"SELECT id FROM places ORDER BY id", []string{"1", "3", "4", "5"}}}, nodes...)
	addPlaces(t, primary, 6, 6)
	old := statusOf(t, primary)
	require.NotZero(t, old.Epoch)
	require.Less(t, uint64(old.Position), uint64(100), "the old epoch keeps its positions")

	require.NoError(t, primary.Stop())
	exits(t, 0, "promote", "--config", primary.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, primary)
	addPlaces(t, primary, 7, 7)
	awaitPlaces(t, "1,3,4,5,6,7", nodes...)
	require.NoError(t, readAtLeast(t, replica, old.Position))
	require.ErrorContains(t, readAtLeast(t, replica, old.Position+1), "lost in a promotion")
	// The replica still has the log of all four epochs.
	var last httpapi.Event
	require.NoError(t, replica.Client.ReadLog(t.Context(), httpapi.LogQuery{}, func(event httpapi.Event) error {
		require.Equal(t, last.Position, event.After)
		last = event
		return nil
	}))
	require.Equal(t, statusOf(t, replica).Position, last.Position)

	// The old epochs do not say where they forked, and the log that would say so is pruned.
	require.NoError(t, ahead.Start())
	awaitFinding(t, ahead, status.Fork, "move its data directory aside")
	require.Zero(t, statusOf(t, ahead).Epoch)
}
