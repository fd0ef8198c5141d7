package planning

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/analyzer/analyzererrors"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's check of ONLY_FULL_GROUP_BY compares expressions by how they print. It refuses aliases, variables and
// corrected aggregates, and passes any column that has a grouped one's name or stands in an equality, whose value is
// then that of any row. This check goes by the columns' ids.
func FullGrouping() hook.Correction {
	return hook.Correction{Name: "fullgrouping", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"validateGroupBy": func(analyzer.RuleFunc) analyzer.RuleFunc { return checkGroupings },
	}}
}

func checkGroupings(
	ctx *sql.Context,
	_ *analyzer.Analyzer,
	root sql.Node,
	_ *plan.Scope,
	_ analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !analyzer.FlagIsSet(flags, sql.QFlagAggregation) || !sql.LoadSqlMode(ctx).OnlyFullGroupBy() {
		return root, transform.SameTree, nil
	}
	return root, transform.SameTree, aboveGrouping{}.check(ctx, root)
}

// aboveGrouping has the expressions of one query that are evaluated for each group.
type aboveGrouping struct{ results, conditions, order []sql.Expression }

func (a aboveGrouping) check(ctx *sql.Context, node sql.Node) error {
	switch n := node.(type) {
	case *plan.Project:
		if a.results == nil && !derive.OnlyCasts(ctx, n) { // a lower one computes aliases, which the first has too
			a.results = n.Projections
		}
	case *plan.Having:
		a.conditions = append(a.conditions, n.Cond)
	case *plan.Sort:
		a.order = n.Expressions()
	case *plan.Distinct:
	case *plan.GroupBy:
		if err := a.checkAgainst(ctx, n); err != nil {
			return err
		}
		a = aboveGrouping{}
	default:
		a = aboveGrouping{}
	}
	for _, child := range node.Children() {
		if err := a.check(ctx, child); err != nil {
			return err
		}
	}
	return nil
}

func (a aboveGrouping) checkAgainst(ctx *sql.Context, group *plan.GroupBy) error {
	whole := len(group.GroupByExprs) == 0
	if whole && !slices.ContainsFunc(group.SelectDeps, execution.FoldsRows) {
		return nil
	}
	open := plantree.ColumnsGivenBy(group.Child).Difference(determined(ctx, group.Child, groupedColumns(group)))
	for i, e := range slices.Concat(a.results, a.conditions) {
		if column := ungrouped(ctx, group, open, e); column != nil && whole {
			return sql.ErrNonAggregatedColumnWithoutGroupBy.New(i+1, column.String())
		} else if column != nil {
			return analyzererrors.ErrValidationGroupBy.New(i+1, column.String())
		}
	}
	for i, e := range a.order {
		if column := ungrouped(ctx, group, open, e); column != nil && !whole {
			return analyzererrors.ErrValidationGroupByOrderBy.New(i+1, column.String())
		}
	}
	return nil
}

func groupedColumns(group *plan.GroupBy) (columns sql.ColSet) {
	for _, key := range group.GroupByExprs {
		columns = columns.Union(plainColumns([]sql.Expression{plantree.WithoutAlias(key)}))
	}
	return columns
}

// ungrouped finds one of the open columns in an expression, outside the grouped expressions.
func ungrouped(ctx *sql.Context, group *plan.GroupBy, open sql.ColSet, e sql.Expression) sql.Expression {
	if plantree.IsOfType[*expression.GetField](e) {
		if plantree.ColumnID(e) != 0 && open.Contains(plantree.ColumnID(e)) {
			return e
		}
		return nil
	}
	for _, child := range e.Children() {
		if column := ungrouped(ctx, group, open, child); column != nil {
			if isGroupedBy(ctx, group, e) {
				return nil
			}
			return column
		}
	}
	return nil
}

func isGroupedBy(ctx *sql.Context, group *plan.GroupBy, e sql.Expression) bool {
	return slices.ContainsFunc(group.GroupByExprs, func(key sql.Expression) bool {
		return printedByIDs(ctx, plantree.WithoutAlias(key)) == printedByIDs(ctx, e)
	})
}

