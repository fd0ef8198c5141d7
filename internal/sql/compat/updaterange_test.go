package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnUpdateStoresNoOtherNumberThanItWasGiven(t *testing.T) {
	const tooLarge = "error: of range"
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n TINYINT, u INT UNSIGNED, f FLOAT)",
		"INSERT INTO t VALUES (1, 100, 0, 0)",
	},
		compattest.Case{Query: "UPDATE t SET n = 300", Want: tooLarge},
		compattest.Case{Query: "UPDATE t SET n = ? WHERE id = 1", Args: []any{-129}, Want: tooLarge},
		compattest.Case{Query: "UPDATE t SET n = n + 28 WHERE id = 1", Want: tooLarge},
		compattest.Case{Query: "UPDATE t SET n = '300'", Want: tooLarge},
		compattest.Case{Query: "UPDATE t SET u = -1", Want: tooLarge},
		compattest.Case{Query: "UPDATE t SET f = 1e300", Want: tooLarge},
		compattest.Case{Query: "UPDATE t JOIN t AS o ON t.id = o.id SET t.n = o.n * 2", Want: tooLarge},
		compattest.Case{Query: "INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE n = n + 100", Want: tooLarge},
		compattest.Case{Setup: []string{"UPDATE IGNORE t SET n = 300"}, Query: "SELECT n FROM t", Want: "127"},
	)
}
