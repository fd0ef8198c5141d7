package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/store"
)

func TestABackupOfAMomentBeforeTheUpgradeKnowsItsMirrors(t *testing.T) {
	t.Parallel()
	c := release{"9cc68fa-mirror", 1, 1}.open(t)
	primary := c.Node("primary-1")
	before, err := store.Checkpointed(primary.Data)
	require.NoError(t, err)
	start(t, c, primary)
	eventually(t, func(c *assert.CollectT) { assert.Greater(c, statusOf(c, primary).Position, before.Position) })
	require.Contains(t, exits(t, 0, "mirror", "--node", primary.HTTP), "file://")

	restore(t, primary, backUpAt(t, primary, before.Position))
	start(t, c, primary)
	listed := exits(t, 0, "mirror", "--node", primary.HTTP)
	require.Contains(t, listed, "file://", "the database is no mirror any more")
	require.Contains(t, listed, "paused")
}
