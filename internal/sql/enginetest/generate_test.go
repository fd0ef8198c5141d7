package enginetest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// kind is a column type with a pool of values, small enough for rows to collide and rich in edge cases.
type kind struct {
	sqlType string
	values  []string
	// between are values to compare with that the type cannot hold.
	between []string
	// keyable kinds may be in a primary key or an index as they are; textual ones may be indexed by a prefix.
	keyable, textual, spatial bool
}

func kinds() []kind {
	keyable := func(sqlType, values string) kind {
		values, between, _ := strings.Cut(values, " ; ")
		return kind{
			sqlType: sqlType, values: strings.Split(values, " | "),
			between: strings.Split(cmp.Or(between, values), " | "), keyable: true,
		}
	}
	words := strings.Split(`'' | 'a' | 'A' | 'á' | 'ab' | 'aB ' | 'abc' | 'ábc' | 'Zürich' | 'zurich' | 'ZURICH-Oerlikon' | '東京都' | '東北' | '🗺️ map' | 'straße' | 'a\0b' | '~'`, " | ")
	// Dolt keeps the trailing spaces of a CHAR, which MySQL drops.
	unpadded := slices.Clone(words)
	unpadded[slices.Index(words, "'aB '")] = "'aB'"
	long := slices.Concat(words, []string{
		"REPEAT('ab', 600)", "REPEAT('ab', 1023)", "REPEAT('é', 1024)", "REPEAT('long ', 2500)",
	})
	octets := []string{"x''", "x'00'", "x'0000'", "x'01'", "x'00ff'", "x'ff'", "x'616263'", "x'fffefdfc'"}
	var shapes []string
	for _, wkt := range []string{
		"POINT(0 0)", "POINT(1 2)", "POINT(-1.5 2.25)", "POINT(8.54 47.37)", "POINT(-70 -33)", "POINT(3 3)",
		"LINESTRING(-1 -1,0 2,3 2)", "LINESTRING(8 47,9 48)", "LINESTRING(-80 -40,-60 -30)", "MULTIPOINT(1 1,50 50)",
		"POLYGON((0 0,4 0,4 4,0 4,0 0))", "POLYGON((-100 -50,10 -50,10 50,-100 50,-100 -50))",
		"POLYGON((7 46,10 46,10 49,7 49,7 46))",
	} {
		shapes = append(shapes, "ST_GeomFromText('"+wkt+"')")
	}
	return []kind{
		keyable("TINYINT", "-128 | -1 | 0 | 1 | 5 | 127 ; -129 | 0.5 | 128 | 300"),
		keyable("TINYINT UNSIGNED", "0 | 1 | 127 | 128 | 255 ; -1 | 256 | 127.5"),
		keyable("BOOLEAN", "0 | 1"),
		keyable("SMALLINT", "-32768 | -256 | -1 | 0 | 255 | 256 | 32767"),
		keyable("SMALLINT UNSIGNED", "0 | 255 | 256 | 65535"),
		keyable("MEDIUMINT", "-8388608 | -1 | 0 | 65536 | 8388607"),
		keyable("MEDIUMINT UNSIGNED", "0 | 1 | 65536 | 16777215"),
		keyable("INT", "-2147483648 | -70000 | -1 | 0 | 1 | 2 | 3 | 256 | 70000 | 2147483647 ; -0.5 | 1.5 | 2.5e0 | "+
			"'2' | 4294967297"),
		keyable("INT UNSIGNED", "0 | 1 | 2147483648 | 4294967295"),
		keyable("BIGINT", "-9223372036854775807 | -4294967296 | -1 | 0 | 1 | 7 | 4294967296 | 9223372036854775807"),
		keyable("BIGINT UNSIGNED", "0 | 1 | 9223372036854775808 | 18446744073709551615"),
		keyable("FLOAT", "-1024.5 | -0.25 | 0 | 0.5 | 3 | 16777216 ; 0.50000000001 | 2.99999999999 | 16777217"),
		keyable("DOUBLE", "-1e300 | -2.5e0 | 0e0 | 1e-300 | 0.1e0 | 408.25e0 | 1e300"),
		keyable("DECIMAL(12,3)", "-999999999.999 | -12.5 | -0.001 | 0 | 0.001 | 1 | 10 | 12.5 | 999999999.999 ; "+
			"0.0005 | -0.0004 | 12.4996 | 12.5004"),
		keyable("DECIMAL(40,10)", "-123456789012345678901234567890.5 | -1 | 0 | 0.0000000001 | "+
			"1844674407.3709551616 | 123456789012345678901234567890.5"),
		keyable("BIT(9)", "0 | 1 | 256 | 511"),
		keyable("YEAR", "1901 | 1990 | 2027 | 2155"),
		keyable("DATE", "'1000-01-01' | '1969-12-31' | '1970-01-01' | '2024-02-29' | '9999-12-31' ; '1970-01-01 "+
			"00:00:01' | '2024-02-29 12:00:00'"),
		keyable("TIME(6)", "'-838:59:59' | '-01:02:03' | '00:00:00' | '23:30:00.5' | '838:59:59'"),
		keyable("DATETIME", "'1000-01-01 00:00:00' | '1969-12-31 23:59:59' | '2026-03-01 12:00:00' | '9999-12-31 "+
			"23:59:59' ; '2026-03-01 11:59:59.7' | '2026-03-01 12:00:00.2' | '2026-03-01'"),
		keyable("DATETIME(6)", "'1969-12-31 23:59:59.5' | '2026-03-01 12:00:00.123456' | '2026-03-01 12:00:00.123457'"),
		keyable("TIMESTAMP(3)", "'1970-01-02 00:00:01' | '2026-03-01 12:00:00.125' | '2038-01-18 03:14:07' ; "+
			"'2026-03-01 12:00:00.1249' | '2026-03-01 12:00:00.1251'"),
		keyable("ENUM('poi','road','area')", "'poi' | 'road' | 'area'"),
		keyable("SET('foot','bike','car')", "'foot' | 'bike' | 'foot,car' | 'foot,bike,car'"),
		keyable("BINARY(4)", "x'00000000' | x'00000001' | x'5a480000' | x'ffffffff' ; x'00' | x'5a48'"),
		{sqlType: "VARBINARY(20)", values: octets, keyable: true, textual: true},
		{sqlType: "CHAR(20)", values: unpadded, keyable: true, textual: true},
		{sqlType: "VARCHAR(40)", values: words, keyable: true, textual: true},
		{sqlType: "VARCHAR(40) COLLATE utf8mb4_0900_ai_ci", values: words, keyable: true, textual: true},
		{sqlType: "VARCHAR(40) COLLATE utf8mb4_general_ci", values: words, keyable: true, textual: true},
		{sqlType: "VARCHAR(40) COLLATE utf8mb4_0900_as_cs", values: words, keyable: true, textual: true},
		{
			sqlType: "VARCHAR(40) CHARACTER SET latin1 COLLATE latin1_swedish_ci", values: words[:11], keyable: true,
			textual: true,
		},
		{sqlType: "TEXT", values: long, textual: true},
		{sqlType: "LONGTEXT COLLATE utf8mb4_0900_ai_ci", values: long, textual: true},
		{
			sqlType: "BLOB", values: append(slices.Clone(octets), "REPEAT('tile', 700)", "REPEAT('x', 9000)"),
			textual: true,
		},
		{
			sqlType: "JSON", values: []string{
				`'null'`, `'[]'`, `'{"b": [1, 2.5, "<é>"], "a": {}}'`, `'"text"'`,
				"JSON_OBJECT('long', REPEAT('é', 3000))",
			},
		},
		{sqlType: "GEOMETRY NOT NULL SRID 0", values: shapes, spatial: true},
		{sqlType: "POINT NOT NULL SRID 0", values: shapes[:6], spatial: true},
	}
}

