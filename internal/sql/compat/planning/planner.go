package planning

import (
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine's optimizer moves conditions and reorders joins by rules that lose some conditions and invent others, and
// it knows columns by their names. So those rules are off. The planner here knows a column by its id alone, and tests
// each condition exactly once, wherever it puts it. The engine only chooses the index by which one table is read.
func Planner() hook.Correction {
	rules := map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"optimizeJoins": withOurPlanner}
	for _, name := range []string{
		"hoistOutOfScopeFilters", "pushdownSubqueryAliasFilters", "unnestInSubqueries", "unnestExistsSubqueries",
		"replaceCrossJoins", "pushFilters", "applyIndexesFromOuterScope", "cacheSubqueryAliasesInJoins",
	} {
		rules[name] = turnedOff
	}
	return hook.Correction{Name: "planner", Rules: rules}
}

func turnedOff(analyzer.RuleFunc) analyzer.RuleFunc {
	return hook.OverPlan(func(_ *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return root, transform.SameTree, nil
	})
}

// planner plans one query. The engine comes to its derived tables and to the sides of its unions by itself, and may
// come to a query twice.
type planner struct {
	// chooseIndex is for a filter with constants on one stored table.
	chooseIndex func(*sql.Context, sql.Node) (sql.Node, error)
	// keepsColumns is set for an UPDATE, which finds the columns of a join by their written places.
	keepsColumns bool
	// writes is set for an UPDATE or a DELETE, whose rows may pass only through the engine's own nodes.
	writes bool
}

func withOurPlanner(optimize analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !root.Resolved() || plan.IsNoRowNode(root) {
			return root, transform.SameTree, nil
		}
		var p planner
		_, p.keepsColumns = root.(*plan.Update)
		p.writes = p.keepsColumns || plantree.IsOfNodeType[*plan.DeleteFrom](root)
		p.chooseIndex = func(ctx *sql.Context, filter sql.Node) (sql.Node, error) {
			searched, _, err := optimize(ctx, a, filter, scope, selector, flags)
			return searched, err
		}
		planned, err := p.whole(ctx, root)
		return planned, transform.NewTree, err
	}
}

func (p planner) whole(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	return p.where(ctx, node, nil)
}

// where plans those rows of a node that meet the conditions.
func (p planner) where(ctx *sql.Context, node sql.Node, conditions []sql.Expression) (_ sql.Node, err error) {
	var passed []sql.Expression
	switch n := node.(type) {
	case *plan.Filter:
		return p.where(ctx, n.Child, slices.Concat(plantree.Conjuncts(ctx, n.Expression), conditions))
	case *plan.JoinNode:
		if isInnerJoin(n) || isLeftJoin(n) {
			return p.joins(ctx, n, conditions)
		}
		if isPlanned(n) {
			return plantree.FilteredBy(ctx, n, conditions), nil
		}
	case *plan.SubqueryAlias:
		if node, conditions, err = moveIntoDerived(ctx, n, conditions); err != nil {
			return nil, err
		}
	case *plan.Limit:
		if nearest, err := p.withNearestRows(ctx, n); err != nil {
			return nil, err
		} else if nearest != nil {
			node = nearest
		}
	case *nearestRows:
		return plantree.FilteredBy(ctx, n, conditions), nil
	case *loopJoin:
		passed, conditions = onlyUsing(ctx, plantree.ColumnsGivenBy(n.left), conditions)
	case *plan.Sort, *plan.Having:
		passed, conditions = onlyUsing(ctx, plantree.ColumnsGivenBy(n), conditions)
	case *plan.GroupBy:
		passed, conditions = onlyUsing(ctx, plainColumns(n.GroupByExprs), conditions)
	case *plan.Project:
		passed, conditions = onlyUsing(ctx, plainColumns(n.Projections), conditions)
	}
	if storedTableOf(node) != nil {
		return p.search(ctx, node, conditions)
	}
	if !sql.IsOpaque(node) {
		node, err = plantree.MapChildren(ctx, node, func(ctx *sql.Context, child sql.Node) (sql.Node, error) {
			own := passed
			passed = nil // they are for the first child
			return p.where(ctx, child, own)
		})
		if err != nil {
			return nil, err
		}
	}
	return keptBetweenRuns(ctx, node, conditions), nil
}

