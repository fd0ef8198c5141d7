package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestHiddenTables(t *testing.T) {
	refused := func(query string) compattest.Case {
		return compattest.Case{Query: query, Want: "error: hides a table", Refused: true}
	}
	compattest.Corrects(t, []string{"CREATE TABLE t (v INT)", "INSERT INTO t VALUES (1)"},
		refused("WITH t AS (SELECT 2 v) SELECT v FROM db.t"),
		refused("WITH t AS (SELECT 2 v), u AS (SELECT v FROM db.T) SELECT v FROM u"),
		refused("WITH t AS (SELECT 2 v) SELECT v FROM t UNION SELECT (SELECT v FROM db.t)"),
		compattest.Case{Query: "WITH t AS (SELECT v + 1 v FROM db.t) SELECT v FROM t", Want: "2"},
		compattest.Case{Query: "WITH u AS (SELECT v FROM db.t), t AS (SELECT v + 1 v FROM u) SELECT v FROM t", Want: "2"},
	)
}
