package naming

import (
	"cmp"
	"slices"
	"strconv"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// In HAVING, the planner finds columns by their names alone. It takes a column for the alias that hides it, misses b.x
// in SUM(b.x + 1) if an earlier table has an x too, gives a subquery no column, and forgets to compute a GROUP_CONCAT.
// In ORDER BY it does all this. So an alias is replaced by its expression, and the condition passes the planner as the
// order's first key. GROUP BY has the first of these faults too.
func HavingColumns() hook.Correction {
	return hook.Correction{
		Name:   "havingcolumns",
		Syntax: havingAsOrder,
		Functions: []sql.Function{sql.Function1{Name: havingFunction,
			Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return plantree.Tagged{Expression: e, Tag: havingFunction}
			}}},
		Plan: hook.OverPlan(orderAsHaving),
	}
}

const havingFunction = "relaychain_having"

func havingAsOrder(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	query, ok := node.(*sqlparser.Select)
	if !ok {
		return node, nil
	}
	for i, key := range query.GroupBy {
		if column, ok := resultCalled(query, key).(*sqlparser.ColName); ok && column.Name.Equal(BareName(key).Name) {
			query.GroupBy[i] = new(*column)
		}
	}
	if query.Having == nil || len(query.From) == 0 {
		return node, nil
	}
	return node, moveHaving(query, nil, func(*sqlparser.ColName) sqlparser.Expr { return nil })
}

// meaningOfName gives nil for a name that the engine must resolve.
type meaningOfName func(*sqlparser.ColName) sqlparser.Expr

// moveHaving makes the order's first key of the conditions that it can, after those that were moved before.
func moveHaving(query *sqlparser.Select, moved sqlparser.Expr, otherwise meaningOfName) error {
	var kept sqlparser.Expr
	budget := syntax.BudgetFor(query.SelectExprs, query.Having)
	for _, condition := range splitConditions(query.Having.Expr) {
		if restated, err := withResultsSpeltOut(query, condition, budget, otherwise); err != nil {
			return err
		} else if restated != nil {
			moved = bothConditions(moved, restated)
		} else {
			kept = bothConditions(kept, condition)
		}
	}
	if moved != nil {
		key := &sqlparser.Order{Expr: syntax.Apply(havingFunction, moved), Direction: sqlparser.AscScr}
		query.Having, query.OrderBy = sqlparser.NewWhere(sqlparser.HavingStr, kept),
			slices.Insert(query.OrderBy, 0, key)
	}
	return nil
}

func splitConditions(condition sqlparser.Expr) []sqlparser.Expr {
	if both, ok := syntax.WithoutParentheses(condition).(*sqlparser.AndExpr); ok {
		return append(splitConditions(both.Left), splitConditions(both.Right)...)
	}
	return []sqlparser.Expr{condition}
}

func bothConditions(first, second sqlparser.Expr) sqlparser.Expr {
	if first == nil {
		return second
	}
	return &sqlparser.AndExpr{Left: first, Right: second}
}

func BareName(e sqlparser.SQLNode) *sqlparser.ColName {
	if column, ok := e.(*sqlparser.ColName); ok && column.Qualifier.IsEmpty() && !syntax.IsVariable(column) {
		return column
	}
	return nil
}

// resultCalled returns the expression of the first result that a bare name stands for, or nil.
func resultCalled(query *sqlparser.Select, name sqlparser.SQLNode) sqlparser.Expr {
	for _, result := range query.SelectExprs {
		if e, ok := result.(*sqlparser.AliasedExpr); ok && BareName(name) != nil &&
			BareName(name).Name.EqualString(nameOfResult(e)) {
			return e.Expr
		}
	}
	return nil
}

