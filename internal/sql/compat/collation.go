package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine sorts, groups and often compares by an expression's type, and gives most computed texts a type with the
// default collation or that of a literal. Here they get the one that MySQL's rules of coercibility give.
func init() {
	register(Correction{Name: "collation", Order: orderOfCollations, Expression: mendCollation})
}

// Coercibility is MySQL's: of two texts, the one with the lower number decides the collation.
const (
	ofClause = 0
	ofColumn = 2
	ofNull   = 6
)

// mendCollation corrects one expression of a plan that is about to run, after its children. It leaves alone one that it
// has returned.
func mendCollation(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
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

// mendText is the part of mendCollation that hides no column from the planner.
func mendText(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case sql.WindowAdaptableExpression, sql.NonDeterministicExpression, *formulaCall:
	case *expression.Case:
		return inherit(ctx, e, resultsOfCase(e)...)
	case sql.FunctionExpression:
		switch args := e.Children(); e.FunctionName() {
		case "coalesce", "ifnull":
			if !slices.ContainsFunc(args, func(arg sql.Expression) bool { return !isMoment(arg.Type(ctx)) }) &&
				!isMoment(e.Type(ctx)) { // since a correction has changed the type of one
				mended, err := e.WithChildren(ctx, ofOneType(ctx, args...)...)
				return mended, transform.NewTree, err
			}
			return inherit(ctx, e, args...)
		case "if":
			return inherit(ctx, e, args[1:]...)
		default:
			if slices.ContainsFunc(args, func(arg sql.Expression) bool { return isText(ctx, arg) }) {
				return inherit(ctx, e, e)
			}
		}
	}
	return e, transform.SameTree, nil
}

func isText(ctx *sql.Context, e sql.Expression) bool { return types.IsTextOnly(e.Type(ctx)) }

// inherit gives e the collation of its sources, if a column or a COLLATE clause decides that.
func inherit(
	ctx *sql.Context, e sql.Expression, sources ...sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	if !isText(ctx, e) {
		return e, transform.SameTree, nil
	}
	collation, coercibility := resolve(ctx, sources...)
	typ := e.Type(ctx).(sql.StringType)
	if coercibility > ofColumn || collation == sql.Collation_binary {
		return e, transform.SameTree, nil
	}
	if reported, strength := sql.GetCoercibility(ctx, e); collation == typ.Collation() && collation == reported &&
		strength == coercibility {
		return e, transform.SameTree, nil
	}
	return collated{e, withCollation(typ, collation), coercibility}, transform.NewTree, nil
}

// resolve picks the collation that the texts among some expressions are compared under.
func resolve(ctx *sql.Context, exprs ...sql.Expression) (collation sql.CollationID, coercibility byte) {
	collation, coercibility = sql.Collation_binary, ofNull
	for _, e := range exprs {
		if isText(ctx, e) {
			next, strength := coercibilityOfOperand(ctx, e)
			collation, coercibility = stronger(collation, coercibility, next, strength)
		}
	}
	return collation, coercibility
}

// stronger picks one of two collations by their coercibility. At a tie the engine compares utf8mb3 with utf8mb4 as
// bytes, where MySQL takes the latter, which has all characters of the former.
func stronger(a sql.CollationID, ofA byte, b sql.CollationID, ofB byte) (sql.CollationID, byte) {
	if ofA == ofB && a != sql.Collation_Unspecified && b != sql.Collation_Unspecified {
		switch [2]sql.CharacterSetID{a.CharacterSet(), b.CharacterSet()} {
		case [2]sql.CharacterSetID{sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3}:
			return a, ofA
		case [2]sql.CharacterSetID{sql.CharacterSet_utf8mb3, sql.CharacterSet_utf8mb4}:
			return b, ofB
		}
	}
	return sql.ResolveCoercibility(a, ofA, b, ofB)
}

// ComparesUnderOtherCollation reports whether a condition compares a text column in an order that its index lacks.
func ComparesUnderOtherCollation(condition sql.Expression) bool {
	var operands []sql.Expression
	switch e := condition.(type) {
	case *expression.Not:
		return ComparesUnderOtherCollation(e.Child)
	case *expression.Between, expression.Comparer:
		for _, operand := range e.Children() {
			operands = append(operands, columnsOfRow(operand)...)
		}
	}
	return slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		if !isOfType[*expression.GetField](operand) || !hasCollation(operand.Type(nil)) {
			return false
		}
		return slices.ContainsFunc(operands, func(other sql.Expression) bool {
			return hasPart(nil, other, isOfType[*expression.CollatedExpression]) &&
				(!hasCollation(other.Type(nil)) || textCollation(other.Type(nil)) != textCollation(operand.Type(nil)))
		})
	})
}

// underListedCollation lets a COLLATE on one item of an IN, or on one end of a BETWEEN, hold for the others too. It
// returns nil if there is nothing to change.
func underListedCollation(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !isOfType[*expression.InTuple](e) && !isOfType[*expression.Between](e) || !e.Resolved() {
		return nil
	}
	operands := slices.Clone(e.Children())
	own := operands[0].Type(ctx)
	collation, coercibility := resolve(ctx, slices.Concat(columnsOfRow(operands[1]), operands[2:])...)
	if coercibility != ofClause || !hasCollation(own) || textCollation(own) == collation {
		return nil
	}
	operands[0] = converted{operands[0], types.CreateLongText(collation)}
	collated, _ := e.WithChildren(ctx, operands...) // which fails only for another count of them
	return collated
}

// coercibilityOfOperand looks into a subquery, of which the engine does not know it.
func coercibilityOfOperand(ctx *sql.Context, e sql.Expression) (sql.CollationID, byte) {
	if query, ok := e.(*plan.Subquery); ok && !isOfNodeType[*plan.StrExpr](query.Query) {
		if all, err := coercibilitiesOfSubquery(ctx, query.Query); err == nil && len(all) == 1 && all[0] <= ofColumn {
			return textCollation(e.Type(ctx)), all[0]
		}
	}
	return coercibilityOf(ctx, e)
}

// coercibilityOf also takes an expression that the engine has rebuilt only to print it. The stand-ins for its
// subqueries panic at this question.
func coercibilityOf(ctx *sql.Context, e sql.Expression) (sql.CollationID, byte) {
	if transform.InspectExpr(ctx, e, func(_ *sql.Context, part sql.Expression) (standsIn bool) {
		if query, ok := part.(*plan.Subquery); ok {
			_, standsIn = query.Query.(*plan.StrExpr)
		}
		return standsIn
	}) {
		return e.Type(ctx).CollationCoercibility(ctx)
	}
	return sql.GetCoercibility(ctx, e)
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
	return textCollation(c.typ), c.coercibility
}

func (c collated) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}
