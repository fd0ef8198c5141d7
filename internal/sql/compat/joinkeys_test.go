package compat_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// workOf counts the allocations of a query, of which each row that is read or compared takes some.
func workOf(t *testing.T, conn compattest.Conn, query, want string) uint64 {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := conn.Ask(query)
	runtime.ReadMemStats(&after)
	assert.Equal(t, want, got, "%.200s", query)
	return after.Mallocs - before.Mallocs
}

func fill(table, columns string, rows int) string {
	return fmt.Sprintf("INSERT INTO %s WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 99) "+
		"SELECT %s FROM (SELECT a.i * 100 + b.i AS i FROM n a, n b) m WHERE i < %d", table, columns, rows)
}

func TestAJoinBeginsAtTheFewRowsThatAnIndexFinds(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE orders (id INT PRIMARY KEY, state INT, note TEXT, KEY (state))",
		"CREATE TABLE items (id INT PRIMARY KEY, parent INT, amount INT, note TEXT, KEY (parent))",
		fill("orders", "i, 1, ''", 2000), fill("items", "i, i DIV 5, 1, ''", 10_000))
	for _, condition := range []string{
		"i.id IN (1, 20, 300)", "i.id BETWEEN 7 AND 9", "i.id < 3", "i.id > 9996", "i.id = 1 OR i.id = 20 OR i.id = 300",
		"i.id < 3 AND o.state = 1", "i.id IN (1, 20, 300) AND o.id >= 0",
	} {
		plan := conn.Ask("EXPLAIN PLAN SELECT o.state, i.amount FROM orders o JOIN items i ON i.parent = o.id WHERE " +
			condition)
		assert.Regexp(t, `(?s)LookupJoin.*index: \[items.id\].*index: \[orders.id\]`, plan, condition)
	}
}

func TestTablesThatEachEqualAThirdInTheirTenantAreJoinedByTheirKeys(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	for table, rows := range map[string]int{"users": 1000, "orders": 2000, "items": 4000} {
		conn.Must(t, "CREATE TABLE "+table+" (tenant INT, id INT, parent INT, state INT, PRIMARY KEY (tenant, id), "+
			"KEY (tenant, parent))", fill(table, fmt.Sprintf("i %% 2, i, i %% %d, i %% 4", rows/2), rows))
	}
	const join = "SELECT COUNT(*) FROM users u JOIN orders o ON o.tenant = u.tenant AND o.parent = u.id " +
		"JOIN items i ON i.tenant = u.tenant AND i.parent = o.id WHERE "
	whole := workOf(t, conn, join+"TRUE", "4000")
	assert.Less(t, workOf(t, conn, join+"i.state = 3", "1000"), 2*whole)
	for condition, want := range map[string]string{
		"i.tenant = 1 AND i.id = 7": "1", "u.tenant = 1 AND i.id = 7": "1", "o.tenant = 1 AND o.id IN (7, 9)": "4",
	} {
		assert.Less(t, workOf(t, conn, join+condition, want), whole/10, condition)
	}
}

func TestNoEqualityIsImpliedThroughAConversionOrAMissingRow(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE a (id INT PRIMARY KEY, code VARCHAR(9))", "CREATE TABLE b LIKE a",
		"CREATE TABLE c (id INT PRIMARY KEY, code VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)",
		"INSERT INTO a VALUES (1, '1'), (2, 'x')", "INSERT INTO b VALUES (1, '01'), (3, 'X')", "INSERT INTO c VALUES (1, 'x')",
	},
		asked("SELECT a.code, b.code FROM a, b, c WHERE a.code = c.id AND b.code = c.id", "1,01"),
		asked("SELECT a.id, b.id FROM a LEFT JOIN c ON c.id = a.id JOIN b ON b.id = c.id OR c.id IS NULL ORDER BY 1, 2",
			"1,1; 2,1; 2,3"),
	)
}

func TestALongListIsNotComparedWithEachRowNorWithItself(t *testing.T) {
	const rows, items = 2000, 1000
	conn := compattest.Ours(t).Fresh(t)
	for _, c := range []struct{ typ, stored, item string }{
		{"VARBINARY(9)", "CONCAT('k', i)", "'k%d'"},
		{"DECIMAL(9, 2)", "i + 0.25", "'%d.25'"},
		{"DECIMAL(9, 2)", "i + 0.25", "%d.25"},
		{"DOUBLE", "i + 0.5", "'%d.5'"},
		{"BIGINT", "i", "%[1]d, %[1]de0"},
		{"VARCHAR(9) COLLATE utf8mb4_0900_ai_ci", "CONCAT('k', i)", "'K%d'"},
		{"VARCHAR(9) COLLATE utf8mb4_general_ci", "CONCAT('k', i)", "'K%[1]d', 'k%[1]d '"},
	} {
		var list, listOfRows []string
		for i := range items {
			item := fmt.Sprintf(c.item, 2*i)
			first, _, _ := strings.Cut(item, ",")
			list, listOfRows = append(list, item), append(listOfRows, fmt.Sprintf("(%s, 0)", first))
		}
		for _, key := range []string{"", ", KEY (v)"} {
			conn.Must(t, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, n INT, v "+c.typ+key+")",
				fill("t", "i, 0, "+c.stored, rows))
			for sought, list := range map[string][]string{"v": list, "(v, n)": listOfRows} {
				query := fmt.Sprintf("SELECT COUNT(*) FROM t WHERE %s IN (%s)", sought, strings.Join(list, ", "))
				assert.Less(t, workOf(t, conn, query, fmt.Sprint(items)), uint64(items*items), "%s%s: %.60s", c.typ, key, query)
			}
		}
	}
}

