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
	spell := func(result sql.Expression) sql.Expression {
		if cast, ok := result.(*scalar.Cast); ok {
			result = cast.Child
		}
		if result == nil || types.IsNull(ctx, result) {
			return result
		}
		places, _ := p.of(ctx, result)
		return cmp.Or(p.speltByBranches(ctx, result), p.spelt(ctx, result, places))
	}
	switch e := e.(type) {
	case *function.If:
		return function.NewIf(ctx, e.Children()[0], spell(e.Children()[1]), spell(e.Children()[2]))
	case *expression.Case:
		branches := slices.Clone(e.Branches)
		for i := range branches {
			branches[i].Value = spell(branches[i].Value)
		}
		return expression.NewCase(e.Expr, branches, spell(e.Else))
	}
	return nil
}

// SpellsPlacesOtherwise reports whether a query would give a float of a table other places, in a text, than its definition.
func SpellsPlacesOtherwise(ctx *sql.Context, columns sql.Schema, defined sql.Expression) bool {
	p := placesRead(ctx, columns, defined)
	hasPlaces := func(e sql.Expression) bool {
		_, known := p.ofFloat(ctx, e)
		return known
	}
	return plantree.HasPart(ctx, defined, func(e sql.Expression) bool {
		name := ""
		if call, ok := e.(sql.FunctionExpression); ok {
			name = call.FunctionName()
		}
		mended, _, err := p.mendExpression(ctx, e)
		for i, child := range e.Children() {
			if err != nil || !hasPlaces(child) {
				if spellsChosenFloat(ctx, e, i) {
					return true
				}
			} else if name == "json_object" && i%2 == 0 || name == "time" || name == "sec_to_time" ||
				types.IsText(mended.Children()[i].Type(ctx)) && p.hasUnlikeBranches(ctx, child) {
				return true
			}
		}
		return false
	})
}

func (p floatPlaces) hasUnlikeBranches(ctx *sql.Context, e sql.Expression) bool {
	whole, _ := p.of(ctx, e)
	branches := p.speltByBranches(ctx, e)
	return branches != nil && plantree.HasPart(ctx, branches, func(part sql.Expression) bool {
		text, ok := part.(withPlaces)
		return ok && text.places != whole
	})
}
