package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// An aggregate belongs to the innermost query that one of its columns comes from. The planner goes by spelling
// instead: it gives a subquery the outer query's aggregate if the two print alike, and otherwise one of its own.
// So each aggregate in a subquery is spelled apart while the plan is made, and those of outer columns are then lifted.
func SubqueryAggregate() hook.Correction {
	return hook.Correction{Name: "subqueryaggregate", Statement: spellAggregatesApart}
}

var errOuterAggregate = hook.Unsupported("an aggregate in a subquery has only columns of an outer query, " +
	"which must then be grouped, and have the subquery in its select list, HAVING or ORDER BY")

// spellAggregatesApart tags an aggregate in a subquery with its depth, if the statement has another of its name.
func spellAggregatesApart(statement sqlparser.Statement) (sqlparser.Statement, error) {
	var subqueries []*sqlparser.Subquery
	syntax.EachSyntaxNode(statement, func(query *sqlparser.Subquery) { subqueries = append(subqueries, query) })
	if len(subqueries) == 0 {
		return statement, nil
	}
	namesakes, depths := make(map[string]int), make(map[*sqlparser.FuncExpr]int)
	syntax.EachSyntaxNode(statement, func(call *sqlparser.FuncExpr) {
		if syntax.IsAggregateCall(call) {
			namesakes[call.Name.Lowered()]++
		}
	})
	for _, query := range subqueries {
		syntax.EachSyntaxNode(query, func(call *sqlparser.FuncExpr) { depths[call]++ })
	}
	for call, depth := range depths {
		// The planner keeps COUNT(*) apart by itself.
		if syntax.IsAggregateCall(call) && namesakes[call.Name.Lowered()] > 1 && !syntax.IsStar(call.Exprs) {
			functions.TagFirst(call.Exprs, depth)
		}
	}
	return statement, nil
}

// liftOuterAggregates takes from a subquery, at any depth, the aggregates that belong to the holder's query.
func liftOuterAggregates(
	ctx *sql.Context, holder sql.Node, query *plan.Subquery,
) (body sql.Node, lifted []sql.Expression, err error) {
	if query.Correlated().Empty() {
		return query.Query, nil, nil
	}
	isOuter := func(e sql.Expression) bool {
		used := plantree.ColumnsUsedBy(ctx, e)
		return execution.FoldsRows(e) && !used.Empty() && used.SubsetOf(query.Correlated())
	}
	var lift func(*sql.Context, sql.Node) (sql.Node, error)
	inSubqueries := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
		inner, ok := e.(*plan.Subquery)
		if !ok {
			return nil, nil
		}
		body, err := lift(ctx, inner.Query)
		return inner.WithQuery(body), err
	})
	lift = func(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
		if group, ok := node.(*plan.GroupBy); ok && slices.ContainsFunc(group.SelectDeps, isOuter) {
			var kept []sql.Expression
			for _, e := range group.SelectDeps {
				if isOuter(e) {
					lifted = append(lifted, e)
				} else {
					kept = append(kept, e)
				}
			}
			if len(group.GroupByExprs) == 0 && !slices.ContainsFunc(kept, execution.FoldsRows) {
				return lift(ctx, group.Child)
			}
			node = plan.NewGroupBy(kept, group.GroupByExprs, group.Child)
		}
		if node, err = inSubqueries.InNode(ctx, node); err != nil {
			return nil, err
		}
		return plantree.MapChildren(ctx, node, lift)
	}
	if body, err = lift(ctx, query.Query); err != nil {
		return nil, nil, err
	}
	if len(lifted) > 0 && !followsGrouping(holder) {
		return nil, nil, errOuterAggregate
	}
	return body, lifted, nil
}

func followsGrouping(node sql.Node) bool {
	switch node.(type) {
	case *plan.Project, *plan.Having, *plan.Sort:
		_, grouped := node.Children()[0].(*plan.GroupBy)
		return grouped || followsGrouping(node.Children()[0])
	}
	return false
}
