package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine measures the default of a new latin1 column in bytes of UTF-8, and not in characters.
func TextLength() hook.Correction {
	return hook.Correction{
		Name: "textlength", Plan: hook.OverPlan(measureDefaults),
	}
}

func measureDefaults(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) {
		transform.InspectExpressions(ctx, root, func(_ *sql.Context, e sql.Expression) bool {
			if wrapper, ok := e.(*expression.Wrapper); ok {
				e = wrapper.Unwrap()
			}
			if value, ok := e.(*sql.ColumnDefaultValue); ok && value != nil {
				value.OutType = coerce.CountingCharacters(value.OutType)
			}
			return true
		})
	}
	return root, transform.SameTree, nil
}
