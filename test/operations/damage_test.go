package operations_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/store/files"
)

// spoilText changes the first byte of a text in the files that match a pattern.
func spoilText(t *testing.T, pattern, text string) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0) // a running node may have it mapped
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
			require.NoError(t, errors.Join(err, file.Close()))
			return
		}
	}
	t.Fatalf("no %s has %q", pattern, text)
}

func anyFileHas(dir, text string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return nil
	})
	return found
}

func TestADamagedFollowerKeepsWhatOnlyItHas(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 0)
	c := localtest.Up(t, topology)
	primary, ahead := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", primary.HTTP, backup)
	require.NoError(t, c.Node("relay-2").Stop())
	_, err := connect(t, primary.DSN("atlas")).Exec("CALL dolt_branch('only-here')")
	require.NoError(t, err)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", ahead)
	require.NoError(t, ahead.Stop())
	require.NoError(t, primary.Wipe())
	require.NoError(t, os.CopyFS(primary.Data, os.DirFS(backup)))
	exits(t, 0, "promote", "--config", primary.Config, "--yes", "--force")
	start(t, c, primary)

	spoilText(t, filepath.Join(ahead.Data, "MANIFEST"), "Cluster")
	start(t, c, ahead)
	awaitPlaces(t, "1", ahead)
	eventually(t, func(c *assert.CollectT) { assert.NoDirExists(c, filepath.Join(ahead.Data, "damaged")) })
	require.True(t, anyFileHas(ahead.Data, "only-here"))
}

func TestADamagedFollowerDropsWhatItHasCopiedAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	replica := c.Nodes(status.Replica)[0]
	addPlaces(t, c.Node("primary-1"), 1, 2)
	awaitPlaces(t, "1,2", replica)
	require.NoError(t, replica.Stop())
	spoilText(t, filepath.Join(replica.Data, "MANIFEST"), "Cluster")
	start(t, c, replica)
	awaitPlaces(t, "1,2", replica)
	eventually(t, func(c *assert.CollectT) {
		kept, _ := filepath.Glob(filepath.Join(replica.Data, "damaged*"))
		assert.Empty(c, kept)
	})
}

func TestADamagedFollowerBorrowsAnUpstreamToCopyAfresh(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Nodes = append(topology.Nodes, config.Member{Name: "leaf", Role: status.Replica, Upstreams: []string{"relay-1"}})
	c := localtest.Up(t, topology)
	primary, leaf := c.Node("primary-1"), c.Node("leaf")
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", leaf)
	eventually(t, func(c *assert.CollectT) { assert.FileExists(c, filepath.Join(leaf.Data, "DISTRIBUTORS")) })
	c.Node("relay-1").Kill()
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", leaf)
	require.NoError(t, leaf.Stop())
	spoilText(t, filepath.Join(leaf.Data, "MANIFEST"), "Cluster")
	start(t, c, leaf)
	awaitPlaces(t, "1,2", leaf)
}

func TestADirectoryWithoutAStoreIsNoBackup(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	backups := t.TempDir()
	exits(t, 0, "seed", "--node", primary.HTTP, filepath.Join(backups, "monday"))
	assert.Contains(t, exits(t, 1, "verify", "--config", primary.Config, "--data", backups), "has no data")
	left, err := os.ReadDir(backups)
	require.NoError(t, err)
	assert.Len(t, left, 1)

	require.NoError(t, primary.Wipe())
	require.NoError(t, os.CopyFS(primary.Data, os.DirFS(backups)))
	assert.Contains(t, exits(t, 1, "promote", "--config", primary.Config, "--yes"), "has no data")
}

func TestABackupThatWasCutShortIsNotPromoted(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 3)
	backup := backUp(t, primary)
	for _, kind := range []string{"pack", "log", "index", "refs"} {
		require.NoError(t, errors.Join(primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(backup))))
		paths, _ := filepath.Glob(filepath.Join(primary.Data, "*."+kind))
		require.NotEmpty(t, paths, kind)
		info, err := os.Stat(paths[0])
		require.NoError(t, err)
		require.NoError(t, os.Truncate(paths[0], info.Size()/2))
		assert.Contains(t, exits(t, 1, "promote", "--config", primary.Config, "--yes"), filepath.Base(paths[0]))
	}
}

