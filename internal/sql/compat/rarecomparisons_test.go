package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func unsupported(query string) compattest.Case {
	return compattest.Case{Query: query, Want: "error: 1235", Refused: true}
}

func TestBytesMeetATextInItsOwnCharacterSet(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, b VARBINARY(9), l VARCHAR(9) CHARACTER SET latin1 DEFAULT 'é', KEY (b))",
		"INSERT INTO t (id, b) VALUES (1, x'e9'), (2, x'c3a9'), (3, x'00e9')",
	},
		asked("SELECT x'c3a9' LIKE _latin1 x'e9', _latin1 x'e9' LIKE x'e9', x'0061' LIKE _utf16 x'0061'", "0,1,1"),
		asked("SELECT id FROM t WHERE b LIKE _latin1 x'e925'", "1"),
		asked("SELECT id FROM t WHERE b = _latin1 x'e9'", "1"),
		asked("SELECT id FROM t WHERE b IN (l)", "1"),
		asked("SELECT STRCMP(b, l), FIELD(b, l), FIND_IN_SET(b, l), LOCATE(l, b), INSTR(b, l) FROM t ORDER BY id",
			"0,1,1,1,1; -1,0,0,0,0; -1,0,0,2,2"),
		asked("SELECT HEX(TRIM(b FROM l)), HEX(SUBSTRING_INDEX(l, b, 1)), HEX(TRIM(LEADING x'e9' FROM l)) FROM t ORDER BY id",
			",,; E9,E9,; E9,E9,"),
		unsupported("ALTER TABLE t ADD v INT AS (b LIKE _latin1 x'e9')"),
		unsupported("ALTER TABLE t ADD v INT AS (l LIKE x'e9')"),
		unsupported("CREATE TABLE u (b BLOB, e ENUM('é') CHARACTER SET latin1, v INT AS (b LIKE e))"),
		unsupported("ALTER TABLE t ADD v TEXT AS (REPLACE(l, b, ''))"),
		unsupported("ALTER TABLE t ADD v TEXT AS (SUBSTRING_INDEX(l, x'e9', 1))"),
		unsupported("ALTER TABLE t ADD CHECK (TRIM(b FROM l) <> 'a')"),
		unsupported("ALTER TABLE t ADD CHECK (STRCMP(b, l) < 2)"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD v INT AS (b LIKE l), ADD w INT AS (STRCMP(b, CAST(l AS BINARY)))"},
			Query: "SELECT v, w FROM t ORDER BY id", Want: "1,0; 0,-1; 0,-1",
		})
}

func TestATextsTimeOfDayIsNotDroppedBesideADateInASubquery(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(30), d DATE)",
		"INSERT INTO t VALUES (1, '2024-01-02 10:00:00', '2024-01-02'), (2, '2024-01-05', '2024-01-07')",
	},
		unsupported("SELECT DATE '2024-01-02' IN (SELECT s FROM t)"),
		unsupported("SELECT id FROM t WHERE DATE '2024-01-02' IN (SELECT s FROM t)"),
		unsupported("SELECT id FROM t WHERE d NOT IN (SELECT s FROM t)"),
		unsupported("SELECT id FROM t WHERE d IN (SELECT s FROM t) OR id = 9"),
		unsupported("SELECT id FROM t WHERE d < ALL (SELECT s FROM t)"),
		unsupported("SELECT id FROM t WHERE d IN (SELECT s FROM t WHERE id = 1)"),
		unsupported("SELECT id FROM t WHERE s IN (SELECT d FROM t WHERE id IN (1))"),
		unsupported("SELECT id FROM t WHERE id = 1 AND d IN (SELECT s FROM t)"),
		asked("SELECT id FROM t WHERE id < 2 AND d IN (SELECT s FROM t WHERE id IN (1, 2))", "1"),
		unsupported("SELECT (id, s) IN (SELECT id, d FROM t) FROM t"),
		asked("SELECT DATE '2024-01-05' IN (SELECT s FROM t WHERE id = 2), DATE '2024-01-06' IN (SELECT s FROM t WHERE id = 2)", "1,0"),
		asked("SELECT id FROM t WHERE d IN (SELECT s FROM t)", "1"),
		asked("SELECT id FROM t WHERE (id, s) IN (SELECT id, d FROM t)", "1"),
		asked("SELECT id FROM t WHERE d = (SELECT s FROM t WHERE id = 1)", ""),
		asked("SELECT id FROM t WHERE s = (SELECT MIN(d) FROM t)", ""),
		asked("SELECT d = (SELECT s FROM t u WHERE u.id = t.id), d = CONCAT((SELECT MIN(s) FROM t)) FROM t ORDER BY id", "0,0; 0,0"),
		asked("SELECT d = CONCAT((SELECT s FROM t u WHERE u.id = t.id)), d = IFNULL(s, (SELECT MAX(s) FROM t)) FROM t ORDER BY id", "1,1; 0,0"))
}

