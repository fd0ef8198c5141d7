package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestComparisonsWithDates(t *testing.T) {
	for _, index := range []string{"", ", KEY (d)"} {
		compattest.Corrects(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, d DATE, s VARCHAR(20)" + index + ")",
			"INSERT INTO t VALUES (1, '2025-06-03', '2025-06-31'), (2, '2025-06-20', '25/6/20')",
		}, []compattest.Case{
			{Query: "SELECT id FROM t WHERE d BETWEEN '2025-06-01' AND '2025-06-31'", Want: ""},
			{Query: "SELECT id FROM t WHERE d <= '2025-06-31'", Want: "error: 1525"},
			{Query: "DELETE FROM t WHERE d = '2025-06-31'", Want: "error: 1525"},
			{Query: "SELECT id FROM t WHERE d IN ('2025-06-31', '2025-6-20')", Want: "2"},
			{Query: "SELECT id FROM t WHERE d = s", Want: "2"},
			{Query: "SELECT id FROM t WHERE d IN (SELECT s FROM t)", Want: "2"},
			{Query: "SELECT id FROM t WHERE d > ?", Args: []any{20250610}, Want: "2"},
			{Query: "SELECT id, CASE d WHEN '2025-06-31' THEN 1 ELSE 0 END FROM t ORDER BY id", Want: "1,0; 2,0"},
			{Query: "SELECT id FROM t WHERE (d, id) IN (('2025-06-31', 1), ('2025-6-20', 2))", Want: "2"},
			{
				Setup: []string{"SET @last = '2025-06-31'"},
				Query: "SELECT id FROM t WHERE d BETWEEN '2025-06-01' AND @last",
				Want:  "",
			},
			{Query: "SELECT (SELECT COUNT(*) FROM t WHERE d BETWEEN '2025-06-01' AND '2025-06-31')", Want: "0"},
			{
				Query: "SELECT id FROM t WHERE d > NOW() - INTERVAL 500 YEAR AND d < CURDATE() + INTERVAL 9 YEAR " +
					"ORDER BY id",
				Want: "1; 2",
			},
		}...)
	}
}

func TestTheLastMicrosecondMayEndASearch(t *testing.T) {
	const last = "'9999-12-31 23:59:59.999999'"
	for _, typ := range []string{"DATETIME", "DATETIME(3)", "DATETIME(6)", "TIMESTAMP"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT PRIMARY KEY, at " + typ + ", KEY (at))", "INSERT INTO t VALUES (1, '2024-01-01'), (2, '2020-01-01')",
		},
			asked("SELECT id FROM t WHERE at BETWEEN '2023-01-01' AND "+last, "1"),
			asked("SELECT id FROM t WHERE at IN ('2020-01-01', "+last+") OR at > "+last, "2"),
			afterWrite("DELETE FROM t WHERE at < "+last, "SELECT COUNT(*) FROM t", "0"),
		)
	}
}
