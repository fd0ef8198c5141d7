package enginetest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// family is column types whose values can be compared with each other, from a pool that they all hold.
type family struct {
	types  []string
	values string
	// constant can stand in for one of the values.
	constant string
}

// The texts have no trailing space, which MySQL's older collations ignore and Dolt's keys do not. CHAR is left out,
// since MySQL's own INTERSECT and COUNT(DISTINCT) tell equal ones apart.
const texts = `'' | 'a' | 'A' | 'á' | 'ab' | 'aB' | 'b' | 'a,b' | 'Zürich' | 'zurich' | 'ZURICH' | '<nil>'`

func textFamily(collation string) family {
	collate := " COLLATE " + collation
	return family{[]string{"VARCHAR(20)" + collate, "VARCHAR(30)" + collate, "TEXT" + collate}, texts, "'ZURICH'"}
}

var (
	numberFamilies = []family{
		{[]string{"TINYINT", "INT", "BIGINT"}, "-3 | -1 | 0 | 1 | 2 | 3 | 10 | 127", "2"},
		{[]string{"INT UNSIGNED", "BIGINT UNSIGNED"}, "0 | 1 | 2 | 4000000000", "1"},
		{
			[]string{"BIGINT"},
			"-9223372036854775807 | 0 | 1 | 9007199254740993 | 9007199254740992 | 9223372036854775807", "1",
		},
		{[]string{"DECIMAL(12,3)", "DECIMAL(30,3)"}, "-12.5 | -0.001 | 0 | 0.1 | 0.2 | 1 | 2 | 999999999.999", "0.100"},
		{[]string{"DOUBLE", "FLOAT"}, "-2.5 | 0 | 0.25 | 1 | 2 | 9 | 10 | 408.25", "1e0"},
	}
	otherFamilies = []family{
		textFamily("utf8mb4_0900_ai_ci"), textFamily("utf8mb4_0900_ai_ci"), textFamily("utf8mb4_general_ci"),
		textFamily("utf8mb4_0900_bin"),
		{[]string{"VARBINARY(8)"}, "x'' | x'00' | x'0000' | x'61' | x'41' | x'6100'", "x'61'"},
		{[]string{"DATE"}, "'1969-12-31' | '2024-02-28' | '2024-02-29' | '2024-03-01'", "DATE('2024-02-29')"},
		{
			[]string{"DATETIME(6)"},
			"'2024-02-28 12:00:00.123456' | '2024-02-29 12:00:00.123456' | '2024-02-29 12:00:00.123457'", "NULL",
		},
		{[]string{"ENUM('poi','road','area')"}, "'poi' | 'road' | 'area'", "NULL"},
	}
)

// grouper makes up a table, and queries that bring its rows together. Columns a and b are of one family, c and d of
// another, and x and y are numbers.
type grouper struct {
	*rand.Rand
	families map[string]family
	// loose says that the query has texts of which the server may show any that the collation equates.
	loose bool
}

type groupingQuery struct {
	text           string
	ordered, loose bool
}

func (g *grouper) oneOf(choices ...string) string { return choices[g.IntN(len(choices))] }

func generateGrouping(seed uint64) (statements []string, queries []groupingQuery) {
	g := &grouper{Rand: rand.New(rand.NewPCG(seed, 1)), families: map[string]family{"id": numberFamilies[0]}}
	all := append(otherFamilies[:len(otherFamilies):len(otherFamilies)], numberFamilies...)
	columns, rows := []string{"id INT PRIMARY KEY"}, make([]string, []int{0, 1, 12, 30, 30, 30}[g.IntN(6)])
	for i := range rows {
		rows[i] = fmt.Sprint(i)
	}
	for i, from := range [][]family{otherFamilies, all, numberFamilies} {
		f := from[g.IntN(len(from))]
		for _, name := range strings.Split([]string{"a b", "c d", "x y"}[i], " ") {
			g.families[name], columns = f, append(columns, name+" "+g.oneOf(f.types...))
			for i := range rows {
				rows[i] += ", " + g.oneOf(strings.Split(f.values+" | NULL | NULL", " | ")...)
			}
		}
	}
	statements = []string{
		"SET NAMES utf8mb4 COLLATE " + g.oneOf("utf8mb4_0900_ai_ci", "utf8mb4_0900_bin"),
		"DROP TABLE IF EXISTS t", "CREATE TABLE t (" + strings.Join(columns, ", ") + g.oneOf("", ", KEY (x)") + ")",
	}
	if len(rows) > 0 {
		statements = append(statements, "INSERT INTO t VALUES ("+strings.Join(rows, "), (")+")")
	}
	for range 8 {
		for _, build := range []func() string{
			g.distinct, g.setOperation, g.comparison, g.groupBy, g.groupBy, g.window, g.window,
		} {
			g.loose = false
			text := build()
			queries = append(queries, groupingQuery{text, strings.Contains(text, " LIMIT "), g.loose})
		}
	}
	for _, text := range fixedQueries {
		queries = append(queries, groupingQuery{text: text})
	}
	return statements, queries
}

