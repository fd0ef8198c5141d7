package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// isOneRow reports whether a filter fixes a unique key of its only table.
func isOneRow(ctx *sql.Context, filter *plan.Filter) bool {
	index, keys := bestIndex(
		ctx,
		filter.Child,
		equalitiesOn(ctx, filter.Child, plantree.Conjuncts(ctx, filter.Expression)),
	)
	return index != nil && isWholeKey(index, keys)
}

func isInnerJoinOfTables(ctx *sql.Context, node sql.Node) bool {
	tables, _ := innerJoinParts(ctx, node)
	return !slices.ContainsFunc(tables, func(n sql.Node) bool {
		return storedTableOf(n) == nil || plan.IsDualTable(storedTableOf(n).Table)
	})
}

// plainSubquery is an EXISTS, or an IN said as one, whose subquery only joins and filters stored tables.
type plainSubquery struct {
	tables  []sql.Node
	columns sql.ColSet
	// local has the conditions on the subquery's own columns, and ties the others.
	local, ties []sql.Expression
}

// source joins the tables, without any condition.
func (p plainSubquery) source(ctx *sql.Context) sql.Node {
	source := p.tables[0]
	for _, table := range p.tables[1:] {
		source = plan.NewCrossJoin(ctx, source, table)
	}
	return source
}

func plainSubqueryOf(ctx *sql.Context, condition sql.Expression) (p plainSubquery, ok bool) {
	query, test := plantree.SubqueryOf(condition)
	if query == nil || test == nil {
		return p, false
	}
	project, ok := withoutNeedlessNodes(query.Query, plantree.IsOfType[*plan.ExistsSubquery](test)).(*plan.Project)
	if !ok || !isInnerJoinOfTables(ctx, project.Child) || plantree.IsVolatile(ctx, project) ||
		plantree.HasExpression(ctx, project, plantree.IsOfType[*plan.Subquery]) {
		return p, false
	}
	tables, conditions := innerJoinParts(ctx, project.Child)
	if in, ok := test.(plantree.AnyComparison); ok {
		if in.Operator != "=" || len(project.Projections) != 1 {
			return p, false
		}
		result := project.Projections[0]
		if alias, ok := result.(*expression.Alias); ok {
			result = alias.Child
		}
		if !plantree.IsOfType[*expression.GetField](in.Sought) {
			return p, false
		}
		conditions = append(conditions, expression.NewEquals(in.Sought, result))
	}
	p.tables, p.columns = tables, plantree.ColumnsGivenBy(project.Child)
	p.local, p.ties = partition(conditions, func(e sql.Expression) bool {
		return plantree.ColumnsUsedBy(ctx, e).SubsetOf(p.columns)
	})
	return p, len(p.ties) > 0
}

// withNarrowedIns has the correlated subquery of an IN give only the sought value, which an index or a hash table can
// then find. That turns unknown into false, which is all the same to a condition that must be true.
func withNarrowedIns(ctx *sql.Context, filter *plan.Filter) *plan.Filter {
	conditions, changed := plantree.Conjuncts(ctx, filter.Expression), false
	for i, condition := range conditions {
		query, test := plantree.SubqueryOf(condition)
		in, isIn := test.(plantree.AnyComparison)
		p, plain := plainSubqueryOf(ctx, condition)
		if !isIn || !plain || len(p.ties) < 2 ||
			!plantree.ColumnsGivenBy(filter.Child).Contains(plantree.ColumnID(in.Sought)) {
			continue
		}
		project := withoutNeedlessNodes(query.Query, false).(*plan.Project)
		if found := expression.NewEquals(
			plantree.WithoutAlias(project.Projections[0]),
			in.Sought,
		); isPlainTie(
			ctx,
			found,
			p.columns,
		) {
			in.Rows = query.WithQuery(
				plan.NewProject(ctx, project.Projections, plan.NewFilter(ctx, found, project.Child)),
			)
			conditions[i], changed = in, true
		}
	}
	if !changed {
		return filter
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child)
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
	if !ok || !plantree.IsOfType[*expression.GetField](equals.Left()) ||
		!plantree.IsOfType[*expression.GetField](equals.Right()) {
		return false
	}
	return inner.Contains(plantree.ColumnID(equals.Left())) != inner.Contains(plantree.ColumnID(equals.Right())) &&
		areExactlyComparable(equals.Left().Type(ctx), equals.Right().Type(ctx))
}

func areExactlyComparable(a, b sql.Type) bool {
	if types.IsTextOnly(a) && types.IsTextOnly(b) {
		return scalar.TextCollation(a) == scalar.TextCollation(b) && !scalar.IsLenient(a)
	}
	return types.IsInteger(a) && types.IsInteger(b) || a.Equals(b) && (types.IsTime(a) || types.IsBinaryType(a))
}
