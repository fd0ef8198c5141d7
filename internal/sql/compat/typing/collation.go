package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine sorts, groups and often compares by an expression's type, and gives most computed texts a type with the
// default collation or that of a literal. Here they get the one that MySQL's rules of coercibility give.
func Collation() hook.Correction {
	return hook.Correction{Name: "collation", Expression: MendCollation}
}

// MendCollation corrects one expression of a plan that is about to run, after its children. It leaves alone one that it
// has returned.
func MendCollation(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.InTuple, *expression.HashInTuple:
	case *expression.NullSafeEquals:
		return mendComparison(ctx, e)
	case expression.Comparer:
		if types.IsTuple(e.Left().Type(ctx)) {
			return mendComparison(ctx, e)
		}
	}
	return mendText(ctx, e)
}

// mendText is the part of MendCollation that hides no column from the planner.
func mendText(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case sql.WindowAdaptableExpression, sql.NonDeterministicExpression, *functions.FormulaCall:
	case *expression.Case:
		return inherit(ctx, e, functions.ResultsOfCase(e)...)
	case sql.FunctionExpression:
		switch args := e.Children(); e.FunctionName() {
		case "coalesce", "ifnull":
			if !slices.ContainsFunc(args, func(arg sql.Expression) bool { return !scalar.IsMoment(arg.Type(ctx)) }) &&
				!scalar.IsMoment(e.Type(ctx)) { // since a correction has changed the type of one
				mended, err := e.WithChildren(ctx, functions.OfOneType(ctx, args...)...)
				return mended, transform.NewTree, err
			}
			return inherit(ctx, e, args...)
		case "if":
			return inherit(ctx, e, args[1:]...)
		default:
			if slices.ContainsFunc(args, func(arg sql.Expression) bool { return scalar.IsText(ctx, arg) }) {
				return inherit(ctx, e, e)
			}
		}
	}
	return e, transform.SameTree, nil
}

// inherit gives e the collation of its sources, if a column or a COLLATE clause decides that.
func inherit(
	ctx *sql.Context, e sql.Expression, sources ...sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	if !scalar.IsText(ctx, e) {
		return e, transform.SameTree, nil
	}
	collation, coercibility := Resolve(ctx, sources...)
	typ := e.Type(ctx).(sql.StringType)
	if coercibility > scalar.OfColumn || collation == sql.Collation_binary {
		return e, transform.SameTree, nil
	}
	if reported, strength := sql.GetCoercibility(ctx, e); collation == typ.Collation() && collation == reported &&
		strength == coercibility {
		return e, transform.SameTree, nil
	}
	return collated{e, withCollation(typ, collation), coercibility}, transform.NewTree, nil
}

// Resolve picks the collation that the texts among some expressions are compared under.
func Resolve(ctx *sql.Context, exprs ...sql.Expression) (collation sql.CollationID, coercibility byte) {
	collation, coercibility = sql.Collation_binary, scalar.OfNull
	for _, e := range exprs {
		if scalar.IsText(ctx, e) {
			next, strength := coercibilityOfOperand(ctx, e)
			collation, coercibility = scalar.Stronger(collation, coercibility, next, strength)
		}
	}
	return collation, coercibility
}

// ComparesUnderOtherCollation reports whether a condition compares a text column in an order that its index lacks.
func ComparesUnderOtherCollation(condition sql.Expression) bool {
	var operands []sql.Expression
	switch e := condition.(type) {
	case *expression.Not:
		return ComparesUnderOtherCollation(e.Child)
	case *expression.Between, expression.Comparer:
		for _, operand := range e.Children() {
			operands = append(operands, ColumnsOfRow(operand)...)
		}
	}
	return slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		if !plantree.IsOfType[*expression.GetField](operand) || !scalar.HasCollation(operand.Type(nil)) {
			return false
		}
		return slices.ContainsFunc(operands, func(other sql.Expression) bool {
			return plantree.HasPart(nil, other, plantree.IsOfType[*expression.CollatedExpression]) &&
				(!scalar.HasCollation(other.Type(nil)) || scalar.TextCollation(other.Type(nil)) != scalar.TextCollation(operand.Type(nil)))
		})
	})
}

// underListedCollation lets a COLLATE on one item of an IN, or on one end of a BETWEEN, hold for the others too. It
// returns nil if there is nothing to change.
func underListedCollation(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !plantree.IsOfType[*expression.InTuple](e) && !plantree.IsOfType[*expression.Between](e) || !e.Resolved() {
		return nil
	}
	operands := slices.Clone(e.Children())
	own := operands[0].Type(ctx)
	collation, coercibility := Resolve(ctx, slices.Concat(ColumnsOfRow(operands[1]), operands[2:])...)
	if coercibility != scalar.OfClause || !scalar.HasCollation(own) || scalar.TextCollation(own) == collation {
		return nil
	}
	operands[0] = Converted{operands[0], types.CreateLongText(collation)}
	collated, _ := e.WithChildren(ctx, operands...) // which fails only for another count of them
	return collated
}

// coercibilityOfOperand looks into a subquery, of which the engine does not know it.
func coercibilityOfOperand(ctx *sql.Context, e sql.Expression) (sql.CollationID, byte) {
	if query, ok := e.(*plan.Subquery); ok && !plantree.IsOfNodeType[*plan.StrExpr](query.Query) {
		if all, err := CoercibilitiesOfSubquery(
			ctx,
			query.Query,
		); err == nil && len(all) == 1 &&
			all[0] <= scalar.OfColumn {
			return scalar.TextCollation(e.Type(ctx)), all[0]
		}
	}
	return scalar.CoercibilityOf(ctx, e)
}

func withCollation(typ sql.StringType, collation sql.CollationID) sql.Type {
	if typ.CharacterSet() != collation.CharacterSet() { // the length may not be one that the other set allows
		return types.CreateLongText(collation)
	}
	return types.MustCreateString(typ.Type(), typ.Length(), collation)
}

// collated is a text under another collation. It prints as the text does, since the engine finds columns by that.
type collated struct {
	sql.Expression
	typ          sql.Type
	coercibility byte
}

func (c collated) Type(*sql.Context) sql.Type { return c.typ }

func (c collated) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return scalar.TextCollation(c.typ), c.coercibility
}

func (c collated) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}
