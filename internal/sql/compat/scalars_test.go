package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var mixedRow = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, b BLOB, s VARCHAR(20), e ENUM('x','y'), d DATE, n BIGINT, u BIGINT UNSIGNED)",
	"INSERT INTO t VALUES (1, 'abc', 'héllo', 'y', '2024-02-29', 9223372036854775807, 9223372036854775808)",
}

func TestTextFunctionsTakeAnyArgument(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{
			Query: "SELECT CRC32(b), CRC32(REPEAT(b, 5000)) = CRC32(REPEAT('abc', 5000)) FROM t", Want: "891568578,1",
		},
		compattest.Case{
			Query: "SELECT RPAD(s, 6, '!'), LOCATE('l', s), CONCAT(e, d), LEFT(n, 2) FROM t",
			Want:  "héllo!,3,y2024-02-29,92",
		},
		compattest.Case{Query: "SELECT SUBSTRING(s, ?, ?) FROM t", Args: []any{2, 2}, Want: "él"},
		compattest.Case{
			Query: "SELECT LENGTH(REPEAT('ab', d * 100)) FROM t", Want: "error: larger than", Refused: true,
		},
	)
}

func TestNumberFunctionsTakeAnyArgument(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{
			Query: "SELECT ROUND('2.26x', 1), TRUNCATE(1.500, 0), FORMAT(n, 1) FROM t",
			Want:  "2.3,1,9,223,372,036,854,775,807.0",
		},
		compattest.Case{Query: "SELECT POW(100, 1.5), LOG10(1000), BIT_COUNT(u) FROM t", Want: "1000,3,1"},
	)
}

func TestArithmeticDoesNotWrapAround(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{Query: "UPDATE t SET n = n + 1", Want: "error: 1690"},
		compattest.Case{Query: "SELECT id - u FROM t", Want: "error: 1690"},
		compattest.Case{Query: "SELECT u + ?, u | 1, ~u, 0x41 + 0, b + 1 FROM t", Args: []any{1},
			Want: "9223372036854775809,9223372036854775809,9223372036854775807,65,1"},
	)
}

func TestAnIndexOnAnExpressionServesOnlyThatExpression(t *testing.T) {
	compattest.Run(t, append(mixedRow[:2:2], "CREATE INDEX shouted ON t ((UPPER(s)))",
		"CREATE INDEX by_next ON t ((id + 1))"),
		compattest.Case{Query: "SELECT id FROM t WHERE LOWER(s) = 'héllo'", Want: "1"},
		compattest.Case{Query: "SELECT id FROM t WHERE id - 1 = 0", Want: "1"},
	)
}

func TestCastsHeedSizesAndCollations(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{
			Query: "SELECT CAST(s AS CHAR(2)), CAST(d AS SIGNED), CAST(10.5 AS DECIMAL) FROM t", Want: "hé,20240229,11",
		},
		compattest.Case{Query: "SELECT CAST(TIMESTAMP('2024-02-29 23:59:59.75') AS SIGNED)", Want: "20240301000000"},
		compattest.Case{
			Setup: []string{
				"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "INSERT INTO t (id, s) VALUES (2, 'HELLO')",
			},
			Query: "SELECT COUNT(*) FROM t GROUP BY CAST(s AS CHAR)", Want: "2",
		},
	)
}

func TestChoicesAreOfOneType(t *testing.T) {
	compattest.Corrects(t, mixedRow, compattest.Case{
		Query: "SELECT IF(id, e, s), IFNULL(id, 0.50), COALESCE(d, s), CASE WHEN id THEN e ELSE 0 END FROM t",
		Want:  "y,1.00,2024-02-29,y",
	})
}

func TestGreatestKeepsEveryDigit(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{
			Query: "SELECT GREATEST(n, u), LEAST(1.50, 2), GREATEST(id, 'a') FROM t",
			Want:  "9223372036854775808,1.50,a",
		})
}

func TestOperandsOfOtherKinds(t *testing.T) {
	compattest.Corrects(t, mixedRow,
		compattest.Case{
			Query: "SELECT 9223372036854775807 < u, b = 0, e REGEXP 'y', NOT TIME('10:00') FROM t", Want: "1,1,1,0",
		})
}

func TestAssignmentsKeepTheMeaning(t *testing.T) {
	setup := append(mixedRow[:2:2], "CREATE TABLE twin (e ENUM('y','x'), s VARCHAR(20), c CHAR(5))")
	compattest.Corrects(t, setup,
		compattest.Case{
			Setup: []string{"INSERT INTO twin SELECT e, d, e FROM t"}, Query: "SELECT * FROM twin",
			Want: "y,2024-02-29,y",
		},
		compattest.Case{
			Setup: []string{"INSERT INTO twin (c) VALUES ('a  ')"}, Query: "SELECT LENGTH(c) FROM twin", Want: "1",
		},
		compattest.Case{Setup: []string{"UPDATE t SET s = e"}, Query: "SELECT s FROM t", Want: "y"},
	)
}

