package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestCreateSelectKeepsThePlacesOfDecimals(t *testing.T) {
	var cases []compattest.Case
	for query, want := range map[string]string{
		"SELECT n FROM t UNION SELECT SUM(n) FROM t":                         "1; 2; 3",
		"SELECT * FROM (SELECT n FROM t UNION SELECT SUM(n) FROM t) u":       "1; 2; 3",
		"SELECT n FROM t UNION SELECT IF(n, SUM(n), 0) FROM t GROUP BY n":    "1; 2",
		"SELECT CASE n WHEN 1 THEN 1.25 ELSE n END n FROM t":                 "1.25; 2.00",
		"SELECT n + 1 n FROM (SELECT n FROM t UNION SELECT AVG(n) FROM t) u": "2.0000; 2.5000; 3.0000",
	} {
		cases = append(cases, compattest.Case{
			Setup: []string{"CREATE TABLE made AS " + query}, Query: "SELECT n FROM made ORDER BY n", Want: want,
		})
	}
	compattest.Corrects(t, []string{"CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1), (2)"}, cases...)
}

func TestCreateSelectPutsNoValueInAnotherColumn(t *testing.T) {
	const refusal = "error: INSERT ... SELECT"
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "CREATE TABLE t (b INT, a INT) AS SELECT 1 a, 2 b", Want: refusal, Refused: true},
		{Query: "CREATE TABLE t (b INT) AS SELECT 1 a, 2 b", Want: refusal, Refused: true},
		{Query: "CREATE TABLE t (k INT DEFAULT 7) AS SELECT 1 a", Want: refusal, Refused: true},
		{
			Setup: []string{"CREATE TABLE t (a INT PRIMARY KEY) AS SELECT 1 a, 2 b"}, Query: "SELECT a, b FROM t",
			Want: "1,2",
		},
		{
			Setup: []string{"CREATE TABLE t (PRIMARY KEY (b)) AS SELECT 1 a, 2 b"}, Query: "SELECT a, b FROM t",
			Want: "1,2",
		},
	}...)
}

func TestCreateSelectKeepsDefaultsAndGivesConstantsRoom(t *testing.T) {
	copied := func(query, want string) compattest.Case {
		return afterWrites("SELECT state FROM made WHERE id = 2", want, "CREATE TABLE made AS "+query,
			"INSERT INTO made (id) VALUES (2)")
	}
	compattest.Run(t, []string{"CREATE TABLE t (id INT, state VARCHAR(9) DEFAULT 'new')", "INSERT INTO t VALUES (1, 'old')"},
		copied("SELECT * FROM t ORDER BY state", "new"), copied("SELECT * FROM (SELECT * FROM t ORDER BY state LIMIT 1) q", "new"),
		copied("SELECT * FROM t UNION SELECT * FROM t", "NULL"), copied("SELECT id, 7 AS state FROM t", "0"),
		copied("WITH w AS (SELECT id, 7 AS state FROM t) SELECT * FROM w", "0"),
		copied("(WITH w AS (SELECT id FROM t) SELECT id, NULL AS state FROM w)", "NULL"),
		afterWrites("SELECT * FROM made ORDER BY n", "1,1; 2,NULL", "CREATE TABLE made AS WITH RECURSIVE c AS "+
			"(SELECT 1 n, 1 p UNION ALL SELECT n + 1, NULL FROM c WHERE n < 2) SELECT * FROM c"),
		afterWrites("SELECT * FROM made", "1000,-1,1000", "CREATE TABLE made AS SELECT 0 a, 200 b, IF(id, 1, 0) c FROM t",
			"UPDATE made SET a = 1000, b = -1, c = 1000"),
	)
}