type column struct {
	name string
	kind
	nullable bool
}

// generator makes up a table, its history and queries on it.
type generator struct {
	*rand.Rand
	table   string
	columns []column
	// indexes has the columns of each index, the primary key first.
	indexes [][]column
	named   int
	// querying allows IN, which Dolt gets wrong in a scan and so would write other rows than we do.
	querying bool
	// inLists has each IN condition so far, followed by its spelling with =.
	inLists []string
}

func pick[T any](g *generator, from []T) T { return from[g.IntN(len(from))] }

// scenario is SQL for one table. Some of the statements fail, as on a duplicate key.
type scenario struct {
	table      string
	statements []string
	// branches are two continuations to merge. The queries may need the second.
	branches [2][]string
	queries  []query
	// withoutIn spells the IN lists of a query with =.
	withoutIn *strings.Replacer
}

// query has two spellings: one that may use an index, and one that must scan.
type query struct {
	indexed, scanned string
	ordered          bool
}

func generate(seed uint64) scenario {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), table: fmt.Sprintf("t%d", seed)}
	s := scenario{table: g.table, statements: []string{g.createTable()}}
	for range 40 {
		s.statements = append(s.statements, g.statement(true))
	}
	for side := range s.branches {
		s.branches[side] = []string{g.statement(side == 1), g.statement(side == 1)}
		for i, statement := range s.branches[side] { // Dolt's merge would move the column to the end
			s.branches[side][i] = strings.TrimSuffix(statement, " FIRST")
		}
	}
	g.querying = true
	all := "SELECT * FROM " + g.table
	count := "SELECT COUNT(*) FROM " + g.table
	s.queries = []query{{indexed: all, scanned: all}, {indexed: count, scanned: count + " WHERE n >= 0"}}
	for range 30 {
		s.queries = append(s.queries, g.query())
	}
	for _, index := range g.indexes {
		s.queries = append(s.queries, g.joins(index)...)
	}
	s.withoutIn = strings.NewReplacer(g.inLists...)
	return s
}

