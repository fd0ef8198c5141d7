package server

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// recorder keeps the bytes that a server sends.
type recorder struct {
	net.Conn
	mu       sync.Mutex
	received []byte
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.received = append(r.received, p[:n]...)
	return n, err
}

func (r *recorder) take() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() { r.received = nil }()
	return string(r.received)
}

func record(server testServer) (testClient, *recorder) {
	r := &recorder{}
	client, err := server.dial(func(c *mysql.Config) {
		c.DBName = "db"
		c.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
			r.Conn, err = (&net.Dialer{}).DialContext(ctx, network, address)
			return r, err
		}
	})
	require.NoError(server.t, err)
	r.take()
	return client, r
}

// fillingNode reads chunks into the caller's memory, as a store does.
type fillingNode struct{ repo.Node }

func (n fillingNode) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	return fillingView{view}, err
}

type fillingView struct{ repo.View }

func (v fillingView) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	data, err := v.Get(ctx, addr)
	return append(buf[:0], data...), err
}

// TestDirectPathAnswersAsTheEngineDoes sends the same statements to two servers on one node, one of which has no direct
// path. Every byte that comes back must be equal: rows, column descriptions, errors, status flags and warning counts.
func TestDirectPathAnswersAsTheEngineDoes(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareLookups(t, seed) })
	}
}

func compareLookups(t *testing.T, seed uint64) {
	node := newNode(t)
	// A cache with room for next to nothing makes the fast path read into its scratch memory.
	cacheBytes := []int64{0, 16 << 10, 128 << 10}[seed]
	fast, full := serve(t, Options{Node: fillingNode{node}, CacheBytes: cacheBytes}),
		serve(t, Options{Node: node, engineOnly: true})
	g := generator{rand.New(rand.NewPCG(seed, 0)), nil, false}
	g.fill(fast.withTable())
	a, fromFast := record(fast)
	b, fromFull := record(full)
	const statements = 2500
	for range statements {
		query, args := g.statement()
		want, got := b.ask(query, args...), a.ask(query, args...)
		require.Equal(t, want, got, "seed %d: %s %v", seed, query, args)
		require.Equal(t, fromFull.take(), fromFast.take(), "seed %d: %s %v", seed, query, args)
	}
	require.Greater(t, fast.Stats().Direct, uint64(statements/10))
	require.Zero(t, full.Stats().Direct)
}

// A client sends these with each write, or with each read that must see one.
func TestStatementsAboutPositionsSkipThePlanner(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	client := server.withTable()
	for _, query := range []string{
		"SELECT @@relaychain_last_write", "SELECT @@relaychain_last_write AS p", "SELECT relaychain_position()",
		"SELECT hashof('main'), @@relaychain_last_write", "SET @@relaychain_min_position = 1",
	} {
		before := server.Stats().Direct
		client.must(query)
		require.Equal(t, before+1, server.Stats().Direct, query)
	}
}

type generator struct {
	*rand.Rand
	args     []any
	prepared bool
}

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// mostly gives usual, but one time in ten a rare choice.
func (g *generator) mostly(usual string, rare ...string) string {
	if g.IntN(10) > 0 {
		return usual
	}
	return g.pick(rare...)
}

func (g *generator) word() string {
	return g.pick("a", "A", "á", "b", "B ", "ab", "", "ß", "ss", "7", "z;?")
}

