package table

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The engine wraps a table that has a virtual column, or an index on an expression, and then does not see its checks.

func hidesChecks(l *layout.Layout) bool { return l.HasVirtual && len(l.Message.Checks) > 0 }

// keepCheckedColumn refuses to rename a column that a check reads. The engine sees to a drop, for which changed is nil,
// unless the check is hidden.
func keepCheckedColumn(l *layout.Layout, name string, changed *sql.Column) error {
	if changed == nil && !hidesChecks(l) || changed != nil && strings.EqualFold(changed.Name, name) {
		return nil
	}
	for _, check := range l.Message.Checks {
		if layout.Mentions(check.Expression, name) {
			const erDependentByCheck = 3959
			return mysql.NewSQLError(erDependentByCheck, mysql.SSUnknownSQLState,
				"check %s uses column %s; drop the check first", check.Name, name)
		}
	}
	return nil
}

// HiddenChecks implements plantree.Table.
func (t *Table) HiddenChecks(ctx *sql.Context) (checks sql.CheckConstraints) {
	if l := t.CurrentLayout(); hidesChecks(l) {
		for _, check := range l.Message.Checks {
			condition := expression.NewUnresolvedColumn(t.asShown(ctx, l, storedExpression{text: check.Expression}))
			checks = append(checks, &sql.CheckConstraint{Name: check.Name, Expr: condition, Enforced: check.Enforced})
		}
	}
	return checks
}