// fixedQueries are shapes that the generator does not make.
var fixedQueries = []string{
	"(SELECT id FROM t UNION SELECT 99 ORDER BY 1 LIMIT 1) UNION SELECT 77",
	"SELECT id FROM t WHERE (a, id % 2) IN ((b, 0), (b, 2))",
	"SELECT id FROM t WHERE (CONCAT(a), id) > (CONCAT(b), 9)",
	"SELECT id, SUM(id) OVER w, SUM(id) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING) FROM t WINDOW w " +
		"AS (ORDER BY id)",
	"SELECT GROUP_CONCAT(id ORDER BY id SEPARATOR 'x'), GROUP_CONCAT(id ORDER BY id SEPARATOR 'X') FROM t",
	"SELECT id % 3 AS k, SUM(CONCAT(a) = 'a') FROM t GROUP BY k HAVING SUM(CONCAT(a) = 'a') >= 0 AND SUM(CONCAT(a) " +
		"= 'A') > 0",
	"SELECT COALESCE(SUM(id), 0.5), SUM(id) / COUNT(*), SUM(id) * 2, ROUND(AVG(id), 1), SUM(id) DIV 2 FROM t",
	"SELECT id, (SELECT MAX(id) FROM t i WHERE i.id < t.id) FROM t",
	"WITH u AS (SELECT CONCAT(c, 'x') AS v FROM t) SELECT COUNT(*) FROM u l JOIN u r ON l.v = r.v",
}

func (g *grouper) is(column, typ string) bool {
	return strings.Contains(g.families[column].types[0], typ)
}

// pair returns two columns of one family.
func (g *grouper) pair() (string, string) {
	left, right, _ := strings.Cut(g.oneOf("a b", "b a", "c d", "x y"), " ")
	return left, right
}

// term is a column, or something of its family that is computed from it.
func (g *grouper) term(column string) string {
	g.loose = g.loose || g.is(column, "_ci")
	f := g.families[column]
	switch {
	case g.IntN(2) == 0 || !g.is(column, "COLLATE") && !g.is(column, "INT") || g.is(column, "UNSIGNED"):
		return column
	case g.is(column, "COLLATE") && g.IntN(2) == 0:
		return fmt.Sprintf(g.oneOf("CONCAT(%s, 'x')", "CONCAT('x', %s)", "LEFT(%s, 1)", "REVERSE(%s)",
			"SUBSTRING(%s, 2)", "TRIM(%s)"), column)
	default:
		return fmt.Sprintf(g.oneOf("COALESCE(%s, %s)", "IFNULL(%s, %s)", "IF(id %% 3 = 0, %[2]s, %[1]s)",
			"CASE WHEN id %% 3 THEN %s ELSE %s END"), column, f.constant)
	}
}

func (g *grouper) anyColumn() string { return g.oneOf("a", "b", "c", "d", "x", "y") }
func (g *grouper) anyTerm() string   { return g.term(g.anyColumn()) }
func (g *grouper) where() string {
	return g.oneOf("", "", " WHERE id % 2 = 0", " WHERE id > 7", " WHERE id < 0", " WHERE x > 0",
		" WHERE id < 4 OR id BETWEEN 9 AND 20")
}

func (g *grouper) distinct() string {
	switch g.IntN(5) {
	case 0:
		return fmt.Sprintf("SELECT DISTINCT %s, %s FROM t%s", g.anyTerm(), g.anyTerm(), g.where())
	case 1:
		return fmt.Sprintf("SELECT DISTINCT v FROM (SELECT id, %s AS v FROM t) derived", g.anyTerm())
	case 2:
		return fmt.Sprintf("SELECT DISTINCT %s AS v FROM t ORDER BY v%s LIMIT 4", g.anyTerm(), g.oneOf("", " DESC"))
	case 3:
		return fmt.Sprintf("SELECT id, (SELECT COUNT(DISTINCT %s) FROM t WHERE t.id < o.id) FROM t o", g.anyTerm())
	default:
		return fmt.Sprintf("SELECT DISTINCT %s FROM t%s", g.anyTerm(), g.where())
	}
}

