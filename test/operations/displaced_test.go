package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

const displaced = "deleted, moved or replaced"

func replaceByCopy(path string) error {
	info, err := os.Stat(path)
	if err = errors.Join(err, os.Rename(path, path+".away")); err != nil {
		return err
	}
	if info.IsDir() {
		return os.CopyFS(path, os.DirFS(path+".away"))
	}
	content, err := os.ReadFile(path + ".away")
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

func TestAnOnlyPrimaryThatLosesAFileConfirmsNothingAndCanBeSaved(t *testing.T) {
	t.Parallel()
	for _, loss := range []struct {
		pattern string
		cause   func(path string) error
	}{
		{"", os.RemoveAll}, {"", replaceByCopy}, {"MANIFEST", os.Remove}, {"*.pack", os.Remove}, {"*.log", replaceByCopy},
		{"raft", os.RemoveAll}, {"raft/*.raft", replaceByCopy},
	} {
		t.Run(loss.pattern, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, 0, 0))
			primary := c.Node("primary-1")
			addPlaces(t, primary, 1, 1)
			backUp(t, primary) // so that every kind of file exists
			addPlaces(t, primary, 2, 3)
			paths, err := filepath.Glob(filepath.Join(primary.Data, loss.pattern))
			require.NoError(t, errors.Join(err, loss.cause(paths[0])))

			assert.Contains(t, exits(t, 2, "verify", "--node", primary.HTTP), displaced)
			awaitFinding(t, primary, status.Disk, displaced)
			for _, write := range []string{"INSERT INTO places VALUES (4, 'place 4')", "CALL dolt_branch('b')"} {
				_, err = connect(t, primary.DSN("atlas")).Exec(write)
				require.ErrorContains(t, err, "1297")
				require.ErrorContains(t, err, displaced)
			}
			awaitPlaces(t, "1,2,3", primary)

			saved := backUp(t, primary)
			exits(t, 0, "verify", "--config", primary.Config, "--data", saved)
			primary.Kill()
			restore(t, primary, saved)
			start(t, c, primary)
			awaitPlaces(t, "1,2,3", primary)
		})
	}
}

func TestAPrimaryGoesOnOnceItsDirectoryIsMovedBack(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	require.NoError(t, os.Rename(primary.Data, primary.Data+".away"))
	awaitFinding(t, primary, status.Disk, displaced)
	require.NoError(t, os.Rename(primary.Data+".away", primary.Data))
	exits(t, 0, "verify", "--node", primary.HTTP)
	addPlaces(t, primary, 2, 2)
	primary.Kill()
	start(t, c, primary)
	awaitPlaces(t, "1,2", primary)
}

func TestNodesThatLoseTheirDirectoriesCopyAfresh(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	leader, replica := c.Node(awaitHealthy(t, c.Node("primary-1")).Cluster.Leader), c.Node("replica-1")
	addPlaces(t, leader, 1, 2)
	awaitPlaces(t, "1,2", c.Nodes()...)
	require.NoError(t, errors.Join(os.Rename(leader.Data, leader.Data+".away"), os.Rename(replica.Data, replica.Data+".away")))
	eventually(t, func(c *assert.CollectT) {
		assert.FileExists(c, filepath.Join(leader.Data, "MANIFEST"))
		assert.FileExists(c, filepath.Join(replica.Data, "MANIFEST"))
	})
	awaitPlaces(t, "1,2", leader, replica)
	exits(t, 0, "verify", "--node", leader.HTTP)
}
