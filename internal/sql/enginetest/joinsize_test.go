package enginetest

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestMaxJoinSize(t *testing.T) {
	const product = "SELECT SUM(a.n + b.n + c.n) FROM t a, t b, t c"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)",
		"SET max_join_size = 10",
	}, []compattest.Case{
		{Query: product, Want: "error: 1104"},
		{Query: "SELECT SUM(b.n) FROM t a JOIN t b ON a.n = b.id", Want: "5"},
		{Setup: []string{"SET sql_big_selects = 1"}, Query: product, Want: "375"},
		{Setup: []string{"SET max_join_size = DEFAULT"}, Query: product, Want: "375"},
		{Setup: []string{"SET sql_safe_updates = 1"}, Query: "DELETE FROM t WHERE id IS NOT NULL", Want: "error: 1175"},
		{Query: "INSERT INTO t VALUES (6, LOG(0))", Want: "error: 3020"},
	}...)
}
