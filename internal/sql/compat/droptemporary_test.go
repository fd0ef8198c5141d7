package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The engine's own tables say whether they are temporary, so this does not show on them.
func TestDropTemporarySparesOtherTables(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)"},
		compattest.Case{Query: "DROP TEMPORARY TABLE t", Want: "error: 1051"},
		compattest.Case{
			Setup: []string{"DROP TEMPORARY TABLE IF EXISTS t"}, Query: "SELECT COUNT(*) FROM t", Want: "0",
		})
}
