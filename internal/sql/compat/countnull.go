package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
)

// The planner takes the COUNT of any literal, even NULL, for that of the table's rows.
func init() {
	register(Correction{Name: "countnull", Functions: []sql.Function{sql.Function1{Name: "count", Fn: newCount}}})
}

func newCount(_ *sql.Context, e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok && literal.Value() == nil {
		e = tagged{e, "0"}
	}
	return aggregation.NewCount(e)
}
