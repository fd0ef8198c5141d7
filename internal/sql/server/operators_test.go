package server

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// TestOperatorsAnswerAsTheEngineDoes is TestDirectPathAnswersAsTheEngineDoes for filters, joins, sorts, DISTINCT and
// spatial searches. Only a join without ORDER BY may give its rows in another order.
// RELAYCHAIN_TEST_SEEDS sets the number of seeds. RELAYCHAIN_TEST_MYSQL names a MySQL that must give the same rows too,
// and whose database db is replaced.
func TestOperatorsAnswerAsTheEngineDoes(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("RELAYCHAIN_TEST_SEEDS"), 10, 64)
	for seed := range max(seeds, 2) {
		// Of a collation in which a character may weigh as two, the direct path leaves more to the engine.
		for collation, leastDirect := range map[string]uint64{
			"utf8mb4_0900_bin": operatorStatements / 4, "utf8mb4_0900_ai_ci": operatorStatements / 5,
			"utf8mb4_es_0900_ai_ci": operatorStatements / 5,
		} {
			t.Run(fmt.Sprint(seed, "/", collation), func(t *testing.T) {
				if os.Getenv("RELAYCHAIN_TEST_MYSQL") == "" {
					t.Parallel()
				}
				compareOperators(t, seed, collation, leastDirect)
			})
		}
	}
}

const operatorStatements = 1500

func compareOperators(t *testing.T, seed uint64, collation string, leastDirect uint64) {
	node := newNode(t)
	fast := serve(t, Options{Node: fillingNode{node}, CacheBytes: []int64{0, 16 << 10}[seed%2]})
	full := serve(t, Options{Node: node, engineOnly: true})
	g := queryGenerator{generator: generator{Rand: rand.New(rand.NewPCG(seed, 7))}}
	setup := g.tables(collation)
	c := fast.withTable()
	c.must(setup...)
	c.must("CALL dolt_branch('Old')", "DELETE FROM `db/Old`.t0 WHERE id % 3 = 0",
		"ALTER TABLE `db/Old`.t1 ADD KEY (tile)")
	judge := judgeWith(t, setup)
	a, fromFast := record(fast)
	b, fromFull := record(full)
	for i := range operatorStatements {
		if i%100 == 0 {
			edits := g.edits()
			a.must(edits...)
			b.must(edits...)
			if judge != nil {
				judge.must(edits...)
			}
			fromFull.take()
			fromFast.take()
		}
		query, args := g.query()
		direct := fast.Stats().Direct
		want, got := b.ask(query, args...), a.ask(query, args...)
		wantBytes, gotBytes := fromFull.take(), fromFast.take()
		if judge != nil && fast.Stats().Direct > direct && !differsInMySQL.MatchString(query) {
			require.Equal(t, sortedRows(judge.ask(query, args...)), sortedRows(got), "MySQL: %s %v", query, args)
		}
		if len(g.aliases) > 1 && !strings.Contains(query, "ORDER BY") {
			want, got = sortedRows(want), sortedRows(got)
			wantBytes, gotBytes = sortedPackets(wantBytes), sortedPackets(gotBytes)
		}
		require.Equal(t, want, got, "%s %v", query, args)
		require.Equal(t, wantBytes, gotBytes, "%s %v", query, args)
	}
	t.Logf("%d of %d statements went direct", fast.Stats().Direct, operatorStatements)
	require.Greater(t, fast.Stats().Direct, leastDirect)
}

// differsInMySQL matches a LIMIT, which may keep other rows there, a branch, and a table's name in another letter case.
var differsInMySQL = regexp.MustCompile(`LIMIT|Old|\b(A|T\d)\.`)

// judgeWith returns nil unless there is a MySQL to compare with.
func judgeWith(t *testing.T, setup []string) *testClient {
	address := os.Getenv("RELAYCHAIN_TEST_MYSQL")
	if address == "" {
		return nil
	}
	judge, err := testServer{t: t, address: address}.dial(func(*mysql.Config) {})
	require.NoError(t, err)
	judge.must("DROP DATABASE IF EXISTS db", "CREATE DATABASE db COLLATE utf8mb4_0900_bin", "USE db")
	judge.must(setup...)
	return &judge
}

func sortedRows(answer string) string {
	return strings.Join(slices.Sorted(strings.SplitSeq(answer, "; ")), "; ")
}

// sortedPackets leaves out their sequence numbers.
func sortedPackets(stream string) string {
	var packets []string
	for stream != "" {
		end := 4 + (int(stream[0]) | int(stream[1])<<8 | int(stream[2])<<16)
		packets, stream = append(packets, stream[4:end]), stream[end:]
	}
	slices.Sort(packets)
	return strings.Join(packets, "\n")
}

