package plans

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// leaveBlobsUnread is for an UPDATE or a DELETE of one table. The engine passes whole rows through it, so the large
// columns that it never mentions are given as NULL. They come back as NULL, and the writer keeps what is stored.
func leaveBlobsUnread(ctx *sql.Context, write sql.Node) (sql.Node, transform.TreeIdentity, error) {
	t := table.OnlyTable(write)
	if t == nil || t.Unread != nil || t.Projection != nil {
		return write, transform.SameTree, nil
	}
	unread := unmentionedLargeColumns(ctx, t.CurrentLayout(), write)
	if len(unread) == 0 {
		return write, transform.SameTree, nil
	}
	return transform.Node(ctx, write, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		swapped, same := swapTable(node, func(copied *table.Table) bool {
			copied.Unread, copied.SchemaOf = unread, nil
			return true
		})
		return swapped, same, nil
	})
}

func unmentionedLargeColumns(ctx *sql.Context, l *layout.Layout, write sql.Node) (columns []int) {
	if l.Keyless || l.HasVirtual { // whose keys, or hidden expressions, need every value
		return nil
	}
	for position := range l.Columns {
		if l.Columns[position].MayBeLarge() {
			columns = append(columns, position)
		}
	}
	transform.InspectExpressions(ctx, write, func(_ *sql.Context, e sql.Expression) bool {
		switch e := e.(type) {
		case *expression.GetField:
			columns = slices.DeleteFunc(columns,
				func(position int) bool { return position == l.ColumnByName(e.Name()) })
		case *plan.Subquery: // whose references to the row cannot be seen from here
			columns = nil
		}
		return len(columns) > 0
	})
	return columns
}
