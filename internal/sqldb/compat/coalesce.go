package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func init() {
	Register(Correction{Name: "coalesce", Functions: []sql.Function{sql.FunctionN{Name: "coalesce", Fn: newCoalesce}}})
}

func newCoalesce(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	return function.NewCoalesce(ctx, widen(ctx, args)...)
}

// widen gives numbers of several types the one that holds them all, if that is DOUBLE or DECIMAL. It is for COALESCE,
// which the engine makes a text for a FLOAT and an integer, and for decimals rounds to the type of the last.
func widen(ctx *sql.Context, args []sql.Expression) []sql.Expression {
	if len(args) < 2 || slices.ContainsFunc(args, func(e sql.Expression) bool {
		return !e.Resolved() || !types.IsNumber(e.Type(ctx)) && !types.IsNullType(e.Type(ctx))
	}) {
		return args
	}
	typ := args[0].Type(ctx)
	for _, arg := range args[1:] {
		if wider := common(operandColumn{typ: typ}, operandColumn{typ: arg.Type(ctx)}); wider != nil {
			typ = wider
		} else if types.IsNullType(typ) {
			typ = arg.Type(ctx)
		}
	}
	if !types.IsDecimal(typ) && !types.IsFloat(typ) {
		return args
	}
	args = slices.Clone(args)
	for i, arg := range args {
		if !arg.Type(ctx).Equals(typ) {
			args[i] = &cast{expression.UnaryExpressionStub{Child: arg}, typ}
		}
	}
	return args
}
