package compat_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

const (
	formulaInputs = "CREATE TABLE t (day DATE, at DATETIME, s TEXT, d DOUBLE, f FLOAT, price FLOAT(8,2), v "
	formulaRow    = "INSERT INTO t (day, at, s, d, f, price) VALUES ('2024-01-01', '2024-01-01 10:00', '2023-12-31 23:59:59', 2.5, 0.1, 1.5)"
)

func TestANewFormulaComputesWhatAQueryDoes(t *testing.T) {
	server := compattest.Ours(t)
	var cases []compattest.Case
	for formula, want := range map[string]string{
		"DATE AS (day + INTERVAL d DAY)":                  "2024-01-03",
		"DATE DEFAULT (TIMESTAMPADD(DAY, d, day))":        "2024-01-03",
		"DATE AS (MAKEDATE(2024, d)) STORED":              "2024-01-02",
		"INT AS (day + INTERVAL d DAY = '2024-01-03')":    "1",
		"DATETIME AS (LEAST(day, '2023-12-31 23:59:59'))": "2023-12-31 00:00:00",
		"TEXT AS (LEAST(day, s))":                         "2023-12-31",
		"TEXT AS (GREATEST(at, day, '2025-12-31'))":       "2025-12-31 00:00:00",
		"YEAR AS (d + 2018.2)":                            "2020",
		"YEAR DEFAULT (LEFT(s, 4) + 0)":                   "2023",
		"TEXT AS (CONCAT(IF(d, 3.3, price)))":             "3.3",
		"TEXT AS (IF(d = 0, 'x', IF(d, 0, price)))":       "0",
		"TEXT AS (CONCAT(IFNULL(f, 0), ' kg'))":           "0.10000000149011612 kg",
		"JSON AS (JSON_OBJECT(price, 1))":                 `{"1.50": 1}`,
		"TEXT AS (SEC_TO_TIME(price))":                    "00:00:01.50",
		"INT AS (BINARY LEFT(s, 2) BETWEEN 2 AND 30)":     "1",
		"INT AS (UNHEX(CONCAT('C3A9', 31)) LIKE '_1')":    "0",
		"YEAR AS (FLOOR(d + 2018.2))":                     "2020",
		"DOUBLE AS (COALESCE(NULL, f))":                   "0.10000000149011612",
		"TEXT AS (CONCAT(IF(d, 3.30, price)))":            "3.30",
		"JSON AS (JSON_OBJECT('price', price))":           `{"price": 1.5}`,
	} {
		create := formulaInputs + formula + ")"
		cases = append(cases, compattest.Case{Setup: []string{create, formulaRow}, Query: "SELECT v FROM t", Want: want})

		c := server.Fresh(t)
		c.Must(t, create)
		dump := c.Ask("SHOW CREATE TABLE t")
		c.Must(t, "DROP TABLE t", strings.TrimPrefix(dump, "t,"))
		assert.Equal(t, dump, c.Ask("SHOW CREATE TABLE t"))
	}
	compattest.Run(t, nil, cases...)
}

func TestAnAddedFormulaHeedsThePlacesOfItsTablesFloats(t *testing.T) {
	compattest.Run(t, []string{
		formulaInputs + "INT)", formulaRow, "ALTER TABLE t ADD a TEXT AS (CONCAT(IFNULL(price, 0)))",
		"ALTER TABLE t ADD b TEXT AS (SEC_TO_TIME(price)) STORED", "ALTER TABLE t ADD CHECK (IFNULL(f, 0) NOT LIKE '0.1')",
	}, compattest.Case{Query: "SELECT a, b FROM t", Want: "1.50,00:00:01.50"})
}

func TestANewTypeThatNeedsAnotherSpellingOfAFormulaIsRefused(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (day DATE, n INT, v DATE AS (day + INTERVAL n DAY))"},
		compattest.Case{Query: "ALTER TABLE t MODIFY n DOUBLE", Want: "error: 1235", Refused: true})
}
