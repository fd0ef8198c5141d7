package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSelectLimitSparesWrites(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)", "SET sql_select_limit = 1",
	}
	compattest.Corrects(t, setup,
		compattest.Case{
			Setup: []string{"INSERT INTO t SELECT id + 3 FROM t"}, Query: "SELECT COUNT(*) FROM t", Want: "6",
		},
		compattest.Case{
			Setup: []string{"CREATE TABLE u SELECT id + 3 n FROM t"}, Query: "SELECT COUNT(*) FROM u", Want: "3",
		})
}
