package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestVariance(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n INT)",
		"INSERT INTO t VALUES (1, 1), (2, 2), (3, NULL)",
	}, []compattest.Case{
		{
			Query: "SELECT STD(n), VARIANCE(n), VAR_SAMP(n), STDDEV_SAMP(n) FROM t",
			Want:  "0.5,0.25,0.5,0.7071067811865476",
		},
		{Query: "SELECT STD(id), VAR_SAMP(id) FROM t WHERE id > 9", Want: "NULL,NULL"},
		{Query: "SELECT VAR_POP(n) OVER (ORDER BY id) FROM t", Want: "0; 0.25; 0.25"},
	}...)
}