func TestANewFormulaHasNoDocumentBetweenBigints(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (j JSON, b BIGINT, i INT)", `INSERT INTO t VALUES ('{"n": "15"}', 20, 20)`},
		unsupported("CREATE TABLE u (j JSON, b BIGINT, v INT AS (j->'$.n' BETWEEN 2 AND b))"),
		unsupported("ALTER TABLE t ADD CHECK (j->'$.n' BETWEEN 2 AND 5000000000)"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD v INT AS (CAST(j->'$.n' AS DECIMAL(20)) BETWEEN 2 AND b), ADD w INT AS (j->'$.n' BETWEEN 2 AND i)"},
			Query: "SELECT v, w FROM t", Want: "1,1",
		})
}

func TestCoalescedDocumentsAreBetweenNumbersByTheirText(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, j JSON, i INT DEFAULT 20, f DOUBLE DEFAULT 20)",
		`INSERT INTO t (id, j) VALUES (1, '{"n": "15"}'), (2, '{"n": 15}'), (3, '{"n": true}'), (4, NULL)`,
	},
		asked("SELECT COALESCE(j->'$.n', j) BETWEEN 1 AND i, IFNULL(j->'$.n', j) NOT BETWEEN 1 AND f FROM t ORDER BY id",
			"0,1; 1,0; 0,1; NULL,NULL"),
		asked("SELECT id FROM t WHERE 5 BETWEEN COALESCE(j->'$.n', j) AND j->'$.n'", "1"),
		asked("SELECT IF(id, j->'$.n', j) BETWEEN 1 AND i FROM t ORDER BY id", "1; 1; 1; NULL"),
		unsupported("ALTER TABLE t ADD v INT AS (COALESCE(j->'$.n', j) BETWEEN 1 AND i)"),
		unsupported("ALTER TABLE t ADD CHECK (IFNULL(j->'$.n', j) BETWEEN 0 AND f)"))
}

func TestHalfACodeUnitIsFilledUpOnlyWhereMySQLDoes(t *testing.T) {
	cases := []compattest.Case{
		asked("SELECT FIELD(u, x'e9'), REPLACE(u, UNHEX('e9'), 'a'), u = x'e9', HEX(LPAD(u, 2, x'41')) FROM t", "1,a,1,004100E9"),
		asked("SELECT FIELD(u, even), TRIM(even FROM u), FIELD(odd, u), TRIM(NULLIF(odd, odd) FROM u) FROM t", "1,,0,NULL"),
	}
	for _, call := range []string{
		"FIELD(u, odd)", "REPLACE(u, odd, '')", "TRIM(odd FROM u)", "SUBSTRING_INDEX(u, odd, 1)", "(u, 1) IN ((odd, 1), (odd, 2))",
		"LPAD(u, 2, odd)", "TRIM(x'e9' FROM u)", "SUBSTRING_INDEX(u, x'e9', 1)", "(u, 1) IN ((x'e9', 1), (x'e9', 2))", "FIELD(w, even)",
	} {
		cases = append(cases, asked("SELECT "+call+" FROM t", "error: 3854"))
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (odd VARBINARY(9), even VARBINARY(9), u VARCHAR(9) CHARACTER SET utf16, w VARCHAR(9) CHARACTER SET utf32)",
		"INSERT INTO t VALUES (x'e9', x'00e9', 'é', 'é')",
	}, cases...)
}

func TestADateJoinsATextByItsDayUnderEveryPlan(t *testing.T) {
	const join = "SELECT p.id FROM t p JOIN t q ON p.d = q.s"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(30), d DATE)",
		"INSERT INTO t VALUES (1, '2024-01-02 10:00:00', '2024-01-02'), (2, '2024-01-05', '2024-01-07')",
	},
		asked(join+" WHERE q.id + 0 = 1", "1"),
		compattest.Case{Query: "SELECT COUNT(*) FROM (" + join + " WHERE q.id = 1) found", Want: "1", MySQLs: "0"})
}

func TestATextOfDigitsIsNotRoundedBesideABigint(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (j JSON, b BIGINT, v INT AS (j->>'$.n' BETWEEN 1 AND b))",
		`INSERT INTO t (j, b) VALUES ('{"n": 9007199254740993}', 9007199254740992)`,
	}, compattest.Case{Query: "SELECT j->>'$.n' BETWEEN 1 AND b, j->>'$.n' <= b, v FROM t", Want: "0,0,0", MySQLs: "1,1,1"})
}
