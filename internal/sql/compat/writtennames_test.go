package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAResultIsNamedAsItWasWritten(t *testing.T) {
	named := func(name, query, want string) compattest.Case {
		return asked("SELECT `"+name+"` FROM ("+query+") q", want)
	}
	compattest.Run(t, []string{"CREATE TABLE t (größe INT, s VARCHAR(9))", "INSERT INTO t VALUES (4, 'a')"},
		named("SUM(größe)", "SELECT COUNT(*), SUM(größe) FROM t", "4"),
		named("größe+1", "SELECT DISTINCT größe+1, t.* FROM t", "5"),
		named("(SELECT MAX(größe) FROM t)", "SELECT 1, (SELECT MAX(größe) FROM t)", "4"),
		named("CAST(1 AS SIGNED INT)", "SELECT CAST(1 AS SIGNED INT)", "1"),
		named("DATE '2024-01-31'", "SELECT 5--3, DATE '2024-01-31'", "2024-01-31"),
		named("5--3", "SELECT 5--3, DATE '2024-01-31'", "8"),
		compattest.Case{
			Setup: []string{"CREATE VIEW v AS SELECT größe+1 FROM t"},
			Query: "SELECT `größe+1` FROM v", Want: "5", OpenBug: "restated-spellings-leak",
		})
}
