package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnUpsertReadsAColumnOfItsQueryAsThatWould(t *testing.T) {
	upserted := func(results, value, want string) compattest.Case {
		return afterWrite("INSERT INTO t SELECT id, "+results+" FROM s ON DUPLICATE KEY UPDATE v = "+value, "SELECT v FROM t", want)
	}
	compattest.Run(t, []string{
		"CREATE TABLE s (id INT PRIMARY KEY, n INT, price FLOAT(6,2))", "INSERT INTO s VALUES (1, 3, 19.99)",
		"CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 100)",
	},
		upserted("price", "price = 19.99", "1"),
		upserted("price AS other", "s.price = 19.99", "1"),
		upserted("n AS n", "n + (SELECT n + 1)", "7"),
	)
}
