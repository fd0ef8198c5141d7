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

func TestNullIfKeepsTheScaleOfAQuotient(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1), (2), (2)"},
		asked("SELECT NULLIF(AVG(n), 0), NULLIF(SUM(n) / 3, 0), NULLIF(1 / 3, 0) FROM t", "1.6667,1.6667,0.3333"))
}
