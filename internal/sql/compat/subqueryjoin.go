package compat

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// semiJoins turns the plainest EXISTS, NOT EXISTS and IN of a filter into joins, so that the optimizer may begin at
// either side. The subquery must only filter stored tables, and be tied to the outer query by equal columns alone.
func semiJoins(ctx *sql.Context, filter *plan.Filter) sql.Node {
	if !isInnerJoinOfTables(ctx, filter.Child) || hasExpression(ctx, filter, isOfType[*parameter]) {
		return filter
	}
	joined, few := filter.Child, isOneRow(ctx, filter)
	var rest []sql.Expression
	for _, condition := range conjuncts(ctx, filter.Expression) {
		if few && isLookup(ctx, condition) { // for which the optimizer would read all of the inner table
			rest = append(rest, condition)
		} else if join := semiJoin(ctx, joined, condition); join != nil {
			joined = join
		} else {
			rest = append(rest, condition)
		}
	}
	return filteredBy(ctx, joined, rest)
}

// isOneRow reports whether a filter fixes a unique key of its only table.
func isOneRow(ctx *sql.Context, filter *plan.Filter) bool {
	index, keys := bestIndex(ctx, filter.Child, equalitiesOn(ctx, filter.Child, conjuncts(ctx, filter.Expression)))
	return index != nil && isWholeKey(index, keys)
}

// isLookup picks an EXISTS, which runs with the outer row's values.
func isLookup(ctx *sql.Context, condition sql.Expression) bool {
	p, ok := plainSubqueryOf(ctx, condition)
	return ok && p.exists
}

// allowingSemiJoins keeps the engine from asking which table of a join a DELETE of one table means.
func allowingSemiJoins(validate analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		joinsTables := func(node sql.Node) bool {
			join, ok := node.(*plan.JoinNode)
			return ok && !join.Op.IsPartial()
		}
		if statement, ok := root.(*plan.DeleteFrom); ok && !statement.HasExplicitTargets() &&
			!hasNode(root, joinsTables) {
			return root, transform.SameTree, nil
		}
		return validate(ctx, a, root, scope, selector, flags)
	}
}

// sparingAntiJoins keeps all columns where an anti join has several outer tables. The optimizer fails on one that is
// left without any.
func sparingAntiJoins(prune analyzer.RuleFunc) analyzer.RuleFunc {
	hasSeveral := func(node sql.Node) bool {
		join, ok := node.(*plan.JoinNode)
		return ok && join.Op.IsAnti() && storedTableOf(join.Left()) == nil
	}
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if flags.SubqueryIsSet() && hasNode(root, hasSeveral) {
			return root, transform.SameTree, nil
		}
		return prune(ctx, a, root, scope, selector, flags)
	}
}

func isInnerJoinOfTables(ctx *sql.Context, node sql.Node) bool {
	tables, _ := innerJoinParts(ctx, node)
	return !slices.ContainsFunc(tables, func(n sql.Node) bool {
		return storedTableOf(n) == nil || plan.IsDualTable(storedTableOf(n).Table)
	})
}

// plainSubquery is an EXISTS, or an IN said as one, whose subquery only joins and filters stored tables.
type plainSubquery struct {
	negated, exists bool
	tables          []sql.Node
	columns         sql.ColSet
	// local has the conditions on the subquery's own columns, and ties the others.
	local, ties []sql.Expression
}