func (g *generator) fill(c testClient) {
	c.must(
		`CREATE TABLE Places (id BIGINT PRIMARY KEY, tile SMALLINT UNSIGNED, name VARCHAR(4) COLLATE utf8mb4_0900_ai_ci,
		code VARCHAR(4), price DECIMAL(8, 2), height DOUBLE, seen DATETIME(3), day DATE, kind ENUM('x', 'y'),
		tags JSON, note TEXT, raw VARBINARY(4),
		spot POINT, twice INT AS (tile * 2), KEY (tile), KEY (name, tile), UNIQUE KEY (code))`,
		"CREATE TABLE pairs (note TEXT, tile TINYINT, name VARCHAR(4), id INT, PRIMARY KEY (name, id), KEY (tile, id))",
		"CREATE TABLE bag (id INT, tile INT, name VARCHAR(4), KEY (id))",
		"CREATE VIEW seen AS SELECT id, tile, name FROM Places")
	for _, branch := range []string{"x", "bot/Y", "wide"} {
		for range 30 {
			id, tile := g.IntN(40)-8, sql.NullInt64{Int64: g.Int64N(6), Valid: g.IntN(6) > 0}
			c.expect(
				`INSERT IGNORE INTO Places (id, tile, name, code, price, height, seen, day, kind, tags, note, raw, spot)
				VALUES (?, ?, ?, NULLIF(?, 'a'), ?, ?, '2024-02-03 04:05:06.7', '2024-02-03', 'y',
				'{"b": [1, 2.5], "a": "<"}', ?, x'00ff', POINT(1, 2))`,
				"", id, tile, g.word(), g.word()+g.word(), g.Float64()*100, g.NormFloat64()*1e9,
				strings.Repeat(g.word(), g.IntN(1500)))
			c.expect("INSERT IGNORE INTO pairs VALUES (NULL, ?, ?, ?)", "", tile, g.word(), id)
			c.expect("INSERT INTO bag VALUES (?, ?, ?)", "", id, tile, g.word())
		}
		c.must("CALL dolt_branch('" + branch + "')")
	}
	c.must("ALTER TABLE `db/wide`.pairs ADD COLUMN extra INT DEFAULT 3 FIRST", "CALL dolt_tag('v1', 'x')",
		"CREATE TABLE long_list (id INT PRIMARY KEY, tile INT, name VARCHAR(4), note VARCHAR(300), KEY (tile))",
		`INSERT INTO long_list WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 700)
			SELECT i - 10, i % 50, 'a', REPEAT(MD5(i), 9) FROM n`,
		"CALL dolt_branch('plain')", "DROP VIEW `db/plain`.seen")
}

// value gives v as a literal or as a parameter.
func (g *generator) value(v any) string {
	if g.prepared && g.IntN(5) > 0 {
		g.args = append(g.args, v)
		return "?"
	}
	if text, isText := v.(string); isText {
		return "'" + text + "'"
	}
	return fmt.Sprint(v)
}

func (g *generator) operand(column string) string {
	switch {
	case g.IntN(25) == 0:
		return g.pick("NULL", "1.5", "1e1", "007", "- 3", "-0", "0x01", "'1x'", "\"a\"", "'it''s'", `'a\'b'`,
			"'toolong'", "_binary'a'", "x'61'",
			"300", "-1", "65536", "9223372036854775807", "9223372036854775808", "99999999999999999999", "tile",
			"1 /* c */", "'a' 'b'")
	case (column == "name" || column == "code") != (g.IntN(25) == 0):
		return g.value(g.word())
	case column == "tile":
		return g.value(g.IntN(7))
	}
	return g.value(g.IntN(44) - 10)
}

func (g *generator) condition(column string, exact bool) string {
	switch kind := g.IntN(4); {
	case exact || kind == 0:
		return g.mostly(column, strings.ToUpper(column), "`"+column+"`") + g.pick(" = ", "=") + g.operand(column)
	case kind == 1:
		return column + g.mostly(" BETWEEN ", " NOT BETWEEN ") + g.operand(column) + " AND " + g.operand(column)
	case kind == 2:
		return column + g.pick(" > ", " >= ") + g.operand(column) + " AND " + column + g.pick(" < ", " <= ") +
			g.operand(column)
	}
	return column + g.mostly(g.pick(" < ", " <= ", " > ", " >= "), " <> ", " <=> ", " LIKE ") + g.operand(column)
}

func (g *generator) revision() string {
	return g.mostly(g.pick("x", "bot/Y", "wide", "main", "plain"), "v1", "refs/heads/x", "none", "bot/y",
		"x~1", "HEAD", "")
}

