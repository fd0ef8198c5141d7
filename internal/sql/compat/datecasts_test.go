package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDatesAndDocumentsAreConverted(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (d DATE, tm TIME, j JSON)",
		`INSERT INTO t VALUES ('0001-02-03', '10:00:01', '{"n": 9007199254740993}')`,
	}, []compattest.Case{
		{
			Query: "SELECT d, CONCAT(d, ' ', tm), CAST(d AS CHAR), d + 0 FROM t",
			Want:  "0001-02-03,0001-02-03 10:00:01,0001-02-03,10203",
		},
		{
			Query: "SELECT CAST('2025-06-31' AS DATE), DATE('2023-02-29'), CAST(20250602 AS DATE)",
			Want:  "NULL,NULL,2025-06-02",
		},
		{
			Query: "SELECT CAST(j->'$.n' AS SIGNED), CAST(j AS CHAR) FROM t",
			Want:  `9007199254740993,{"n": 9007199254740993}`,
		},
		{Query: "SELECT GROUP_CONCAT(d, j), MAX(d) LIKE '0001%' FROM t", Want: `0001-02-03{"n": 9007199254740993},1`},
		{Query: "SELECT CAST(TIMESTAMP('2025-06-02 23:59:59.5') AS SIGNED)", Want: "20250603000000"},
		{Query: "SELECT CAST('25' AS YEAR), CAST(d AS YEAR) FROM t", Want: "2025,NULL"},
	}...)
}

func TestGroupConcatSortsTimesAsTimes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, took TIME)",
		"INSERT INTO t VALUES (1, '100:00:00'), (2, '20:00:00'), (3, '-01:00:00'), (4, '-02:00:00')",
	}, asked("SELECT GROUP_CONCAT(id ORDER BY took), GROUP_CONCAT(took ORDER BY 1 DESC) FROM t",
		"4,3,2,1,100:00:00,20:00:00,-01:00:00,-02:00:00"))
}
