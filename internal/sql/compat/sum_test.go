package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSumsOfIntegersAreExact(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (n BIGINT)", "INSERT INTO t VALUES (9007199254740992), (1)"},
		compattest.Case{Query: "SELECT SUM(n) FROM t", Want: "9007199254740993"},
		compattest.Case{Query: "SELECT SUM(n) FROM t WHERE n > ?", Args: []any{0}, Want: "9007199254740993"},
	)
}
