package compat

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// IsLenient reports whether different texts may be equal under the type.
func IsLenient(typ sql.Type) bool { return weighsAlike(typ) || OrdersUnlikeKeys(typ) }

// weighsAlike reports whether different characters may be equal under the type.
func weighsAlike(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && types.IsTextOnly(typ) && !strings.HasSuffix(text.Collation().Name(), "_bin")
}

// mendComparison is for <=> and for rows, where the engine heeds a collation only if both sides have the same type.
func mendComparison(ctx *sql.Context, comparison expression.Comparer) (sql.Expression, transform.TreeIdentity, error) {
	left, right, same := byWeights(ctx, asRow(ctx, comparison.Left()), asRow(ctx, comparison.Right()))
	if same == transform.SameTree {
		return comparison, same, nil
	}
	mended, err := comparison.WithChildren(ctx, left, right)
	return mended, same, err
}

// asRow lets each value of a row subquery have its own collation.
func asRow(ctx *sql.Context, e sql.Expression) sql.Expression {
	if parts := partsOfRow(ctx, e); len(parts) > 1 && !hasPart(ctx, e, isVolatileExpression) {
		return expression.Tuple(parts)
	}
	return e
}

// byWeights replaces two texts by bytes that compare as the texts should, and does so for each pair of texts in two
// rows. The result is only for a plan that is about to run.
func byWeights(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return eachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if !isText(ctx, left) || !isText(ctx, right) || !IsLenient(left.Type(ctx)) && !IsLenient(right.Type(ctx)) {
			return left, right, transform.SameTree
		}
		collation, _ := resolve(ctx, left, right)
		return &weights{left, collation}, &weights{right, collation}, transform.NewTree
	})
}

type weights struct {
	sql.Expression
	of sql.CollationID
}

func (w *weights) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return sql.Collation_binary, ofColumn
}

func (w *weights) Type(*sql.Context) sql.Type { return types.LongBlob }
func (w *weights) Children() []sql.Expression { return []sql.Expression{w.Expression} }

func (w *weights) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &weights{children[0], w.of}, nil
}

func (w *weights) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := w.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	text, err := types.ConvertToString(ctx, value, types.LongText, nil)
	return textorder.Of(w.of).AppendKey(make([]byte, 0, 5*len(text)+1), text), err
}
