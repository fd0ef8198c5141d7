package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// nestedCase is a generated statement. One that writes has a query that shows what it left.
type nestedCase struct{ statement, result string }

// nester generates subqueries whose answers do not depend on the plan: each LIMIT has a total order, and each scalar
// subquery has at most one row.
type nester struct {
	*rand.Rand
	aliases int
	// inView leaves out the LIMIT of an EXISTS, which MySQL drops from a view.
	inView bool
	// recursive leaves out EXCEPT, in which the engine refuses a recursive table.
	recursive bool
	// joinsMore makes the outermost query join up to five tables.
	joinsMore bool
	// ctes are the common table expressions in scope.
	ctes []string
}

// nestScope has the names of the tables that an expression may use. Each has the integers id, x and y, and the text s.
type nestScope struct {
	own, outer []string
	depth      int
}

func (s nestScope) inner() nestScope {
	return nestScope{outer: slices.Concat(s.outer, s.own), depth: s.depth - 1}
}

const nestedColumns = "(id INT PRIMARY KEY, x INT, y INT, s VARCHAR(5) COLLATE utf8mb4_0900_ai_ci%s)"

func generateNested(seed uint64) (setup []string, cases []nestedCase) {
	g := &nester{Rand: rand.New(rand.NewPCG(seed, 12))}
	for _, table := range []string{"a", "b", "c", "w"} {
		keys := g.pick("", ", KEY (x)", ", KEY (x, y), KEY (s)", ", KEY (y), KEY (x)")
		setup = append(setup, "CREATE TABLE "+table+fmt.Sprintf(nestedColumns, keys))
		var rows []string
		for _, id := range g.Perm(7)[:g.IntN(7)] {
			text := g.pick("'p'", "'P'", "'q'", "'r'", "NULL")
			rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s)", id, g.value(), g.value(), text))
		}
		if len(rows) > 0 {
			setup = append(setup, "INSERT INTO "+table+" VALUES "+strings.Join(rows, ", "))
		}
	}
	g.inView = true
	setup = append(setup, "CREATE VIEW v AS "+g.rows(nestScope{depth: 1}, "a", "b", "c"))
	g.inView = false
	for range 20 {
		cases = append(cases, g.statement())
	}
	return setup, cases
}

func (g *nester) pick(choices ...string) string { return choices[g.IntN(len(choices))] }
func (g *nester) value() string                 { return g.pick("0", "1", "2", "3", "4", "1", "2", "NULL") }
func (g *nester) sign() string                  { return g.pick("=", "=", "=", "<", "<=", ">", ">=", "<>") }

func (g *nester) alias() string {
	g.aliases++
	return fmt.Sprintf("t%d", g.aliases)
}

func (g *nester) statement() nestedCase {
	g.aliases, g.ctes, g.recursive = 0, nil, false
	s, written := nestScope{depth: 1 + g.IntN(3)}, "SELECT * FROM w"
	target := nestScope{own: []string{"w"}, depth: s.depth}
	switch g.IntN(16) {
	case 0:
		return nestedCase{"DELETE FROM w WHERE " + g.nestedCondition(target), written}
	case 1:
		return nestedCase{
			fmt.Sprintf("UPDATE w SET x = %s WHERE %s", g.number(target), g.nestedCondition(target)), written,
		}
	case 2:
		target.own = append(target.own, "u")
		from := "w " + g.pick("JOIN", "LEFT JOIN") + " a u ON u.id = w.x"
		if g.IntN(2) == 0 {
			return nestedCase{fmt.Sprintf("DELETE w FROM %s WHERE %s", from, g.nestedCondition(target)), written}
		}
		return nestedCase{
			fmt.Sprintf("UPDATE %s SET w.y = %s WHERE %s", from, g.number(target), g.nestedCondition(target)), written,
		}
	case 3:
		from := nestScope{own: []string{"u"}, depth: s.depth}
		return nestedCase{fmt.Sprintf("INSERT INTO w SELECT u.id + 10, %s, ROW_NUMBER() OVER (ORDER BY u.id), u.s "+
			"FROM a u WHERE %s AND NOT EXISTS (SELECT 1 FROM w WHERE w.y = u.y)", g.scalar(from), g.condition(from)),
			written}
	case 4:
		return nestedCase{"CREATE TABLE made AS " + g.rows(s), "SELECT * FROM made"}
	case 7, 8, 9:
		g.joinsMore = true
		defer func() { g.joinsMore = false }()
		return nestedCase{statement: g.rows(nestScope{depth: g.IntN(2)})}
	case 5, 6:
		with := g.with(s)
		return nestedCase{statement: with + g.rows(s)}
	}
	return nestedCase{statement: g.rows(s)}
}

