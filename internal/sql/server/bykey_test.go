package server

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// updatedNode has two clients, whose transactions may clash.
type updatedNode struct {
	testServer
	node    repo.Node
	clients [2]testClient
	sent    [2]*recorder
}

func startUpdatedNode(t *testing.T, engineOnly bool) *updatedNode {
	n := &updatedNode{node: newNode(t)}
	n.testServer = serve(t, Options{Node: n.node, engineOnly: engineOnly})
	fillForUpdates(n.withTable())
	for i := range n.clients {
		n.clients[i], n.sent[i] = record(n.testServer)
	}
	return n
}

var commitHash = regexp.MustCompile(`[0-9a-v]{32}`)

// outcome gives the bytes of the answer, without hashes as they cover the time, and the address of each branch's data.
func (n *updatedNode) outcome(client int, query string, args []any) []string {
	n.clients[client].ask(query, args...)
	seen := []string{commitHash.ReplaceAllString(n.sent[client].take(), "")}
	view, err := n.node.Read(n.t.Context(), repo.Need{})
	require.NoError(n.t, err)
	defer view.Release()
	for ref, err := range view.Refs("db", refname.BranchPrefix) {
		require.NoError(n.t, err)
		head, err := commit.Load(n.t.Context(), view, ref.Target)
		require.NoError(n.t, err)
		seen = append(seen, head.Root.String())
	}
	return seen
}

// TestUpdatesByKeyEqualPlannedOnes sends the same statements to two nodes, of which one plans them all.
func TestUpdatesByKeyEqualPlannedOnes(t *testing.T) {
	for seed := range uint64(2) {
		fast, full := startUpdatedNode(t, false), startUpdatedNode(t, true)
		g := generator{Rand: rand.New(rand.NewPCG(seed, 1))}
		const statements = 1500
		for range statements {
			client := g.IntN(2)
			query, args := g.updateOrProbe()
			require.Equal(t, full.outcome(client, query, args), fast.outcome(client, query, args),
				"seed %d: %s %v", seed, query, args)
		}
		require.Greater(t, fast.engine.UpdatesByKey(), uint64(statements/20))
		require.Zero(t, full.engine.UpdatesByKey())
	}
}

func fillForUpdates(c testClient) {
	const columns = ` (id INT, tile SMALLINT UNSIGNED NOT NULL, name VARCHAR(4) COLLATE utf8mb4_0900_ai_ci,
		code VARCHAR(4), `
	tables := map[string]string{
		"wide": `note TEXT DEFAULT (REPEAT('n', 5000)), tags JSON DEFAULT ('{"b": 1.50}'), height DOUBLE, ratio FLOAT,
			price DECIMAL(8, 2) DEFAULT 1.5, raw VARBINARY(4), body BLOB, letters CHAR(3) COLLATE utf8mb4_general_ci,
			old VARCHAR(4) CHARACTER SET latin1, kind ENUM('a', 'b'), flag BOOLEAN DEFAULT 126, bits BIT(4), born YEAR,
			total BIGINT DEFAULT 9223372036854775800, big BIGINT UNSIGNED DEFAULT 1, medium MEDIUMINT DEFAULT 0,
			seen TIMESTAMP DEFAULT '2020-03-29 01:30:00', spot POINT DEFAULT (POINT(1, 2)), PRIMARY KEY (id))`,
		"indexed": "serial INT AUTO_INCREMENT, PRIMARY KEY (id), KEY (serial), KEY (name, tile), UNIQUE KEY (code))",
		"kin": `parent INT, label VARCHAR(4), PRIMARY KEY (id), FOREIGN KEY (parent) REFERENCES indexed (id),
			FOREIGN KEY (code) REFERENCES indexed (code) ON UPDATE CASCADE, FOREIGN KEY (label) REFERENCES indexed (code))`,
		"pair":    "PRIMARY KEY (tile, id))",
		"checked": "PRIMARY KEY (id), CONSTRAINT low CHECK (tile < 4))",
		"derived": "twice INT AS (tile * 2) STORED, PRIMARY KEY (id))",
		"bag":     "KEY (id))",
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		c.must("CREATE TABLE "+name+columns+tables[name],
			"INSERT INTO "+name+" (id, tile, name) VALUES (0, 0, 'a'), (1, 1, NULL), (2, 2, 'b'), (3, 3, '')")
	}
	c.must("CREATE VIEW seen AS SELECT * FROM wide", "CALL dolt_branch('bot/Y')", "CALL dolt_tag('v1')")
}

