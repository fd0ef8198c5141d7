package operations_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAFollowerKeepsItsDamagedDataUntilItHasCopiedAfresh(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 3)
	awaitPlaces(t, "1,2,3", replica)
	require.NoError(t, replica.Stop())
	require.NoError(t, primary.Stop())
	spoil(t, replica, "MANIFEST")
	packs, err := filepath.Glob(filepath.Join(replica.Data, "*.pack"))
	require.NoError(t, err)
	require.NotEmpty(t, packs)
	foreign, kept := filepath.Join(replica.Data, "notes.txt"), filepath.Join(replica.Data, "damaged")
	require.NoError(t, os.WriteFile(foreign, nil, 0o600))

	require.NoError(t, replica.Start())
	eventually(t, func(c *assert.CollectT) {
		_, err := replica.Client.Node(t.Context())
		assert.NoError(c, err)
	})
	for _, pack := range packs {
		assert.FileExists(t, filepath.Join(kept, filepath.Base(pack)))
	}

	start(t, c, primary)
	awaitPlaces(t, "1,2,3", replica)
	eventually(t, func(c *assert.CollectT) { assert.NoDirExists(c, kept) })
	assert.FileExists(t, foreign)
}
