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

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestStoredBytesAnswerAsValuesDo holds three ways to one answer equal: the direct path, the engine with the tests,
// totals and cutoffs that it hands to a table, and the engine over a derived table, which can be handed nothing and
// whose documents are parsed. It takes the variables of TestOperatorsAnswerAsTheEngineDoes.
func TestStoredBytesAnswerAsValuesDo(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("RELAYCHAIN_TEST_SEEDS"), 10, 64)
	for seed := range max(seeds, 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareWaysToTags(t, seed) })
	}
}

func compareWaysToTags(t *testing.T, seed uint64) {
	const statements = 600
	node := newNode(t)
	fast := serve(t, Options{Node: fillingNode{node}, CacheBytes: []int64{0, 16 << 10}[seed%2]})
	full := serve(t, Options{Node: node, engineOnly: true})
	g := tagGenerator{queryGenerator{generator: generator{Rand: rand.New(rand.NewPCG(seed, 9))}}}
	setup := g.tables()
	c := fast.withTable()
	c.must(setup...)
	c.must("CALL dolt_branch('Old')", "UPDATE `db/Old`.ways SET tags = JSON_SET(tags, '$.k', 'b') WHERE id % 3 = 0")
	judge := judgeWith(t, setup)
	a, fromFast := record(fast)
	b, fromFull := record(full)
	var collation string
	for i := range statements {
		if i%60 == 0 {
			collation = g.pick("0900_ai_ci", "general_ci", "bin", "0900_bin")
			edits := slices.Concat([]string{"SET NAMES utf8mb4"}, g.edits(), []string{"SET NAMES utf8mb4 COLLATE utf8mb4_" + collation})
			a.must(edits...)
			b.must(edits...)
			c.must(edits...)
			if judge != nil {
				judge.must(edits...)
			}
		}
		fromFast.take()
		fromFull.take()
		table, pattern := g.query()
		query, args := strings.Replace(pattern, "{table}", table, 1), g.args
		want := b.ask(query, args...)
		require.Equal(t, want, a.ask(query, args...), "%s %v", query, args)
		require.Equal(t, fromFull.take(), fromFast.take(), "%s %v", query, args)

		derived := "(SELECT id, n, big, name, day, spot, CAST(CONCAT(tags) AS JSON) AS tags FROM " + table + " LIMIT 9999)"
		require.Equal(t, sortedRows(c.ask(strings.Replace(pattern, "{table}", derived, 1), args...)), sortedRows(want),
			"%s: %s %v", collation, query, args)
		// MySQL refuses to compare a tag under 0900_bin, and takes no parameter after an arrow.
		if judge != nil && collation != "0900_bin" && !regexp.MustCompile(`Old|>\?`).MatchString(query) {
			if verdict := judge.ask(query, args...); !strings.HasPrefix(want, "error") || !strings.HasPrefix(verdict, "error") {
				assert.Equal(t, sortedRows(verdict), sortedRows(want), "MySQL, %s: %s %v", collation, query, args)
			}
		}
	}
	require.Greater(t, fast.Stats().Direct, uint64(statements/5))
}

type tagGenerator struct{ queryGenerator }

func (g *tagGenerator) text() string {
	return g.pick("a", "a", "a", "A", "a ", "b", "b", "", "é", "<&>", "2", "null", "true", "[1]")
}

func (g *tagGenerator) document() string {
	value := func() string {
		return g.mostly(`"`+g.text()+`"`, "2", "2.5", "null", "true", "[1]", `{"k": "a"}`, `"a\\"b"`, `"\\u0061"`)
	}
	members := g.list(3, func() string { return `"` + g.pick("k", "k", "lanes", "a:b", "é") + `": ` + value() })
	if g.IntN(25) == 0 { // which does not fit in its row
		members = append(members, `"note": "`+strings.Repeat("x", 9000)+`"`)
	}
	return g.mostly("'{"+strings.Join(members, ", ")+"}'", "NULL", "'"+value()+"'", "'["+value()+", "+value()+"]'")
}

