package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestRareExpressionsAnswerAsInMySQL(t *testing.T) {
	const rare, member, typed = "rare-expressions-differ", "fraction-matches-a-member", "types-differ-by-statement"
	open := func(bug, query, want, wrong string, setup ...string) compattest.Case {
		return compattest.Case{Setup: setup, Query: query, Want: want, OpenBug: bug, Wrong: wrong}
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (seen DATETIME, doc JSON, e ENUM('z','a'), d DOUBLE, price FLOAT(8,2), unit CHAR(3) COLLATE utf8mb4_0900_ai_ci)",
		"INSERT INTO t VALUES ('2024-02-01 10:00:00', NULL, 'a', 2.1, 19.99, 'eur')",
	},
		open(rare, "SELECT * FROM JSON_TABLE('[2.5]', '$[*]' COLUMNS (n INT PATH '$')) j", "2", "3"),
		open(rare, "SELECT 1||2^3", "15", "11", "SET sql_mode = 'PIPES_AS_CONCAT'"),
		open(rare, "SELECT GREATEST(seen, '2024-03-01') FROM t", "2024-03-01 00:00:00", "2024-03-01"),
		open(rare, "UPDATE t SET doc = 5", "error: 3140", ""),
		open(member, "SELECT CASE e WHEN d THEN 1 ELSE 0 END, NULLIF(d, e) FROM t", "0,2.1", "1,NULL"),
		open(typed, "SELECT CONCAT(price, unit) = '19.99EUR' FROM t", "1", "0"),
		open(typed, "SELECT LENGTH(n) FROM (SELECT NOW(3) n) x", "23", "26"),
		open(typed, "SELECT LENGTH(COALESCE(NOW(), NOW(3)))", "23", "26"))
}
