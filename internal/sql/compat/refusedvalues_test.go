package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The engine's suite has cases like these, which are skipped because they demand its own errors.
func TestValuesThatHaveNoAnswerAreRefused(t *testing.T) {
	setup := []string{
		"CREATE TABLE t (s VARCHAR(9), d DATE, at DATETIME)",
		"INSERT INTO t VALUES ('a', '2020-01-02', '2020-01-02 03:04:05')",
	}
	compattest.Run(t, setup, []compattest.Case{
		{Query: "SELECT s FROM t WHERE s REGEXP '*a'", Want: "error"},
		{Query: "SELECT s FROM t WHERE d >= 'some day'", Want: "error: 1525"},
		{Query: "SELECT s FROM t WHERE at >= 'some day'", Want: "error: 1525"},
		{Query: "SELECT 18446744073709551615 DIV 0.1", Want: "error: 1690"},
		{Query: "SELECT -9223372036854775807 DIV 0.1", Want: "error: 1690"},
		{Query: "SELECT -9223372036854775808 DIV 0.1", Want: "error: 1690"},
		{Query: "SELECT COT(0)", Want: "error: 1690"},
		{Query: "SELECT ST_GEOMFROMTEXT('POINT(3 4)', 1235)", Want: "error: 3548"},
		{Query: "SELECT ST_GEOMFROMTEXT('POINT(3 4)', 4294967295)", Want: "error: 3548"},
		{Query: "SELECT ST_GEOMFROMTEXT('POINT(3 4)', 4294967296)", Want: "error: 1690"},
		{Query: "SELECT ST_GEOMFROMTEXT('POINT(3 4)', -1)", Want: "error: 1690"},
	}...)
}
