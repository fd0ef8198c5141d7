package compat_test

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var namedSubqueryTable = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(9), g INT)",
	"INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2)",
}

func TestAnAggregateTakesAFunctionOfASubquery(t *testing.T) {
	compattest.Run(t, namedSubqueryTable,
		compattest.Case{Query: "SELECT MAX(CONCAT(v, (SELECT 'x'))) FROM t", Want: "cx"},
		compattest.Case{Query: "SELECT MAX(CONCAT_WS('-', v, (SELECT 'x'))) m FROM t HAVING m > 'a'", Want: "c-x"},
		compattest.Case{
			Query: "SELECT g, MIN(CONCAT(v, (SELECT MAX(v) FROM t u WHERE u.id < t.id))) FROM t GROUP BY g ORDER BY g",
			Want:  "1,ba; 2,cb",
		},
		compattest.Case{
			Query: "SELECT GROUP_CONCAT(DISTINCT CONCAT(v, ':', (SELECT GROUP_CONCAT(u.v ORDER BY u.v SEPARATOR '+') " +
				"FROM t u WHERE u.g = t.g)) ORDER BY v SEPARATOR '/') FROM t GROUP BY g ORDER BY g",
			Want: "a:a+b/b:a+b; c:c",
		},
	)
}

// The planner names an aggregate by rebuilding it around a stand-in for each subquery, which answers few questions.
func TestNoFunctionOfASubqueryFailsOnlyInAnAggregate(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, namedSubqueryTable...)
	const s = "(SELECT v FROM t u WHERE u.id = 1)"
	calls := []string{
		s + " = v", s + " LIKE v", s + " + 1", "-" + s, "v IN (" + s + ", 'b')", "CAST(" + s + " AS CHAR)",
		"CASE WHEN id THEN " + s + " END", s + " COLLATE utf8mb4_bin", "TRIM(" + s + ")", s + " REGEXP v",
		"CONCAT(v, IF(id, " + s + ", v))", "CONVERT(" + s + " USING latin1)", "v BETWEEN " + s + " AND v",
	}
	for _, f := range function.BuiltIns {
		if name := f.FunctionName(); !strings.Contains(name, "lock") && name != "sleep" {
			calls = append(calls, name+"("+s+")", name+"("+s+", "+s+")", name+"("+s+", "+s+", "+s+")")
		}
	}
	for _, call := range calls {
		if !strings.HasPrefix(c.Ask("SELECT "+call+" FROM t"), "error") {
			assert.NotContains(t, c.Ask("SELECT MAX("+call+") FROM t"), "StrExpr", call)
		}
	}
}
