package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSeededRandom(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, n INT)",
		"INSERT INTO t VALUES (1, 1), (2, 2), (3, NULL)",
	}, []compattest.Case{
		{Query: "SELECT ROUND(RAND(3), 4) FROM t", Want: "0.9058; 0.3731; 0.1481"},
		{Query: "SELECT ROUND(RAND(n), 4) FROM t", Want: "0.4054; 0.6556; 0.1552"},
		{Query: "SELECT RAND(100), RAND(100) = RAND(100)", Want: "0.17353134804734155,1"},
		{Query: "SELECT id FROM t ORDER BY RAND(3)", Want: "3; 2; 1"},
		{Query: "SELECT id FROM t ORDER BY RAND(3) LIMIT 1", Want: "3"},
	}...)
}