func TestModifiedColumnsKeepTheirValues(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, s SET('read','write'), v TIME, KEY (s))",
		"INSERT INTO t VALUES (1, 'read', '10:00:01'), (2, 'read,write', NULL)",
	}
	after := func(change, want string) compattest.Case {
		return compattest.Case{
			Setup: []string{"ALTER TABLE t " + change}, Query: "SELECT s, CONCAT(v) FROM t ORDER BY id", Want: want,
		}
	}
	compattest.Corrects(t, setup,
		after("MODIFY s SET('admin','read','write')", "read,10:00:01; read,write,NULL"),
		after("MODIFY s SET('write','read') FIRST", "read,10:00:01; write,read,NULL"),
		after("MODIFY v VARCHAR(20) AFTER id", "read,10:00:01; read,write,NULL"),
		compattest.Case{Query: "ALTER TABLE t MODIFY s SET('read','other')", Want: "error: truncated"},
	)
}

func TestShowHeedsItsFilter(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, a INT, KEY by_a (a))"},
		compattest.Case{Query: "SHOW INDEX FROM t WHERE key_name = 'absent'", Want: ""},
		compattest.Case{Query: "SHOW COLUMNS FROM t LIKE 'A'", Want: "a,int,YES,MUL,NULL,"},
		compattest.Case{Query: "SHOW TABLES LIKE ''", Want: ""},
		compattest.Case{Query: "SHOW KEYS FROM absent WHERE non_unique", Want: "error: 1146"},
	)
}

func TestTwoDashesNeedASpaceToStartAComment(t *testing.T) {
	compattest.Corrects(t, nil,
		compattest.Case{Query: "SELECT 5--3, '--a', 1--1 -- two\n, 4 --\n", Want: "8,--a,2,4"},
		compattest.Case{Query: "SELECT 6//2", Want: "error: 1064"},
	)
}

func TestAnUpdateStaysInRange(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, u INT UNSIGNED)", "INSERT INTO t VALUES (1, 1, 1)",
	},
		compattest.Case{Query: "UPDATE t SET n = 300", Want: "error: 1264"},
		compattest.Case{Query: "UPDATE t SET n = 300 WHERE id = 1", Want: "error: 1264"},
		compattest.Case{Query: "UPDATE t SET u = ? WHERE id = 1", Args: []any{-1}, Want: "error: 1264"},
		compattest.Case{Query: "UPDATE t JOIN t o ON o.id = t.id SET t.n = o.n * 200", Want: "error: 1264"},
		compattest.Case{Query: "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = -300", Want: "error: 1264"},
		compattest.Case{
			Setup: []string{"UPDATE IGNORE t SET n = 300, u = -1"}, Query: "SELECT n, u FROM t", Want: "127,0",
		},
	)
}

func TestARecursionKeepsItsDates(t *testing.T) {
	const days = "WITH RECURSIVE r AS (SELECT DATE('2024-01-01') d UNION ALL SELECT d + INTERVAL 1 DAY FROM r WHERE " +
		"d < '2024-01-02') "
	compattest.Corrects(t, nil,
		compattest.Case{Query: days + "SELECT * FROM r", Want: "2024-01-01; 2024-01-02"},
		compattest.Case{
			Query: days + "SELECT d, CONCAT(d) AS c, COUNT(*) FROM r GROUP BY d ORDER BY c LIMIT 1",
			Want:  "2024-01-01,2024-01-01,1",
		},
	)
}

func TestADroppedColumnLeavesItsIndexes(t *testing.T) {
	setup := []string{"CREATE TABLE t (a INT, b INT, UNIQUE KEY (a, b))", "INSERT INTO t VALUES (1, 1)"}
	compattest.Run(t, setup,
		compattest.Case{
			Setup: []string{"ALTER TABLE t DROP COLUMN b"}, Query: "INSERT INTO t VALUES (1)", Want: "error: 1062",
		},
		compattest.Case{
			Setup: []string{"INSERT INTO t VALUES (1, 2)"}, Query: "ALTER TABLE t DROP COLUMN b", Want: "error: 1062",
		},
	)
}

func TestATableHasOnePrimaryKey(t *testing.T) {
	compattest.Corrects(t, nil, compattest.Case{
		Query: "CREATE TABLE t (a INT PRIMARY KEY, b INT PRIMARY KEY)", Want: "error: primary key",
	})
}
