package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTopRow(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (s TEXT)", "INSERT INTO t VALUES ('2'), ('{'), ('1'), ('0')"},
		compattest.Case{Query: "SELECT s FROM t ORDER BY JSON_DEPTH(s) LIMIT 1", Want: "error"},
		compattest.Case{Query: "SELECT s FROM t ORDER BY s LIMIT 1", Want: "0"},
		compattest.Case{
			Setup: []string{"SELECT SQL_CALC_FOUND_ROWS s FROM t ORDER BY s LIMIT 1"},
			Query: "SELECT FOUND_ROWS()", Want: "4",
		},
	)
}
