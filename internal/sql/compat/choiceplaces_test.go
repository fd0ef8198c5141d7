package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnAggregateHasThePlacesOfAllBranches(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(8,2), n INT)",
		"INSERT INTO t VALUES (1, 1.5, 1), (2, 2.25, 0), (3, 4, 0)",
	},
		asked("SELECT SUM(CASE WHEN id > 5 THEN price ELSE 0 END), MAX(IF(id > 5, price, n)) FROM t", "0.00,1.00"),
		asked("SELECT AVG(IF(id > 5, price, n)), AVG(IF(id > 5, price, n)) * 3 FROM t", "0.333333,1.000000"),
		asked("SELECT SUM(IF(id > 5, price, 1) * 0.5), SUM(DISTINCT IF(id > 5, IF(n, price, 0.125), n)) FROM t", "1.500,1.000"),
		asked("SELECT AVG(IF(id > 1, price, 0)) OVER (ORDER BY id) FROM t ORDER BY id", "0.000000; 1.125000; 2.083333"),
		asked("SELECT IF(id > 1, price, 0) FROM t ORDER BY id", "0; 2.25; 4.00"))
}
