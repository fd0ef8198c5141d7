package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestGroupsAndAveragesAreMySQLs(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE o (id INT PRIMARY KEY, OrderDate DATE)", "INSERT INTO o VALUES (1, '2024-05-01')",
	},
		compattest.Case{
			Query: "SELECT YEAR(OrderDate), COUNT(*) FROM o GROUP BY YEAR(orderdate)", Want: "2024,1",
		},
		compattest.Case{
			Query: "SELECT DATE_FORMAT(OrderDate, '%Y') FROM o GROUP BY DATE_FORMAT(orderdate, '%y')", Want: "error: 1055",
		},
		compattest.Case{
			Query: "SELECT a.*, COUNT(*) FROM o a JOIN o b ON a.id = b.id GROUP BY id HAVING id > 0", Want: "1,2024-05-01,1",
		},
		compattest.Case{
			Setup: []string{"INSERT INTO o VALUES (2, NULL), (3, NULL)"},
			Query: "SELECT ROUND(AVG(id = 1) * 1e0, 8) FROM o", Want: "0.33333333",
		},
	)
}
