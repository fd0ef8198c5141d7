package compat_test

import (
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sqldb/compat/compattest"
)

func TestExpansions(t *testing.T) {
	for _, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci"} {
		t.Run(collation, func(t *testing.T) {
			compattest.Corrects(t, []string{
				"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(6), x TEXT) COLLATE " + collation,
				"INSERT INTO t (id, s) VALUES (1, 'maß'), (2, 'MASS'), (3, 'mast'), (4, 'ma\u0301ss'), (5, 'œ'), (6, 'oe')",
				"UPDATE t SET x = s",
			}, expansionCases(collation)...)
		})
	}
}

func expansionCases(collation string) []compattest.Case {
	cases := []compattest.Case{
		{Query: "SELECT 'ß' = 'ss' @, 'ß' < 'st' @, 'ﬁ' <=> 'fi' @, STRCMP('ß', 'SS' @)", Want: "1,1,1,0"},
		{Query: "SELECT id FROM t WHERE id = 1 AND 'ß' = 'ss' @", Want: "1"},
		{Query: "SELECT id FROM t WHERE id = 1 AND 'ß' @ IN ('SS', 'x') AND s > CONCAT('MASR' @)", Want: "1"},
		{Query: "SELECT INSTR('maß' @, 'ss'), INSTR('mass' @, 'ß'), INSTR('ßb' @, 'b'), INSTR('ß' @, 's')", Want: "3,3,2,1"},
		{Query: "SELECT FIND_IN_SET('ss', 'a,ß' @), FIELD('ss' @, 'a', 'ß')", Want: "2,2"},
		{Query: "SELECT id FROM t WHERE s = 'mass' ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE id < 9 AND s = 'maß' ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE s = 'mass' AND id + 0 > 0 ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE x = 'mass' ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE s < 'mast' ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE s IN ('oe', 'z') ORDER BY id", Want: "5; 6"},
		{Query: "SELECT id FROM t WHERE s BETWEEN 'masr' AND 'mass' ORDER BY id", Want: "1; 2; 4"},
		{Query: "SELECT id FROM t WHERE (s, 1) = ('oe', 1) ORDER BY id", Want: "5; 6"},
		{Query: "SELECT CASE s WHEN 'mass' THEN 1 END, NULLIF(s, 'mass') FROM t WHERE id = 1", Want: "1,NULL"},
		{Query: "SELECT id FROM t WHERE id > 0 ORDER BY s, id", Want: "1; 2; 4; 3; 5; 6"},
		{Query: "SELECT id FROM t ORDER BY s DESC, id LIMIT 3", Want: "5; 6; 3"},
		{Query: "SELECT COUNT(*) n FROM t GROUP BY s ORDER BY n", Want: "1; 2; 3"},
		{Query: "SELECT COUNT(DISTINCT s), COUNT(DISTINCT x) FROM t", Want: "3,3"},
		{Query: "SELECT DISTINCT s FROM t WHERE id > 0 AND id < 3", Want: "maß"},
		{Query: "SELECT COUNT(*) FROM (SELECT s FROM t UNION SELECT s FROM t) u", Want: "3"},
		{Query: "SELECT MAX(s) FROM t WHERE id < 4", Want: "mast"},
		{Query: "SELECT RANK() OVER (ORDER BY s) FROM t ORDER BY id", Want: "1; 1; 4; 1; 5; 5"},
		{Query: "SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s", Want: "14"},
		{Query: "SELECT COUNT(*) FROM t a JOIN t b ON a.s BETWEEN b.s AND b.x", Want: "14"},
		{Query: "SELECT id FROM t WHERE s IN (SELECT s FROM t WHERE id = 1) ORDER BY id", Want: "1; 2; 4"},
	}
	for i := range cases {
		cases[i].Query = strings.ReplaceAll(cases[i].Query, "@", "COLLATE "+collation)
	}
	return cases
}

// The two sides of a merge join come in the order of their indexes, in which 'ß' follows 'sz'.
func TestExpansionsLoseNoRowOfAJoinByIndexes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE a (s VARCHAR(6) PRIMARY KEY, n INT, KEY (n, s)) COLLATE utf8mb4_0900_ai_ci",
		"CREATE TABLE b LIKE a",
		"INSERT INTO a VALUES ('st', 1), ('ß', 1), ('t', 1)",
		"INSERT INTO b VALUES ('sz', 1), ('ß', 1), ('t', 1)",
	}, []compattest.Case{
		{Query: "SELECT /*+ MERGE_JOIN(a, b) */ COUNT(*) FROM a JOIN b ON a.s = b.s", Want: "2"},
		{Query: "SELECT /*+ MERGE_JOIN(a, b) */ COUNT(*) FROM a JOIN b ON a.n = b.n AND a.s = b.s", Want: "2"},
		{Query: "SELECT /*+ LOOKUP_JOIN(a, b) */ COUNT(*) FROM a JOIN b ON a.s = b.s", Want: "2"},
		{Query: "SELECT s FROM a WHERE s = 'ß'", Want: "ß"},
	}...)
}
