package typing

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A float with places is spelt with just those: see FloatPlaces.

// withTexts makes texts of the children that have places, from one of them on. A count or a position stays a number.
// MySQL spells an average with all its digits.
func (p floatPlaces) withTexts(
	ctx *sql.Context, e sql.Expression, first int,
) (sql.Expression, transform.TreeIdentity, error) {
	call, isCall := e.(sql.FunctionExpression)
	return p.withTextsAt(ctx, e, func(i int) bool { return i >= first && !(isCall && functions.TakesNumberAt(call.FunctionName(), i)) })
}

// withSeconds is for a function whose time has as many digits as its argument has places.
func (p floatPlaces) withSeconds(ctx *sql.Context, call sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	places, known := p.ofFloat(ctx, call.Children()[0])
	if !known {
		return call, transform.SameTree, nil
	}
	exact := types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(places)) //nolint:gosec // at most 30
	call, err := call.WithChildren(ctx, scalar.CastTo(p.rounded(ctx, call.Children()[0], places), exact))
	return call, transform.NewTree, err
}

func (p floatPlaces) withTextsAt(
	ctx *sql.Context, e sql.Expression, isText func(child int) bool,
) (sql.Expression, transform.TreeIdentity, error) {
	children, same := slices.Clone(e.Children()), transform.SameTree
	for i := range children {
		if places, known := p.ofFloat(ctx, children[i]); known && functions.AverageIn(children[i]) == nil && isText(i) {
			text := p.spelt(ctx, children[i], places)
			if !plantree.IsOfType[*aggregation.GroupConcat](e) && !hook.IsDefining(ctx) {
				text = cmp.Or(p.speltByBranches(ctx, children[i]), text)
			}
			children[i], same = text, transform.NewTree
		} else if p.hasSomePlaces(ctx, children[i]) && isText(i) && !plantree.IsOfType[*aggregation.GroupConcat](e) && !hook.IsDefining(ctx) {
			children[i], same = p.speltByBranches(ctx, children[i]), transform.NewTree
		}
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	e, err := e.WithChildren(ctx, children...)
	return e, same, err
}

func (p floatPlaces) spelt(ctx *sql.Context, number sql.Expression, places int) sql.Expression {
	text := p.rounded(ctx, number, places)
	text.typ = types.LongText
	return text
}

// speltByBranches gives each result of an IF or a CASE its own places. It is nil for any other expression.
func (p floatPlaces) speltByBranches(ctx *sql.Context, e sql.Expression) sql.Expression {
	return withResults(ctx, e, func(result sql.Expression) sql.Expression {
		if text := p.speltByBranches(ctx, result); text != nil {
			return text
		} else if places, known := p.of(ctx, result); known {
			return p.spelt(ctx, result, places)
		}
		return scalar.CastTo(result, types.LongText)
	})
}

// hasSomePlaces picks an IF or a CASE between floats without places, and numbers that are spelt otherwise by themselves.
func (p floatPlaces) hasSomePlaces(ctx *sql.Context, e sql.Expression) (found bool) {
	if !plantree.IsOfType[*function.If](e) && !plantree.IsOfType[*expression.Case](e) || !e.Resolved() || !types.IsFloat(e.Type(ctx)) {
		return false
	}
	withResults(ctx, e, func(result sql.Expression) sql.Expression {
		_, known := p.ofFloat(ctx, result)
		found = found || known || types.IsDecimal(result.Type(ctx)) || types.IsFloat(result.Type(ctx)) && result.Type(ctx) != e.Type(ctx) ||
			p.hasSomePlaces(ctx, result)
		return result
	})
	_, known := p.ofFloat(ctx, e)
	return found && !known
}
