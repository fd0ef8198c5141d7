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
