package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func init() {
	Register(Correction{Name: "greatest", Functions: []sql.Function{
		sql.FunctionN{Name: "greatest", Fn: newGreatest}, sql.FunctionN{Name: "least", Fn: newLeast},
	}})
}

// newGreatest is the engine's GREATEST, but chooses among texts by their collation.
func newGreatest(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	e, err := function.NewGreatest(ctx, args...)
	return extremeArgument{e, 1}, err
}

// newLeast is the like for LEAST.
func newLeast(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	e, err := function.NewLeast(ctx, args...)
	return extremeArgument{e, -1}, err
}

type extremeArgument struct {
	sql.Expression
	sign int
}

func (e extremeArgument) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, e.Expression)
}

func (e extremeArgument) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	e.Expression, err = e.Expression.WithChildren(ctx, children...)
	return e, err
}

func (e extremeArgument) Eval(ctx *sql.Context, row sql.Row) (best any, _ error) {
	args := e.Children()
	for _, arg := range args {
		if !isText(ctx, arg) {
			return e.Expression.Eval(ctx, row)
		}
	}
	collation, _ := resolve(ctx, args...)
	typ := types.CreateLongText(collation)
	for _, arg := range args {
		value, err := arg.Eval(ctx, row)
		if value == nil || err != nil {
			return nil, err
		}
		order, err := typ.Compare(ctx, value, best)
		if err != nil {
			return nil, err
		}
		if best == nil || order*e.sign > 0 {
			best = value
		}
	}
	return sql.UnwrapAny(ctx, best)
}
