package operations_test

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

const theMark = "SELECT mark FROM marks"

// markOf is a text that compression leaves as it is, but for its ends.
func markOf(name string) string {
	hash := sha256.Sum256([]byte(name))
	return base32.StdEncoding.EncodeToString(hash[:25])
}

// addMark stores one that only one chunk has.
func addMark(t *testing.T, n *localcluster.Node, branch string) (mark string) {
	mark = markOf(branch)
	table := "`atlas/" + branch + "`.marks"
	execAll(t, connect(t, n.DSN("atlas")), "CREATE TABLE "+table+" (id INT PRIMARY KEY, mark VARCHAR(40))",
		"INSERT INTO "+table+" VALUES (1, '"+mark+"')")
	exits(t, 0, "wait", "--whole", "--node", n.HTTP)
	return mark
}

func rot(t *testing.T, dir, mark string) { spoilText(t, filepath.Join(dir, "*.pack"), mark[10:30]) }

func TestASeedIsMendedOrElseFails(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	mark := addMark(t, primary, "main")
	backUp(t, primary) // so that the chunk is in a pack
	backUp(t, relay)

	rot(t, relay.Data, mark)
	db, stop := serveBackup(t, backUp(t, relay))
	assert.Equal(t, mark, valueOf(t, db, theMark))
	stop()

	require.NoError(t, relay.Stop())
	rot(t, primary.Data, mark)
	rest := filepath.Join(t.TempDir(), "rest")
	assert.Contains(t, exits(t, 1, "seed", "--node", primary.HTTP, rest), "is damaged")
	db, stop = serveBackup(t, rest)
	defer stop()
	assert.Equal(t, "1", valueOf(t, db, allPlaces+" AS OF 'main~2'"), "what is sound is saved all the same")
}

// cutPackAt takes the last byte off the pack that has a text.
func cutPackAt(t *testing.T, dir, text string) {
	packs, _ := filepath.Glob(filepath.Join(dir, "*.pack"))
	pack := packs[slices.IndexFunc(packs, func(path string) bool { return anyFileHas(path, text) })]
	info, err := os.Stat(pack)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(pack, info.Size()-1))
}

func TestVerifyTakesNothingFromTheBackupOfAnArchive(t *testing.T) {
	a := upWithArchive(t, 1, "1s")
	a.after("CALL dolt_branch('rotting')", "CALL dolt_branch('draft')")
	rotting, sound := addMark(t, a.first, "rotting"), addMark(t, a.first, "draft")
	draft := valueOf(t, a.db, "SELECT hashof('draft')")
	a.after("CALL dolt_branch('-D', 'rotting')", "CALL dolt_branch('-D', 'draft')")
	require.NoError(t, a.archive.Stop())
	a.after("INSERT INTO places VALUES (4, 'place 4')")
	a.pruneAll()
	start(t, a.Cluster, a.archive)
	a.after()
	backup := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(backup, os.DirFS(backUp(t, a.archive))))

	cut := filepath.Join(t.TempDir(), "cut")
	latest := addMark(t, a.first, "main")
	a.after()
	require.NoError(t, os.CopyFS(cut, os.DirFS(backUp(t, a.archive))))
	cutPackAt(t, cut, latest[10:30])
	exits(t, 0, "verify", "--config", a.Node("replica-1").Config, "--data", cut)
	mended, stopMended := serveBackup(t, cut)
	assert.Equal(t, sound, valueOf(t, mended, theMark+" AS OF '"+draft+"'"))
	stopMended()

	rot(t, backup, rotting)
	assert.Contains(t, exits(t, 2, "verify", "--config", a.first.Config, "--data", backup), "checksum")
	db, stop := serveBackup(t, backup)
	defer stop()
	assert.Equal(t, sound, valueOf(t, db, theMark+" AS OF '"+draft+"'"))
}

func TestABackupOfAMomentBeforeAnyDecisionForgetsNobodyWhoWasForgottenLater(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	moment := statusOf(t, primary).Position
	require.NoError(t, replica.Wipe())
	exits(t, 0, "forget", "--node", primary.HTTP, replica.Name)
	restore(t, primary, backUpAt(t, primary, moment))
	start(t, c, primary, replica)
	awaitPlaces(t, "1", replica)
}

func TestABackupOfAMomentBeforeTheUpgradeKnowsWhoWasForgotten(t *testing.T) {
	t.Parallel()
	c := release{"9cc68fa-forgotten", 1, 1}.open(t)
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	before, err := store.Checkpointed(primary.Data)
	require.NoError(t, err)
	start(t, c, primary)
	eventually(t, func(c *assert.CollectT) { assert.Greater(c, statusOf(c, primary).Position, before.Position) })

	restore(t, primary, backUpAt(t, primary, before.Position))
	start(t, c, primary, c.Node("relay-1"))
	require.NoError(t, replica.Start())
	awaitFinding(t, replica, status.Forgotten, "")
}

func TestANewSeedOfAFollowerThatNeverMetUpgradedPrimariesVouchesForNobody(t *testing.T) {
	t.Parallel()
	c := release{"9cc68fa", 3, 2}.open(t)
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	require.NoError(t, relay.Start())
	backup := filepath.Join(t.TempDir(), "backup")
	eventually(t, func(c *assert.CollectT) { assert.NotZero(c, statusOf(c, relay).Position) })
	exits(t, 2, "seed", "--node", relay.HTTP, backup)
	for _, n := range c.Nodes() {
		require.NoError(t, n.Wipe())
	}
	restore(t, primary, backup)
	start(t, c, primary)
	assert.Contains(t, tryJoin(t, 1, unrecordedToken(t, c, primary)), "revoked")
}

func backUpAt(t *testing.T, n *localcluster.Node, at reflog.Position) (dir string) {
	dir = filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", n.HTTP, "--at", fmt.Sprint(at), dir)
	return dir
}