func plainSubqueryOf(ctx *sql.Context, condition sql.Expression) (p plainSubquery, ok bool) {
	if not, ok := condition.(*expression.Not); ok {
		p.negated, condition = true, not.Child
	}
	query, test := subqueryOf(condition)
	if query == nil || test == nil {
		return p, false
	}
	p.exists = isOfType[*plan.ExistsSubquery](test)
	project, ok := withoutNeedlessNodes(query.Query, p.exists).(*plan.Project)
	if !ok || !isInnerJoinOfTables(ctx, project.Child) || isVolatile(ctx, project) ||
		hasExpression(ctx, project, isOfType[*plan.Subquery]) {
		return p, false
	}
	tables, conditions := innerJoinParts(ctx, project.Child)
	if in, ok := test.(anyComparison); ok {
		if in.operator != "=" || len(project.Projections) != 1 {
			return p, false
		}
		result := project.Projections[0]
		if alias, ok := result.(*expression.Alias); ok {
			result = alias.Child
		}
		// With a NULL on either side, NOT IN is not NOT EXISTS.
		if p.negated && (in.sought.IsNullable(ctx) || result.IsNullable(ctx)) ||
			!isOfType[*expression.GetField](in.sought) {
			return p, false
		}
		conditions = append(conditions, expression.NewEquals(in.sought, result))
	}
	p.tables, p.columns = tables, columnsGivenBy(project.Child)
	p.local, p.ties = partition(conditions, func(e sql.Expression) bool {
		return columnsUsedBy(ctx, e).SubsetOf(p.columns)
	})
	return p, len(p.ties) > 0
}

// semiJoin returns nil unless the condition is of the plainest kind.
func semiJoin(ctx *sql.Context, outer sql.Node, condition sql.Expression) sql.Node {
	p, ok := plainSubqueryOf(ctx, condition)
	if !ok || len(p.tables) != 1 ||
		slices.ContainsFunc(p.ties, func(e sql.Expression) bool { return !isPlainTie(ctx, e, p.columns) }) {
		return nil
	}
	kind := plan.JoinTypeSemi
	if p.negated {
		kind = plan.JoinTypeAntiIncludeNulls
	}
	table := p.tables[0].(plan.TableIdNode)
	name := fmt.Sprintf("%s#%d", table.Name(), table.Id()) // the optimizer tells tables apart by their names
	rename := replacer(func(e sql.Expression) (sql.Expression, error) {
		if field, ok := e.(*expression.GetField); ok && p.columns.Contains(field.Id()) {
			return field.WithTable(name), nil
		}
		return nil, nil
	})
	inner := plan.NewTableAlias(name, storedTableOf(table)).WithId(table.Id()).WithColumns(table.Columns())
	joined := plan.NewJoin(ctx, outer, filteredBy(ctx, inner, p.local), kind, expression.JoinAnd(p.ties...))
	join, err := rename.inPlan(ctx, joined)
	if err != nil {
		return nil
	}
	return join
}

// withoutNeedlessNodes leaves out the top of a subquery where that cannot change which values it has, or for EXISTS,
// whether it has a row.
func withoutNeedlessNodes(node sql.Node, exists bool) sql.Node {
	switch n := node.(type) {
	case *plan.Distinct:
		return withoutNeedlessNodes(n.Child, exists)
	case *plan.Limit:
		if count, ok := n.Limit.(*expression.Literal); ok && exists && count.Value() == int64(1) {
			return withoutNeedlessNodes(n.Child, exists)
		}
	}
	return node
}

// isPlainTie accepts an equality of an inner and an outer column, whose values are equal only if they are the same.
func isPlainTie(ctx *sql.Context, condition sql.Expression, inner sql.ColSet) bool {
	equals, ok := condition.(*expression.Equals)
	if !ok || !isOfType[*expression.GetField](equals.Left()) || !isOfType[*expression.GetField](equals.Right()) {
		return false
	}
	return inner.Contains(columnID(equals.Left())) != inner.Contains(columnID(equals.Right())) &&
		areExactlyComparable(equals.Left().Type(ctx), equals.Right().Type(ctx))
}

func areExactlyComparable(a, b sql.Type) bool {
	if types.IsTextOnly(a) && types.IsTextOnly(b) {
		return textCollation(a) == textCollation(b) && !IsLenient(a)
	}
	return types.IsInteger(a) && types.IsInteger(b) || a.Equals(b) && (types.IsTime(a) || types.IsBinaryType(a))
}
