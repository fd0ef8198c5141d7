package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnAliasInAnotherCaseHidesNoOuterTable(t *testing.T) {
	cases := []compattest.Case{
		{Query: "SELECT O.id FROM t O WHERE O.id IN (SELECT o.id FROM u o)", Want: "3"},
		{Query: "SELECT O.id FROM (SELECT o.id FROM u o) O", Want: "3"},
		{Query: "SELECT id FROM t O WHERE id = (SELECT (SELECT MIN(O.id) FROM t O) FROM u o)", Want: "1"},
	}
	for _, query := range []string{
		"DELETE O FROM t O WHERE EXISTS (SELECT 1 FROM u o WHERE o.id = O.id)",
		"UPDATE t o SET id = id + 9 WHERE EXISTS (SELECT 1 FROM u O WHERE O.id = o.id)",
		"DELETE FROM t WHERE EXISTS (SELECT 1 FROM u T WHERE T.id = t.id)",
		"SELECT (SELECT COUNT(*) FROM u WHERE u.id = U.id) FROM t U",
		"SELECT (SELECT (SELECT O.id) FROM u o) FROM t O",
		"SELECT * FROM t O, LATERAL (SELECT O.id FROM u o) x",
		"SELECT * FROM t O JOIN t p ON EXISTS (SELECT 1 FROM u o WHERE o.id = O.id)",
		"INSERT INTO t VALUES (1) ON DUPLICATE KEY UPDATE id = (SELECT t.id + 9 FROM u T)",
	} {
		cases = append(cases, compattest.Case{Query: query, Want: "error: 1235", Refused: true})
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT PRIMARY KEY)",
		"INSERT INTO t VALUES (1), (2), (3)", "INSERT INTO u VALUES (3)",
	}, cases...)
}
