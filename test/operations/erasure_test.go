package operations_test

import (
	"bytes"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/store"
)

// pathsUnder lists what is under a directory.
func pathsUnder(t *testing.T, dir string) (paths []string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// unnamedFiles lists the files that a node has open and that have no name.
func unnamedFiles(t *testing.T, n *localcluster.Node) (paths []string) {
	open, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID()))
	require.NoError(t, err)
	for _, path := range open {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, n.Data) && strings.HasSuffix(target, " (deleted)") {
			paths = append(paths, path)
		}
	}
	return paths
}

// holders returns the files that have one of the needles, as it is or in a compressed chunk that begins at any byte.
func holders(paths []string, needles ...[]byte) (found []string) {
	has := func(content []byte) bool {
		for _, needle := range needles {
			if bytes.Contains(content, needle) {
				return true
			}
		}
		return false
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path) // it may have gone meanwhile
		isHolder := has(content)
		for at := 0; !isHolder && at < len(content); at++ {
			isHolder = content[at] != 0 && has(decodeSome(content[at:]))
		}
		if isHolder {
			found = append(found, path)
		}
	}
	return found
}

// decodeSome returns what a decoder makes of a block until it fails, as it does at the block's end if more follows.
func decodeSome(block []byte) []byte {
	size, err := s2.DecodedLen(block)
	if err != nil || size < 64 || size > 8<<10 {
		return nil
	}
	out := make([]byte, size)
	_, _ = s2.Decode(out, block)
	return out
}

// collectFully runs a pass that must succeed. A reader may hold a file meanwhile, which the exit code must then say.
func collectFully(t *testing.T, n *localcluster.Node) {
	t.Helper()
	r := runWith(t, "", "gc", "--node", n.HTTP, "--full", "--json")
	var collected store.Collected
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &collected), "%+v", r)
	require.Zero(t, collected.FilesWithoutRoom)
	require.Equal(t, 2*min(collected.FilesInUse, 1), r.code, "%+v", r)
}

func TestAFullCollectionThatLeavesAFileExitsWith2(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "0s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	db, reader := connect(t, primary.DSN("atlas")), connect(t, primary.DSN("atlas"))
	const text = "Zq7-safe-house-Xk4"
	execAll(t, db, "CALL dolt_branch('draft')", "INSERT INTO `atlas/draft`.places VALUES (2, '"+text+"')")
	exits(t, 0, "gc", "--node", primary.HTTP) // which puts the row into a pack
	reader.SetMaxOpenConns(1)
	execAll(t, reader, "BEGIN", "SELECT * FROM `atlas/draft`.places")
	execAll(t, db, "CALL dolt_branch('-D', 'draft')")
	deleted := statusOf(t, primary).Position
	addPlaces(t, primary, 3, 3)
	eventually(t, func(c *assert.CollectT) { require.GreaterOrEqual(c, statusOf(c, primary).Floor, deleted) })

	assert.Contains(t, exits(t, 2, "gc", "--node", primary.HTTP, "--full"), "Deleted data may be in")
	require.NotEmpty(t, holders(pathsUnder(t, primary.Data), []byte(text)))
	execAll(t, reader, "COMMIT")
	exits(t, 0, "gc", "--node", primary.HTTP, "--full")
	require.Empty(t, holders(pathsUnder(t, primary.Data), []byte(text)))
}