func (g *nester) with(s nestScope) string {
	name := g.alias()
	s.depth--
	definition := fmt.Sprintf("WITH %s AS (%s) ", name, g.rows(s))
	if g.recursive = g.IntN(4) == 0; g.recursive {
		definition = fmt.Sprintf("WITH RECURSIVE %[1]s AS (SELECT id, x, y, s FROM b UNION ALL "+
			"SELECT id + 3, x, y, s FROM %[1]s WHERE id < 4 AND %[2]s) ",
			name, g.condition(nestScope{own: []string{name}, depth: min(s.depth, 1)}))
	}
	g.ctes = append(g.ctes, name)
	return definition
}

// rows gives a query with the four columns.
func (g *nester) rows(s nestScope, tables ...string) string {
	from := g.from(&s, tables...)
	t := g.pick(s.own...)
	switch g.IntN(9) {
	case 0:
		return g.grouped(s, from)
	case 1:
		window := g.pick("RANK()", "COUNT(*)", "MAX("+g.number(s)+")") +
			fmt.Sprintf(" OVER (PARTITION BY %s ORDER BY %s)", g.ownColumn(s), g.ownColumn(s))
		return fmt.Sprintf("SELECT %s.id, %s AS x, %s AS y, %[1]s.s %[4]s", t, window, g.number(s), from)
	case 2:
		other := nestScope{outer: s.outer, depth: s.depth - 1}
		otherFrom := g.from(&other, tables...)
		return fmt.Sprintf("SELECT %s.id, %s AS x, %[1]s.y, NULLIF('a', 'a') AS s %[3]s %s SELECT %s, %s, 1, NULL %s",
			t, g.number(s), from, g.pick("UNION", "UNION ALL"), g.ownColumn(other), g.number(other), otherFrom)
	case 3:
		return fmt.Sprintf("SELECT %s.id, %s AS x, %[1]s.y, %[1]s.s %[3]s ORDER BY %s", t, g.number(s),
			from, g.order(s))
	}
	return fmt.Sprintf("SELECT %s.id, %s AS x, %s AS y, %[1]s.s %[4]s", t, g.number(s), g.number(s), from)
}

// order ends with a LIMIT. Rows that it cannot tell apart are equal in every column.
func (g *nester) order(s nestScope) string {
	keys := []string{"0 + " + g.ownColumn(s) + " + " + g.number(s) + g.pick("", " DESC")}[:g.IntN(2)]
	for _, t := range s.own {
		keys = append(keys, t+".id"+g.pick("", " DESC"), t+".x", t+".y", "HEX("+t+".s)")
	}
	return strings.Join(keys, ", ") + " LIMIT " + g.pick("1", "1", "1", "1 OFFSET 1", "0")
}

func (g *nester) grouped(s nestScope, from string) string {
	t := g.pick(s.own...)
	key, aggregate := t+".x", g.aggregate(s)
	ofGroup := func() string {
		u := g.alias()
		return fmt.Sprintf("(SELECT %s(%s.y) FROM %s %[2]s WHERE %[2]s.%[4]s %s %s)", g.pick("MAX", "COUNT", "SUM"), u,
			g.pick("a", "b"), g.pick("x", "id"), g.sign(), g.pick(key, key, "2", "MIN("+t+".y)"))
	}
	having := g.pick("", " HAVING "+aggregate+" > 0", " HAVING "+ofGroup()+" > 0")
	return fmt.Sprintf("SELECT %s AS id, %s AS x, %s AS y, MIN(LOWER(%s.s)) AS s %s GROUP BY %[1]s%[6]s",
		key, aggregate, g.pick(ofGroup(), g.aggregate(s)), t, from, having)
}

