package table

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// redefineAsBefore changes a definition as Dolt or an earlier release could, and leaves the stored rows alone.
func (s *session) redefineAsBefore(name string, change func(*layout.Definition)) {
	table, err := s.table(name).writable(s.ctx)
	require.NoError(s.t, err)
	definition, next := table.layout.Definition(), table.copy()
	change(definition)
	next.layout, err = definition.Build()
	require.NoError(s.t, err)
	require.NoError(s.t, s.redefine(s.ctx, name, next))
}

func withFormula(column, text string) func(*layout.Definition) {
	return func(d *layout.Definition) { d.Columns[d.ColumnByName(column)].Default = "(" + text + ")" }
}

// Rows, keys and checks were stored by these values, which are those of 49fb151c. A query has MySQL's.
func TestAFormulaKeepsTheValueThatEarlierReleasesGave(t *testing.T) {
	for _, c := range []struct{ typ, formula, want string }{
		{"DATE", "day + INTERVAL d DAY", "2024-01-04"},
		{"DATE", "TIMESTAMPADD(DAY, d, day)", "2024-01-04"},
		{"DATE", "MAKEDATE(2024, d)", "2024-01-03"},
		{"DATETIME", "LEAST(day, '2023-12-31 23:59:59')", "2023-12-31 23:59:59"},
		{"YEAR", "d + 2018.2", "2021"},
		{"DOUBLE", "COALESCE(NULL, f)", "0.1"},
		{"VARCHAR(20)", "CONCAT(IF(d, 3.3, price))", "3.30"},
		{"VARCHAR(20)", "CONCAT(IFNULL(f, f))", "0.1"},
		{"JSON", "JSON_OBJECT(price, 1)", `{"1.5": 1}`},
		{"VARCHAR(20)", "SEC_TO_TIME(price)", "00:00:01.500000"},
		{"JSON", "d", "2.5"},
	} {
		s := newFixture(t).open(chunk.Addr{})
		s.must("CREATE TABLE t (day DATE, d DOUBLE, f FLOAT, price FLOAT, v " + c.typ + " AS (NULL))")
		s.redefineAsBefore("t", func(d *layout.Definition) {
			d.Columns[d.ColumnByName("price")].SQLType = "float(8,2)"
			withFormula("v", c.formula)(d)
		})
		if strings.Contains(c.formula, "INTERVAL") {
			s.must("CREATE INDEX v ON t (v)")
		}
		s.must("INSERT INTO t (day, d, f, price) VALUES ('2024-01-01', 2.5, 0.1, 1.5)", "ALTER TABLE t ADD n INT FIRST")
		assert.Equal(t, c.want, s.ask("SELECT CONCAT(v) FROM t"), c.formula)
		assert.Equal(t, "1 affected", s.ask("DELETE FROM t WHERE d"), c.formula)
	}
}

func TestAnOlderFormulaStoresWhatAQueryComputesOrRefusesTheRow(t *testing.T) {
	for _, formula := range []string{"CASE kind WHEN 'strasse' THEN 'street' ELSE kind END", "day + INTERVAL d DAY"} {
		s := newFixture(t).open(chunk.Addr{})
		s.must("CREATE TABLE t (kind TEXT COLLATE utf8mb4_0900_ai_ci, day DATE, d DOUBLE, v TEXT AS (NULL) STORED)")
		s.redefineAsBefore("t", withFormula("v", formula))
		s.ask("INSERT INTO t (kind, day, d) VALUES ('straße', '2024-01-01', 2.5)")
		knownbug.Open(t, "older-formula-differs-from-query", "Not equal", func(t require.TestingT) {
			assert.Equal(t, s.ask("SELECT "+formula+" FROM t"), s.ask("SELECT v FROM t"))
		})
	}
}

func TestAnOlderTableThatSpellsAFloatLoadsFromItsOwnDefinition(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (f FLOAT, v VARCHAR(60) AS (NULL))")
	s.redefineAsBefore("t", withFormula("v", "CONCAT(IFNULL(f, 0), ' kg')"))
	definition := strings.TrimPrefix(s.ask("SHOW CREATE TABLE t"), "t,")
	s.must("DROP TABLE t")
	answer := s.ask(definition)
	knownbug.Open(t, "float-formula-no-longer-loads", "with other places", func(t require.TestingT) {
		assert.Equal(t, "0", s.ask("SELECT COUNT(*) FROM t"), answer)
	})
}

func TestAnIndexedFormulaWithAFloatIntervalTakesHalfADay(t *testing.T) {
	s := newFixture(t).open(chunk.Addr{})
	s.must("CREATE TABLE t (id INT PRIMARY KEY, day DATETIME, f FLOAT, v DATETIME AS (day + INTERVAL f DAY), KEY (v))")
	answer := s.ask("INSERT INTO t (id, day, f) VALUES (1, '2024-01-01', 0.5)")
	knownbug.Open(t, "float-formula-no-longer-loads", "cannot hold the key", func(t require.TestingT) {
		assert.Equal(t, "1 affected", answer)
	})
}