// printedByIDs prints an expression so that it does not matter how its columns are spelt.
func printedByIDs(ctx *sql.Context, e sql.Expression) string {
	renamed, _, err := transform.Expr(ctx, e,
		func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if column, ok := e.(*expression.GetField); ok && plantree.ColumnID(column) != 0 {
				return column.WithTable("").
						WithName("#" + strconv.Itoa(int(plantree.ColumnID(column)))),
					transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	if err != nil {
		return e.String()
	}
	return renamed.String()
}

// determined adds the columns in which those rows of a node agree that agree in the known ones.
func determined(ctx *sql.Context, node sql.Node, known sql.ColSet) sql.ColSet {
	d := &dependencies{known: known.Copy()}
	for before := -1; d.known.Len() > before; {
		before = d.known.Len()
		d.follow(ctx, node)
	}
	return d.known
}

type dependencies struct {
	known sql.ColSet
	// compared has the columns of equalities, which are not NULL.
	compared sql.ColSet
}

func (d *dependencies) follow(ctx *sql.Context, node sql.Node) {
	if table := storedTableOf(node); table != nil {
		d.followKeys(ctx, table, plantree.ColumnsGivenBy(node))
		return
	}
	learns := plantree.ColumnsGivenBy(node)
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		d.followResults(ctx, plantree.FieldsOf(ctx, n), n.Child)
		return
	case *plan.JoinNode:
		if n.Op.IsOuter() {
			learns = plantree.ColumnsGivenBy(n.Right())
		}
	case *plan.SetOp, *plan.RecursiveCte:
		return
	case *plan.Project:
		for _, result := range n.Projections {
			if d.knows(ctx, result) {
				d.known.Add(plantree.ColumnID(result))
			}
		}
	case *plan.GroupBy:
		if !slices.ContainsFunc(n.GroupByExprs, func(key sql.Expression) bool { return !d.knows(ctx, key) }) {
			d.known = d.known.Union(learns)
		}
	}
	for _, condition := range plantree.ConditionsOf(ctx, node) {
		if equals, ok := condition.(*expression.Equals); ok {
			comparison.EachPair(equals.Left(), equals.Right(), func(a, b sql.Expression) {
				d.followEquality(ctx, uncorrected(a), b, learns)
				d.followEquality(ctx, uncorrected(b), a, learns)
			})
		}
	}
	for _, child := range node.Children() {
		d.follow(ctx, child)
	}
}

// uncorrected looks through the conversions that the corrections have put around an operand.
func uncorrected(e sql.Expression) sql.Expression {
	switch e.(type) {
	case comparison.Converted, *comparison.Weights, *scalar.Cast, *expression.Binary:
		return uncorrected(e.Children()[0])
	}
	return e
}

func (d *dependencies) knows(ctx *sql.Context, e sql.Expression) bool {
	return plantree.ColumnsUsedBy(ctx, e).SubsetOf(d.known) ||
		plantree.ColumnID(e) != 0 && d.known.Contains(plantree.ColumnID(e))
}

func (d *dependencies) followEquality(ctx *sql.Context, column, value sql.Expression, learns sql.ColSet) {
	if id := plantree.ColumnID(column); plantree.IsOfType[*expression.GetField](column) && learns.Contains(id) {
		if d.compared.Add(id); d.knows(ctx, value) {
			d.known.Add(id)
		}
	}
}

func (d *dependencies) followKeys(ctx *sql.Context, table *plan.ResolvedTable, columns sql.ColSet) {
	indexed, ok := table.UnderlyingTable().(sql.IndexAddressable)
	schema := table.Schema(ctx)
	if !ok || len(schema) != columns.Len() {
		return
	}
	first, _ := columns.Next(1)
	isOpen := func(name string) bool {
		i := schema.IndexOfColName(name[min(len(table.Name())+1, len(name)):])
		id := first + sql.ColumnId(i)
		return i < 0 || !d.known.Contains(id) || schema[i].Nullable && !d.compared.Contains(id)
	}
	indexes, _ := indexed.GetIndexes(ctx) // an error comes again when the table is read
	for _, index := range indexes {
		if index.IsUnique() && !slices.ContainsFunc(index.Expressions(), isOpen) {
			d.known = d.known.Union(columns)
		}
	}
}

// followResults goes into a derived table and out again.
func (d *dependencies) followResults(ctx *sql.Context, columns []sql.Expression, query sql.Node) {
	results := plantree.SelectList(query)
	if inner, ok := query.(*plan.SubqueryAlias); ok {
		results = plantree.FieldsOf(ctx, inner)
	}
	if plantree.IsSetOp(query) || len(results) != len(columns) {
		return
	}
	for i, result := range results {
		if d.known.Contains(plantree.ColumnID(columns[i])) {
			d.known.Add(plantree.ColumnID(result))
			d.known.Add(plantree.ColumnID(plantree.WithoutAlias(result)))
		}
	}
	d.follow(ctx, query)
	for i, result := range results {
		if d.knows(ctx, result) {
			d.known.Add(plantree.ColumnID(columns[i]))
		}
	}
}