func (g *generator) statement() (string, []any) {
	g.args, g.prepared = nil, g.IntN(3) == 0
	var query string
	switch g.IntN(12) {
	case 0:
		query = g.pick("SHOW WARNINGS", "SELECT FOUND_ROWS(), ROW_COUNT(), @@relaychain_min_position", "SELECT 1 / 0",
			"SHOW VARIABLES LIKE 'relaychain%'", "SHOW STATUS LIKE 'Questions'", "SHOW STATUS LIKE 'Com_select'")
	case 1:
		query = g.mostly(g.pick("COMMIT", "SET autocommit = 1, sql_select_limit = DEFAULT, sql_mode = DEFAULT",
			"SET NAMES utf8mb4", "USE db", "USE `db/bot/Y`", "USE `db/plain`"),
			"BEGIN", "SET autocommit = 0", "SET sql_select_limit = 1", "SET NAMES latin1",
			"SET sql_mode = 'ANSI'", "USE DB",
			"SET collation_connection = utf8mb4_general_ci", "SET time_zone = '+05:00'")
	case 2:
		query = "SET " + g.pick("@@", "@@session.", "SESSION ", "") + "relaychain_min_position = " +
			g.value(g.IntN(50)-2)
	case 3:
		query = "SELECT " + g.pick("relaychain_position()", "RELAYCHAIN_POSITION() AS p", "@@relaychain_last_write",
			"hashof( 'x')") +
			", " + g.pick("hashof(", "DOLT_HASHOF(") + g.value(g.revision()) + g.pick(")", ") h")
	default:
		query = g.selection()
	}
	return query + g.mostly("", ";", " ; ", " -- note", "; SELECT 1"), g.args
}

func (g *generator) selection() string {
	query := g.pick("SELECT ", "select ") +
		g.mostly(g.pick("*", "id", "name, ID", "tile AS t, id, id", "id, relaychain_position()"),
			"DISTINCT tile", "missing", "COUNT(*)", "id AS tile", "*, id", "note, twice",
			"hashof('none'), id", "id + 1",
			"`name`", "SQL_CALC_FOUND_ROWS id")
	query += " FROM " + g.mostly(g.pick("", "db.", "`db/"+g.revision()+"`.", "`db/"+g.revision()+"`."), "DB.",
		"`Db/x`.", "none.", "`none/x`.")
	// A table, the columns to search, and an order that their index gives.
	access := strings.Split(g.pick("Places/id/id", "places/id/id", "places/tile/tile id", "Places/name/name tile id",
		"places/name tile/tile id",
		"places/code/code id", "pairs/name/name id", "pairs/name id/id", "pairs/tile/tile id name",
		"pairs/tile id/id name",
		"long_list/id/id", "long_list/tile/tile id"), "/")
	query += g.mostly(access[0], "bag", "seen", "missing", "dolt_log", "pairs p")
	if g.IntN(6) == 0 {
		query += " AS OF " + g.value(g.revision())
	}
	columns := strings.Fields(g.mostly(access[1], "", "id", "price", "id id", "id name"))
	for i, column := range columns {
		joint := g.mostly(" AND ", " OR ")
		if i == 0 {
			joint = " WHERE "
		}
		query += joint + g.condition(column, i < len(columns)-1)
	}
	if g.IntN(2) == 0 {
		direction := g.pick("", " DESC")
		query += " ORDER BY " +
			g.mostly(strings.ReplaceAll(access[2], " ", direction+", ")+direction, "id", "tile", "name DESC, id", "1")
	}
	if g.IntN(4) == 0 {
		query += " LIMIT " + g.value(g.IntN(4)) + g.mostly("", " OFFSET 1", " FOR UPDATE")
	}
	return query
}

// TestDirectPathSeesEveryChange asks for the same rows after each thing that a cache might outlive.
func TestDirectPathSeesEveryChange(t *testing.T) {
	server := serve(t, Options{Node: fillingNode{newNode(t)}})
	c := server.withTable()
	for _, step := range []struct{ statement, want string }{
		{"CALL dolt_branch('b')", "1,10"},
		{"UPDATE `db/b`.t SET v = 11", "1,11"},
		{"BEGIN", "1,11"},
		{"UPDATE `db/b`.t SET v = 12", "1,12"},
		{"ROLLBACK", "1,11"},
		{"ALTER TABLE `db/b`.t ADD COLUMN w INT DEFAULT 7", "1,11,7"},
		{"CALL dolt_branch('-D', 'b')", "error 1049: database not found: db/b"},
		{"CALL dolt_branch('b')", "1,10"},
	} {
		c.must(step.statement)
		before := server.Stats().Direct
		c.expect("SELECT * FROM `db/b`.t WHERE id = 1", step.want)
		require.Equal(t, before+1, server.Stats().Direct, step.statement)
	}
}
