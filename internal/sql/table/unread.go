package table

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// nowhere is a place at which every row has NULL.
var nowhere = layout.Place{Field: math.MaxUint16}

// LeaveUnread has these columns read as NULL.
func (r *Rows) LeaveUnread(columns []int) {
	for _, column := range columns {
		r.outputs[column].place = nowhere
	}
}

// OnlyTable returns the table of a write whose rows come straight from it, or nil.
func OnlyTable(write sql.Node) *Table {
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
