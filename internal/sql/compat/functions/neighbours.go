package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine gives LAG and LEAD the type of their first argument, and clamps the default to it.
func Neighbours() hook.Correction {
	return hook.Correction{Name: "neighbours", Functions: []sql.Function{
		sql.FunctionN{Name: "lag", Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
			return window.NewLag(withFittingDefault(ctx, args)...)
		}},
		sql.FunctionN{Name: "lead", Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
			return window.NewLead(withFittingDefault(ctx, args)...)
		}},
	}}
}

func withFittingDefault(ctx *sql.Context, args []sql.Expression) []sql.Expression {
	if len(args) != 3 || !args[0].Resolved() || !args[2].Resolved() || types.IsGeometry(args[0].Type(ctx)) {
		return args
	}
	args = slices.Clone(args)
	both := OfOneType(ctx, args[0], args[2])
	args[0], args[2] = both[0], both[1]
	if types.IsNullType(args[0].Type(ctx)) {
		args[0] = scalar.CastTo(args[0], args[2].Type(ctx))
	}
	return args
}
