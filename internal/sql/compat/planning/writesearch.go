package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
)

// The engine hurries an UPDATE or a DELETE of one table past the rules that turn BETWEEN, LIKE and NOT into ranges, and
// ORDER BY into the order of an index. It then reads the whole table where a SELECT would search it.
func WriteSearch() hook.Correction {
	return hook.Correction{
		Name: "writesearch",
		Plan: searchLikeSelect, PlansSimpleWrites: true,
	}
}

func searchLikeSelect(
	ctx *sql.Context, a *analyzer.Analyzer, write sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	allSame := transform.SameTree
	for _, rule := range skippedRules(ctx, a, write) {
		planned, same, err := rule(ctx, a, write, scope, selector, flags)
		if err != nil {
			return nil, same, err
		}
		write, allSame = planned, allSame && same
	}
	if found := findingColumnsByID(write); found != nil {
		return found, transform.NewTree, nil
	}
	return write, allSame, nil
}

// findingColumnsByID is nil unless a write of one table has a WITH, whose columns have taken the first ids. The engine
// takes an id for a place in the row of such a write, except inside a procedure.
func findingColumnsByID(write sql.Node) sql.Node {
	if tables := tablesOf(write); len(tables) != 1 || tables[0].Columns().Contains(1) {
		return nil
	}
	switch n := write.(type) {
	case *plan.Update:
		marked := *n
		marked.IsProcNested = true
		return &marked
	case *plan.DeleteFrom:
		marked := *n
		marked.IsProcNested = true
		return &marked
	}
	return nil
}

// skippedRules lists the rules that a statement needs and will not get.
func skippedRules(ctx *sql.Context, a *analyzer.Analyzer, statement sql.Node) []analyzer.RuleFunc {
	update, isUpdate := statement.(*plan.Update)
	deletion, isDelete := statement.(*plan.DeleteFrom)
	hurried := isUpdate && update.HasSingleRel && !update.IsJoin ||
		isDelete && deletion.RefsSingleRel && !deletion.HasExplicitTargets()
	if !hurried {
		return nil
	}
	var sorts, involved, lists, places bool
	transform.Inspect(statement, func(node sql.Node) bool {
		sorts = sorts || takesFirstInOrder(node)
		involved = involved || slices.ContainsFunc(plantree.ConditionsOf(ctx, node), isInvolved)
		lists = lists || listsForCompositeIndex(ctx, node)
		places = places || mentionsShapes(ctx, plantree.ConditionsOf(ctx, node))
		return true
	})
	if !sorts && !involved {
		return nil
	}
	// Simplifying evaluates constants, so their kinds must be mended first.
	rules := []analyzer.RuleFunc{
		hook.OverPlan(typing.PlanKinds),
		hook.RuleCalled(a, "simplifyFilters"),
		hook.RuleCalled(a, "pushNotFilters"),
	}
	if sorts || lists || places {
		rules = append(
			rules,
			hook.RuleCalled(
				a,
				"optimizeJoins",
			),
			hook.RuleCalled(a, "replaceIdxSort"),
			hook.RuleCalled(a, "insertTopNNodes"),
			hook.OverPlan(settleSearch),
		)
	}
	return rules
}

// takesFirstInOrder picks ORDER BY ... LIMIT. A write without a limit reads all its rows anyway.
func takesFirstInOrder(node sql.Node) bool {
	limit, limited := node.(*plan.Limit)
	return limited && plantree.HasNode(limit.Child, func(node sql.Node) bool {
		_, sorts := node.(*plan.Sort)
		return sorts
	})
}

// listsForCompositeIndex picks a filter of which the engine might make ranges that leave an index's first column open.
func listsForCompositeIndex(ctx *sql.Context, node sql.Node) bool {
	filter, ok := node.(*plan.Filter)
	if !ok || storedTableOf(filter.Child) == nil {
		return false
	}
	lists := plantree.HasPart(ctx, filter.Expression, func(e sql.Expression) bool {
		return plantree.IsOfType[*expression.Or](e) || plantree.IsOfType[*expression.InTuple](e)
	})
	return lists &&
		slices.ContainsFunc(searchableIndexes(ctx, storedTableOf(filter.Child)), func(index sql.Index) bool {
			return len(index.Expressions()) > 1
		})
}

// isInvolved is false for `column = literal`, the usual condition, which no rule would change.
func isInvolved(condition sql.Expression) bool {
	equals, ok := condition.(*expression.Equals)
	return !ok || !plantree.IsOfType[*expression.GetField](equals.Left()) ||
		!plantree.IsOfType[*expression.Literal](equals.Right())
}

// settleSearch moves a filter below the alias of a table whose index has been chosen. The engine would otherwise choose
// another, and forget the conditions and the order that the first one served.
func settleSearch(ctx *sql.Context, write sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, write, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if filter, ok := node.(*plan.Filter); ok {
			if alias, ok := filter.Child.(*plan.TableAlias); ok && storedTableOf(alias) == nil {
				settled, err := alias.WithChildren(ctx, plan.NewFilter(ctx, filter.Expression, alias.Child))
				return settled, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}
