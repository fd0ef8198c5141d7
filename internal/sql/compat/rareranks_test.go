package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestRareComparisonsOfTextsGoByMySQLsRules(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, exact VARCHAR(9), at TIME, written VARCHAR(9))",
		"INSERT INTO t VALUES ('Red', 'red', '09:05:00', '9:05')",
	},
		asked("SELECT name = CAST('red' AS CHAR) FROM t", "0"),
		asked("SELECT CASE name WHEN 'RED' THEN 1 WHEN exact THEN 2 END FROM t", "NULL"),
		asked("SELECT FIELD('RED', name) FROM t", "0"),
		asked("SELECT COUNT(*) FROM t JOIN JSON_TABLE('[\"red\"]', '$[*]' COLUMNS (n VARCHAR(9) PATH '$')) x ON n = name", "0"),
		asked("SELECT COUNT(*) FROM t JOIN (SELECT MAX('red') AS n FROM t) x ON n = name", "0"),
		asked("SELECT COUNT(*) FROM (SELECT name FROM t UNION SELECT n FROM (SELECT (SELECT 'red') AS n) x) u", "1"),
		asked("SELECT LOCATE('c', 'ach' COLLATE utf8mb4_czech_ci)", "0"),
		asked("SELECT at = written FROM t", "0"))
}

func TestIfNullKeepsTheCaseOfADocumentsText(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE o (id INT PRIMARY KEY, j JSON)", `INSERT INTO o VALUES (1, '{"k": "Paid"}')`,
		"SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci",
	}, compattest.Case{
		Query: "SELECT COUNT(*) FROM (SELECT IFNULL(x, 'none') AS x FROM (SELECT j->>'$.k' AS x FROM o) w) d " +
			"WHERE x = 'paid'",
		Want: "0",
	})
}
