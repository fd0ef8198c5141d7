package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDatesAreTakenApart(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{
			Query: "SELECT DAY('2025-06-31'), LAST_DAY('2025-02-30'), MONTH(20250602), YEAR('25/6/2')",
			Want:  "NULL,NULL,6,2025",
		},
		{Query: "SELECT WEEK('2021-01-02', 3), YEARWEEK('2021-01-02'), TO_DAYS('0001-01-01')", Want: "53,202052,366"},
		{Query: "SELECT DAY(0), EXTRACT(YEAR FROM FALSE), MONTH('0000-00-00')", Want: "0,0,NULL"},
		{Query: "SELECT HOUR('100:00:00'), EXTRACT(DAY_MINUTE FROM '2025-06-02 10:11:12')", Want: "100,21011"},
		{
			Setup: []string{
				"CREATE TABLE t (d DATE)", "INSERT INTO t VALUES ('2025-06-02')",
				"CREATE INDEX m ON t ((MONTH(d)))", "CREATE INDEX q ON t ((EXTRACT(QUARTER FROM d)))",
			},
			Query: "SELECT d FROM t WHERE DAY(d) = 2 AND EXTRACT(YEAR FROM d) = 2025", Want: "2025-06-02",
		},
	}...)
}
