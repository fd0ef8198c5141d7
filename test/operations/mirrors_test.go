package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAMirrorWithoutItsSourceIsStale(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	require.NoError(t, mirrorOfAnother(t, primary).Pause())
	awaitFinding(t, primary, node.FailingMirror, "atlas")

	_, err := connect(t, primary.DSN("atlas")).Exec("SELECT id FROM places")
	knownbug.Open(t, "k10-stale-mirror", func(t require.TestingT) { require.ErrorContains(t, err, "1297") })
}
