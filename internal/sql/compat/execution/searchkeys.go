package execution

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// When a join searches an index for each row, the engine converts the key to the column's type and drops the equality.
// So 2.5 would find 3, a time would find its day, and a text that is too long for the column would fail the statement.
func SearchKeys() hook.Correction {
	return hook.Correction{Name: "searchkeys", Iterator: skipUnfitSearch}
}

// skipUnfitSearch gives no rows for a key that no value of its column equals, and otherwise no iterator.
func skipUnfitSearch(ctx *sql.Context, _ sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	search, ok := node.(*plan.IndexedTableAccess)
	if !ok {
		return nil, nil
	}
	if fit, err := FitAll(ctx, DoubtfulKeys(ctx, search), row); fit || err != nil {
		return nil, err
	}
	return sql.RowsToRowIter(), nil
}

// DoubtfulKey is a key that the conversion to its column's type may change.
type DoubtfulKey struct {
	sql.Expression
	column sql.Type
}

// DoubtfulKeys finds those of a search.
func DoubtfulKeys(ctx *sql.Context, search *plan.IndexedTableAccess) (doubtful []DoubtfulKey) {
	for i, key := range search.Expressions() {
		given, column := key.Type(ctx), search.Index().ColumnExpressionTypes(ctx)[i].Type
		// The engine notices an integer that is out of range.
		if !given.Equals(column) && (!types.IsInteger(given) || !types.IsInteger(column)) {
			doubtful = append(doubtful, DoubtfulKey{key, column})
		}
	}
	return doubtful
}

// FitAll reports whether each key, for a row, is a value that its column can hold.
func FitAll(ctx *sql.Context, keys []DoubtfulKey, row sql.Row) (bool, error) {
	for _, key := range keys {
		if fits, err := key.fits(ctx, row); !fits || err != nil {
			return false, err
		}
	}
	return true, nil
}

// fits is true for NULL, which is the engine's to judge.
func (k DoubtfulKey) fits(ctx *sql.Context, row sql.Row) (bool, error) {
	value, err := k.Eval(ctx, row)
	if value == nil || err != nil {
		return true, err
	}
	converted, inRange, err := k.column.Convert(ctx, value)
	if err != nil && !sql.ErrTruncatedIncorrect.Is(err) || inRange != sql.InRange {
		return false, nil
	}
	sought, given := expression.NewLiteral(converted, k.column), expression.NewLiteral(value, k.Type(ctx))
	equal, err := expression.NewEquals(comparison.WithAllDigits(ctx, sought), comparison.WithAllDigits(ctx, given)).
		Eval(ctx, nil)
	return sql.IsTrue(equal), err
}