func (g *tagGenerator) tables() []string {
	const columns = `(id INT NOT NULL, n SMALLINT, big BIGINT, name VARCHAR(4), day DATE, tags JSON, spot POINT NOT NULL SRID 0`
	rows := make([]string, 400)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, %s, %s, %s, %s, %s, POINT(%d, %d))", id, g.mostly(fmt.Sprint(g.IntN(40)-9), "NULL"),
			g.mostly(fmt.Sprint(g.Int64()), "NULL", "-9223372036854775808"), g.mostly("'"+g.text()+"'", "NULL"),
			g.mostly(fmt.Sprintf("'2024-02-%d'", 1+g.IntN(28)), "NULL"), g.document(), g.IntN(20), g.IntN(20))
	}
	return []string{
		"CREATE TABLE ways " + columns + ", PRIMARY KEY (id), KEY (day), SPATIAL KEY (spot))",
		"INSERT INTO ways VALUES " + strings.Join(rows, ", "),
		"CREATE TABLE bag " + columns + ")", "INSERT INTO bag SELECT w.* FROM ways w, ways twice WHERE w.id < 90 AND twice.id < 2",
	}
}

func (g *tagGenerator) edits() []string {
	if g.IntN(2) == 0 {
		return []string{"ROLLBACK"}
	}
	return []string{
		"ROLLBACK", "BEGIN", fmt.Sprintf("UPDATE ways SET n = n + 1, tags = %s WHERE id %% 7 = %d", g.document(), g.IntN(7)),
		"DELETE FROM ways WHERE tags->>'$.k' = 'b' ORDER BY n DESC, id LIMIT 9",
	}
}

func (g *tagGenerator) tag() string {
	path := g.mostly(g.pick("$.k", "$.k", "$.k", "$.lanes", `$."a:b"`, "$.é"),
		"$", "$[0]", "$[last]", "$.k.k", "$.*", "$.note", "$."+strings.Repeat("long", 70))
	column := g.pick("tags", "w.tags")
	switch g.IntN(6) {
	case 0:
		return "JSON_EXTRACT(" + column + ", " + g.value(path) + ")"
	case 1:
		return "json_unquote(json_extract(" + column + "," + g.value(path) + "))"
	}
	return column + g.pick("->>", "->>", " ->> ", "->") + "'" + path + "'"
}

func (g *tagGenerator) comment() string {
	return g.mostly(g.pick(" ", " ", " ", " /* a? 'b */ "), "/**/", " -- c;\n", " #é\n", " /*!99999 x */ ", " /* # */ ")
}

func (g *tagGenerator) term() string {
	text := func() string { return g.value(g.text()) }
	switch g.IntN(12) {
	case 0:
		return g.tag() + g.pick(" IS NULL", " IS NOT NULL")
	case 1:
		return "tags->>'$.k'" + g.pick(" IN (", " IN (", " NOT IN (") + strings.Join(g.list(4, text), ", ") + ")"
	case 2:
		return "(" + g.tag() + " = " + text() + " OR " + g.tag() + g.mostly(" = ", " <> ") + text() + ")"
	case 3:
		return fmt.Sprintf("MBRIntersects(spot, ST_MakeEnvelope(POINT(%d, 0), POINT(21, %d)))", g.IntN(20), 1+g.IntN(20))
	case 4:
		most := []int{3, 30, 700}[g.IntN(3)]
		return g.pick("id", "id", "n") + " IN (" + strings.Join(g.list(most, func() string { return g.value(g.IntN(500)) }), ",") + ")"
	case 5:
		return g.pick("n > 3", "id % 3 = 1", "id BETWEEN 20 AND 300", "day > '2024-02-20'", "name = 'a'", "id < 0")
	}
	return g.tag() + g.pick(" = ", " = ", " <> ") + text() + g.mostly("", "", "", "", " COLLATE utf8mb4_general_ci")
}

