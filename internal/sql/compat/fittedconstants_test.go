package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestFittedConstants(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, y YEAR, b BIT(8), KEY (y), KEY (b))",
		"INSERT INTO t VALUES (1, 2001, 49), (2, 0, 1), (3, 1970, 0), (4, 2000, 2)",
	}, []compattest.Case{
		{Query: "SELECT id FROM t WHERE y = 1 ORDER BY id", Want: "1"},
		{Query: "SELECT id FROM t WHERE y < 1.5 ORDER BY id", Want: "1; 2; 3; 4"},
		{Query: "SELECT id FROM t WHERE y = '0' ORDER BY id", Want: "4"},
		{Query: "SELECT id FROM t WHERE y = 0 ORDER BY id", Want: "2"},
		{Query: "SELECT id FROM t WHERE 70 = y ORDER BY id", Want: "3"},
		{Query: "SELECT id FROM t WHERE y BETWEEN 70 AND 1 ORDER BY id", Want: "1; 3; 4"},
		{Query: "SELECT id FROM t WHERE y < 3000 ORDER BY id", Want: "1; 2; 3; 4"},
		{Query: "SELECT id FROM t WHERE y IN ('1', '70') ORDER BY id", Want: "1; 3"},
		{Query: "SELECT id FROM t WHERE y IN (2001, 1970) ORDER BY id", Want: "1; 3"},
		{Query: "SELECT id FROM t WHERE (y, id) = (1, 1) ORDER BY id", Want: "1"},
		{Query: "SELECT id FROM t WHERE NULLIF(y, 1) IS NULL ORDER BY id", Want: "1"},
		{Query: "SELECT id FROM t WHERE b = x'31' ORDER BY id", Want: "1"},
		{Query: "SELECT id FROM t WHERE b > -1 ORDER BY id", Want: "1; 2; 3; 4"},
		{Setup: []string{"DELETE FROM t WHERE y = 1"}, Query: "SELECT COUNT(*) FROM t", Want: "3"},
	}...)
}