func (g *grouper) setOperation() string {
	left, right := g.pair()
	operator := g.oneOf("UNION", "UNION", "INTERSECT", "EXCEPT") + g.oneOf("", "", " ALL")
	if g.is(left, "ENUM") { // whose order in a union is another matter
		left, right = "x", g.oneOf("y", "NULLIF(id, 3)", "NULLIF(id, 3) * 1e0")
		if len(right) > 1 {
			g.families[right] = g.families["id"]
		}
	}
	terms := [2]string{g.term(left), g.term(right)}
	if !strings.HasPrefix(operator, "UNION") {
		// MySQL takes a NULL for another value, if the other side cannot have one
		terms = [2]string{left, right}
	}
	both := fmt.Sprintf("SELECT %s AS v FROM t%s %s SELECT %s FROM t%s", terms[0], g.where(), operator,
		terms[1], g.where())
	switch g.IntN(6) {
	case 0:
		return both + " ORDER BY v" + g.oneOf("", " DESC") + g.oneOf(" LIMIT 4", " LIMIT 3 OFFSET 2")
	case 1:
		return fmt.Sprintf("SELECT COUNT(*), COUNT(DISTINCT v), SUM(v = %s) FROM (%s) u",
			g.families[left].constant, both)
	case 2:
		return both + " UNION SELECT " + g.families[left].constant
	case 3:
		if g.is(left, "DATE") || len(right) > 1 { // the engine's recursion shows a DATE as a DATETIME
			return both
		}
		return fmt.Sprintf("WITH RECURSIVE r (v) AS (SELECT %s FROM t WHERE id < 9 UNION SELECT t.%[1]s FROM r JOIN "+
			"t ON t.%s = r.v) SELECT v FROM r", left, right)
	default:
		return both
	}
}

func (g *grouper) comparison() string {
	left, right := g.pair()
	constant := g.families[left].constant
	condition := g.oneOf(
		g.term(left)+" <=> "+g.term(right), g.term(left)+" <=> "+constant, "NOT "+constant+" <=> "+left,
		g.term(left)+" = "+constant,
		fmt.Sprintf("(%s, id %% 2) = (%s, 0)", left, right), fmt.Sprintf("(%s, id %% 2) <=> (%s, 0)", left, constant),
	)
	if g.IntN(4) == 0 {
		condition = fmt.Sprintf("%s %s (SELECT %s FROM t i%s GROUP BY i.id %% 7)",
			g.oneOf("id", "x"), g.oneOf("IN", "NOT IN"), g.oneOf("AVG(i.id)", "SUM(i.id)", "SUM(i.y)"),
			g.oneOf("", " WHERE i.id < t.id"))
	}
	g.loose = false
	return g.oneOf(
		"SELECT id FROM t WHERE "+condition, "SELECT id, "+condition+" FROM t",
		fmt.Sprintf("SELECT COUNT(*) FROM t l JOIN t r ON l.%s <=> r.%s", left, right),
	)
}

// aggregate returns one that a window can compute too.
func (g *grouper) aggregate(over string) string {
	number := g.oneOf("x", "y", "id")
	switch g.IntN(8) {
	case 0:
		return "COUNT(" + g.oneOf("*", "NULL", g.anyColumn()) + ")" + over
	case 1, 2:
		column := g.oneOf(g.anyColumn(), "id")
		if over != "" && g.is(column, "ENUM") { // MySQL's answer depends on whether it has sorted by the column
			column = "id"
		}
		return g.oneOf("MIN(", "MAX(") + g.term(column) + ")" + over
	case 3:
		return fmt.Sprintf("SUM(CONCAT(a) = %s)%s", g.oneOf("'a'", "'A'"), over)
	case 4:
		return "CAST(" + g.oneOf("VAR_POP", "VAR_SAMP", "STDDEV_POP", "STDDEV_SAMP") + "(id)" + over +
			" * 1.00013717e0 AS DECIMAL(20,3))"
	case 5:
		if g.is(number, "DOUBLE") {
			return "CAST(AVG(" + number + ")" + over + " * 1000.1e0 AS DECIMAL(20,2))"
		}
		return "AVG(" + number + ")" + over
	default:
		return "SUM(" + number + ")" + over
	}
}

