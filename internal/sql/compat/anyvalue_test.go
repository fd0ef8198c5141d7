package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAnyValueOfARowIsItsArgument(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 5), (2, 6)"},
		asked("SELECT id FROM t WHERE ANY_VALUE(n + 1) * 2 = 12", "1"),
		asked("SELECT ANY_VALUE(n), COUNT(*) FROM t WHERE ANY_VALUE(ANY_VALUE(n)) = 6", "6,1"),
		asked("SELECT a.id FROM t a JOIN t b ON ANY_VALUE(a.n) > b.n", "2"),
		asked("SELECT id FROM t WHERE n = (SELECT ANY_VALUE(n) + COUNT(*) FROM t WHERE id = 1)", "2"),
		afterWrite("DELETE FROM t WHERE ANY_VALUE(n) = 5", "SELECT id FROM t", "2"))
}
