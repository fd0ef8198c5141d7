package functions

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL's documents remember that a value was a date, a time or unsigned. The engine's and Dolt's do not, so JSON_TYPE
// is refused for a document that the statement makes from such a value. That waits until it runs, so that a view which
// has one can still be shown.

func refuseLostTypes(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if call, ok := e.(sql.FunctionExpression); ok && call.FunctionName() == "json_type" &&
		losesType(ctx, e.Children()[0]) {
		return nil, transform.SameTree,
			hook.Unsupported("JSON_TYPE of a document made from a date, a time or an unsigned column")
	}
	return e, transform.SameTree, nil
}

func losesType(ctx *sql.Context, e sql.Expression) bool {
	typ := e.Type(ctx)
	if !types.IsJSON(typ) {
		return scalar.IsMoment(typ) || types.IsYear(typ) ||
			types.IsUnsigned(typ) && plantree.IsOfType[*expression.GetField](e)
	}
	for _, part := range e.Children() {
		if losesType(ctx, part) {
			return true
		}
	}
	return false
}