func (g *generator) updateOrProbe() (string, []any) {
	g.args, g.prepared = nil, g.IntN(3) == 0
	switch g.IntN(8) {
	case 0, 1:
		return g.pick("SHOW WARNINGS", "SELECT FOUND_ROWS(), ROW_COUNT(), LAST_INSERT_ID(), @@relaychain_last_write",
			"SELECT 1 / 0", "SHOW STATUS LIKE 'Questions'", "SHOW STATUS LIKE 'Com_update'",
			"SELECT * FROM indexed WHERE id > 0", "SELECT * FROM wide WHERE id = 1"), nil
	case 2:
		return g.mostly(
			g.pick("COMMIT", "ROLLBACK", "BEGIN", "USE db", "SAVEPOINT s", "ROLLBACK TO s", "UNLOCK TABLES",
				"SET autocommit = 1, sql_mode = DEFAULT, sql_safe_updates = 0, foreign_key_checks = 1"),
			"SET autocommit = 0", "START TRANSACTION READ ONLY", "SET sql_mode = ''", "SET sql_safe_updates = 1",
			"USE `db/bot/Y`", "USE DB", "SET time_zone = '+02:00'", "SET foreign_key_checks = 0",
			"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"), nil
	case 3, 4, 5:
		name, id := g.pick("wide", "wide", "indexed", "kin", "pair"), g.IntN(4)
		query := "UPDATE " + name + " SET " + g.assignment(name) + " WHERE id = " + g.value(id)
		if name == "pair" {
			query += " AND tile = " + g.value(id)
		}
		return query, g.args
	}
	name := g.mostly(g.pick("wide", "wide", "indexed", "Indexed", "kin", "pair"),
		"checked", "derived", "bag", "seen", "missing", "dolt_log", "wide w")
	query := "UPDATE " + g.mostly("", "IGNORE ") +
		g.mostly(g.pick("", "db."), "`db/bot/Y`.", "`db/v1`.", "`db/none`.", "none.", "DB.") + name
	for _, joint := range []string{" SET ", ", "}[:1+g.IntN(2)] {
		query += joint + g.assignment(name)
	}
	query += " WHERE " + g.mostly("id", "wide.id", "ID") + g.mostly(" = ", " > ", " <=> ") + g.value(g.IntN(5))
	if (name == "pair") != (g.IntN(10) == 0) {
		query += g.mostly(" AND tile = ", " OR tile = ", " AND id = ") + g.value(g.IntN(4))
	}
	return query + g.mostly("", " LIMIT 1", ";"), g.args
}

func (g *generator) assignment(table string) string {
	column := g.mostly(g.pick("tile", "name", "code"), "id", "NAME", "serial", "missing", "wide.tile")
	switch {
	case table == "wide" && g.IntN(4) > 0:
		column = g.pick(strings.Fields(
			"note tags height ratio price raw body letters old kind flag bits born total big medium")...)
		if g.IntN(3) > 0 {
			return column + " = " + g.pick("'"+g.word()+"'", "'b '", "NULL", "1.25", "-7", "3", "127", `'{"z": [1, 2.0], "a": 1e2}'`)
		}
	case table == "kin" && g.IntN(2) == 0:
		column = g.pick("parent", "label")
	}
	switch {
	case g.IntN(4) == 0 || table == "wide" && g.IntN(2) == 0:
		return column + " = " + g.mostly(column, "id") + g.mostly(g.pick(" + ", " - "), " * ") + g.value(g.IntN(6)-1)
	case column == "label":
		return "label = " + g.value(g.word())
	}
	return column + " = " + g.operand(strings.ToLower(column))
}