// withResultsSpeltOut replaces the names of results in a condition of HAVING. It returns nil, and changes nothing, if
// the engine must resolve the condition.
func withResultsSpeltOut(
	query *sqlparser.Select, condition sqlparser.Expr, budget *syntax.CopyBudget, otherwise meaningOfName,
) (sqlparser.Expr, error) {
	byName := make(map[string]sqlparser.Expr)
	meanings, possible := make(map[sqlparser.SQLNode]sqlparser.Expr), true
	syntax.WalkSyntax(sqlparser.Exprs{condition}, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.Subquery, *sqlparser.GroupConcatExpr:
			return false
		case *sqlparser.FuncExpr:
			possible = possible && n.Over == nil
			return !syntax.IsAggregateCall(n)
		case *sqlparser.ColName:
			if BareName(n) != nil {
				if _, known := byName[n.Name.Lowered()]; !known {
					byName[n.Name.Lowered()] = cmp.Or(meaningInHaving(query, n), otherwise(n))
				}
				meanings[n] = byName[n.Name.Lowered()]
				possible = possible && meanings[n] != nil
			}
		}
		return true
	})
	if !possible {
		return nil, nil
	}
	err := syntax.RewriteSyntax(&condition, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if column, ok := node.(*sqlparser.ColName); ok && meanings[column] != nil {
			meaning, err := budget.Copy(meanings[column])
			return &sqlparser.ParenExpr{Expr: meaning}, err
		}
		return node, nil
	})
	return condition, err
}

// meaningInHaving is nil for a name that is unknown here, or whose expression must not be evaluated again. As in MySQL,
// a grouped column comes before a result.
func meaningInHaving(query *sqlparser.Select, name *sqlparser.ColName) sqlparser.Expr {
	result := resultCalled(query, name)
	for _, key := range query.GroupBy {
		if column, ok := key.(*sqlparser.ColName); ok && column.Name.Equal(name.Name) {
			// It is a column if the tables have one of that name, and otherwise the result. So it is in ORDER BY.
			if result != nil && !isRepeatable(sqlparser.Exprs{result}) {
				return nil
			}
			return column
		}
	}
	var grouped *sqlparser.ColName
	for _, key := range query.GroupBy { // which may be grouped under another name, or by its place
		column, ok := syntax.WithoutParentheses(resultOfKey(query, key)).(*sqlparser.ColName)
		if !ok || !column.Name.Equal(name.Name) {
			continue
		} else if grouped != nil && !grouped.Equal(column) {
			return nil
		}
		grouped = column
	}
	if grouped != nil {
		return grouped
	}
	if result == nil {
		return renamedColumn(query, name)
	} else if !isRepeatable(sqlparser.Exprs{result}) {
		return nil
	}
	return result
}

// resultOfKey is nil unless a key of GROUP BY is a result's name or place.
func resultOfKey(query *sqlparser.Select, key sqlparser.Expr) sqlparser.Expr {
	number, ok := key.(*sqlparser.SQLVal)
	if !ok || number.Type != sqlparser.IntVal {
		return resultCalled(query, key)
	}
	place, _ := strconv.Atoi(string(number.Val))
	for i, result := range query.SelectExprs {
		if e, ok := result.(*sqlparser.AliasedExpr); !ok { // the places after a star are not known yet
			break
		} else if i+1 == place {
			return e.Expr
		}
	}
	return nil
}

// renamedColumn finds the only column of that name that is a result under another.
func renamedColumn(query *sqlparser.Select, name *sqlparser.ColName) (found sqlparser.Expr) {
	for _, result := range query.SelectExprs {
		e, ok := result.(*sqlparser.AliasedExpr)
		if !ok {
			return nil
		}
		if column, ok := e.Expr.(*sqlparser.ColName); ok && column.Name.Equal(name.Name) {
			if found != nil {
				return nil
			}
			found = column
		}
	}
	return found
}

