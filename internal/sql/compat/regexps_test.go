package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestRegexps(t *testing.T) {
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: `SELECT REGEXP_REPLACE('a1 b2', '([a-z])([0-9])', '$2$1\\$')`, Want: "1a$ 2b$"},
		{Query: "SELECT REGEXP_REPLACE('aaa', 'a', 'b', 2, 1), REGEXP_REPLACE('aaa', 'a', 'b', 2)", Want: "aba,abb"},
		{Query: "SELECT REGEXP_INSTR('éab', 'b'), REGEXP_INSTR('éab', 'a', 2, 1, 1)", Want: "3,3"},
		{Query: `SELECT REGEXP_SUBSTR('Île de Ré', '\\w+', 1, 3), 'é' REGEXP '^[[:alpha:]]$'`, Want: "Ré,1"},
		{Query: "SELECT 'A' REGEXP 'a', 'A' COLLATE utf8mb4_general_ci RLIKE 'a', 'A' NOT REGEXP 'a'", Want: "0,1,1"},
		{
			Query: `SELECT REGEXP_LIKE('A', 'a', 'ci'), REGEXP_LIKE('A', 'a', 'ic'), 'a b' REGEXP '\\bb'`,
			Want:  "1,0,1",
		},
		{Query: "SELECT REGEXP_REPLACE('a', 'a', '$1')", Want: "error"},
		{Query: `SELECT 'éa' REGEXP '\\ba'`, Want: "error: 1235", Refused: true},
	}...)
}
