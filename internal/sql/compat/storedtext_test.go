package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAStoredExpressionKeepsItsMeaning(t *testing.T) {
	table := []string{"CREATE TABLE t (a INT, b INT, `order` INT)"}
	exactlyOne := []string{"ALTER TABLE t ADD CHECK ((a IS NULL) <> (b IS NULL))", "INSERT INTO t (a) VALUES (1)"}
	compattest.StillNeeded(t, table, compattest.Case{Setup: exactlyOne[:1], Query: exactlyOne[1]})
	compattest.Run(t, table,
		compattest.Case{Setup: exactlyOne, Query: "INSERT INTO t (b) VALUES (1)"},
		compattest.Case{Setup: exactlyOne, Query: "INSERT INTO t (a, b) VALUES (1, 1)", Want: "error: heck"},
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD c INT AS (0 = (a IS NULL)) STORED", "INSERT INTO t (a) VALUES (1)"},
			Query: "SELECT c FROM t", Want: "1",
		},
		compattest.Case{
			Setup: []string{"ALTER TABLE t ALTER b SET DEFAULT (0 = (a IS NULL))", "INSERT INTO t (a) VALUES (1)"},
			Query: "SELECT b FROM t", Want: "1",
		},
		compattest.Case{
			Setup: []string{"CREATE UNIQUE INDEX i ON t ((`order` + 1))", "INSERT INTO t (`order`) VALUES (1)"},
			Query: "INSERT INTO t (`order`) VALUES (1)", Want: "error 1062",
		},
		compattest.Case{Query: "ALTER TABLE t ADD CHECK (a LIKE '1!%' ESCAPE '!')", Want: "error 1235", Refused: true},
		compattest.Case{Query: "CREATE INDEX i ON t ((a LIKE '1!%' ESCAPE '!'))", Want: "error 1235", Refused: true},
	)
}
