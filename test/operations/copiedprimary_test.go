package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/primary/milestone"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func needTimesOfBirth(t *testing.T, paths ...string) {
	for _, path := range paths {
		if disk.Birth(path).IsZero() {
			t.Skip(path, "is on a filesystem without times of birth")
		}
	}
}

// copyFiles copies all that a stopped primary has on disk and in memory. putBack makes new files of that.
func copyFiles(t *testing.T, n *localcluster.Node) (putBack func()) {
	data, files := t.TempDir(), map[string][]byte{}
	require.NoError(t, os.CopyFS(data, os.DirFS(n.Data)))
	for _, path := range append(volatile.PathsOf(volatile.Dir, n.Config), n.Config+".reached") {
		var err error
		files[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return func() {
		require.NoError(t, errors.Join(n.Wipe(), os.CopyFS(n.Data, os.DirFS(data))))
		for path, content := range files {
			require.NoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, content, 0o600)))
		}
	}
}

func TestACopyOfAPrimaryFromBeforeItsFirstFollowerWaits(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	needTimesOfBirth(t, primary.Data)
	addPlaces(t, primary, 1, 1)
	require.NoError(t, primary.Stop())
	putBack := copyFiles(t, primary)
	added, err := c.Add(config.Standard(1, 1, 0).Nodes[1])
	require.NoError(t, err)
	start(t, c, primary, added[0])
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", added[0])
	require.NoError(t, added[0].Stop())

	putBack()
	primary.ForgetBoot()
	require.NoError(t, primary.Start())
	eventually(t, func(c *assert.CollectT) { statusOf(c, primary) })
	_, err = connect(t, primary.DSN("")).Exec("CREATE DATABASE lost")
	require.ErrorContains(t, err, "voter vouch")
	require.NoError(t, added[0].Start())
	assert.ErrorContains(t, firstVerdict(connect(t, primary.DSN("")), "CREATE DATABASE lost"), "restored from a backup")
}

func TestAPrimaryWithoutFollowersCanBeMoved(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	needTimesOfBirth(t, primary.Data)
	move := func() {
		aside := filepath.Join(t.TempDir(), "data")
		require.NoError(t, errors.Join(primary.Stop(), os.Rename(primary.Data, aside), os.CopyFS(primary.Data, os.DirFS(aside))))
	}
	addPlaces(t, primary, 1, 1)

	move() // to another disk
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)

	move() // to another machine
	primary.ForgetBoot()
	require.NoError(t, primary.Start())
	awaitFinding(t, primary, "unvouched", "")
	exits(t, 0, "voter", "vouch", "--node", primary.HTTP)
	addPlaces(t, primary, 3, 3)

	move() // with the whole folder of `up`
	c.Close()
	c = localtest.Open(t, localcluster.Options{Dir: string(c.Dir())})
	start(t, c, c.Nodes()...)
	awaitPlaces(t, "1,2,3", c.Nodes()...)
}

func TestACopyOfAPrimaryAndItsMemoryWaitsForAJoinedReplicaThatIsSilent(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s", "min_history": "4s"}
	c := localtest.Up(t, topology)
	primary, lagging := c.Node("primary-1"), c.Node("replica-1")
	needTimesOfBirth(t, primary.Data, volatile.Dir)
	addPlaces(t, primary, 1, 1)
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	require.NoError(t, errors.Join(lagging.Stop(), primary.Stop()))
	putBack := copyFiles(t, primary)
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica.Node)
	cut()

	putBack()
	require.NoError(t, errors.Join(primary.Start(), lagging.Start()))
	db := connect(t, primary.DSN(""))
	for began := time.Now(); time.Since(began) < protocol.TransientSilence+protocol.Silence; time.Sleep(100 * time.Millisecond) {
		_, err := db.Exec("CREATE DATABASE lost")
		require.Error(t, err, "after %s", time.Since(began))
	}
	awaitFinding(t, primary, "unvouched", "reports from ")
}

func TestEmptyingCopiesOfPrimariesDoesNotEndTheirWait(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	primaries := c.Nodes()
	needTimesOfBirth(t, primaries[0].Data)
	addPlaces(t, primaries[0], 1, 1)
	awaitPlaces(t, "1", primaries...)
	for _, n := range primaries {
		require.NoError(t, n.Stop())
	}
	for _, n := range primaries {
		copyFiles(t, n)()
		n.ForgetBoot()
		require.NoError(t, n.Start())
	}
	for _, n := range primaries[1:] {
		awaitFinding(t, primaries[0], "unvouched", "any follower")
		require.NoError(t, errors.Join(n.Wipe(), n.Start()))
		eventually(t, func(c *assert.CollectT) { assert.FileExists(c, milestone.MarkIn(n.Data)) })
	}
	require.NoError(t, primaries[1].Restart())
	awaitFinding(t, primaries[1], "unvouched", "any follower")
	_, err := connect(t, primaries[0].DSN("")).Exec("CREATE DATABASE lost")
	require.ErrorContains(t, err, "voter vouch")
	exits(t, 0, "voter", "vouch", "--node", primaries[0].HTTP)
	addPlaces(t, primaries[0], 2, 2)
}
