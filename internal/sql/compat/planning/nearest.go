package planning

import (
	"cmp"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/iters"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/spatial"
)

// nearestRows stands under a sort by distance with a limit. It searches a spatial index ever more widely, until enough
// rows lie within the radius. It gives all of those, ties too, so the sort keeps what it would of the whole table.
type nearestRows struct {
	// source gives at least the rows within the radius, which is the only value of the frame.
	source   sql.Node
	frame    *plantree.ParameterFrame
	distance sql.Expression
	count    int
}

// withNearestRows returns nil unless a limit takes the first rows of one table by a distance that an index serves.
func (p planner) withNearestRows(ctx *sql.Context, limit *plan.Limit) (sql.Node, error) {
	count, node := smallCount(ctx, limit.Limit), limit.Child
	if offset, ok := node.(*plan.Offset); ok {
		count, node = count+smallCount(ctx, offset.Offset), offset.Child
	}
	if project, ok := node.(*plan.Project); ok {
		node = project.Child
	}
	sort, sorts := node.(*plan.Sort)
	if !sorts || p.writes || limit.CalcFoundRows || count > largeLimit || sort.SortConditions[0].Order != sql.Ascending {
		return nil, nil
	}
	order, rows := sort.SortConditions[:1], sort.Child
	for plantree.IsOfNodeType[*plan.Project](rows) {
		order, rows = orderUnder(rows.(*plan.Project), order), rows.Children()[0]
	}
	tables, conditions := innerJoinParts(ctx, rows)
	n := &nearestRows{frame: &plantree.ParameterFrame{}, distance: plantree.WithoutAlias(order[0].Expr), count: count}
	radius := &plantree.Parameter{
		Frame: n.frame, Like: expression.NewGetField(0, types.Float64, "radius", false), Marker: plantree.Unknown,
	}
	search := placeSearchOn(ctx, tables[0], []sql.Expression{expression.NewLessThanOrEqual(n.distance, radius)})
	if len(tables) > 1 || search == nil || !plantree.ColumnsUsedBy(ctx, search.area).Empty() ||
		plantree.IsVolatile(ctx, sort) || p.hasBetterSearch(ctx, tables[0], conditions) {
		return nil, nil
	}
	var err error
	if n.source, err = search.rows(ctx, tables[0], conditions); err != nil {
		return nil, err
	}
	var replace func(*sql.Context, sql.Node) (sql.Node, error)
	replace = func(ctx *sql.Context, node sql.Node) (sql.Node, error) {
		if node == rows {
			return n, nil
		}
		return plantree.MapChildren(ctx, node, replace)
	}
	return replace(ctx, limit)
}

// hasBetterSearch reports whether the conditions bound the place themselves, or lead to few rows by another index.
func (p planner) hasBetterSearch(ctx *sql.Context, table sql.Node, conditions []sql.Expression) bool {
	_, keys := bestIndex(ctx, table, equalitiesOn(ctx, table, conditions))
	return hasParameter(ctx, expression.Tuple(keys)) || placeSearchOn(ctx, table, conditions) != nil ||
		p.findsFew(ctx, table, conditions)
}

// smallCount is above largeLimit for a bound that is so, or is not known yet.
func smallCount(ctx *sql.Context, bound sql.Expression) int {
	if plantree.IsOfType[*expression.Literal](bound) {
		if count, err := iters.GetInt64Value(ctx, bound); err == nil && 0 <= count && count <= largeLimit {
			return int(count)
		}
	}
	return largeLimit + 1
}

func (n *nearestRows) Resolved() bool { return n.source.Resolved() }

func (n *nearestRows) IsReadOnly() bool { return true }

func (n *nearestRows) Children() []sql.Node { return []sql.Node{n.source} }

func (n *nearestRows) Schema(ctx *sql.Context) sql.Schema { return n.source.Schema(ctx) }

func (n *nearestRows) Expressions() []sql.Expression { return []sql.Expression{n.distance} }

// TakesCorrections makes it a hook.Correctable.
func (n *nearestRows) TakesCorrections() {}

// GathersRows tells the limit on memory that this node uses some.
func (n *nearestRows) GathersRows() {}

func (n *nearestRows) String() string {
	printer := sql.NewTreePrinter()
	_ = printer.WriteNode("Nearest(%d by %s)", n.count, n.distance)
	_ = printer.WriteChildren(n.source.String())
	return printer.String()
}

func (n *nearestRows) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &nearestRows{children[0], n.frame, n.distance, n.count}, nil
}

func (n *nearestRows) WithExpressions(_ *sql.Context, exprs ...sql.Expression) (sql.Node, error) {
	return &nearestRows{n.source, n.frame, exprs[0], n.count}, nil
}

// BuildRowIter implements sql.ExecBuilderNode. Once a search would read much of the table, it gives all rows.
func (n *nearestRows) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (sql.RowIter, error) {
	search := searchUnder(n.source)
	radius := search.Expressions()[0].(*spatial.Search).FirstRadius(ctx, outer)
	for range spatial.MaxWidenings {
		n.frame.Values = sql.Row{radius}
		if _, few := rowsFoundBy(ctx, search); !few {
			break
		}
		rows, err := n.within(ctx, executor, outer, radius)
		if len(rows) >= n.count || err != nil {
			return sql.RowsToRowIter(rows...), err
		}
		radius = spatial.Widened(radius, len(rows), n.count)
	}
	n.frame.Values = sql.Row{math.Inf(1)}
	return executor.Build(ctx, n.source, outer)
}

// within also keeps the empty shapes, whose distance is NULL and so sorts first.
func (n *nearestRows) within(
	ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row, radius float64,
) (kept []sql.Row, _ error) {
	rows, err := executor.Build(ctx, n.source, outer)
	if err != nil {
		return nil, err
	}
	err = plantree.EachRow(ctx, rows, func(row sql.Row) error {
		value, err := n.distance.Eval(ctx, row)
		if distance, _ := value.(float64); distance <= radius {
			limits.Keep(ctx, row, 0)
			kept = append(kept, row)
		}
		return err
	})
	return kept, cmp.Or(err, rows.Close(ctx))
}
