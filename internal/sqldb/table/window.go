package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// padWindow is for a window that needs no column, as in SELECT COUNT(*) OVER () FROM t. The engine starts a new
// partition after each empty row.
func padWindow(ctx *sql.Context, executor sql.NodeExecBuilder, window *plan.Window) (sql.Node, transform.TreeIdentity, error) {
	if _, done := window.Child.(*wrapped); done || len(window.Child.Schema(ctx)) > 0 {
		return window, transform.SameTree, nil
	}
	padded, err := window.WithChildren(ctx, &wrapped{window.Child, executor, func(rows sql.RowIter) sql.RowIter { return paddedRows{rows} }})
	return padded, transform.NewTree, err
}

type paddedRows struct{ sql.RowIter }

func (p paddedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := p.RowIter.Next(ctx)
	if err == nil && len(row) == 0 {
		row = sql.Row{nil}
	}
	return row, err
}
