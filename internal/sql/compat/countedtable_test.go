package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The engine moves such a condition by following its column to an alias of that same column, for ever.
func TestAConditionOnTheCountOfATable(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE roads (id INT PRIMARY KEY)", "INSERT INTO roads VALUES (1), (2)",
		"CREATE VIEW totals AS SELECT COUNT(*) AS n FROM roads",
	}, []compattest.Case{
		{Query: "SELECT n FROM (SELECT COUNT(*) AS n FROM roads) q WHERE n > 1", Want: "2"},
		{Query: "WITH q AS (SELECT COUNT(id) n FROM roads r) SELECT n FROM q WHERE n > 2", Want: ""},
		{Query: "SELECT n FROM totals WHERE n = 2", Want: "2"},
		{Query: "SELECT id FROM roads JOIN totals ON n = id WHERE n > 1", Want: "2"},
		{Query: "SELECT id, n FROM roads LEFT JOIN totals ON n = id WHERE n IS NULL", Want: "1,NULL"},
		{Query: "SELECT * FROM (SELECT COUNT(*) FROM roads) q WHERE `COUNT(*)` > 1", Want: "2"},
		{Query: "SELECT COUNT(*) FROM roads HAVING COUNT(*) > 1", Want: "2"},
		{Query: "SELECT id FROM roads WHERE id IN (SELECT n FROM totals WHERE n > 0)", Want: "2"},
		{
			Setup: []string{"INSERT INTO roads SELECT n + 1 FROM totals WHERE n > 1"},
			Query: "SELECT MAX(id) FROM roads", Want: "3",
		},
	}...)
}
