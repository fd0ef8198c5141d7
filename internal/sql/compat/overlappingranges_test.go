package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnOrWhoseRangesOverlapIsAnswered(t *testing.T) {
	const tangled = "(a IN (3, 5) OR b IN (3, 6) OR a = 0 OR (a IN (2, 3, 5, 6) AND b = 0))"
	for _, keys := range []string{"PRIMARY KEY (id), KEY (a, b)", "PRIMARY KEY (a, b)"} {
		compattest.Run(t, []string{
			"CREATE TABLE t (id INT, a INT, b INT, " + keys + ")", fill("t", "i, i DIV 8, i % 8", 64),
		},
			asked("SELECT COUNT(*) FROM t WHERE "+tangled, "36"),
			asked("SELECT COUNT(*) FROM t x WHERE "+tangled+" AND a < 100 AND id < 16", "10"),
			asked("SELECT COUNT(*) FROM t JOIN (SELECT 1 AS k) q ON k = 1 WHERE "+tangled, "36"),
			asked("SELECT (SELECT COUNT(*) FROM t WHERE "+tangled+" AND id >= k) FROM (SELECT 16 AS k) q", "26"),
			afterWrite("UPDATE t SET id = -1 - id WHERE "+tangled, "SELECT COUNT(*) FROM t WHERE id < 0", "36"),
			afterWrite("DELETE FROM t WHERE "+tangled, "SELECT COUNT(*) FROM t", "28"))
	}
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE t (a INT, b INT, KEY (a, b))")
	assert.Contains(t, conn.Ask("EXPLAIN PLAN SELECT * FROM t WHERE a < 100 AND "+tangled), "IndexedTableAccess")
}