func TestAFullCollectionErasesDeletedRowsFromEveryFile(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 1, 2)
	topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "0s"}
	topology.Nodes[5].Settings = config.Overrides{"keep": `["atlas/main"]`}
	c := localtest.Up(t, topology)
	primary, partial := c.Node("primary-1"), c.Node("replica-2")
	db := connect(t, primary.DSN(""))
	db.SetMaxOpenConns(1)
	run := func(statements ...string) {
		for _, statement := range statements {
			_, err := db.Exec(statement)
			require.NoError(t, err, statement)
		}
	}
	// The noise is stored as it is. The text is so only in a chunk that has been decoded.
	noise, text := sha512.Sum512([]byte("noise")), strings.Repeat("safe-house ", 12)
	rows := func(first, count int, body string) string {
		return fmt.Sprintf("INSERT INTO notes WITH RECURSIVE n (i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n WHERE i < %d) "+
			"SELECT i, %s FROM n", first, first+count-1, body)
	}
	secret := fmt.Sprintf("CONCAT(x'%x', '%s')", noise, text)
	run("CREATE DATABASE atlas", "USE atlas", "CREATE TABLE notes (id INT PRIMARY KEY, body VARBINARY(4000))",
		rows(1, 900, "RANDOM_BYTES(500)"), "CALL dolt_branch('draft')", "USE `atlas/draft`",
		"UPDATE notes SET body = "+secret+" WHERE id = 7")
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	for _, n := range c.Nodes() {
		exits(t, 0, "gc", "--node", n.HTTP) // which ends a pack that will have little garbage
	}
	run(rows(1000, 900, "CONCAT(RANDOM_BYTES(1000), RANDOM_BYTES(1000), RANDOM_BYTES(1000), "+secret+")")) // a shipment
	commit, err := chunk.ParseAddr(rowsAsText(t, db, "SELECT dolt_hashof('draft')")[0])
	require.NoError(t, err)
	// The leaves of this table are edits of ones that die.
	run("USE atlas", "CREATE DATABASE scrap", "USE scrap", "CREATE TABLE notes (id INT PRIMARY KEY, body VARBINARY(4000))",
		rows(1, 12, "IF(i = 5, "+secret+", UNHEX(SHA2(i, 512)))"), "DELETE FROM notes WHERE id = 5",
		"USE atlas", "CREATE TABLE twin (id INT PRIMARY KEY, body VARBINARY(4000))", "INSERT INTO twin SELECT * FROM scrap.notes")
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.Len(t, rowsAsText(t, connect(t, partial.DSN("")), "SELECT id FROM `atlas/draft`.notes WHERE body = "+secret), 1)
	for _, n := range c.Nodes() {
		exits(t, 0, "gc", "--node", n.HTTP, "--full", "--dry-run") // which flushes
		require.NotEmpty(t, holders(pathsUnder(t, n.Data), []byte(text)), n.Name)
	}
	require.NotEmpty(t, holders(pathsUnder(t, filepath.Join(primary.Data, "raft")), noise[:16]))

	run("CALL dolt_branch('-D', 'draft')", "DROP DATABASE scrap")
	deleted := statusOf(t, primary).Position
	run("INSERT INTO notes VALUES (0, 'later')")
	for _, n := range c.Nodes() {
		eventually(t, func(c *assert.CollectT) { require.GreaterOrEqual(c, statusOf(c, n).Floor, deleted) })
	}
	needles := [][]byte{noise[:16], noise[48:], []byte(text[:22]), commit[:]}
	for _, n := range c.Nodes() {
		collected := asJSON[store.Collected](t, 0, "gc", "--node", n.HTTP, "--full")
		assert.Zero(t, collected.FilesWithoutRoom+collected.FilesInUse, n.Name)
		assert.Empty(t, holders(append(pathsUnder(t, n.Data), unnamedFiles(t, n)...), needles...), n.Name)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", c.Node("relay-1").HTTP, backup)
	require.Empty(t, holders(pathsUnder(t, backup), needles...))

	for _, n := range c.Nodes(status.Primary) {
		n.Kill()
	}
	start(t, c, c.Nodes(status.Primary)...)
	for _, n := range c.Nodes() {
		exits(t, 0, "verify", "--node", n.HTTP)
		eventually(t, func(c *assert.CollectT) {
			counts := "SELECT (SELECT COUNT(*) FROM notes) + (SELECT COUNT(*) FROM twin)"
			require.Equal(c, []string{"912"}, rowsAsText(c, connect(t, n.DSN("atlas")), counts))
		})
	}
}
