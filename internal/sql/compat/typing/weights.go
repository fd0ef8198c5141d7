package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// WeighedRows makes <=> and the comparisons of rows heed their collation.
func WeighedRows() hook.Correction { return hook.Correction{Name: "weights", Expression: WeighRows} }

// WeighRows corrects one expression, after its children. It leaves alone one that it has returned.
func WeighRows(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.InTuple, *expression.HashInTuple:
	case *expression.NullSafeEquals:
		return mendComparison(ctx, e)
	case expression.Comparer:
		if types.IsTuple(e.Left().Type(ctx)) {
			return mendComparison(ctx, e)
		}
	}
	return e, transform.SameTree, nil
}

// mendComparison is for <=> and for rows, where the engine heeds a collation only if both sides have the same type.
func mendComparison(ctx *sql.Context, comparison expression.Comparer) (sql.Expression, transform.TreeIdentity, error) {
	left, right, same := byWeights(ctx, AsRow(ctx, comparison.Left()), AsRow(ctx, comparison.Right()))
	if same == transform.SameTree {
		return comparison, same, nil
	}
	mended, err := comparison.WithChildren(ctx, left, right)
	return mended, same, err
}

// AsRow lets each value of a row subquery have its own collation.
func AsRow(ctx *sql.Context, e sql.Expression) sql.Expression {
	if parts := scalar.PartsOfRow(ctx, e); len(parts) > 1 && !plantree.HasPart(ctx, e, plantree.IsVolatileExpression) {
		return expression.Tuple(parts)
	}
	return e
}

// byWeights replaces two texts by bytes that compare as the texts should, and does so for each pair of texts in two
// rows. The result is only for a plan that is about to run.
func byWeights(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return EachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if !scalar.IsText(ctx, left) || !scalar.IsText(ctx, right) ||
			!scalar.IsLenient(left.Type(ctx)) && !scalar.IsLenient(right.Type(ctx)) {
			return left, right, transform.SameTree
		}
		collation, _ := scalar.Resolve(ctx, left, right)
		return &Weights{left, collation}, &Weights{right, collation}, transform.NewTree
	})
}

type Weights struct {
	sql.Expression
	of sql.CollationID
}

func (w *Weights) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return sql.Collation_binary, scalar.OfColumn
}

func (w *Weights) Type(*sql.Context) sql.Type { return types.LongBlob }

func (w *Weights) Children() []sql.Expression { return []sql.Expression{w.Expression} }

func (w *Weights) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &Weights{children[0], w.of}, nil
}

func (w *Weights) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := w.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	text, err := types.ConvertToString(ctx, value, types.LongText, nil)
	return textorder.Of(w.of).AppendKey(make([]byte, 0, 5*len(text)+1), text), err
}