// aggregate always has a column of its own query, and so belongs to it.
func (g *nester) aggregate(s nestScope) string {
	argument := g.ownColumn(s)
	if g.IntN(4) == 0 {
		argument += " + " + g.number(s)
	}
	return g.pick("COUNT(*)", "COUNT("+argument+")", "SUM("+argument+")", "MIN("+argument+")", "MAX("+argument+")",
		"COUNT(DISTINCT "+argument+")", "LENGTH(GROUP_CONCAT("+argument+"))")
}

// from gives FROM and WHERE, and adds the tables to the scope.
func (g *nester) from(s *nestScope, tables ...string) string {
	if len(tables) == 0 {
		tables = slices.Concat([]string{"a", "b", "c", "a", "b", "v"}, g.ctes, g.ctes)
	}
	text := "FROM " + g.table(s, false, tables)
	for len(s.own) < 3 && g.IntN(10) < 3 || g.joinsMore && s.outer == nil && len(s.own) < 5 && g.IntN(5) > 0 {
		join := g.pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
		text += " " + join + " " + g.table(s, join != "RIGHT JOIN", tables)
		on := fmt.Sprintf("%s.%s = %s", s.own[len(s.own)-1], g.pick("id", "x"), g.column(*s))
		text += " ON " + g.pick(on, on, on+" AND "+g.condition(*s), g.condition(*s), "TRUE")
	}
	var conditions []string
	if len(s.outer) > 0 && g.IntN(3) > 0 {
		conditions = append(conditions,
			fmt.Sprintf("%s = %s.%s", g.ownColumn(*s), g.pick(s.outer...), g.pick("id", "x")))
	}
	if g.IntN(3) > len(conditions) {
		conditions = append(conditions, g.condition(*s))
	}
	if len(conditions) == 0 {
		return text
	}
	return text + " WHERE " + strings.Join(conditions, " AND ")
}

func (g *nester) table(s *nestScope, mayBeLateral bool, tables []string) (text string) {
	name := g.alias()
	switch choice := g.IntN(10); {
	case s.depth > 0 && mayBeLateral && choice < 4:
		text = "LATERAL (" + g.rows(s.inner(), tables...) + ") " + name
	case s.depth > 0 && choice == 9:
		text = "(" + g.rows(nestScope{outer: s.outer, depth: s.depth - 1}, tables...) + ") " + name
	default:
		text = g.pick(tables...) + " " + name
	}
	s.own = append(s.own, name)
	return text
}

func (g *nester) ownColumn(s nestScope) string {
	return g.pick(s.own...) + "." + g.pick("id", "x", "y")
}

func (g *nester) column(s nestScope) string {
	return g.pick(slices.Concat(s.own, s.own, s.outer)...) + "." + g.pick("id", "x", "y")
}

func (g *nester) number(s nestScope) string {
	switch choice := g.IntN(12); {
	case s.depth > 0 && choice < 3:
		return g.scalar(s)
	case s.depth > 0 && choice == 3:
		return "(" + g.nestedCondition(s) + ") + 0"
	case choice == 4:
		return "COALESCE(" + g.column(s) + ", 2)"
	case choice == 5:
		return g.column(s) + " + 1"
	}
	return g.column(s)
}

func (g *nester) scalar(s nestScope) string {
	s = s.inner()
	from := g.scopedFrom(&s)
	if g.IntN(3) == 0 {
		return fmt.Sprintf("(SELECT %s %s ORDER BY %s)", g.number(s), from, g.order(s))
	}
	return fmt.Sprintf("(SELECT %s %s)", g.aggregate(s), from)
}

// scopedFrom keeps the view out of its own definition.
func (g *nester) scopedFrom(s *nestScope) string {
	return g.from(s, slices.Concat([]string{"a", "b", "c"}, g.ctes)...)
}