func (g *generator) name(prefix string) string {
	g.named++
	return fmt.Sprint(prefix, g.named)
}

func (g *generator) newColumn() column {
	c := column{name: g.name("c"), kind: pick(g, kinds())}
	c.nullable = !c.spatial
	return c
}

// createTable adds n, which counts a row's updates so that each of them is a change under any collation.
func (g *generator) createTable() string {
	var parts, key []string
	var keyColumns []column
	for range 3 + g.IntN(5) {
		c := g.newColumn()
		if c.keyable && len(key) < 3 && g.IntN(3) == 0 {
			c.nullable = false
			key, keyColumns = append(key, c.name), append(keyColumns, c)
		}
		g.columns, parts = append(g.columns, c), append(parts, c.name+" "+c.sqlType)
	}
	parts = append(parts, "n INT NOT NULL DEFAULT 0", "CHECK (n < 1000)")
	if g.IntN(3) == 0 {
		parts = append(parts, "twice INT AS (n * 2) "+pick(g, []string{"STORED", "VIRTUAL"}), "KEY (twice)")
	}
	if len(key) > 0 {
		slices.Reverse(key)
		slices.Reverse(keyColumns)
		parts, g.indexes = append(parts, "PRIMARY KEY ("+strings.Join(key, ", ")+")"), append(g.indexes, keyColumns)
	}
	for range g.IntN(4) {
		parts = append(parts, g.index())
	}
	return fmt.Sprintf("CREATE TABLE %s (%s)", g.table, strings.Join(parts, ", "))
}

func (g *generator) index() string {
	var columns []column
	var parts []string
	for _, i := range g.Perm(len(g.columns))[:1+g.IntN(3)] {
		switch c := g.columns[i]; {
		case c.spatial && len(parts) == 0:
			g.indexes = append(g.indexes, []column{c})
			return fmt.Sprintf("SPATIAL KEY %s (%s)", g.name("k"), c.name)
		case c.textual && c.nullable && (!c.keyable || g.IntN(2) == 0):
			columns, parts = append(columns, c), append(parts, fmt.Sprintf("%s(%d)", c.name, 1+g.IntN(12)))
		case c.keyable:
			columns, parts = append(columns, c), append(parts, c.name)
		}
	}
	if len(parts) == 0 {
		return fmt.Sprintf("KEY %s (n)", g.name("k"))
	}
	g.indexes = append(g.indexes, columns)
	unique := ""
	if len(parts) > 1 && g.IntN(3) == 0 {
		unique = "UNIQUE "
	}
	return fmt.Sprintf("%sKEY %s (%s)", unique, g.name("k"), strings.Join(parts, ", "))
}

func (g *generator) value(c column) string {
	if c.nullable && g.IntN(6) == 0 {
		return "NULL"
	}
	return pick(g, c.values)
}

func (g *generator) rows(count int) string {
	var names, rows []string
	for _, c := range g.columns {
		names = append(names, c.name)
	}
	for range count {
		var values []string
		for _, c := range g.columns {
			values = append(values, g.value(c))
		}
		rows = append(rows, "("+strings.Join(values, ", ")+")")
	}
	return fmt.Sprintf("INTO %s (%s) VALUES %s", g.table, strings.Join(names, ", "), strings.Join(rows, ", "))
}

func (g *generator) statement(mayAlter bool) string {
	c := pick(g, g.columns)
	assignment := fmt.Sprintf("n = n + 1, %s = %s", c.name, g.value(c))
	switch g.IntN(16) {
	case 0, 1:
		return "INSERT " + g.rows(2)
	case 2, 3:
		return "REPLACE " + g.rows(3)
	case 4, 5:
		return "INSERT " + g.rows(3) + " ON DUPLICATE KEY UPDATE " + assignment
	case 6, 7, 8:
		return fmt.Sprintf("UPDATE %s SET %s WHERE IF(%s, 1, 0)", g.table, assignment, g.condition(pick(g, g.columns)))
	case 9:
		return fmt.Sprintf("DELETE FROM %s WHERE IF(%s AND %s, 1, 0)", g.table, g.condition(c),
			g.condition(pick(g, g.columns)))
	case 10:
		if mayAlter {
			return "ALTER TABLE " + g.table + " " + g.alteration()
		}
	}
	return "INSERT IGNORE " + g.rows(8)
}

