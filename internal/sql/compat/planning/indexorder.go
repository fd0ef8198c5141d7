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
)

// The engine drops a sort if any table below it can be read in that order, even under a LIMIT or on the wrong side of a
// join, and it knows the columns by their names. Here it sees only a sort of one table by its own columns, and only if
// every node between the two keeps the order of its rows.
func IndexOrder() hook.Correction {
	return hook.Correction{
		Name:  "indexorder",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"replaceIdxSort": onlyWhereOrderIsKept},
	}
}

func onlyWhereOrderIsKept(dropSort analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		switch root.(type) {
		case *plan.Update, *plan.DeleteFrom:
			if !plantree.HasNode(root, takesFirstInOrder) {
				return root, transform.SameTree, nil
			}
		}
		read := orderedReader(func(ctx *sql.Context, sort sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return dropSort(ctx, a, sort, scope, selector, flags)
		})
		return transform.Node(ctx, root,
			func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
				if sort, ok := node.(*plan.Sort); ok {
					if ordered, err := read.inOrder(
						ctx,
						sort.Child,
						sort.SortConditions,
					); ordered != nil ||
						err != nil {
						return ordered, transform.NewTree, err
					}
				}
				return node, transform.SameTree, nil
			})
	}
}

// orderedReader replaces the sort of one table by a read of an index, if it can.
type orderedReader transform.NodeFunc

// inOrder returns a node that gives the same rows in this order without sorting them, or nil.
func (read orderedReader) inOrder(ctx *sql.Context, node sql.Node, order sql.SortConditions) (sql.Node, error) {
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.IndexedTableAccess:
		return read.table(ctx, n.(plan.TableIdNode), order)
	case *plan.Filter, *plan.Distinct, *plan.TableAlias:
	case *plan.JoinNode:
		if !isPlanned(n) {
			return nil, nil
		}
	case *plan.Project:
		order = orderUnder(n, order)
	case *plan.SubqueryAlias:
		order = orderBySources(order, passedOn(ctx, n, resultsOf(ctx, n.Child)))
	default:
		return nil, nil
	}
	children := slices.Clone(node.Children())
	first, err := read.inOrder(ctx, children[0], order)
	if first == nil || err != nil {
		return nil, err
	}
	children[0] = first
	return node.WithChildren(ctx, children...)
}

// resultsOf lists those of a planned query, whose projection is gone if its table gives just these columns.
func resultsOf(ctx *sql.Context, query sql.Node) (results []sql.Expression) {
	switch n := query.(type) {
	case *plan.Project:
		return n.Projections
	case *plan.SubqueryAlias:
		return plantree.FieldsOf(ctx, n)
	case *plan.Filter, *plan.TableAlias:
		return resultsOf(ctx, n.Children()[0])
	}
	if table, ok := plantree.TableOf(query).(sql.PrimaryKeyTable); ok {
		first, _ := plantree.ColumnsGivenBy(query).Next(1)
		for _, column := range query.Schema(ctx) {
			id := int(first) + table.PrimaryKeySchema(ctx).IndexOfColName(column.Name)
			results = append(results, expression.NewGetField(id, column.Type, column.Name, column.Nullable))
		}
	}
	return results
}

// orderUnder says an order of a projection's results by the columns of its input.
func orderUnder(project *plan.Project, order sql.SortConditions) sql.SortConditions {
	sources := make(map[sql.ColumnId]sql.Expression)
	for _, result := range project.Projections {
		sources[plantree.ColumnID(result)] = plantree.WithoutAlias(result)
	}
	return orderBySources(order, sources)
}

func orderBySources(order sql.SortConditions, sources map[sql.ColumnId]sql.Expression) sql.SortConditions {
	order = slices.Clone(order)
	for i, key := range order {
		if id := plantree.ColumnID(key.Expr); id != 0 && sources[id] != nil {
			order[i].Expr = sources[id]
		}
	}
	return order
}

func (read orderedReader) table(ctx *sql.Context, table plan.TableIdNode, order sql.SortConditions) (sql.Node, error) {
	if search, ok := table.(*plan.IndexedTableAccess); ok {
		if !search.IsStatic() {
			return nil, nil
		}
		lookup, _, err := search.GetLookup(ctx, nil)
		if lookup.IsReverse || err != nil {
			return nil, err
		}
		// The engine would compare each range with every other. If they follow each other, the first can stand for all.
		ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
		if len(ranges) > 1 && len(order) == 1 && order[0].Order == sql.Ascending && riseInFirstColumn(ctx, ranges) {
			lookup.Ranges = ranges[:1]
			first, err := plan.NewStaticIndexedAccessForTableNode(ctx, search.TableNode, lookup)
			if err != nil {
				return nil, err
			}
			if ordered, err := read.table(ctx, first.WithColumns(search.Columns()), order); ordered == nil {
				return nil, err
			}
			return search, nil
		}
	}
	order = slices.Clone(order)
	for i, key := range order {
		field, ok := plantree.WithoutAlias(key.Expr).(*expression.GetField)
		if !ok || !table.Columns().Contains(field.Id()) {
			return nil, nil
		}
		order[i].Expr = field.WithTable(table.Name())
	}
	ordered, same, err := read(ctx, plan.NewSort(order, table))
	if same == transform.SameTree || err != nil {
		return nil, err
	}
	return ordered, nil
}

func riseInFirstColumn(ctx *sql.Context, ranges sql.MySQLRangeCollection) bool {
	for i, next := range ranges[1:] {
		if order, err := ranges[i][0].UpperBound.Compare(ctx, next[0].LowerBound, next[0].Typ); order > 0 || err != nil {
			return false
		}
	}
	return true
}
