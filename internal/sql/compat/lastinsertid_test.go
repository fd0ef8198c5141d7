package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestLastInsertIDConverts(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (d DATE)", "INSERT INTO t VALUES ('2020-02-03')"},
		[]compattest.Case{
			{Query: "SELECT LAST_INSERT_ID(d) FROM t", Want: "20200203"},
			{Query: "SELECT LAST_INSERT_ID('12x'), LAST_INSERT_ID(1.6), LAST_INSERT_ID(NULL)", Want: "12,2,NULL"},
			{Query: "SELECT LAST_INSERT_ID(-1), LAST_INSERT_ID(0x10)", Want: "18446744073709551615,16"},
		}...)
}
