package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// Derivation runs package derive on every plan. The engine sorts, groups and compares by types, which it guesses for all
// that a statement computes.
func Derivation() hook.Correction {
	return hook.Correction{
		Name: "derivation", Syntax: keepIntroducedCollate, Plan: hook.OverPlan(Derive), PlansSimpleWrites: true,
		Functions: []sql.Function{sql.Function2{Name: plantree.CollateTag, Fn: newIntroducedCollate}},
	}
}

// keepIntroducedCollate is for _utf8mb4'text' COLLATE name.
func keepIntroducedCollate(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if introduced, ok := node.(*sqlparser.UnaryExpr); ok && strings.HasPrefix(introduced.Operator, "_") {
		if clause, collates := introduced.Expr.(*sqlparser.CollateExpr); collates {
			return syntax.Apply(plantree.CollateTag, introduced, sqlparser.NewStrVal([]byte(clause.Collation))), nil
		}
	}
	return node, nil
}

// newIntroducedCollate is told the collation again, since the planner takes the clause out of a statement that it has read.
func newIntroducedCollate(_ *sql.Context, e, name sql.Expression) sql.Expression {
	spelt, _ := literalText(name)
	if literal, ok := e.(*expression.Literal); ok {
		if collation, err := sql.ParseCollation("", spelt, false); err == nil && collation.Sorter() != nil {
			e = expression.NewLiteral(literal.Value(), types.CreateLongText(collation))
		}
	}
	return plantree.Tagged{Expression: e, Tag: plantree.CollateTag}
}

// Derive gives a plan's texts their collations, and its computed columns their types.
func Derive(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return derive.Plan(ctx, root, unifier{})
}

type unifier struct{}

func (unifier) Query(ctx *sql.Context, side sql.Node) sql.Node { return withoutCasts(ctx, side) }

func (unifier) IsUnified(ctx *sql.Context, node sql.Node) bool {
	op, ok := node.(*plan.SetOp)
	if !ok {
		return false
	}
	sides, castsWithin := sidesOf(ctx, op)
	var common []sql.Type
	for _, column := range sides[0].given.Schema(ctx) {
		common = append(common, column.Type)
	}
	return !castsWithin &&
		!slices.ContainsFunc(sides, func(s side) bool { return s.typedAmong() < len(sides) || !s.gives(ctx, common) })
}

func (unifier) Unify(ctx *sql.Context, node sql.Node, collations []sql.CollationID) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.SetOp:
		return mendSetOp(ctx, n, collations)
	case *plan.RecursiveCte:
		return mendRecursion(ctx, n, collations)
	case *plan.ValueDerivedTable:
		return mendValues(ctx, n, collations)
	}
	return node, transform.SameTree, nil
}

// GoesByLiterals reports whether the answer of a view's query may depend on the collation of its literals.
func GoesByLiterals(ctx *sql.Context, query sql.Node) bool {
	return derive.GoesByLiterals(ctx, query, unifier{})
}