func (g *generator) alteration() string {
	switch added := g.newColumn(); {
	case added.spatial || g.IntN(2) == 0:
		return "ADD " + g.index()
	case added.keyable && g.IntN(2) == 0:
		g.columns = append(g.columns, added)
		return fmt.Sprintf("ADD COLUMN %s %s DEFAULT %s FIRST", added.name, added.sqlType, pick(g, added.values))
	default:
		g.columns = append(g.columns, added)
		return fmt.Sprintf("ADD COLUMN %s %s", added.name, added.sqlType)
	}
}

func (g *generator) condition(c column) string {
	value := func() string { return pick(g, slices.Concat(c.values, c.between)) }
	switch choice := g.IntN(10); {
	case c.spatial:
		return fmt.Sprintf("ST_Intersects(%s, %s)", c.name, pick(g, kinds()[len(kinds())-2].values))
	case choice == 0 || c.sqlType == "JSON":
		return c.name + pick(g, []string{" IS NULL", " IS NOT NULL"})
	case choice == 1:
		return fmt.Sprintf("(%s = %s OR %[1]s = %[3]s)", c.name, value(), value())
	case choice == 2 && g.querying:
		not, first, second := pick(g, []string{"", "NOT "}), value(), value()
		list := fmt.Sprintf("%s %sIN (%s, %s)", c.name, not, first, second)
		g.inLists = append(g.inLists, list, fmt.Sprintf("%s(%s = %s OR %[2]s = %[4]s)", not, c.name, first, second))
		return list
	case choice < 6 || strings.HasPrefix(c.sqlType, "ENUM") || strings.HasPrefix(c.sqlType, "SET"):
		return c.name + pick(g, []string{" = ", " = ", " = ", " <> "}) + value()
	case choice == 6:
		return fmt.Sprintf("%s BETWEEN %s AND %s", c.name, value(), value())
	default:
		return c.name + pick(g, []string{" < ", " <= ", " > ", " >= "}) + value()
	}
}

func (g *generator) query() query {
	columns := []column{pick(g, g.columns)}
	if len(g.indexes) > 0 {
		columns = slices.Concat(pick(g, g.indexes), columns)
	}
	var conditions []string
	for _, c := range columns[:1+g.IntN(len(columns))] {
		conditions = append(conditions, g.condition(c))
	}
	first, where := columns[0], strings.Join(conditions, " AND ")
	selected, order := pick(g, []string{"*", first.name}), ""
	// Rows that tie must look the same, which rules out the collations that equate different texts.
	if first.keyable && !strings.Contains(first.sqlType, "COLLATE") && g.IntN(3) == 0 {
		selected, order = first.name, " ORDER BY "+first.name+pick(g, []string{"", " DESC"})+"%s LIMIT 7"
	}
	from := fmt.Sprintf("SELECT %s FROM %s WHERE ", selected, g.table)
	return query{
		indexed: from + where + strings.Replace(order, "%s", "", 1),
		scanned: from + "IF(" + where + ", 1, 0)" + strings.Replace(order, "%s", ", n + 1", 1),
		ordered: order != "",
	}
}

// joins matches the table with itself on an index's columns, in each way that the engine has.
func (g *generator) joins(index []column) (queries []query) {
	var equalities []string
	for _, c := range index[:1+g.IntN(len(index))] {
		equalities = append(equalities, fmt.Sprintf("a.%s = b.%[1]s", c.name))
	}
	const join = "SELECT %s COUNT(*), SUM(a.n), SUM(b.n) FROM %s a %s JOIN %[2]s b ON %[4]s"
	on, side := strings.Join(equalities, " AND "), pick(g, []string{"INNER", "LEFT"})
	for _, method := range []string{"LOOKUP_JOIN", "MERGE_JOIN", "HASH_JOIN"} {
		queries = append(queries, query{
			indexed: fmt.Sprintf(join, "/*+ "+method+"(a,b) */", g.table, side, on),
			scanned: fmt.Sprintf(join, "", g.table, side, "IF("+on+", 1, 0)"),
		})
	}
	c, not := index[0].name, pick(g, []string{"", "NOT "})
	return append(queries, query{
		indexed: fmt.Sprintf("SELECT COUNT(*) FROM %s a WHERE a.%s %sIN (SELECT b.%[2]s FROM %[1]s b WHERE b.n > 0)",
			g.table, c, not),
		scanned: fmt.Sprintf("SELECT COUNT(*) FROM %s a WHERE IF(%sEXISTS (SELECT 1 FROM %[1]s b WHERE b.n > 0 AND "+
			"IFNULL(a.%[3]s = b.%[3]s, %[2]s0)), 1, 0)", g.table, not, c),
	})
}
