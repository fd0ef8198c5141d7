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
		afterWrites("SELECT c, d FROM t", "0.3333333333333333,0.00001", "INSERT INTO t (a, b) VALUES (1, 3)",
			"ALTER TABLE t ADD c DOUBLE AS (a * 1e0 / b) STORED, ADD d CHAR(9) DEFAULT (a / 1e5)"),
		failingWrite("INSERT INTO t (a) VALUES (15)", "3819", "ALTER TABLE t ADD CHECK (a NOT LIKE '1!5' ESCAPE '!')"),
		afterWrites("SELECT HEX(c), HEX(d) FROM t", "8950,C3A9", "INSERT INTO t (a) VALUES (1)",
			"ALTER TABLE t ADD c BLOB DEFAULT (_binary'\x89P'), ADD d TEXT AS (_latin1 0xe9)"),
		compattest.Case{
			Setup: []string{"ALTER TABLE t ADD c BLOB DEFAULT (_binary'\x89P')"}, Refused: true, // in its spelling
			Query: "SELECT column_default FROM information_schema.columns WHERE table_name = 't' AND column_name = 'c'",
			Want:  "_binary X'8950'",
		},
		refusedWrite("ALTER TABLE t ADD c TEXT AS (CHAR(200 USING latin1))"),
	)
}

func TestTheCheckOfAColumnKeepsItsEscape(t *testing.T) {
	const column = "v VARCHAR(9) CHECK (v LIKE 'a|_%' ESCAPE '|')"
	for _, setup := range [][]string{
		{"CREATE TABLE t (id INT PRIMARY KEY, " + column + ")"},
		{"CREATE TABLE t (id INT PRIMARY KEY)", "ALTER TABLE t ADD " + column},
		{"CREATE TABLE t (id INT PRIMARY KEY, v TEXT)", "ALTER TABLE t MODIFY " + column},
		{"CREATE TABLE t (id INT PRIMARY KEY, w TEXT)", "ALTER TABLE t CHANGE w " + column},
	} {
		compattest.Run(t, setup, afterWrite("INSERT IGNORE INTO t VALUES (1, 'a_b'), (2, 'axb')", "SELECT id FROM t", "1"))
	}
}