// queryGenerator makes queries over three tables that have the same columns, and different keys.
type queryGenerator struct {
	generator
	aliases []string
}

func (g *queryGenerator) tables(collation string) (setup []string) {
	const columns = `(id INT NOT NULL, tile INT, name VARCHAR(4) COLLATE %s,
		code VARCHAR(4) %s NOT NULL,
		size BIGINT UNSIGNED, height DOUBLE, price DECIMAL(6, 2), day DATE, label CHAR(24), note TEXT,
		spot GEOMETRY NOT NULL SRID %d, `
	for table, keys := range []string{
		"PRIMARY KEY (id), KEY (tile), SPATIAL KEY (spot))",
		"PRIMARY KEY (id), KEY (name, tile), UNIQUE KEY (size), KEY (height, code), SPATIAL KEY (spot))",
		"PRIMARY KEY (code, id), KEY (tile, id), KEY (tile), KEY (name(1)))",
	} {
		srid := []int{0, 4326, 0}[table]
		padded := []string{"", "COLLATE utf8mb4_general_ci", ""}[table]
		setup = append(setup, fmt.Sprintf("CREATE TABLE t%d "+columns+keys, table, collation, padded, srid))
		var rows []string
		for range 60 {
			x, y := g.IntN(20), g.IntN(20)
			name := g.pick("'a'", "'A'", "'á'", "'b'", "'B '", "'ab'", "''", "'7'", "'z;?'")
			shape := g.pick(fmt.Sprintf("POINT(%d %d)", x, y), fmt.Sprintf("LINESTRING(%d %d,%d.5 %d)", x, y, x+2, y+1))
			rows = append(rows, fmt.Sprintf("(%d, %s, %s, '%s', %s, %s, %s, %s, '%s', '%s', ST_GeomFromText('%s', %d))",
				g.IntN(44)-10, g.mostly(fmt.Sprint(g.IntN(7)), "NULL"), g.mostly(name, "NULL"), g.word(),
				g.mostly(fmt.Sprint(g.IntN(200)), "NULL", "18446744073709551615"), g.mostly(g.decimal(), "NULL"),
				g.mostly(g.decimal(), "NULL"), g.pick("'2024-02-03'", "'1999-12-31'", "'2024-01-30'", "NULL"),
				g.pick("", "abcdefg", "éabcdef", "abcdefgh€")+strings.TrimSpace(g.word()), g.word(), shape, srid))
		}
		setup = append(setup, fmt.Sprintf("INSERT IGNORE INTO t%d VALUES %s", table, strings.Join(rows, ", ")))
	}
	return setup
}

// edits ends the transaction, and may begin one whose changes the next queries must see.
func (g *queryGenerator) edits() []string {
	if g.IntN(2) == 0 {
		return []string{"ROLLBACK"}
	}
	return []string{
		"ROLLBACK", "BEGIN", fmt.Sprintf("UPDATE t0 SET tile = tile + 1 WHERE id > %d", g.IntN(30)),
		fmt.Sprintf("DELETE FROM t1 WHERE tile = %d", g.IntN(7)), "UPDATE t2 SET id = id + 100 WHERE tile = 3",
	}
}

func (g *queryGenerator) decimal() string { return fmt.Sprint(float64(g.IntN(60)-15) / 10) }

func (g *queryGenerator) column(names ...string) string {
	if len(g.aliases) == 1 && g.IntN(2) == 0 {
		return g.pick(names...)
	}
	return g.mostly(g.pick(g.aliases...)+".", g.pick(g.aliases...)+".", strings.ToUpper(g.aliases[0])+".", "") +
		g.pick(names...)
}

func (g *queryGenerator) anyColumn() string {
	return g.column("id", "id", "tile", "name", "code", "size", "height", "price", "day", "label",
		g.mostly("id", "note"))
}

func (g *queryGenerator) list(most int, item func() string) []string {
	items := make([]string, 1+g.IntN(most))
	for i := range items {
		items[i] = item()
	}
	return items
}

func (g *queryGenerator) term() string {
	name := g.pick("id", "id", "tile", "tile", "name", "code", "size", "height")
	value := func() string {
		if name == "height" {
			x, _ := strconv.ParseFloat(g.decimal(), 64)
			return g.value(x)
		}
		return g.operand(name)
	}
	switch column := g.column(name); g.IntN(9) {
	case 0:
		return column + g.pick(" IS NULL", " IS NOT NULL")
	case 1, 2:
		return column + " IN (" + strings.Join(g.list(4, value), ", ") + ")"
	case 3:
		return column + " BETWEEN " + value() + " AND " + value()
	case 4, 5:
		return "(" + column + g.pick(" < ", " <= ", " > ", " >= ", " <> ", " != ") + value() + ")"
	default:
		return column + " = " + value()
	}
}

