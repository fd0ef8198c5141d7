package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// Rows, keys and checks were stored by these values, which are those of 49fb151c. A query has MySQL's.
func TestAFormulaKeepsTheValueThatEarlierReleasesGave(t *testing.T) {
	server := compattest.Ours(t)
	for formula, want := range map[string]string{
		"DATE AS (day + INTERVAL d DAY), KEY (v)":         "2024-01-04",
		"DATE AS (TIMESTAMPADD(DAY, d, day))":             "2024-01-04",
		"DATE AS (MAKEDATE(2024, d))":                     "2024-01-03",
		"DATETIME AS (LEAST(day, '2023-12-31 23:59:59'))": "2023-12-31 23:59:59",
		"YEAR AS (d + 2018.2)":                            "2021",
		"DOUBLE AS (COALESCE(NULL, f))":                   "0.1",
		"TEXT AS (CONCAT(IF(d, 3.3, price)))":             "3.30",
		"JSON AS (JSON_OBJECT(price, 1))":                 `{"1.5": 1}`,
		"TEXT AS (SEC_TO_TIME(price))":                    "00:00:01.500000",
		"JSON AS (d)":                                     "2.5",
	} {
		c := server.Fresh(t)
		c.Must(t, "CREATE TABLE t (day DATE, d DOUBLE, f FLOAT, price FLOAT(8,2), v "+formula+")")
		answer := c.Ask("INSERT INTO t (day, d, f, price) VALUES ('2024-01-01', 2.5, 0.1, 1.5)")
		assert.Equal(t, want, answer+c.Ask("SELECT v FROM t")+c.Ask("DELETE FROM t WHERE d"), formula)
	}
}

func TestANewFormulaComputesWhatAQueryDoes(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (day DATE, d DOUBLE, v DATE AS (day + INTERVAL d DAY) STORED)", "INSERT INTO t (day, d) VALUES ('2024-01-01', 2.5)",
	}, compattest.Case{Query: "SELECT v FROM t", Want: "2024-01-03", OpenBug: "new-formula-differs-from-query", Wrong: "2024-01-04"})
}
