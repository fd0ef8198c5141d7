package comparison

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// weighRows is for <=> and for rows, where the engine heeds a collation only if both sides have the same type.
func weighRows(ctx *sql.Context, c test) (sql.Expression, error) {
	if !c.isNullSafe() && !types.IsTuple(c.sought.Type(ctx)) {
		return nil, nil
	}
	return c.withPair(ctx, inRows(ctx, asRow(ctx, c.sought), asRow(ctx, c.other), byWeights))
}

// byWeights replaces two texts by bytes that compare as the texts should. The result is only for a plan that is about to run.
func byWeights(ctx *sql.Context, left, right sql.Expression) pair {
	if !scalar.IsText(ctx, left) || !scalar.IsText(ctx, right) ||
		!scalar.IsLenient(left.Type(ctx)) && !scalar.IsLenient(right.Type(ctx)) {
		return pair{}
	}
	collation, _ := scalar.Resolve(ctx, left, right)
	return pairOf(&Weights{left, collation}, &Weights{right, collation})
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