func (g *queryGenerator) relation() string {
	x, y, side := g.IntN(20), g.IntN(20), g.IntN(9)
	shape := func() string {
		if g.IntN(3) == 0 {
			return fmt.Sprintf("ST_MakeEnvelope(POINT(%s, %s), POINT(%s, %s))",
				g.value(x), g.value(float64(y)-0.5), g.value(x+side), g.value(y+side))
		}
		text := fmt.Sprintf("POLYGON((%d %d,%[3]d %[2]d,%[3]d %[4]d,%[1]d %[4]d,%[1]d %[2]d))", x, y,
			x+side+1, y+side+1)
		return "ST_GeomFromText(" + g.value(g.mostly(text, "POINT(1 1)", "POINT(", "GEOMETRYCOLLECTION EMPTY")) +
			g.pick(")", ", 4326)")
	}
	name := g.pick("MBRContains", "mbrintersects", "MBRWithin", "ST_Intersects", "ST_Contains", "ST_Within",
		"MBRDisjoint", "ST_Distance")
	if g.IntN(2) == 0 {
		return name + "(" + shape() + ", " + g.column("spot") + ")"
	}
	return name + "(" + g.column("spot") + ", " + shape() + ")"
}

func (g *queryGenerator) from() string {
	if g.IntN(3) == 0 {
		g.aliases = []string{g.pick("t0", "t1", "t2")}
		return g.aliases[0]
	}
	database := g.mostly("", "db.", "`db/Old`.")
	table := func() string { return database + g.pick("t0", "t1", "t2") + g.mostly("", "", " AS OF 'Old'") }
	g.aliases = []string{"a"}
	from := table() + " a"
	for _, alias := range []string{"b", "c"}[:g.IntN(2)+g.IntN(4)/3] {
		keys := strings.Fields(g.pick("id id", "id tile", "id tile", "tile id", "tile tile", "name name", "code code",
			"size size", "code name"))
		on := fmt.Sprintf("%s.%s = %s.%s", alias, keys[0], g.pick(g.aliases...), keys[1])
		g.aliases = append(g.aliases, alias)
		if g.IntN(4) == 0 {
			on += " AND " + g.term()
		}
		from += g.pick(" JOIN ", " INNER JOIN ", " LEFT JOIN ") + table() + " AS " + alias + " ON " + on
	}
	return from
}

func (g *queryGenerator) query() (string, []any) {
	g.args, g.prepared = nil, g.IntN(3) == 0
	rest := " FROM " + g.from()
	if g.IntN(10) > 0 {
		terms := g.list(2, g.term)
		if g.IntN(6) == 0 {
			terms = append(terms, g.relation())
		}
		rest += " WHERE " + strings.Join(terms, " AND ")
	} else if g.IntN(2) == 0 {
		rest += " WHERE " + g.relation()
	}
	if g.IntN(8) == 0 {
		total := func() string {
			return g.pick("COUNT(*)",
				g.pick("COUNT", "SUM", "AVG", "MIN", "MAX")+"("+g.column("id", "tile", "code")+")")
		}
		return "SELECT " + strings.Join(g.list(3, total), ", ") + rest, g.args
	}
	items := g.list(3, g.anyColumn)
	if g.IntN(2) == 0 {
		by := func() string { return g.pick(g.pick(items...), g.anyColumn()) + g.pick("", "", " DESC") }
		rest += " ORDER BY " + strings.Join(g.list(3, by), ", ")
	}
	if g.IntN(3) == 0 {
		rest += " LIMIT " + g.value(1+g.IntN(5))
		if g.IntN(3) == 0 {
			rest += " OFFSET " + g.value(g.IntN(4))
		}
	}
	shown := strings.Join(items, ", ") + g.mostly("", " AS x", " AS tile", ", "+g.pick(g.aliases...)+".*")
	return "SELECT " + g.pick("", "", "DISTINCT ") + g.mostly(shown, "*") + rest, g.args
}

// TestOperatorsLeaveLargeReadsToTheEngine crosses the number of rows that a plan may hold.
func TestOperatorsLeaveLargeReadsToTheEngine(t *testing.T) {
	server := serve(t, Options{Node: fillingNode{newNode(t)}})
	c := server.withTable()
	c.must(`INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 70)
		SELECT a.i * 71 + b.i + 3, (a.i * 71 + b.i + 3) * 10 FROM n a, n b`)
	for _, last := range []int{4094, 4095, 4096, 4097} {
		before := server.Stats().Direct
		c.expect(fmt.Sprintf("SELECT id FROM t WHERE id <= %d ORDER BY v DESC LIMIT 2", last),
			fmt.Sprintf("%d; %d", last, last-1))
		require.Equal(t, last < 4096, server.Stats().Direct > before, last)
	}
}
