package fit

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// IsSteady reports whether a default is the same for all rows of a statement. That of nil is NULL.
func IsSteady(value *sql.ColumnDefaultValue) bool {
	if value == nil {
		return true
	}
	function, isFunction := value.Expr.(sql.FunctionExpression)
	return isFunction && function.FunctionName() == "now" || !isFunction && value.IsLiteral()
}

// Steady gives the value that a running plan would for an expression which is the same for all rows.
func Steady(ctx *sql.Context, e sql.Expression) (any, error) {
	if value, isDefault := e.(*sql.ColumnDefaultValue); isDefault && value == nil {
		return nil, nil
	}
	e, err := compat.AsItRuns(ctx, e)
	if err != nil {
		return nil, err
	}
	return e.Eval(ctx, nil)
}
