package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// Derivation runs package derive on every plan. The engine sorts, groups and compares by types, which it guesses for all
// that a statement computes.
func Derivation() hook.Correction {
	return hook.Correction{Name: "derivation", Plan: hook.OverPlan(Derive), PlansSimpleWrites: true}
}

// Derive gives a plan's texts their collations, and its computed columns their types.
func Derive(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return derive.Plan(ctx, root, unifier{})
}

type unifier struct{}

func (unifier) Query(ctx *sql.Context, side sql.Node) sql.Node { return withoutCasts(ctx, side) }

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
