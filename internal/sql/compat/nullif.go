package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func init() {
	register(Correction{Name: "nullif", Functions: []sql.Function{sql.Function2{Name: "nullif", Fn: newNullIf}}})
}

// nullIf is the engine's, but does not round one argument to the scale of the other, and compares texts and years as =
// does.
type nullIf struct{ *function.NullIf }

func newNullIf(ctx *sql.Context, value, unwanted sql.Expression) sql.Expression {
	return nullIf{function.NewNullIf(ctx, value, unwanted).(*function.NullIf)}
}

func (n nullIf) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newNullIf(ctx, children[0], children[1]), nil
}

func (n nullIf) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, right, same := paddedPairs(ctx, n.LeftChild, n.RightChild)
	if same == transform.SameTree {
		left, right, same = fitPair(ctx)(left, right)
	}
	if same == transform.NewTree {
		return function.NewIf(ctx, expression.NewEquals(left, right), expression.NewLiteral(nil, types.Null),
			n.LeftChild).
			Eval(ctx, row)
	}
	return function.NewNullIf(ctx, withAllDigits(ctx, n.LeftChild), withAllDigits(ctx, n.RightChild)).Eval(ctx, row)
}