func (g *grouper) groupAggregate() string {
	switch g.IntN(10) {
	case 0:
		return fmt.Sprintf("COUNT(DISTINCT %s)", g.oneOf(g.anyTerm(), "a, id % 2", "a, x"))
	case 1:
		return g.oneOf("SUM(DISTINCT x)", "AVG(DISTINCT id % 4)", "BIT_OR(id)", "BIT_AND(id)", "BIT_XOR(id)",
			"JSON_LENGTH(JSON_ARRAYAGG(id))")
	case 2:
		return fmt.Sprintf("GROUP_CONCAT(%s%s ORDER BY id%s%s)", g.oneOf("a", "c", "x"), g.oneOf("", ", '/', id"),
			g.oneOf("", " DESC"), g.oneOf("", " SEPARATOR ';'"))
	case 3:
		column := g.anyColumn()
		g.loose = g.loose || g.is(column, "_ci")
		return fmt.Sprintf("GROUP_CONCAT(DISTINCT %s ORDER BY %[1]s)", column)
	default:
		return g.aggregate("")
	}
}

func (g *grouper) groupBy() string {
	having := g.oneOf("", "", " HAVING COUNT(*) > 1", " HAVING SUM(x) > 0", " HAVING MAX(id) - MIN(id) > 5",
		" HAVING MIN(y) IS NULL")
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("SELECT %s FROM t%s", g.oneOf("MIN(id)", "MAX(id)", g.groupAggregate()), g.where())
	case 1:
		return fmt.Sprintf("SELECT %s, %s FROM t%s%s", g.groupAggregate(), g.groupAggregate(), g.where(), having)
	case 2:
		return fmt.Sprintf("SELECT MIN(id), %s FROM t%s GROUP BY %s, %s%s", g.groupAggregate(), g.where(), g.anyTerm(),
			g.anyTerm(), having)
	case 3:
		return fmt.Sprintf("SELECT COUNT(*) AS n, %s FROM t GROUP BY %s%s ORDER BY n DESC, MIN(id) LIMIT 3",
			g.groupAggregate(), g.anyTerm(), having)
	default:
		return fmt.Sprintf("SELECT %s AS v, %s, %s FROM t%s GROUP BY v%s", g.anyTerm(), g.groupAggregate(),
			g.groupAggregate(), g.where(), having)
	}
}

func (g *grouper) window() string {
	partition := g.oneOf("", "PARTITION BY "+g.anyTerm(), "PARTITION BY id % 2")
	order := " ORDER BY " + g.anyTerm() + g.oneOf("", " DESC")
	g.loose = false
	return fmt.Sprintf("SELECT id, %s, %s FROM t%s", g.windowFunction(partition, order),
		g.windowFunction(partition, order), g.where())
}

// windowFunction breaks ties wherever they would leave the answer open.
func (g *grouper) windowFunction(partition, order string) string {
	frame := func(unit, offset string) string {
		edges := []string{
			"UNBOUNDED PRECEDING", offset + " PRECEDING", "CURRENT ROW", offset + " FOLLOWING", "UNBOUNDED FOLLOWING",
		}
		start := g.IntN(4)
		return fmt.Sprintf(" %s BETWEEN %s AND %s", unit, edges[start], g.oneOf(edges[max(start, 1):]...))
	}
	over := func(rest string) string { return " OVER (" + partition + rest + ")" }
	switch g.IntN(7) {
	case 0:
		return g.oneOf("RANK()", "DENSE_RANK()") + over(order+g.oneOf("", ", y"))
	case 1:
		return g.oneOf("ROW_NUMBER()", "NTILE(3)", "NTILE(4)", "LAG(id)", "LEAD(id, 2)", "LAG(id, 2, -1)") +
			over(order+", id")
	case 2:
		return g.oneOf("FIRST_VALUE(id)", "LAST_VALUE(id)") + over(order+", id"+g.oneOf("", frame("ROWS", "2")))
	case 3:
		return g.aggregate(over(order + ", id" + frame("ROWS", g.oneOf("0", "1", "3"))))
	case 4:
		if g.is("a", "DATE") {
			return g.aggregate(over(" ORDER BY a" + g.oneOf("", " DESC") + frame("RANGE", "INTERVAL 1 DAY")))
		}
		if !g.is("x", "BIGINT") && !g.is("x", "UNSIGNED") { // at the ends of which MySQL overflows
			return g.aggregate(over(" ORDER BY x" + g.oneOf("", " DESC") + frame("RANGE", g.oneOf("1", "2"))))
		}
	}
	return g.aggregate(over(g.oneOf("", order, order+", y",
		order+" RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")))
}