func (g *nester) condition(s nestScope) string {
	switch choice := g.IntN(12); {
	case s.depth > 0 && choice < 6:
		return g.nestedCondition(s)
	case choice == 6:
		return g.column(s) + g.pick(" IS NULL", " IS NOT NULL")
	case choice == 7:
		return g.pick(s.own...) + ".s = " + g.pick(slices.Concat(s.own, s.outer)...) + ".s"
	case choice == 8:
		return g.column(s) + " " + g.sign() + " " + g.pick("1", "2", "3")
	}
	return g.column(s) + " " + g.sign() + " " + g.column(s)
}

func (g *nester) nestedCondition(s nestScope) string {
	switch g.IntN(14) {
	case 0:
		return "(" + g.nestedCondition(s) + g.pick(" OR ", " AND ") + g.condition(s) + ")"
	case 1:
		return g.nestedCondition(s) + " AND " + g.condition(s)
	case 2:
		return g.column(s) + " " + g.sign() + " " + g.scalar(s)
	case 3, 4:
		return fmt.Sprintf("%s %s %s (%s)", g.column(s), g.sign(), g.pick("ALL", "ANY", "SOME"), g.list(s, 1))
	case 5:
		return fmt.Sprintf("(%s, %s) %s (%s)", g.column(s), g.column(s), g.pick("IN", "NOT IN"), g.list(s, 2))
	case 6:
		in := s.inner()
		from := g.scopedFrom(&in)
		return fmt.Sprintf("%s.s %s (SELECT %s.s %s)", g.pick(s.own...), g.pick("IN", "NOT IN"),
			g.pick(in.own...), from)
	case 7, 8, 9:
		return fmt.Sprintf("%s %s (%s)", g.column(s), g.pick("IN", "IN", "NOT IN"), g.list(s, 1))
	}
	limit := g.pick("", "", "", "", " LIMIT 1", " LIMIT 0", " LIMIT 1 OFFSET 1")
	if g.inView {
		limit = ""
	}
	return g.pick("", "NOT ") + "EXISTS (" + g.list(s, 1) + limit + ")"
}

// list gives a subquery of any number of rows.
func (g *nester) list(outer nestScope, width int) string {
	s, with := outer.inner(), ""
	if s.depth > 0 && g.IntN(8) == 0 {
		defer func(ctes []string) { g.ctes = ctes }(g.ctes)
		name := g.alias()
		with = fmt.Sprintf("WITH %s AS (%s) ", name, g.rows(nestScope{outer: s.outer}, "a", "b"))
		g.ctes = append(slices.Clip(g.ctes), name)
	}
	from := g.scopedFrom(&s)
	each := func(generate func(nestScope) string, s nestScope) string {
		results := make([]string, width)
		for i := range results {
			results[i] = fmt.Sprintf("%s AS r%d", generate(s), i)
		}
		return strings.Join(results, ", ")
	}
	switch g.IntN(10) {
	case 0:
		return with + "SELECT " + each(g.aggregate, s) + " " + from
	case 1:
		return fmt.Sprintf("%sSELECT %s %s GROUP BY %s HAVING COUNT(*) %s %s", with, each(g.aggregate, s), from,
			g.ownColumn(s), g.sign(), g.pick("1", "2", g.pick(outer.own...)+".x"))
	case 2:
		other := outer.inner()
		otherFrom := g.scopedFrom(&other)
		operator := g.pick("UNION", "UNION ALL", "EXCEPT") // MySQL gets a correlated INTERSECT wrong
		if g.recursive {
			operator = "UNION"
		}
		both := fmt.Sprintf("SELECT %s %s %s SELECT %s %s", each(g.number, s), from, operator,
			each(g.number, other), otherFrom)
		if operator == "EXCEPT" { // MySQL would seek a value in each side, which is wrong beside NULL
			both = fmt.Sprintf("SELECT * FROM (%s) %s", both, g.alias())
		}
		return with + both
	}
	return with + "SELECT " + each(g.number, s) + " " + from
}
