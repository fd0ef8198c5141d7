package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// These corrections are tested at length by the generated comparisons in package enginetest, which cannot tell when
// the engine no longer needs one. Each has a case here that can.
func TestCorrectionsAreStillNeeded(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, b VARCHAR(9), d DECIMAL(4, 1), " +
			"e ENUM('z', 'a'), KEY (d))",
		`INSERT INTO t VALUES (1, 'a', 'a', 2.5, 'z'), (2, 'A', 'A', 3, 'a'), (3, 'B', '', NULL, 'a'),
			(4, 'c', 'x%', 4, 'z')`,
	}
	after := func(statement, query, want string) compattest.Case {
		return compattest.Case{Setup: []string{statement}, Query: query, Want: want}
	}
	for name, c := range map[string]compattest.Case{
		"alikecalls": {Query: "SELECT SUM(b = 'x%'), SUM(b = 'X%') FROM t", Want: "1,0"},
		"weights":    {Query: "SELECT COUNT(*) FROM t WHERE s <=> 'b' AND IF(id, s, NULL) = 'b'", Want: "1"},
		"derivation": {
			Query: "SELECT id FROM (SELECT id, IFNULL(s, '') c FROM t) x ORDER BY c, id", Want: "1; 2; 3; 4",
		},
		"countnull":     {Query: "SELECT COUNT(NULL) FROM t", Want: "0"},
		"decimaldigits": {Query: "SELECT d < 2.549 FROM t WHERE id = 1", Want: "1"},
		"definitions":   after("ALTER TABLE t ADD g INT AS (IF(d < 2.549, 1, 0))", "SELECT g FROM t WHERE id = 1", "1"),
		"distinct":      {Query: "SELECT COUNT(*) FROM (SELECT DISTINCT s FROM t) x", Want: "3"},
		"exactupdate":   after("UPDATE t SET s = 'C' WHERE id = 4", "SELECT s FROM t WHERE id = 4", "C"),
		"groupby":       {Query: "SELECT COUNT(*) FROM t GROUP BY CONCAT(s, '') ORDER BY 1", Want: "1; 1; 2"},
		"groupconcat":   {Query: "SELECT GROUP_CONCAT(b, id ORDER BY id) FROM t", Want: "a1,A2,3,x%4"},
		"hiddenchecks": after("CREATE TABLE c (n INT CHECK (n > 0), v INT AS (n) VIRTUAL)",
			"INSERT INTO c (n) VALUES (0)", "error"),
		"inlist": {Query: "SELECT COUNT(*) FROM t WHERE s IN ('b', 'C')", Want: "2"},
		"joinkeys": {
			Query: "SELECT /*+ HASH_JOIN(x, y) */ COUNT(*) FROM t x JOIN t y ON x.s = y.s AND x.e = x.e AND x.id - " +
				"x.id = y.id - y.id", Want: "6",
		},
		"kinds":      {Query: "SELECT COUNT(*) FROM t WHERE e < 'z'", Want: "2"},
		"likeprefix": {Query: `SELECT id FROM t WHERE b LIKE 'x\\%'`, Want: "4"},
		"locking":    {Query: "SELECT id FROM t WHERE id = 1 FOR SHARE", Want: "1"},
		"members":    {Query: `CREATE TABLE c (e ENUM('a\\b'))`, Want: "error: 1235", Refused: true},
		"nullif":     {Query: "SELECT NULLIF(d, 2.549) FROM t WHERE id = 1", Want: "2.5"},
		"searchequality": {
			Query: "SELECT /*+ LOOKUP_JOIN(x, y) */ COUNT(*) FROM t x JOIN t y ON x.b <=> y.b AND x.d = y.d", Want: "3",
		},
		"searchkeys": {
			Query: "SELECT /*+ LOOKUP_JOIN(x, y) JOIN_ORDER(x, y) */ COUNT(*) FROM t x JOIN t y ON y.id = x.d",
			Want:  "2",
		},
		"window": {
			Query: "SELECT COUNT(*) OVER (PARTITION BY s), SUM(id) OVER (ORDER BY id DESC) FROM t ORDER BY id",
			Want:  "2,10; 2,9; 1,7; 1,4",
		},
		"windowarguments": {Query: "SELECT SUM(DISTINCT id) OVER () FROM t", Want: "error"},
	} {
		t.Run(name, func(t *testing.T) { compattest.Corrects(t, setup, c) })
	}
}