// onlyUsing picks the conditions that give the same answer wherever these columns are at hand.
func onlyUsing(ctx *sql.Context, columns sql.ColSet, conditions []sql.Expression) (those, others []sql.Expression) {
	return partition(conditions, func(e sql.Expression) bool {
		used := plantree.ColumnsUsedBy(ctx, e)
		return !used.Empty() && !used.Contains(0) && used.SubsetOf(columns) &&
			!plantree.HasPart(ctx, e, plantree.IsVolatileExpression)
	})
}

// plainColumns has the columns that are among the expressions as they stand.
func plainColumns(exprs []sql.Expression) (columns sql.ColSet) {
	for _, e := range exprs {
		if plantree.IsOfType[*expression.GetField](e) {
			columns.Add(plantree.ColumnID(e))
		}
	}
	return columns
}

// moveIntoDerived gives a derived table the conditions on columns that it only passes on. It returns the others.
func moveIntoDerived(
	ctx *sql.Context, table *plan.SubqueryAlias, conditions []sql.Expression,
) (_ sql.Node, rest []sql.Expression, err error) {
	if len(conditions) == 0 {
		return table, nil, nil
	}
	rest = conditions
	var enter func(*sql.Context, sql.Node) (sql.Node, error)
	enter = func(ctx *sql.Context, node sql.Node) (sql.Node, error) {
		var results []sql.Expression
		source := node
		switch n := node.(type) {
		case *plan.Distinct, *plan.Sort:
			return plantree.MapChildren(ctx, node, enter)
		case *plan.Project:
			results, source = n.Projections, n.Child
		case *plan.SubqueryAlias:
			results = plantree.FieldsOf(ctx, n)
		}
		inner := passedOn(ctx, table, results)
		var columns sql.ColSet
		for id := range maps.Keys(inner) {
			columns.Add(id)
		}
		var moved []sql.Expression
		moved, rest = onlyUsing(ctx, columns, conditions)
		moved, _, err := substituting(inner).InEach(ctx, moved)
		if _, projects := node.(*plan.Project); !projects || err != nil {
			return plantree.FilteredBy(ctx, source, moved), err
		}
		return node.WithChildren(ctx, plantree.FilteredBy(ctx, source, moved))
	}
	entered, err := plantree.MapChildren(ctx, table, enter)
	return entered, rest, err
}

// passedOn maps the columns of a derived table to those of its query's results that are plain columns.
func passedOn(ctx *sql.Context, table *plan.SubqueryAlias, results []sql.Expression) map[sql.ColumnId]sql.Expression {
	inner := make(map[sql.ColumnId]sql.Expression)
	if outer := plantree.FieldsOf(ctx, table); len(outer) == len(results) {
		for i, result := range results {
			if result = plantree.WithoutAlias(
				result,
			); plantree.IsOfType[*expression.GetField](result) &&
				plantree.ColumnID(result) != 0 {
				inner[plantree.ColumnID(outer[i])] = result
			}
		}
	}
	return inner
}

func substituting(columns map[sql.ColumnId]sql.Expression) plantree.Replacer {
	return func(e sql.Expression) (sql.Expression, error) {
		if field, ok := e.(*expression.GetField); ok {
			return columns[field.Id()], nil
		}
		return nil, nil
	}
}

func partition(conditions []sql.Expression, is func(sql.Expression) bool) (those, others []sql.Expression) {
	for _, condition := range conditions {
		if is(condition) {
			those = append(those, condition)
		} else {
			others = append(others, condition)
		}
	}
	return those, others
}
