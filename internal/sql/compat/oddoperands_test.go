package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAShapeMustFitATextColumn(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(3), b VARBINARY(3), g GEOMETRY)",
		"INSERT INTO t (id, g) VALUES (1, POINT(0, 0))",
	},
		asked("INSERT INTO t (id, v) VALUES (2, POINT(0, 0))", "error: 1406"),
		asked("INSERT INTO t (id, v) SELECT 2, g FROM t", "error: 1406"),
		asked("INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE v = g", "error: 1406"),
		asked("UPDATE t SET b = g", "error: 1406"),
		afterWrite("INSERT IGNORE INTO t (id, v) VALUES (2, POINT(0, 0))", "SELECT MAX(LENGTH(v)) FROM t", "3"))
}

func TestATextOrAMemberBesideADateLiteralIsReadAsADate(t *testing.T) {
	const day, next = "DATE '2024-01-02'", "DATE '2024-01-03'"
	var cases []compattest.Case
	for _, column := range []string{"v", "k", "e", "ek", "s"} {
		for condition, want := range map[string]string{
			" = " + day: "1", " <> " + day: "2; 3", " < " + day: "2", " > " + day: "3", " <=> " + next: "3",
			" IN (" + day + ", " + next + ")": "1; 3", " BETWEEN " + day + " AND " + next: "1; 3",
			" = TIMESTAMP '2024-01-02 00:00:00'": "1", " IN (TIMESTAMP '2024-01-02 00:00:00')": "1", " > CURDATE()": "",
		} {
			cases = append(cases, asked("SELECT id FROM t WHERE "+column+condition+" ORDER BY id", want))
		}
		cases = append(cases, asked("SELECT id FROM t WHERE (1, "+day+") = (id, "+column+")", "1"))
	}
	const members = "('soon', '2024-01-03', '2024-01-02')"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, v TEXT, k VARCHAR(20), e ENUM" + members + ", ek ENUM" + members +
			", s SET" + members + ", KEY (k), KEY (ek))",
		"INSERT INTO t (id, v) VALUES (1, '2024-01-02'), (2, 'soon'), (3, '2024-01-03'), (4, NULL)",
		"UPDATE t SET k = v, e = v, ek = v, s = v",
	}, cases...)
}

func TestALiteralsBytesThatAreNoTextAreRefusedBesideAText(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (s VARCHAR(9), b VARBINARY(9))", "INSERT INTO t VALUES ('é', X'FF')"},
		asked("SELECT s FROM t WHERE s = X'FF'", "error: 3854"),
		asked("SELECT s FROM t WHERE s < X'FF'", "error: 3854"),
		asked("SELECT s FROM t WHERE s IN (X'FF', 'a')", "error: 3854"),
		asked("SELECT CONCAT(s, X'FF') FROM t", "error: 3854"),
		asked("SELECT REPLACE(s, X'A9', '') FROM t", "error: 3854"),
		asked("SELECT LPAD(s, 3, X'FF') FROM t", "error: 3854"),
		asked("SELECT INSERT(s, 1, 0, X'FF') FROM t", "error: 3854"),
		asked("SELECT REPLACE(s, X'C3A9', CHAR(65)), RPAD(s, 2, X'C3A9'), REPLACE(CONVERT(s USING latin1), X'E9', 'e') FROM t", "A,éé,e"),
		asked("SELECT REPLACE(s, CHAR(160), ' ') FROM t", "error: 3854"),
		asked("SELECT IF(s = 'a', s, X'FF') FROM t", "error: 3854"),
		asked("SELECT COALESCE(s, X'FF'), s = X'C3A9', b = X'FF', BINARY s < X'FF', 'a' < X'FF' FROM t", "é,1,1,1,1"),
		asked("SELECT HEX(CONCAT(s, b)), HEX(CONCAT('a', X'FF')) FROM t", "C3A9FF,61FF"))
}

func TestAViewsPatternIgnoresItsReadersMode(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, "CREATE TABLE t (id INT, s TEXT, p TEXT)", `INSERT INTO t VALUES (1, 'a_b', 'a\\_b'), (2, 'a\\xb', 'a\\_b')`,
		`CREATE VIEW v AS SELECT id, s LIKE 'a\\_b' AS literal, s LIKE p AS computed FROM t`)
	for _, mode := range []string{"", "NO_BACKSLASH_ESCAPES"} {
		c.Must(t, "SET sql_mode = '"+mode+"'")
		assert.Equal(t, "1,1,1; 2,0,0", c.Ask("SELECT * FROM v ORDER BY id"), mode)
	}
}

func TestLiteralsOfTwoCollationsAreAnIllegalMix(t *testing.T) {
	compattest.Run(t, []string{"SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"},
		asked("SELECT _utf8mb4'a' = 'A'", "error: 1267"),
		compattest.Case{Query: "SELECT ? = _utf8mb4'all'", Args: []any{"all"}, Want: "1"},
		asked("SELECT CONCAT(_utf8mb4'a', 'A') = 'aa', N'a' = 'A', 'A' IN (_utf8mb4'a', 'b' COLLATE utf8mb4_bin)", "1,1,0"))
}

func TestATimeAmongDatesOrBesideAMember(t *testing.T) {
	const nine = "TIMESTAMP '2020-01-01 09:00:00'"
	compattest.Run(t, []string{
		"CREATE TABLE t (opens TIME, d DATETIME, e ENUM('x', '10:00:00'), KEY (opens))",
		"INSERT INTO t VALUES ('09:00:00', " + nine + ", '10:00:00')",
	},
		asked("SELECT opens IN ("+nine+", DATE '2020-01-01'), opens IN ("+nine+"), opens IN (d, TIME '09:00:00') FROM t", "0,1,1"),
		asked("SELECT 1 FROM t WHERE opens IN ("+nine+", DATE '2020-01-01')", ""),
		asked("SELECT CASE opens WHEN d THEN 1 END, CASE d WHEN opens THEN 1 END, CASE TIME '09:00:00' WHEN d THEN 1 END FROM t", "1,NULL,1"),
		asked("SELECT e = TIME '10:00:00', e > TIME '09:30:00', TIME '11:00:00' < e FROM t", "1,1,0"))
}

func TestAnIndexHasNoRowForBytesThatAreNoText(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (s VARCHAR(9), KEY (s))", "INSERT INTO t VALUES ('a')"},
		asked("SELECT s FROM t WHERE s = X'FF'", ""),
		asked("SELECT COUNT(*) FROM t x WHERE X'FF' = x.s", "0"),
		compattest.Case{Query: "SELECT COUNT(*) FROM t WHERE s = ?", Args: []any{[]byte{0xff}}, Want: "0"},
		afterWrite("DELETE FROM t WHERE s = X'FF'", "SELECT s FROM t", "a"),
		asked("SELECT s FROM t WHERE s <> X'FF'", "error: 3854"))
}