// query has {table} in the place of its table.
func (g *tagGenerator) query() (table, query string) {
	g.args, g.prepared = nil, g.IntN(3) == 0
	items, order := "id", ""
	switch g.IntN(4) {
	case 0:
		items = strings.Join(g.list(3, func() string {
			return g.mostly(g.pick("COUNT(*)", "SUM(n)", "SUM(big)", "AVG(n)", "MIN(n)", "MAX(big)", "COUNT(name)", "SUM(n * 2)"),
				"COUNT(tags->'$.k')", "COUNT(DISTINCT n)", "MAX(name)", "COUNT(NULL)", "AVG(n) * 3")
		}), ", ")
	case 1:
		items = g.pick("id", "id, tags", "id, -n AS n", "id, n AS big")
		order = " ORDER BY " + strings.Join(g.list(2, func() string {
			return g.mostly(g.pick("n", "big", "name", "day"), "-n", "tags->>'$.lanes'") + g.pick("", " DESC")
		}), ", ") + ", id" + g.pick("", " DESC") + " LIMIT " + g.pick("1", "3", "20", "5, 7")
	default:
		items += "," + g.comment() + g.tag() + g.pick("", " AS tag")
	}
	query = strings.TrimLeft(g.comment(), " ") + "SELECT" + g.comment() + items + g.comment() + "FROM {table} w"
	if g.IntN(6) > 0 {
		query += " WHERE " + strings.Join(g.list(2, g.term), g.comment()+"AND ")
	}
	return g.mostly("ways", "bag", "`db/Old`.ways", "ways AS OF 'Old'"), query + order + g.comment()
}

func TestAListOfTagsMayHaveANull(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.must("CREATE TABLE ways (id INT PRIMARY KEY, tags JSON)",
		`INSERT INTO ways VALUES (1, '{"k": "a"}'), (2, '{"k": "b"}'), (3, '{}')`)
	assert.Equal(t, "1", c.ask("SELECT id FROM ways WHERE tags->>'$.k' IN ('a', NULL)"))
	assert.Equal(t, "2", c.ask("SELECT SUM(id) FROM ways WHERE tags->>'$.k' IN (?, ?)", nil, "b"))
	assert.Equal(t, "0", c.ask("SELECT COUNT(*) FROM ways WHERE tags->>'$.k' NOT IN ('a', NULL)"))
}

func TestWhatAMapAsksSkipsThePlanner(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	c := server.withTable()
	c.must("CREATE TABLE ways (id INT PRIMARY KEY, tags JSON, spot POINT NOT NULL SRID 0, SPATIAL KEY (spot))",
		`INSERT INTO ways VALUES (1, '{"k": "a"}', POINT(1, 1)), (2, '{"k": "b"}', POINT(2, 2))`)
	direct := func(want, query string) bool {
		before := server.Stats().Direct
		require.Equal(t, want, c.ask(query), query)
		return server.Stats().Direct > before
	}
	require.True(t, direct("a", "SELECT tags->>'$.k' FROM ways WHERE id = 1"))
	require.True(t, direct("1", "/* trace */ SELECT /* tiles */ id FROM ways WHERE id = 1 -- route"))
	require.True(t, direct("1; 2", "SELECT id FROM ways WHERE id IN ("+strings.Join(numbers(4000), ", ")+")"))
	require.True(t, direct("2", "SELECT id FROM ways WHERE MBRIntersects(spot, POINT(2, 2)) AND tags->>'$.k' IN ('b', 'c')"))
	require.False(t, direct("1", "SELECT /*+ MAX_EXECUTION_TIME(9000) */ id FROM ways WHERE id = 1"))
	require.False(t, direct("", "SELECT id FROM ways WHERE id = 1 /*! AND id = 2 */"))
	require.False(t, direct("1; 2", "SELECT id FROM ways WHERE id IN ("+strings.Join(numbers(5000), ", ")+")"))
}
