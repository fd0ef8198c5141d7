package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A table's definition spells some floats with other digits than a query: see hook.IsDefining. Each can be restated so that it
// has the digits of either, in both.

// floatUse is a way of reading a float on which the two disagree.
type floatUse int

const (
	agreedUse floatUse = iota
	// chosenAsText is that of ChosenFloats.
	chosenAsText
	// placedAsKey and placedAsSeconds have the places of a FLOAT(M,D) only in a query.
	placedAsKey
	placedAsSeconds
	// branchesAsText is an IF or a CASE, whose results keep their own places only in a query.
	branchesAsText
	// someBranchesAsText is the same where not all results have places.
	someBranchesAsText
)

// SpellFloatsAsInQuery takes the columns of the definition's table.
func SpellFloatsAsInQuery(ctx *sql.Context, columns sql.Schema, defined sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	p := placesRead(ctx, columns, defined)
	return p.restate(ctx, defined, func(number sql.Expression, use floatUse) (sql.Expression, error) {
		if use == chosenAsText {
			return writtenAsDouble(ctx, number)
		}
		text, err := textsOfBranches(ctx, number)
		if err == nil && use == someBranchesAsText { // of which one may be chosen
			text, _, err = SpellFloatsAsInQuery(ctx, columns, text)
		}
		if err != nil || use != placedAsSeconds {
			return text, err
		}
		places, _ := p.of(ctx, number)
		return functions.Cast(ctx, text, types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(places))) //nolint:gosec // at most 30
	})
}

// writtenAsDouble is asDouble with casts that can be stored.
func writtenAsDouble(ctx *sql.Context, number sql.Expression) (double sql.Expression, err error) {
	double = chosenFloats{}.asDouble(ctx, number, func(e sql.Expression, to sql.Type) (cast sql.Expression) {
		switch {
		case err != nil:
		case types.IsText(to):
			cast, err = functions.BuiltIn(ctx, "concat", e)
		default:
			cast, err = functions.Cast(ctx, e, to)
		}
		return cast
	})
	return double, err
}

// SpellFloatsAsStored is the reverse of SpellFloatsAsInQuery.
func SpellFloatsAsStored(ctx *sql.Context, columns sql.Schema, defined sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	return placesRead(ctx, columns, defined).restate(ctx, defined, func(number sql.Expression, use floatUse) (sql.Expression, error) {
		if use == branchesAsText {
			return functions.BuiltIn(ctx, "coalesce", number) // which has the most places of any branch
		}
		return functions.Cast(ctx, number, number.Type(ctx))
	})
}

func (p floatPlaces) restate(
	ctx *sql.Context, defined sql.Expression, spell func(sql.Expression, floatUse) (sql.Expression, error),
) (sql.Expression, transform.TreeIdentity, error) {
	return transform.Expr(ctx, defined, func(ctx *sql.Context, e sql.Expression) (_ sql.Expression, same transform.TreeIdentity, err error) {
		children, same := slices.Clone(e.Children()), transform.SameTree
		for i := range children {
			if use := p.useOf(ctx, e, i); use != agreedUse {
				if children[i], err = spell(children[i], use); err != nil {
					return nil, same, err
				}
				same = transform.NewTree
			}
		}
		if same == transform.SameTree {
			return e, same, nil
		} else if plantree.IsOfType[*scalar.Cast](e) && scalar.IsText(ctx, children[0]) { // which a choice no longer needs
			return children[0], same, nil
		}
		e, err = e.WithChildren(ctx, children...)
		return e, same, err
	})
}

func (p floatPlaces) useOf(ctx *sql.Context, e sql.Expression, child int) floatUse {
	number := e.Children()[child]
	if _, known := p.ofFloat(ctx, number); !known {
		if p.hasSomePlaces(ctx, number) && spellsChild(ctx, e, child) {
			return someBranchesAsText
		} else if (chosenFloats{}).areSpeltBy(ctx, e, child) {
			return chosenAsText
		}
		return agreedUse
	}
	if call, ok := e.(sql.FunctionExpression); ok {
		switch name := call.FunctionName(); {
		case name == "json_object" && child%2 == 0:
			return placedAsKey
		case name == "time", name == "sec_to_time":
			return placedAsSeconds
		}
	}
	if mended, _, err := p.mendExpression(ctx, e); err == nil && types.IsText(mended.Children()[child].Type(ctx)) &&
		p.hasUnlikeBranches(ctx, number) {
		return branchesAsText
	}
	return agreedUse
}

func (p floatPlaces) hasUnlikeBranches(ctx *sql.Context, e sql.Expression) bool {
	whole, _ := p.of(ctx, e)
	branches := p.speltByBranches(ctx, e)
	return branches != nil && plantree.HasPart(ctx, branches, func(part sql.Expression) bool {
		text, ok := part.(withPlaces)
		return ok && text.places != whole
	})
}

// textsOfBranches makes a text of each result of an IF or a CASE, or else of the whole number.
func textsOfBranches(ctx *sql.Context, number sql.Expression) (text sql.Expression, err error) {
	text = withResults(ctx, number, func(result sql.Expression) (text sql.Expression) {
		if err == nil {
			text, err = textsOfBranches(ctx, result)
		}
		return text
	})
	if text != nil || err != nil {
		return text, err
	}
	return functions.BuiltIn(ctx, "concat", number)
}

// withResults changes each result of an IF or a CASE that is not NULL. It is nil for any other expression.
func withResults(ctx *sql.Context, e sql.Expression, change func(sql.Expression) sql.Expression) sql.Expression {
	changed := func(result sql.Expression) sql.Expression {
		if cast, ok := result.(*scalar.Cast); ok {
			result = cast.Child
		}
		if result == nil || types.IsNull(ctx, result) {
			return result
		}
		return change(result)
	}
	switch e := e.(type) {
	case *function.If:
		return function.NewIf(ctx, e.Children()[0], changed(e.Children()[1]), changed(e.Children()[2]))
	case *expression.Case:
		branches := slices.Clone(e.Branches)
		for i := range branches {
			branches[i].Value = changed(branches[i].Value)
		}
		return expression.NewCase(e.Expr, branches, changed(e.Else))
	}
	return nil
}
