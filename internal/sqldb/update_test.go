package sqldb

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/dolt/refname"
	"github.com/relaychain/relaychain/internal/repo"
)

// TestDirectUpdatesAreTheEnginesUpdates sends the same statements to two nodes, one without the direct path. Every byte
// that comes back must be equal, and so must the trees that they store.
func TestDirectUpdatesAreTheEnginesUpdates(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareUpdates(t, seed) })
	}
}

func compareUpdates(t *testing.T, seed uint64) {
	commitHash := regexp.MustCompile(`[0-9a-v]{32}`) // it covers the time
	start := func(engineOnly bool) (testServer, testClient, *recorder, func() string) {
		node := newNode(t)
		server := serve(t, Options{Node: node, engineOnly: engineOnly})
		fillForUpdates(server.withTable())
		client, bytes := record(server)
		return server, client, bytes, func() string { return storedRoots(t, node) }
	}
	fast, a, fromFast, fastRoots := start(false)
	_, b, fromFull, fullRoots := start(true)
	g := generator{Rand: rand.New(rand.NewPCG(seed, 1))}
	const statements = 2000
	var updates uint64
	for range statements {
		query, args := g.updateOrProbe()
		before := fast.Stats().Direct
		a.ask(query, args...)
		b.ask(query, args...)
		require.Equal(t, commitHash.ReplaceAllString(fromFull.take(), ""), commitHash.ReplaceAllString(fromFast.take(), ""),
			"seed %d: %s %v", seed, query, args)
		require.Equal(t, fullRoots(), fastRoots(), "seed %d: %s %v", seed, query, args)
		if strings.HasPrefix(query, "UPDATE") {
			updates += fast.Stats().Direct - before
		}
	}
	require.Greater(t, updates, uint64(statements/20))
}

// storedRoots gives the address of each branch's contents.
func storedRoots(t *testing.T, node repo.Node) (roots string) {
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	for ref, err := range view.Refs("db", refname.BranchPrefix) {
		require.NoError(t, err)
		head, err := commit.Load(t.Context(), view, ref.Target)
		require.NoError(t, err)
		roots += head.Root.String() + " "
	}
	return roots
}

func fillForUpdates(c testClient) {
	const columns = " (id INT, tile SMALLINT UNSIGNED NOT NULL, name VARCHAR(4) COLLATE utf8mb4_0900_ai_ci, code VARCHAR(4), "
	tables := map[string]string{
		"plain":   `note TEXT DEFAULT (REPEAT('n', 5000)), tags JSON DEFAULT ('{"b": 1.50}'), price DECIMAL(8, 2) DEFAULT 1.5, PRIMARY KEY (id))`,
		"indexed": "serial INT AUTO_INCREMENT, PRIMARY KEY (id), KEY (serial), KEY (name, tile), UNIQUE KEY (code))",
		"pair":    "PRIMARY KEY (id, tile))",
		"checked": "PRIMARY KEY (id), CONSTRAINT low CHECK (tile < 4))",
		"derived": "twice INT AS (tile * 2) STORED, PRIMARY KEY (id))",
		"bag":     "KEY (id))",
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		c.must("CREATE TABLE "+name+columns+tables[name], "INSERT INTO "+name+" (id, tile, name) VALUES (0, 0, 'a'), (1, 1, NULL), (2, 2, 'b'), (3, 3, '')")
	}
	c.must("CREATE VIEW seen AS SELECT * FROM plain", "CALL dolt_branch('bot/Y')", "CALL dolt_tag('v1')")
}

func (g *generator) updateOrProbe() (string, []any) {
	g.args, g.prepared = nil, g.IntN(3) == 0
	switch g.IntN(8) {
	case 0, 1:
		return g.pick("SHOW WARNINGS", "SELECT FOUND_ROWS(), ROW_COUNT(), LAST_INSERT_ID(), @@relaychain_last_write", "SELECT 1 / 0",
			"SHOW STATUS LIKE 'Questions'", "SHOW STATUS LIKE 'Com_update'", "SELECT * FROM indexed WHERE id > 0"), nil
	case 2:
		return g.mostly(g.pick("COMMIT", "ROLLBACK", "SET autocommit = 1, sql_mode = DEFAULT, sql_safe_updates = 0", "USE db", "BEGIN"),
			"SET autocommit = 0", "START TRANSACTION READ ONLY", "SET sql_mode = ''", "SET sql_safe_updates = 1", "USE `db/bot/Y`", "USE DB"), nil
	}
	name := g.mostly(g.pick("plain", "indexed", "Indexed", "pair"), "checked", "derived", "bag", "seen", "missing", "dolt_log", "plain p")
	query := "UPDATE " + g.mostly("", "IGNORE ") + g.mostly(g.pick("", "db.", "`db/bot/Y`."), "`db/v1`.", "`db/none`.", "DB.") + name
	for _, joint := range []string{" SET ", ", "}[:1+g.IntN(2)] {
		column := g.mostly(g.pick("tile", "name", "code"), "id", "NAME", "serial", "note", "missing")
		query += joint + column + " = " + g.operand(strings.ToLower(column))
	}
	query += " WHERE id " + g.mostly("= ", "> ") + g.value(g.IntN(5))
	if (name == "pair") != (g.IntN(10) == 0) {
		query += " AND tile = " + g.value(g.IntN(4))
	}
	return query + g.mostly("", " LIMIT 1", ";"), g.args
}
