// Package plans has the hooks by which tables take part in go-mysql-server's plans. They hand filters, totals and sorts
// to the reads under them, and writes to package write.
package plans

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
	"github.com/relaychain/relaychain/internal/sql/table/write"
)

// Extensions are the hooks by which our tables take part in a plan. They are for compat.Install.
var Extensions = []hook.Correction{
	{Name: "dropunwritable", Iterator: table.DropFullText},
	{Name: "fulltext", Expression: matchStoredRows, Node: searchByWords},
	{Name: "statement", Iterator: write.Run},
	{Name: "virtual", Node: readVirtualColumns},
	// These two change no answer. They hand parts of a plan to our tables, which run them faster.
	{Name: "tables", Node: pushDown, Iterator: runFaster},
}

func pushDown(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Filter:
		filtered, same := pushFilterDown(ctx, n)
		return filtered, same, nil
	case *plan.Update:
		if len(n.Returning) == 0 {
			return leaveBlobsUnread(ctx, n)
		}
	case *plan.DeleteFrom:
		if len(n.Returning) == 0 {
			return leaveBlobsUnread(ctx, n)
		}
	case *plan.GroupBy:
		narrowed := readExtremeOnly(ctx, n)
		return narrowed, transform.TreeIdentity(narrowed == node), nil
	}
	return node, transform.SameTree, nil
}

// pushFilterDown hands what it can of a filter to the table under it.
func pushFilterDown(ctx *sql.Context, filter *plan.Filter) (sql.Node, transform.TreeIdentity) {
	var rest []sql.Expression
	read, id := plantree.TableUnder(filter.Child)
	filtered, same := swapTable(read, func(t *table.Table) bool {
		if t.Filter != nil {
			return false
		}
		t.Filter, rest = pushdown.Split(ctx, filter.Expression, storedColumns(ctx, t, id))
		return t.Filter != nil
	})
	switch {
	case same == transform.SameTree:
		return filter, same
	case rest == nil:
		return filtered, same
	default:
		return plan.NewFilter(ctx, expression.JoinAnd(rest...), filtered), same
	}
}

// storedColumns takes the id that tells the table's columns from those of others.
func storedColumns(ctx *sql.Context, t *table.Table, id sql.TableId) pushdown.Columns {
	return func(field *expression.GetField) (*layout.Column, int) {
		l := t.CurrentLayout()
		output, position := t.Schema(ctx).IndexOfColName(field.Name()), l.ColumnByName(field.Name())
		if field.TableId() != id || output < 0 || position < 0 || l.Columns[position].Virtual {
			return nil, 0
		}
		return &l.Columns[position], output
	}
}

func runFaster(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.Limit:
		return table.BuildLimit(ctx, executor, n, row)
	case *plan.GroupBy:
		return buildTotals(ctx, executor, n, row)
	case *plan.TopN:
		return buildTop(ctx, executor, n, row)
	case *plan.JoinNode:
		return table.BuildLookupJoin(ctx, executor, n, row)
	}
	return nil, nil
}

// swapTable replaces the Table that a node reads by a changed copy, unless change returns false.
func swapTable(node sql.Node, change func(copied *table.Table) bool) (sql.Node, transform.TreeIdentity) {
	return plantree.SwapTable(node, func(t plantree.Table) plantree.Table {
		if copied := *t.(*table.Table); change(&copied) {
			return &copied
		}
		return nil
	})
}
