package functions

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The planner takes the COUNT of any literal, even NULL, for that of the table's rows.
func CountNull() hook.Correction {
	return hook.Correction{Name: "countnull", Functions: []sql.Function{sql.Function1{Name: "count", Fn: newCount}}}
}

func newCount(_ *sql.Context, e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && literal.Value() == nil {
		e = plantree.Tagged{Expression: e, Tag: "0"}
	}
	return aggregation.NewCount(e)
}
