package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAQuotientOfADecimalParameterIsNotRounded(t *testing.T) {
	bound := func(query, want string, args ...any) compattest.Case {
		return compattest.Case{Query: query, Args: args, Want: want}
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT, d DECIMAL(10,2), hours DOUBLE, lat DECIMAL(10,7))", "INSERT INTO t VALUES (3, 7, 0, 0)",
		"SET @whole = CAST(515074457 AS DECIMAL), @half = 0.5, @start = CAST(100 AS DECIMAL)",
	},
		afterWrites("SELECT lat, hours FROM t", "51.5074457,0.000138888",
			"PREPARE s FROM 'UPDATE t SET lat = ? / 10000000, hours = ? / 3600'", "EXECUTE s USING @whole, @half"),
		afterWrite("UPDATE t SET lat = @whole / 10000000, hours = (@half + 1) / 7", "SELECT lat, hours FROM t", "51.5074457,0.214285714"),
		afterWrite("PREPARE s FROM 'WITH RECURSIVE r AS (SELECT ? v, 1 n UNION ALL SELECT v * 1.05, n + 1 FROM r WHERE n < 3) "+
			"SELECT ROUND(v, 3) FROM r WHERE n = 3'", "EXECUTE s USING @start", "110.250"),
		bound("SELECT ROUND(? / 3600, 9)", "0.000138888", "0.5"),
		bound("SELECT ROUND(d * ? / 300, 9) FROM t", "0.116666666", 5),
		bound("SELECT ? / ?", "0.125", 1, 8),
		bound("SELECT ? / 3, id / ?, ROUND(?, 1) / 3 FROM t", "1.6667,4.2857,0.16667", 5, "0.7", "0.52"))
}

func TestAFloatBesideNullInCoalesceStaysAFloat(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (price FLOAT, d DOUBLE)", "INSERT INTO t VALUES (0.1, 0), (19.99, 0)"},
		asked("SELECT COUNT(*) FROM t WHERE price = COALESCE(NULL, price) AND price <= COALESCE(price, NULL)", "2"),
		compattest.Case{Query: "SELECT COUNT(*) FROM t WHERE price = COALESCE(?, price)", Args: []any{nil}, Want: "2"},
		afterWrite("UPDATE t SET d = COALESCE(NULL, price)", "SELECT MIN(d) FROM t", "0.10000000149011612"))
}

func TestATextIsReadOnceForAListOfDates(t *testing.T) {
	const query = "SELECT id FROM t WHERE day IN (DATE '2024-01-05', TIMESTAMP '2024-01-06 10:00:00', DATE '2024-01-07')"
	setup := []string{
		"CREATE TABLE t (id INT PRIMARY KEY, day VARCHAR(20))",
		"INSERT INTO t VALUES (1, '2024-1-5'), (2, '2024-01-06 10:00'), (3, '2024-01-07 01:00'), (4, 'x'), (5, NULL)",
	}
	compattest.Run(t, setup, asked(query, "1; 2"), asked(strings.Replace(query, "IN", "NOT IN", 1), "3; 4"))
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, setup...)
	assert.Equal(t, 1, strings.Count(c.Ask("EXPLAIN "+query), "as_date("))
}