// isRepeatable reports whether a copy of some expressions gives the same values. It is false for a large subquery that
// has copies of its own, since those would double with each level.
func isRepeatable(exprs sqlparser.SQLNode) bool {
	const nodesOfSmall = 400
	repeatable, small := true, sync.OnceValue(func() bool { return syntax.NodesIn(exprs) <= nodesOfSmall })
	syntax.WalkSyntax(exprs, func(node sqlparser.SQLNode) bool {
		if call, ok := node.(*sqlparser.FuncExpr); ok {
			name := call.Name.Lowered()
			repeatable = repeatable && call.Over == nil && !slices.Contains(plantree.VolatileFunctions, name) &&
				(name != havingFunction || small())
		}
		return repeatable
	})
	return repeatable
}

func orderAsHaving(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if having, ok := node.(*plan.Having); ok && windowsUnder(having.Child) != nil {
				moved, err := beforeWindows(ctx, having.Cond, having.Child)
				return moved, transform.NewTree, err
			}
			sort, ok := node.(*plan.Sort)
			if !ok {
				return node, transform.SameTree, nil
			}
			condition, ok := sort.SortConditions[0].Expr.(plantree.Tagged)
			if !ok || condition.Tag != havingFunction {
				return node, transform.SameTree, nil
			}
			tested, rows, err := drawAliasesOnce(ctx, condition.Expression, sort.Child)
			if err == nil {
				node, err = beforeWindows(ctx, tested, rows)
			}
			if err != nil {
				return nil, transform.SameTree, err
			}
			if len(sort.SortConditions) > 1 {
				node = plan.NewSort(sort.SortConditions[1:], node)
			}
			return node, transform.NewTree, nil
		})
}

// drawAliasesOnce computes below a condition each random result that it names, so that the value shown is tested.
func drawAliasesOnce(ctx *sql.Context, condition sql.Expression, rows sql.Node) (sql.Expression, sql.Node, error) {
	var drawn []sql.Expression
	given := plantree.ColumnsGivenBy(rows)
	condition, _, _ = transform.Expr(ctx, condition, // which cannot fail
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			alias, ok := e.(*expression.Alias)
			if !ok || !plantree.HasPart(ctx, alias, plantree.IsVolatileExpression) {
				return e, transform.SameTree, nil
			}
			if !given.Contains(alias.Id()) {
				given, drawn = given.Union(sql.NewColSet(alias.Id())), append(drawn, alias)
			}
			return expression.NewGetField(int(alias.Id()), alias.Type(ctx), alias.Name(), true), transform.NewTree, nil
		})
	if len(drawn) == 0 {
		return condition, rows, nil
	}
	groups, grouped := rows.(sql.Projector)
	if !grouped {
		return nil, nil, hook.Unsupported("testing this random result in HAVING; use a derived table")
	}
	var fields []sql.Expression
	for i, column := range rows.Schema(ctx) {
		if e, ok := groups.ProjectedExprs()[i].(sql.IdExpression); ok {
			fields = append(fields,
				expression.NewGetFieldWithTable(int(e.Id()), 0, column.Type, "", column.Source, column.Name, true))
		}
	}
	return condition, plan.NewProject(ctx, append(fields, drawn...), rows), nil
}

// beforeWindows applies a HAVING. The engine would do so only after the window functions have seen all rows.
func beforeWindows(ctx *sql.Context, condition sql.Expression, rows sql.Node) (sql.Node, error) {
	windows := windowsUnder(rows)
	switch {
	case windows == nil:
		return plan.NewHaving(condition, rows), nil
	case !plantree.ColumnsUsedBy(ctx, condition).SubsetOf(plantree.ColumnsGivenBy(windows.Child)):
		return nil, hook.Unsupported("beside a window function, HAVING can use only columns; use a derived table")
	}
	return plantree.MapChildren(ctx, rows, func(ctx *sql.Context, child sql.Node) (sql.Node, error) {
		if rows == sql.Node(windows) {
			return plantree.FilteredBy(ctx, child, []sql.Expression{condition}), nil
		}
		return beforeWindows(ctx, condition, child)
	})
}

func windowsUnder(node sql.Node) *plan.Window {
	switch n := node.(type) {
	case *plan.Window:
		return n
	case *plan.Project:
		return windowsUnder(n.Child)
	}
	return nil
}
