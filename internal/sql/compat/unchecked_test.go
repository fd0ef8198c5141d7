package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestUncheckedFunctions(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "SELECT VALIDATE_PASSWORD_STRENGTH('long enough')", Want: "error: 1235", Refused: true},
		{
			Setup: []string{"CREATE TABLE t (s TEXT, n INT AS (GTID_SUBTRACT(s, s)))"},
			Query: "SELECT COUNT(*) FROM t",
			Want:  "0", Refused: true,
		},
	}...)
}
