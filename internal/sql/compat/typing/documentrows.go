package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// In a comparison of rows, the engine takes a NULL beside a document for the JSON value null. So such rows are compared
// value by value.
func DocumentRows() hook.Correction {
	return hook.Correction{Name: "documentrows", Expression: compareDocumentsAlone}
}

func compareDocumentsAlone(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
		*expression.GreaterThanOrEqual:
	default:
		return e, transform.SameTree, nil
	}
	comparison := e.(expression.Comparer)
	if !types.IsTuple(comparison.Left().Type(ctx)) {
		return e, transform.SameTree, nil
	}
	left, right := ColumnsOfRow(AsRow(ctx, comparison.Left())), ColumnsOfRow(AsRow(ctx, comparison.Right()))
	if len(left) < 2 || len(left) != len(right) || !functions.HasDocument(ctx, slices.Concat(left, right)) {
		return e, transform.SameTree, nil
	}
	var byValues sql.Expression
	for i := range slices.Backward(left) {
		decides, err := e.WithChildren(ctx, left[i], right[i])
		switch {
		case err != nil:
			return nil, transform.SameTree, err
		case byValues == nil:
			byValues = decides
		case plantree.IsOfType[*expression.Equals](e):
			byValues = expression.NewAnd(decides, byValues)
		default: // the first values that are not equal decide
			equal := expression.CaseBranch{Cond: expression.NewEquals(left[i], right[i]), Value: byValues}
			byValues = expression.NewCase(nil, []expression.CaseBranch{equal}, decides)
		}
	}
	return byValues, transform.NewTree, nil
}
