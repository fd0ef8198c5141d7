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
