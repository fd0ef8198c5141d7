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

// The engine cannot take a document or a TIME for the condition of WHERE, ON or HAVING. Those of operators and functions
// are in operandkinds.go.
func WholeConditions() hook.Correction {
	return hook.Correction{Name: "wholeconditions", Plan: hook.OverPlan(testWholeConditions), PlansSimpleWrites: true}
}

func lacksTruth(typ sql.Type) bool { return coerce.IsTimespan(typ) || types.IsJSON(typ) }

func testWholeConditions(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	needsTest := func(e sql.Expression) bool { return e != nil && e.Resolved() && lacksTruth(e.Type(ctx)) }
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
			// The optimizer evaluates a constant IF before OperandKinds has seen it.
			condition, changed, err := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
				if choice, ok := e.(*function.If); !ok || !needsTest(choice.Children()[0]) {
					return nil, nil
				}
				cast, _, err := castOperands(ctx, e)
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

// withNumbersForConditions is for the conditions of a CASE, in which a document is read as a number.
func withNumbersForConditions(ctx *sql.Context, c *expression.Case) (sql.Expression, transform.TreeIdentity, error) {
	needsCast := func(b expression.CaseBranch) bool { return b.Cond.Resolved() && lacksTruth(b.Cond.Type(ctx)) }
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
