package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/collate"
)

// When a join searches an index for each row, the engine converts the key to the column's type and drops the equality.
// So 2.5 would find 3, a time would find its day, and a text that is too long for the column would fail the statement.

// buildSearch gives no rows for a key that no value of its column equals, and otherwise no iterator.
func buildSearch(ctx *sql.Context, search *plan.IndexedTableAccess, row sql.Row) (sql.RowIter, error) {
	if fit, err := fitAll(ctx, doubtfulKeys(ctx, search), row); fit || err != nil {
		return nil, err
	}
	return sql.RowsToRowIter(), nil
}

// doubtfulKey is a key that the conversion to its column's type may change.
type doubtfulKey struct {
	sql.Expression
	column sql.Type
}

func doubtfulKeys(ctx *sql.Context, search *plan.IndexedTableAccess) (doubtful []doubtfulKey) {
	for i, key := range search.Expressions() {
		given, column := key.Type(ctx), search.Index().ColumnExpressionTypes(ctx)[i].Type
		// The engine notices an integer that is out of range.
		if !given.Equals(column) && (!types.IsInteger(given) || !types.IsInteger(column)) {
			doubtful = append(doubtful, doubtfulKey{key, column})
		}
	}
	return doubtful
}

func fitAll(ctx *sql.Context, keys []doubtfulKey, row sql.Row) (bool, error) {
	for _, key := range keys {
		if fits, err := key.fits(ctx, row); !fits || err != nil {
			return false, err
		}
	}
	return true, nil
}

// fits is true for NULL, which is the engine's to judge.
func (k doubtfulKey) fits(ctx *sql.Context, row sql.Row) (bool, error) {
	value, err := k.Eval(ctx, row)
	if value == nil || err != nil {
		return true, err
	}
	converted, inRange, err := k.column.Convert(ctx, value)
	if err != nil && !sql.ErrTruncatedIncorrect.Is(err) || inRange != sql.InRange {
		return false, nil
	}
	sought, given := expression.NewLiteral(converted, k.column), expression.NewLiteral(value, k.Type(ctx))
	equal, err := expression.NewEquals(collate.WithAllDigits(ctx, sought), collate.WithAllDigits(ctx, given)).Eval(ctx, nil)
	return sql.IsTrue(equal), err
}

// keepEqualities has an `=` tested again where a search of an index may find more than it allows. The engine takes it for
// `<=>` once it has passed one of those, so that NULL finds NULL; and it searches under the indexed column's collation.
func keepEqualities(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	nullSafe := false
	transform.Inspect(root, func(node sql.Node) bool {
		nullSafe = nullSafe || slices.ContainsFunc(conditionsOf(ctx, node), func(e sql.Expression) bool {
			_, ok := e.(*expression.NullSafeEquals)
			return ok
		})
		return !nullSafe
	})
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		conditions, same := conditionsOf(ctx, node), transform.SameTree
		for _, condition := range conditions {
			if equals, ok := condition.(*expression.Equals); ok && (nullSafe || mixesCollations(ctx, equals)) {
				conditions, same = append(conditions, expression.NewIsTrue(condition)), transform.NewTree
			}
		}
		if same == transform.SameTree {
			return node, same, nil
		}
		mended, err := node.(sql.Expressioner).WithExpressions(ctx, expression.JoinAnd(conditions...))
		return mended, same, err
	})
}

func mixesCollations(ctx *sql.Context, equals *expression.Equals) bool {
	_, leftIsColumn := equals.Left().(*expression.GetField)
	_, rightIsColumn := equals.Right().(*expression.GetField)
	return leftIsColumn && rightIsColumn && collate.IsLenient(equals.Left().Type(ctx)) != collate.IsLenient(equals.Right().Type(ctx))
}

// conditionsOf splits a WHERE or an ON.
func conditionsOf(ctx *sql.Context, node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Filter:
		return expression.SplitConjunction(ctx, n.Expression)
	case *plan.JoinNode:
		return expression.SplitConjunction(ctx, n.Filter)
	}
	return nil
}
