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
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Where a function makes a text of a FLOAT that COALESCE or its like has chosen, MySQL spells all the digits of its DOUBLE.
func ChosenFloats() hook.Correction {
	return hook.Correction{Name: "chosenfloats", Expression: widenChosenFloats}
}

func widenChosenFloats(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case sql.FunctionExpression, *expression.Like, *scalar.Cast:
	default:
		return e, transform.SameTree, nil
	}
	var widened []sql.Expression
	for i, child := range e.Children() {
		if spellsChosenFloat(ctx, e, i) && !hook.IsDefining(ctx) {
			if widened == nil {
				widened = slices.Clone(e.Children())
			}
			widened[i] = scalar.CastTo(child, types.Float64)
		}
	}
	if widened == nil {
		return e, transform.SameTree, nil
	}
	e, err := e.WithChildren(ctx, widened...)
	return e, transform.NewTree, err
}

func spellsChosenFloat(ctx *sql.Context, e sql.Expression, child int) bool {
	if number := e.Children()[child]; !isChoice(number) || !e.Resolved() || number.Type(ctx) != types.Float32 {
		return false
	}
	switch e := e.(type) {
	case sql.WindowAdaptableExpression:
	case sql.FunctionExpression:
		return readsTexts(ctx, e) && !functions.TakesNumberAt(e.FunctionName(), child)
	case *scalar.Cast:
		return types.IsText(e.Typ)
	}
	return plantree.IsOfType[*expression.Like](e)
}

// isChoice looks through what a correction has put around the call.
func isChoice(e sql.Expression) bool {
	if call, ok := e.(sql.FunctionExpression); ok {
		return slices.Contains(choosingFunctions, call.FunctionName())
	}
	return len(e.Children()) == 1 && isChoice(e.Children()[0])
}
