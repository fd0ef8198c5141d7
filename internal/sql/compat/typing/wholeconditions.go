package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine cannot take a document or a TIME for the condition of WHERE, ON or HAVING, and takes the text 12E for false.
// The conditions of operators and functions are in OperandKinds, and for texts in NumberPairs.
func WholeConditions() hook.Correction {
	return hook.Correction{Name: "wholeconditions", Plan: hook.OverPlan(testWholeConditions), PlansSimpleWrites: true}
}

func lacksTruth(typ sql.Type) bool { return coerce.IsTimespan(typ) || types.IsJSON(typ) }

func testWholeConditions(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	needsTest := func(e sql.Expression) bool {
		if e == nil || !e.Resolved() {
			return false
		}
		typ := e.Type(ctx)
		return lacksTruth(typ) || types.IsText(typ)
	}
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			switch node.(type) {
			case *plan.Filter, *plan.Having, *plan.JoinNode:
			default:
				return node, transform.SameTree, nil
			}
			conditions := plantree.ExpressionsOf(node)
			if len(conditions) != 1 {
				return node, transform.SameTree, nil
			}
			// The optimizer evaluates a constant condition before OperandKinds and NumberPairs have seen it.
			condition, changed, err := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
				if !e.Resolved() {
					return nil, nil
				}
				cast, same, err := withTextsTested(ctx, e)
				if same == transform.SameTree && plantree.IsOfType[*function.If](e) {
					cast, same, err = castOperands(ctx, e)
				}
				if same == transform.SameTree {
					return nil, err
				}
				return cast, err
			}).In(ctx, conditions[0])
			if err != nil {
				return nil, transform.SameTree, err
			}
			parts := plantree.Conjuncts(ctx, condition) // of which the planner may make conditions of their own
			if !changed && !slices.ContainsFunc(parts, needsTest) {
				return node, transform.SameTree, nil
			}
			for i, part := range parts {
				if needsTest(part) {
					parts[i] = isNotZero(ctx, part)
				}
			}
			tested, err := node.(sql.Expressioner).WithExpressions(ctx, expression.JoinAnd(parts...))
			return tested, transform.NewTree, err
		})
}

// isNotZero takes any document but the number 0 for true, as MySQL does, even false.
func isNotZero(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsJSON(e.Type(ctx)) {
		return expression.NewIsTrue(scalar.CastTo(e, types.Float64))
	}
	return expression.NewNot(expression.NewEquals(e, expression.NewLiteral(int64(0), types.Int64)))
}

// withTextsTested reads a text that is a condition as a comparison with a number does.
func withTextsTested(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Not, *expression.And, *expression.Or, *expression.Xor, *expression.IsTrue:
		return castChildren(ctx, e, len(e.Children()), types.IsText, types.Float64)
	case *function.If:
		return castChildren(ctx, e, 1, types.IsText, types.Float64)
	case *expression.Case:
		return withNumbersForConditions(ctx, e, types.IsText)
	}
	return e, transform.SameTree, nil
}

// withNumbersForConditions is for the conditions of a CASE, in which a document is read as a number.
func withNumbersForConditions(
	ctx *sql.Context, c *expression.Case, isCast func(sql.Type) bool,
) (sql.Expression, transform.TreeIdentity, error) {
	needsCast := func(b expression.CaseBranch) bool { return b.Cond.Resolved() && isCast(b.Cond.Type(ctx)) }
	if c.Expr != nil || !slices.ContainsFunc(c.Branches, needsCast) {
		return c, transform.SameTree, nil
	}
	branches := slices.Clone(c.Branches)
	for i, branch := range branches {
		if needsCast(branch) {
			branches[i].Cond = scalar.CastTo(branch.Cond, types.Float64)
		}
	}
	return expression.NewCase(nil, branches, c.Else), transform.NewTree, nil
}
