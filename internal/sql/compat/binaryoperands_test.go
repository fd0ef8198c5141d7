package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var lenientTexts = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, b VARBINARY(9), KEY (s))",
	"INSERT INTO t VALUES (1, 'a_b', 'A_B'), (2, 'axb', 'axb'), (3, 'E%', ''), (4, 'é', '')",
}

func idsWhere(condition, want string) compattest.Case {
	return compattest.Case{Query: "SELECT id FROM t WHERE " + condition + " ORDER BY id", Want: want}
}

func TestABinaryOperandComparesBytes(t *testing.T) {
	compattest.Corrects(t, lenientTexts,
		idsWhere("s = BINARY 'AXB'", ""),
		idsWhere("BINARY 'axb' = s", "2"),
		idsWhere("s IN (BINARY 'AXB', 'E%')", "3"),
		idsWhere("s < BINARY 'a'", "3"),
		idsWhere("s BETWEEN BINARY 'A' AND 'Z'", "3"),
		idsWhere("s LIKE BINARY 'e%'", ""),
		idsWhere("s NOT LIKE CAST('E%' AS BINARY)", "1; 2; 4"),
		idsWhere("s = b", "2"),
		idsWhere("id = CHAR(49)", "1"),
		idsWhere("id = 2 AND 0 = IF('', 1, CHAR(''))", "2"),
		idsWhere("s = x'415842'", "2"),
		idsWhere("id IN (SELECT id FROM (SELECT id FROM t WHERE s = BINARY 'AXB') d)", ""),
		compattest.Case{Query: "SELECT id FROM t WHERE s LIKE BINARY ?", Args: []any{"A%"}, Want: ""},
		compattest.Case{
			Setup: []string{"DELETE FROM t WHERE s = BINARY 'AXB'"}, Query: "SELECT COUNT(*) FROM t", Want: "4",
		},
	)
}

func TestAnEscapedWildcardKeepsItsBackslash(t *testing.T) {
	compattest.Corrects(t, lenientTexts,
		compattest.Case{
			Query: `SELECT LENGTH('\_'), LENGTH("\%"), LENGTH('\\_'), LENGTH('\\\_') /* \_ */`, Want: "2,2,2,3",
		},
		idsWhere(`CONCAT(s) LIKE 'a\_b'`, "1"),
		idsWhere(`s NOT LIKE '%\%'`, "1; 2; 4"),
		idsWhere(`s = 'a\_b'`, ""),
		compattest.Case{
			Setup: []string{`UPDATE t SET s = '\_' WHERE id = 1`}, Query: "SELECT s FROM t WHERE id = 1", Want: `\_`,
		},
		compattest.Case{
			Setup: []string{`CREATE VIEW v AS SELECT 'ab' LIKE 'a\_'`}, Query: "SELECT * FROM v", Want: "0",
		},
		compattest.Case{
			Setup: []string{`CREATE TABLE u (s TEXT, CHECK (s LIKE 'a\_'))`, "INSERT INTO u VALUES ('a_')"},
			Query: "INSERT INTO u VALUES ('ab')", Want: "error: 3819",
		},
	)
}

func TestABinaryKeyTakesSeveralEqualities(t *testing.T) {
	const ids = "SELECT id + 0 FROM t WHERE "
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, k BINARY(2), KEY (k))", "INSERT INTO t VALUES (1, x'ff01'), (2, x'ffff')",
	},
		asked(ids+"k IN (x'ffff', x'ff01') AND k <=> x'ff01'", "1"), asked(ids+"k <=> x'ffff' AND k <=> x'ff01'", ""),
		asked(ids+"x'ffff' <=> k AND x'ffff' = k", "2"),
	)
}

func TestBytesWinOverComputedConstantsAndMembers(t *testing.T) {
	compattest.Run(t, []string{
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "SET @b = BINARY 'AB'",
		"CREATE TABLE t (s VARCHAR(9), e ENUM('ab'), b VARBINARY(9)) COLLATE utf8mb4_0900_ai_ci", "INSERT INTO t VALUES ('AB', 'ab', 'AB')",
	},
		asked("SELECT UPPER('ab') = x'6162', (SELECT 'AB') IN (x'6162', 'q'), UPPER(s) = x'6162' FROM t", "0,0,1"),
		asked("SELECT e = @b, e = BINARY 'ab', e IN (BINARY 'AB', 'q'), NULLIF(e, b), e = x'4142' FROM t", "0,1,0,ab,1"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD v INT AS (e = BINARY 'AB')", "ALTER TABLE t ADD w INT AS (e IN (BINARY 'ab', b))"},
			Query: "SELECT v, w FROM t", Want: "0,1",
		},
		compattest.Case{Query: "ALTER TABLE t ADD CHECK (NULLIF(e, b) IS NOT NULL)", Want: "error: 1235", Refused: true})
}

func TestADocumentIsANumberBetweenNumbersAndRefusedBesideTextsAndBytes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (j JSON, b VARBINARY(9), v INT AS (j->'$.n' BETWEEN 2 AND 20))",
		`INSERT INTO t (j, b) VALUES ('{"n": "15", "id": 9007199254740993}', '15')`,
	},
		asked("SELECT j->'$.n' BETWEEN 2 AND 20, v, j->'$.id' BETWEEN 0 AND 9007199254740992 FROM t", "1,1,0"),
		asked("SELECT CAST('1e66' AS JSON) BETWEEN 0 AND 9, 7 BETWEEN CAST('-1e300' AS JSON) AND 7, CAST('-1e-40' AS JSON) BETWEEN 0 AND 9", "0,1,0"),
		asked("SELECT j->'$.n' >= '1' AND j->'$.n' <= '2', j->>'$.n' BETWEEN '1' AND '2' FROM t", "1,1"),
		compattest.Case{Query: "DELETE FROM t WHERE j->'$.n' BETWEEN '1' AND '2'", Want: "error: 1235", Refused: true},
		compattest.Case{Query: "SELECT j->'$.n' > b FROM t", Want: "error: 1235", Refused: true})
}
