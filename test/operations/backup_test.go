package operations_test

import (
	"crypto/sha256"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

const allPlaces = "SELECT GROUP_CONCAT(id ORDER BY id) FROM places"

// serveBackup returns a connection to the backup's atlas, and a function that stops the server.
func serveBackup(t *testing.T, dir string, flags ...string) (db *sql.DB, stop func()) {
	t.Helper()
	address, err := localcluster.FreePorts()
	require.NoError(t, err)
	return serveBackupAt(t, address, dir, flags...)
}

func serveBackupAt(t *testing.T, address config.Address, dir string, flags ...string) (db *sql.DB, stop func()) {
	t.Helper()
	stop = startBackupServer(t, address, dir, flags...)
	return connect(t, "root@tcp("+address.SQL()+")/atlas"), stop
}

func startBackupServer(t *testing.T, address config.Address, dir string, flags ...string) (stop func()) {
	t.Helper()
	args := append([]string{"serve", "--backup", dir, "--sql-port", strconv.Itoa(address.SQLPort)}, flags...)
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	cmd.Stderr = t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	db := connect(t, "root@tcp("+address.SQL()+")/")
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, db.Ping()) })
	return func() {
		require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
		require.NoError(t, cmd.Wait())
	}
}

// filesOf describes the content and the time of each file in dir.
func filesOf(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		content, _ := os.ReadFile(filepath.Join(dir, entry.Name())) // a directory has none
		files[entry.Name()] = fmt.Sprintf("%x %s", sha256.Sum256(content), info.ModTime())
	}
	return files
}

func TestABackupIsServedAsItIs(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 3)
	live := connect(t, primary.DSN("atlas"))
	execAll(t, live, "CALL dolt_branch('draft', 'main~1')")
	refs := valueOf(t, live, allRefs)
	backup := backUp(t, primary)
	require.NoError(t, os.WriteFile(filepath.Join(backup, "00009999.pack"), []byte("a stray"), 0o600))
	addPlaces(t, primary, 4, 4)
	before := filesOf(t, backup)

	db, stop := serveBackup(t, backup)
	twin, stopTwin := serveBackup(t, backup, "--config", primary.Config)
	assert.Equal(t, refs, valueOf(t, db, allRefs))
	assert.Equal(t, "1,2,3", valueOf(t, twin, allPlaces))
	assert.Equal(t, "1,2", valueOf(t, db, allPlaces+" AS OF 'draft'"))
	refusesAll(t, db, "read-only", "INSERT INTO places VALUES (5, 'x')", "CALL dolt_branch('x')", "DROP DATABASE atlas")
	refusesAll(t, db, "backup", allPlaces+" AS OF NOW(6)")
	stop()
	stopTwin()
	assert.Equal(t, before, filesOf(t, backup))
	awaitPlaces(t, "1,2,3,4", relay)
	awaitHealthy(t, primary)

	// The directory of a node that was killed has a log beyond its manifest.
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, statusOf(c, primary).Position, statusOf(c, relay).Durable) })
	relay.Kill()
	before = filesOf(t, relay.Data)
	db, stop = serveBackup(t, relay.Data)
	assert.Equal(t, "1,2,3,4", valueOf(t, db, allPlaces))
	stop()
	assert.Equal(t, before, filesOf(t, relay.Data))

	absent := filepath.Join(t.TempDir(), "absent")
	assert.Contains(t, exits(t, 1, "serve", "--backup", absent), "absent, empty or unreadable")
	assert.NoDirExists(t, absent)
	assert.Contains(t, exits(t, 1, "serve", "--backup", filepath.Dir(relay.Config)), "has no data of a node")
}

func TestABranchAndATableComeBackFromABackup(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 3)
	live := connect(t, primary.DSN("atlas"))
	execAll(t, live, "CALL dolt_branch('draft')", "INSERT INTO `atlas/draft`.places VALUES (9, 'place 9')")
	draft, backup := valueOf(t, live, "SELECT hashof('draft')"), backUp(t, primary)
	execAll(t, live, "CALL dolt_branch('-D', 'draft')", "DROP TABLE places")
	address, err := localcluster.FreePorts()
	require.NoError(t, err)
	_, stop := serveBackupAt(t, address, backup, "--http-port", strconv.Itoa(address.HTTPPort))
	defer stop()

	exits(t, 0, "mirror", "--node", primary.HTTP, "http://"+address.HTTP()+"/atlas", "rescued")
	assert.Equal(t, draft, valueOf(t, live, "SELECT hash FROM rescued.dolt_branches WHERE name = 'draft'"))
	assert.Contains(t, exits(t, 0, "log", "--node", address.HTTP(), "--after", "0"), "draft")

	if _, err := exec.LookPath("mariadb-dump"); err != nil {
		t.Skip("mariadb is not installed")
	}
	client := func(program, address string) string {
		return program + " --no-defaults -u root -h " + strings.Replace(address, ":", " -P ", 1)
	}
	out, err := exec.CommandContext(t.Context(), "bash", "-o", "pipefail", "-c",
		client("mariadb-dump", address.SQL())+" atlas places | "+client("mariadb", primary.SQL)+" atlas").CombinedOutput()
	require.NoError(t, err, "%s", out)
	awaitPlaces(t, "1,2,3", primary)
}
