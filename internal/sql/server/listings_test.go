package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAListingReadsOnlyTheTablesThatItIsAskedFor(t *testing.T) {
	const columns = `(id INT PRIMARY KEY, up INT DEFAULT (id + 1), name VARCHAR(9) DEFAULT 'x', p POINT SRID 4326,
		UNIQUE (name), CHECK (up > 0), FOREIGN KEY (up) REFERENCES parent (id))`
	setup := []string{"CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE VIEW v AS SELECT id FROM parent",
		"CREATE TABLE Café " + columns, "CREATE TABLE Roads " + columns,
		"CREATE DATABASE other", "CREATE TABLE other.roads (k INT PRIMARY KEY)"}
	for i := range 300 {
		setup = append(setup, fmt.Sprintf("CREATE TABLE t%d (c%d INT PRIMARY KEY)", i, i))
	}
	m := newMeter(t, setup...)
	for _, listing := range []string{
		"columns", "columns_extensions", "key_column_usage", "referential_constraints", "st_geometry_columns",
		"statistics", "table_constraints", "table_constraints_extensions", "tables", "tables_extensions", "views",
	} {
		schema := "table_schema"
		if strings.HasPrefix(listing, "referential") || listing == "table_constraints_extensions" {
			schema = "constraint_schema"
		}
		plain := strings.NewReplacer("$S", schema, "$T", "table_name")
		hidden := strings.NewReplacer("$S", "CONCAT("+schema+")", "$T", "CONCAT(table_name)")
		for _, where := range []string{
			"$T = 'roads'", "$S = DATABASE() AND $T = 'ROADS '", "$T IN ('cafe', 'v', 'views')", "$S = 'OTHER'",
			"$S = 'db' AND $T = 'none'", "$S = 'none'", "($T = 'v' OR 't7' = $T) AND $S <> 'other'",
		} {
			query := "SELECT * FROM information_schema." + listing + " x WHERE " + where
			got, chunks := m.reads(plain.Replace(query))
			assert.Equal(t, m.ask(hidden.Replace(query)), got, query)
			assert.Less(t, chunks, int64(150), query)
		}
	}
	got, chunks := m.reads("SELECT column_default FROM information_schema.columns WHERE table_name = ? AND column_name = ?",
		"Roads", "name")
	assert.Equal(t, "x", got)
	assert.Less(t, chunks, int64(150))
	for query, want := range map[string]string{
		"a, $.tables b WHERE a.table_name = 't1' AND b.table_name LIKE 't2_'":                           "10",
		"a LEFT JOIN $.columns b ON b.table_name = 't2' WHERE a.table_name IN ('t1', 't3')":             "2",
		"a WHERE table_name = 't1' OR table_schema = 'other'":                                           "2",
		"a WHERE table_name = 't1' AND EXISTS (SELECT 1 FROM $.columns WHERE column_name = 'c2')":       "1",
		"a WHERE EXISTS (SELECT 1 FROM $.views b WHERE a.table_name = 't1') AND a.table_name LIKE 't_'": "1",
	} {
		query = strings.ReplaceAll("SELECT COUNT(*) FROM $.tables "+query, "$", "information_schema")
		assert.Equal(t, want, m.ask(query), query)
	}
}
