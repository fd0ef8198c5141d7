package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestBitsAndObjectsAreAggregatedOverWindows(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 3), (2, 6), (4, NULL)"},
		asked("SELECT BIT_OR(id) OVER (ORDER BY id), BIT_OR(id) OVER (), BIT_AND(n) OVER (PARTITION BY id < 4), "+
			"BIT_XOR(n) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id", "1,7,2,3; 3,7,2,5; 7,7,18446744073709551615,6"),
		asked("SELECT JSON_OBJECTAGG(id, n) OVER (ORDER BY id), JSON_OBJECTAGG(id, n) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 PRECEDING) "+
			"FROM t WHERE id < 4 ORDER BY id", `{"1": 3},NULL; {"1": 3, "2": 6},{"1": 3}`))
}
