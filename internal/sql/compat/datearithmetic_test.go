package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDateArithmetic(t *testing.T) {
	compattest.Corrects(
		t,
		[]string{"CREATE TABLE t (d DATE)", "INSERT INTO t VALUES ('2024-01-31')"},
		[]compattest.Case{
			{
				Query: "SELECT d + INTERVAL 1 MONTH, d - INTERVAL '1 2' DAY_HOUR FROM t",
				Want:  "2024-02-29,2024-01-29 22:00:00",
			},
			{Query: "SELECT DATE_ADD(d, INTERVAL ? SECOND) > d FROM t", Args: []any{0.5}, Want: "1"},
			{Query: "SELECT '2025-06-31' + INTERVAL 1 DAY, '9999-12-31' + INTERVAL 1 DAY", Want: "NULL,NULL"},
			{
				Query: "SELECT DATEDIFF(d, '1024-01-31'), TIMESTAMPDIFF(HOUR, '1024-01-31', d) FROM t",
				Want:  "365243,8765832",
			},
			{
				Query: "SELECT ADDTIME('2025-06-02 23:00:00', '2:00'), MAKEDATE(2024, 60)",
				Want:  "2025-06-03 01:00:00,2024-02-29",
			},
			{
				Setup: []string{
					"ALTER TABLE t ADD due DATETIME AS (d + INTERVAL '1 2' DAY_HOUR) STORED",
					"ALTER TABLE t ADD age INT AS (TIMESTAMPDIFF(DAY, CAST('2024-01-01' AS DATE), d) + " +
						"EXTRACT(MONTH FROM d))",
					"UPDATE t SET d = '2024-02-01'",
				},
				Query: "SELECT due, age FROM t", Want: "2024-02-02 02:00:00,33",
			},
		}...)
}
