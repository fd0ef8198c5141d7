package table_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// redefineAsBefore changes a definition as Dolt or an earlier release could, and leaves the stored rows alone.
func redefineAsBefore(s *tabletest.Session, name string, change func(*layout.Definition)) {
	table, err := s.MustTable(name).Writable(s.Ctx)
	require.NoError(s.T, err)
	definition, next := table.Layout.Definition(), table.Copy()
	change(definition)
	next.Layout, err = definition.Build()
	require.NoError(s.T, err)
	require.NoError(s.T, s.Redefine(s.Ctx, name, next))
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
		s := tabletest.New(t).Open(chunk.Addr{})
		s.Must("CREATE TABLE t (day DATE, d DOUBLE, f FLOAT, price FLOAT, v " + c.typ + " AS (NULL))")
		redefineAsBefore(s, "t", func(d *layout.Definition) {
			d.Columns[d.ColumnByName("price")].SQLType = "float(8,2)"
			withFormula("v", c.formula)(d)
		})
		if strings.Contains(c.formula, "INTERVAL") {
			s.Must("CREATE INDEX v ON t (v)")
		}
		s.Must("INSERT INTO t (day, d, f, price) VALUES ('2024-01-01', 2.5, 0.1, 1.5)", "ALTER TABLE t ADD n INT FIRST")
		assert.Equal(t, c.want, s.Ask("SELECT CONCAT(v) FROM t"), c.formula)
		assert.Equal(t, "1 affected", s.Ask("DELETE FROM t WHERE d"), c.formula)
	}
}

// withOlderFormula has a table t, whose column v has a formula in the spelling of an earlier release.
func withOlderFormula(t *testing.T, typ, formula string) *tabletest.Session {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must("CREATE TABLE t (kind TEXT COLLATE utf8mb4_0900_ai_ci, day DATE, d DOUBLE, f FLOAT, v " + typ + " AS (NULL) STORED)")
	redefineAsBefore(s, "t", withFormula("v", formula))
	return s
}

const olderRow = " (kind, day, d, f) VALUES ('straße', '2024-01-01', 2.5, 0.1)"

// shownFormula is that of v.
func shownFormula(s *tabletest.Session) string {
	_, rest, _ := strings.Cut(showCreate(s, "t"), "GENERATED ALWAYS AS ")
	formula, _, _ := strings.Cut(rest, " STORED")
	return formula
}

func TestAnOlderFormulaIsShownAsWhatItComputesAndItsCopiesAgree(t *testing.T) {
	for _, c := range []struct{ typ, formula, want string }{
		{"DATE", "day + INTERVAL d DAY", "2024-01-04"},
		{"TEXT", "CONCAT(IFNULL(f, 0), ' kg')", "0.1 kg"},
		{"YEAR", "d + 2018.2", "2021"},
	} {
		s := withOlderFormula(t, c.typ, c.formula)
		s.Must("INSERT INTO t" + olderRow)
		assert.Equal(t, c.want+","+c.want, s.Ask("SELECT CONCAT(v), CONCAT("+shownFormula(s)+") FROM t"))

		dump := showCreate(s, "t")
		s.Must("CREATE TABLE twin LIKE t", "DROP TABLE t", dump, "INSERT INTO t"+olderRow, "INSERT INTO twin"+olderRow)
		assert.Equal(t, c.want+","+c.want, s.Ask("SELECT CONCAT(t.v), CONCAT(twin.v) FROM t, twin"))
	}
}

func TestAnOlderFormulaGoesOnStoringWhatItsWriterComputed(t *testing.T) {
	for formula, want := range map[string]string{
		"CASE kind WHEN 'strasse' THEN 'street' ELSE kind END": "straße",
		"LEAST(day, '2023-12-31 23:59:59')":                    "2023-12-31 23:59:59",
	} {
		s := withOlderFormula(t, "TEXT", formula)
		s.Must("INSERT INTO t" + olderRow)
		assert.Equal(t, want, s.Ask("SELECT v FROM t"))
	}
}

func TestAnIndexedFormulaWithAFloatIntervalTakesHalfADay(t *testing.T) {
	s := tabletest.New(t).Open(chunk.Addr{})
	s.Must("CREATE TABLE t (id INT PRIMARY KEY, day DATE DEFAULT '2024-01-10', f FLOAT, v DATE AS (day + INTERVAL f DAY), KEY (v))",
		"INSERT INTO t (id, f) VALUES (1, 0.5), (2, 1.5), (3, 2.5), (4, -2.5), (5, 0.6)")
	assert.Equal(t, "10; 12; 12; 8; 11", s.Ask("SELECT DAY(v) FROM t ORDER BY id"))
	assert.Equal(t, "2 affected", s.Ask("DELETE FROM t WHERE v = '2024-01-12'"))
}
