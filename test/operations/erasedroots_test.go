package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/remotesapi"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAFullCollectionErasesWhatDoltClientsWereShown(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "0s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	const name = "Zq7-safe-house-Xk4"
	execAll(t, connect(t, primary.DSN("atlas")), "CALL dolt_branch('"+name+"')")

	conn, err := grpc.NewClient("passthrough:///"+primary.HTTP, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	_, err = remotesapi.NewChunkStoreServiceClient(conn).Root(t.Context(), &remotesapi.RootRequest{Path: "atlas"})
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.NoError(t, primary.Restart()) // or the client's session would hold the old files for a minute
	require.NoError(t, primary.WaitReady(t.Context()))

	execAll(t, connect(t, primary.DSN("atlas")), "CALL dolt_branch('-D', '"+name+"')")
	deleted := statusOf(t, primary).Position
	addPlaces(t, primary, 2, 2)
	eventually(t, func(c *assert.CollectT) { require.GreaterOrEqual(c, statusOf(c, primary).Floor, deleted) })
	eventually(t, func(c *assert.CollectT) { require.Zero(c, runWith(t, "", "gc", "--node", primary.HTTP, "--full").code) })

	found := holders(pathsUnder(t, primary.Data), []byte(name))
	knownbug.Open(t, "erasure-misses-dolt-folder", "roots.v1.db", func(t require.TestingT) { require.Empty(t, found) })
}
