package table

import (
	"strings"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// CheckFormulaOrder refuses an expression that reads its own column, or a later one that is computed too. Columns are
// computed in their order, so it would see NULL or an outdated value.
func CheckFormulaOrder(l *layout.Layout) error {
	const erFormulaOrder, erDefaultOrder = 3107, 3767
	for i, column := range l.Columns {
		if !column.Generated && !strings.HasPrefix(column.Default, "(") {
			continue
		}
		for _, name := range layout.ColumnsIn(column.Default) {
			read := l.ColumnByName(name)
			switch {
			case read < i:
			case column.Generated && l.Columns[read].Generated:
				return mysql.NewSQLError(erFormulaOrder, mysql.SSUnknownSQLState,
					"generated column %s can read only the generated columns before it, not %s", column.Name, name)
			case !column.Generated && (l.Columns[read].Generated || strings.HasPrefix(l.Columns[read].Default, "(")):
				return mysql.NewSQLError(erDefaultOrder, mysql.SSUnknownSQLState,
					"the default of %s can read only the computed columns before it, not %s", column.Name, name)
			}
		}
	}
	return nil
}

// CheckFormulaOrder is for an ALTER TABLE, whose clauses may pass through a wrong order on their way.
func (t *Table) CheckFormulaOrder() error { return CheckFormulaOrder(t.CurrentLayout()) }