func TestVerifyAndPromoteAgreeOnABackup(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 3)
	join(t, t.TempDir(), tokenOf(t, primary).Token) // which leaves a note after the last entry
	awaitMembers(t, primary, 2)
	backup := backUp(t, primary)
	flaws := map[string]func() error{
		"found damage": func() error { return os.CopyFS(filepath.Join(primary.Data, "damaged"), os.DirFS(backup)) },
	}
	entries, err := os.ReadDir(backup)
	require.NoError(t, err)
	for _, entry := range entries {
		if info, _ := entry.Info(); files.IsNumbered(entry.Name()) {
			flaws[entry.Name()] = func() error { return os.Truncate(filepath.Join(primary.Data, entry.Name()), info.Size()-1) }
		}
	}
	for named, spoil := range flaws {
		require.NoError(t, errors.Join(primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(backup)), spoil()))
		assert.Contains(t, exits(t, 2, "verify", "--config", primary.Config, "--data", primary.Data), named)
		assert.Contains(t, exits(t, 1, "promote", "--config", primary.Config, "--yes"), named)
	}
}

func TestAReplicaRepairsThroughARelayThatKeepsNothing(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 1)
	topology.Settings = config.Overrides{"discover": "false"}
	topology.Nodes[1].Settings = config.Overrides{"keep": "[]"}
	c := localtest.Up(t, topology)
	replica, relay := c.Node("replica-1"), c.Node("relay-1")
	addPlaces(t, c.Node("primary-1"), 1, 3)
	exits(t, 0, "wait", "--node", replica.HTTP, "--whole")
	require.NoError(t, errors.Join(replica.Stop(), relay.Stop(), os.RemoveAll(filepath.Join(relay.Data, "cache"))))
	spoil(t, replica, "*.pack")
	start(t, c, relay, replica)
	assert.Positive(t, asJSON[store.Verified](t, 0, "verify", "--node", replica.HTTP).Repaired)
}

func TestAVoterRepairsFromMembersThatItsFileDoesNotList(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	voter := c.Node("primary-1")
	addPlaces(t, voter, 1, 3)
	require.NoError(t, errors.Join(voter.Stop(), voter.Edit(func(cfg *config.Node) error {
		cfg.Voters = map[string]string{voter.Name: voter.Peer}
		return nil
	})))
	spoil(t, voter, "*.pack")
	start(t, c, voter)
	assert.Positive(t, asJSON[store.Verified](t, 0, "verify", "--node", voter.HTTP).Repaired)
}

func TestAnOnlyPrimaryRepairsFromARelay(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 2, 0))
	voter := c.Node("primary-1")
	addPlaces(t, voter, 1, 3)
	exits(t, 0, "wait", "--node", voter.HTTP, "--whole")
	require.NoError(t, errors.Join(voter.Stop(), c.Node("relay-1").Stop()))
	spoil(t, voter, "*.pack")
	start(t, c, voter)
	eventually(t, func(c *assert.CollectT) { // once the relay that runs has reported
		assert.Zero(c, runWith(t, "", "verify", "--node", voter.HTTP).code)
	})
	awaitPlaces(t, "1,2,3", voter)
}

func TestDamagedDataFromAfterAPromotionIsDroppedToo(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	restore(t, primary, backUp(t, primary))
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica)
	damage := func(wantKept int) {
		spoilText(t, filepath.Join(replica.Data, "MANIFEST"), "Cluster")
		start(t, c, replica)
		awaitPlaces(t, "1,2", replica)
		eventually(t, func(c *assert.CollectT) { assert.NoDirExists(c, filepath.Join(replica.Data, "damaged")) })
		kept, _ := filepath.Glob(filepath.Join(replica.Data, "damaged*"))
		require.Len(t, kept, wantKept)
		require.NoError(t, replica.Stop())
	}
	require.NoError(t, replica.Stop())
	damage(0)
	for kept := 1; kept <= 2; kept++ { // data of an unknown epoch stays, under a name of its own
		require.NoError(t, os.RemoveAll(filepath.Join(replica.Data, "EPOCH")))
		damage(kept)
	}
}
