package layout

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
)

// CheckExpressions fails if a default, a generated column or a check cannot be evaluated on the table's rows.
func (c *Coder) CheckExpressions(ctx *sql.Context) error {
	hasExpression := func(column Column) bool { return column.Default != "" }
	if len(c.layout.Message.Checks) == 0 && !slices.ContainsFunc(c.layout.Columns, hasExpression) {
		return nil
	}
	_, err := c.resolved(ctx)
	return err
}
