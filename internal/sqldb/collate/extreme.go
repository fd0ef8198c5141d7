package collate

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// NewGreatest is the engine's GREATEST, but chooses among texts by their collation.
func NewGreatest(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	e, err := function.NewGreatest(ctx, args...)
	return extreme{e, 1}, err
}

// NewLeast is the like for LEAST.
func NewLeast(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	e, err := function.NewLeast(ctx, args...)
	return extreme{e, -1}, err
}

type extreme struct {
	sql.Expression
	sign int
}

func (e extreme) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, e.Expression)
}

func (e extreme) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	e.Expression, err = e.Expression.WithChildren(ctx, children...)
	return e, err
}

func (e extreme) Eval(ctx *sql.Context, row sql.Row) (best any, _ error) {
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
