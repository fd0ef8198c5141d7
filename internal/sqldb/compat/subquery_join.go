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
	joined := filter.Child
	var rest []sql.Expression
	for _, condition := range conjuncts(ctx, filter.Expression) {
		if join := semiJoin(ctx, joined, condition); join != nil {
			joined = join
		} else {
			rest = append(rest, condition)
		}
	}
	return filteredBy(ctx, joined, rest)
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
		if statement, ok := root.(*plan.DeleteFrom); ok && !statement.HasExplicitTargets() && !hasNode(root, joinsTables) {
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

// semiJoin returns nil unless the condition is of the plainest kind.
func semiJoin(ctx *sql.Context, outer sql.Node, condition sql.Expression) sql.Node {
	kind := plan.JoinTypeSemi
	if not, ok := condition.(*expression.Not); ok {
		kind, condition = plan.JoinTypeAntiIncludeNulls, not.Child
	}
	query, test := subqueryOf(condition)
	if query == nil || test == nil {
		return nil
	}
	project, ok := withoutNeedlessNodes(query.Query, isOfType[*plan.ExistsSubquery](test)).(*plan.Project)
	if !ok || !isInnerJoinOfTables(ctx, project.Child) || isVolatile(ctx, project) ||
		hasExpression(ctx, project, isOfType[*plan.Subquery]) {
		return nil
	}
	tables, conditions := innerJoinParts(ctx, project.Child)
	if in, ok := test.(anyComparison); ok {
		if in.operator != "=" || len(project.Projections) != 1 {
			return nil
		}
		result := project.Projections[0]
		if alias, ok := result.(*expression.Alias); ok {
			result = alias.Child
		}
		// With a NULL on either side, NOT IN is not NOT EXISTS.
		if kind != plan.JoinTypeSemi && (in.sought.IsNullable(ctx) || result.IsNullable(ctx)) ||
			!isOfType[*expression.GetField](in.sought) {
			return nil
		}
		conditions = append(conditions, expression.NewEquals(in.sought, result))
	}
	own := columnsGivenBy(project.Child)
	local, ties := partition(conditions, func(e sql.Expression) bool { return columnsUsedBy(ctx, e).SubsetOf(own) })
	if len(tables) != 1 || len(ties) == 0 || slices.ContainsFunc(ties, func(e sql.Expression) bool { return !isPlainTie(ctx, e, own) }) {
		return nil
	}
	table := tables[0].(plan.TableIdNode)
	name := fmt.Sprintf("%s#%d", table.Name(), table.Id()) // the optimizer tells tables apart by their names
	rename := replacer(func(e sql.Expression) (sql.Expression, error) {
		if field, ok := e.(*expression.GetField); ok && own.Contains(field.Id()) {
			return field.WithTable(name), nil
		}
		return nil, nil
	})
	inner := plan.NewTableAlias(name, storedTableOf(table)).WithId(table.Id()).WithColumns(table.Columns())
	join, err := rename.inPlan(ctx, plan.NewJoin(ctx, outer, filteredBy(ctx, inner, local), kind, expression.JoinAnd(ties...)))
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
		return a.(sql.StringType).Collation() == b.(sql.StringType).Collation() && !IsLenient(a)
	}
	return types.IsInteger(a) && types.IsInteger(b) || a.Equals(b) && (types.IsTime(a) || types.IsBinaryType(a))
}

// maxListedValues bounds the rows of a subquery that are written into a plan as a list.
const maxListedValues = 2000

// withSubqueryValues runs the uncorrelated subqueries that a filter compares a column with, and puts their values in
// their place, so that the optimizer can search an index for them. One that fails is left to fail when it is needed.
func withSubqueryValues(ctx *sql.Context, filter *plan.Filter) sql.Node {
	conditions := conjuncts(ctx, filter.Expression)
	for i, condition := range conditions {
		switch e := condition.(type) {
		case anyCall:
			conditions[i] = e.asList(ctx)
		case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan,
			*expression.GreaterThanOrEqual:
			conditions[i] = withScalarValue(ctx, e)
		}
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child)
}

// mayBeWrittenOut reports whether a subquery's value compares with a column just as a literal of it does.
func mayBeWrittenOut(ctx *sql.Context, call subqueryCall, column sql.Expression) bool {
	if !call.isConstant() || columnsUsedBy(ctx, column).Empty() {
		return false
	}
	return areExactlyComparable(column.Type(ctx), call.isolated.typ) || column.Type(ctx).Equals(call.isolated.typ) &&
		IsLenient(call.isolated.typ)
}

func withScalarValue(ctx *sql.Context, comparison sql.Expression) sql.Expression {
	sides := slices.Clone(comparison.Children())
	for i, side := range sides {
		call, ok := side.(valueCall)
		if !ok || !mayBeWrittenOut(ctx, call.subqueryCall, sides[1-i]) {
			continue
		}
		value, err := call.Eval(ctx, nil)
		if value == nil || err != nil {
			break
		}
		if sides[i] = literalOf(ctx, value, call.Type(ctx)); sides[i] == nil {
			break
		}
		if written, err := comparison.WithChildren(ctx, sides...); err == nil {
			return written
		}
	}
	return comparison
}

// literalOf is nil for a value that cannot be read.
func literalOf(ctx *sql.Context, value any, typ sql.Type) sql.Expression {
	value, err := sql.UnwrapAny(ctx, value)
	if err != nil {
		return nil
	}
	return expression.NewLiteral(value, typ)
}

// asList is only for a condition that must be true, where a NULL in the list changes nothing.
func (c anyCall) asList(ctx *sql.Context) sql.Expression {
	if len(c.rightKeys) != 1 || !mayBeWrittenOut(ctx, c.subqueryCall, c.sought[0]) || c.keepRows(ctx) != nil ||
		len(c.kept.keyed) == 0 || len(c.kept.keyed) > maxListedValues {
		return c
	}
	list := make(expression.Tuple, len(c.kept.keyed))
	for i, row := range c.kept.keyed {
		if list[i] = literalOf(ctx, row[0], c.isolated.typ); list[i] == nil {
			return c
		}
	}
	return expression.NewInTuple(c.sought[0], list)
}
