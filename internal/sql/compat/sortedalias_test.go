package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSortedAlias(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1), (2), (3)"},
		compattest.Case{Query: "SELECT ROUND(RAND(3), 2) r FROM t ORDER BY r", Want: "0.15; 0.37; 0.91"},
		compattest.Case{Query: "SELECT ROUND(RAND(3), 2) r FROM t ORDER BY r LIMIT 1, 1", Want: "0.37"},
	)
}
