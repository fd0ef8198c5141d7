package plans

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/execution"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// Most of a scan goes to making the engine's values, of which a total or a sort with a limit needs few. So these give
// the table under them a pushdown.Shortcut. The rows that it does not take go the usual way.

// buildTotals runs aggregates without GROUP BY. It returns no iterator for others.
func buildTotals(ctx *sql.Context, executor sql.NodeExecBuilder, n *plan.GroupBy, row sql.Row) (sql.RowIter, error) {
	if len(n.GroupByExprs) > 0 || !slices.ContainsFunc(n.SelectDeps, execution.FoldsRows) {
		return nil, nil
	}
	var subtotals []functions.Subtotal
	child, err := withShortcut(ctx, n.Child, func(columns pushdown.Columns, sure pushdown.Filter) pushdown.Shortcut {
		totals := pushdown.NewTotals(ctx, n.SelectDeps, columns, sure)
		if totals == nil {
			return nil
		}
		subtotals = totals.Subtotals
		return totals
	})
	if err != nil {
		return nil, err
	}
	group := *n
	group.Child = child
	return execution.BuildGroups(ctx, executor, &group, row, subtotals)
}

// buildTop returns no iterator for a sort that must count its rows.
func buildTop(ctx *sql.Context, executor sql.NodeExecBuilder, n *plan.TopN, row sql.Row) (sql.RowIter, error) {
	if n.CalcFoundRows || slices.ContainsFunc(n.Expressions(), func(e sql.Expression) bool { return mayNotice(ctx, e) }) {
		return nil, nil
	}
	var noteLast func(*sql.Context, sql.Row)
	child, err := withShortcut(ctx, n.Child, func(columns pushdown.Columns, _ pushdown.Filter) pushdown.Shortcut {
		cutoff := pushdown.NewCutoff(n.SortConditions, columns)
		if cutoff == nil {
			return nil
		}
		noteLast = cutoff.Set
		return cutoff
	})
	if err != nil {
		return nil, err
	}
	top := *n
	top.Child = child
	return execution.BuildTop(ctx, executor, &top, row, noteLast)
}

// mayNotice holds for an expression whose values depend on how often it is evaluated.
func mayNotice(ctx *sql.Context, e sql.Expression) bool {
	return plantree.HasPart(ctx, e, plantree.IsVolatileExpression)
}

// shortcutMaker may return nil. sure passes only rows that the conditions above the table do.
type shortcutMaker func(columns pushdown.Columns, sure pushdown.Filter) pushdown.Shortcut

// withShortcut returns a node to run in the place of one. That has a shortcut if it reads one table, and nothing on the
// way from that could tell that rows are missing.
func withShortcut(ctx *sql.Context, node sql.Node, newShortcut shortcutMaker) (_ sql.Node, err error) {
	if project, ok := node.(*plan.Project); ok {
		if slices.ContainsFunc(project.Projections, func(e sql.Expression) bool { return mayNotice(ctx, e) }) {
			return node, nil
		}
		if node, err = withShortcut(ctx, project.Child, newShortcut); err != nil {
			return nil, err
		}
		return project.WithChildren(ctx, node)
	}
	read, id := plantree.TableUnder(node)
	if filter, ok := node.(*plan.Filter); ok {
		if _, id = plantree.TableUnder(filter.Child); plantree.TableOf(filter.Child) == nil {
			return node, nil
		}
		if node, err = hook.Rewritten(ctx, node); err != nil { // which hands the table what it can test
			return nil, err
		}
		read, _ = plantree.TableUnder(node)
	}
	filter, isFiltered := node.(*plan.Filter)
	if isFiltered {
		read, _ = plantree.TableUnder(filter.Child)
	}
	read, same := swapTable(read, func(t *table.Table) bool {
		columns, sure, known := storedColumns(ctx, t, id), pushdown.Filter(nil), true
		if isFiltered {
			sure, known = pushdown.Sure(ctx, filter.Expression, columns)
		}
		if known && id != 0 && !t.CurrentLayout().HasVirtual {
			t.Shortcut = newShortcut(columns, sure)
		}
		return t.Shortcut != nil
	})
	switch {
	case same == transform.SameTree:
		return node, nil
	case isFiltered:
		return filter.WithChildren(ctx, read)
	}
	return read, nil
}