func TestNoIndexIsReadWholeForEachItemOfAList(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, k INT, g INT, v INT, KEY (k), KEY (g, k))", fill("t", "i, i, 0, 0", 100),
		"CREATE TABLE u (x INT, y INT, v INT, PRIMARY KEY (x, y))", fill("u", "0, i, 0", 100),
		"CREATE TABLE child (x INT, y INT, FOREIGN KEY (x, y) REFERENCES u (x, y) ON DELETE CASCADE)",
		"INSERT INTO child VALUES (0, 1), (0, 7)")
	for _, statement := range []string{"SELECT v FROM %s WHERE %s", "UPDATE %s SET v = 1 WHERE %s", "DELETE FROM %s WHERE %s"} {
		search := fmt.Sprintf(statement, "t", "k IN (1, 2, 3, 4) OR k IS NULL")
		assert.Contains(t, conn.Ask("EXPLAIN PLAN "+search), "index: [t.k]", search)
		scan := fmt.Sprintf(statement, "u", "y IN (1, 2, 3, 4)")
		assert.NotContains(t, conn.Ask("EXPLAIN PLAN "+scan), "index:", scan)
		conn.Must(t, search, scan)
	}
	assert.Equal(t, "96,96,7", conn.Ask("SELECT (SELECT COUNT(*) FROM t), (SELECT COUNT(*) FROM u), y FROM child"))
}

func TestALongListOfRowsIsHashedWhateverItsColumnsAre(t *testing.T) {
	const items = 1000
	conn := compattest.Ours(t).Fresh(t)
	for typ, value := range map[string]string{
		"ENUM('new', 'paid')": "'paid'", "SET('new', 'paid')": "2", "DATETIME": "'2024-05-01 10:00:00'", "YEAR": "2024",
		"DATE": "'2024-05-01'", "TIME": "'10:00:00'", "TIMESTAMP": "'2024-05-01 10:00:00'",
	} {
		var list []string
		for i := range items {
			list = append(list, fmt.Sprintf("(%d, %s)", 2*i, value))
		}
		for _, key := range []string{"", ", KEY (n)"} {
			conn.Must(t, "DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, n INT, v "+typ+key+")",
				fill("t", "i, i, "+value, 2*items))
			query := "SELECT COUNT(*) FROM t WHERE (n, v) IN (" + strings.Join(list, ", ") + ")"
			assert.Less(t, workOf(t, conn, query, fmt.Sprint(items)), uint64(items*items), typ+key)
		}
	}
}

func TestALongListOfRowsIsHashedForAComputedDate(t *testing.T) {
	const items = 1000
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, n INT, seen DATETIME)", fill("t", "i, i, '2024-05-01 10:00:00'", 2*items))
	var list []string
	for i := range items {
		list = append(list, fmt.Sprintf("(%d, '2024-05-01')", 2*i))
	}
	query := "SELECT COUNT(*) FROM t WHERE (n, DATE(seen)) IN (" + strings.Join(list, ", ") + ")"
	assert.Less(t, workOf(t, conn, query, fmt.Sprint(items)), uint64(items*items))
}

func TestRangesThatInterleaveAreNotTakenForTheOrderOfAnIndex(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", "KEY"} {
		var cases []compattest.Case
		for _, condition := range []string{
			"b <> 9", "b NOT IN (9, 10)", "b IN (1, 35)", "a > 0 AND (b < 5 OR b > 30)", "a BETWEEN 1 AND 4 AND b IN (1, 35)",
			"a IN (1, 2, 3, 4) AND b <> 9", "(a < 9 AND b = 1) OR (a > 0 AND b = 35)",
		} {
			from := " FROM t WHERE " + condition
			cases = append(cases, asked("SELECT MIN(a)"+from, "1"), asked("SELECT MAX(a)"+from, "4"),
				asked("SELECT a"+from+" ORDER BY a", "1; 2; 3; 4"), asked("SELECT a"+from+" ORDER BY a DESC, b DESC LIMIT 2", "4; 3"))
		}
		compattest.Run(t, []string{
			"CREATE TABLE t (a INT, b INT, " + key + " (a, b))", "INSERT INTO t VALUES (1, 35), (2, 1), (3, 35), (4, 1)",
		}, cases...)
	}
}

func TestAListOfSeveralKindsAgreesWithItsEqualities(t *testing.T) {
	for _, key := range []string{"", ", KEY (d), KEY (f), KEY (b), KEY (n)"} {
		padding := strings.Repeat(", NULL", 300)
		found := func(condition, want string) compattest.Case {
			return asked("SELECT GROUP_CONCAT(id ORDER BY id) FROM t WHERE "+condition+padding+")", want)
		}
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, d DECIMAL(4, 2), f FLOAT, b BINARY(2), n INT" + key + ")",
			"INSERT INTO t VALUES (1, 1.25, 0.5, 'ab', 1), (2, 1.26, 0.1, 'a', 2), (3, 0, 0, '', 3), (4, NULL, NULL, NULL, NULL)",
		},
			found("d IN ('1.25', '1.255', '100000'", "1"), found("d IN (1.255, 0, 100000", "3"),
			found("d IN ('1.26', 'none'", "2,3"), found("f IN ('0.5', '0.1'", "1"), found("f IN (0.5, 0.1, 0", "1,3"),
			found("b IN ('ab', 'a', 'abc', x'0000'", "1,3"), found("n IN (1, 1.5, 3.0, 99999999999.0", "1,3"),
			found("n IN (2e0, '3rd', id * id", "1,2,3"),
			asked("SELECT n IN (1, 2e0, NULL), n NOT IN (1, 2e0, id + 9) FROM t ORDER BY id", "1,0; 1,0; NULL,1; NULL,NULL"),
		)
	}
}
