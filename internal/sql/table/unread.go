package table

import (
	"bytes"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// nowhere is a place at which every row has NULL.
var nowhere = layout.Place{Field: math.MaxUint16}

// leaveBlobsUnread is for an UPDATE or a DELETE of one table. The engine passes whole rows through it, so the large
// columns that it never mentions are given as NULL. They come back as NULL, and the writer keeps what is stored.
func leaveBlobsUnread(ctx *sql.Context, write sql.Node) (sql.Node, transform.TreeIdentity, error) {
	t := onlyTable(write)
	if t == nil || t.unread != nil || t.projection != nil {
		return write, transform.SameTree, nil
	}
	unread := unmentionedLargeColumns(ctx, t.currentLayout(), write)
	if len(unread) == 0 {
		return write, transform.SameTree, nil
	}
	return transform.Node(ctx, write, func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		swapped, same := swapTable(node, func(copied *Table) bool {
			copied.unread, copied.schemaOf = unread, nil
			return true
		})
		return swapped, same, nil
	})
}

func (r *Rows) leaveUnread(columns []int) {
	for _, column := range columns {
		r.outputs[column].place = nowhere
	}
}

// onlyTable returns the table of a write whose rows come straight from it, or nil.
func onlyTable(write sql.Node) *Table {
	for node := write; ; node = node.Children()[0] {
		switch node.(type) {
		case *plan.Update, *plan.DeleteFrom, *plan.UpdateSource, *plan.Filter, *plan.Limit, *plan.Sort, *plan.TopN,
			*plan.TableAlias:
		default:
			t, _ := plantree.TableOf(node).(*Table)
			return t
		}
	}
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

// sameLargeValues lists the large columns that an update surely leaves as they are.
func sameLargeValues(l *layout.Layout, before, after sql.Row) (columns []int) {
	for position := range min(len(l.Columns), len(after)) {
		if l.Columns[position].MayBeLarge() && isSameText(before[position], after[position]) {
			columns = append(columns, position)
		}
	}
	return columns
}

func isSameText(a, b any) bool {
	switch a := a.(type) {
	case nil, string:
		return a == b
	case []byte:
		b, ok := b.([]byte)
		return ok && bytes.Equal(a, b)
	}
	return false
}
