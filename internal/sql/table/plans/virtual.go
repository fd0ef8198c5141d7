package plans

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
)

// readVirtualColumns has a table's coder compute its virtual columns for a query too. The engine does so inside a
// wrapper of the table, where no correction reaches.
func readVirtualColumns(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	swapped, same := plantree.SwapWrapped(node, func(wrapped sql.Table) sql.Table {
		wrapper, ok := wrapped.(*plan.VirtualColumnTable)
		if !ok {
			return nil
		}
		t, ours := sql.GetUnderlyingTable(wrapper).(*table.Table)
		if !ours || slices.ContainsFunc(wrapper.Projections, isVirtualValue) {
			return nil
		}
		c, projections := coding.NewCoder(t.CurrentLayout(), t.Name(), &t.Root.Storage), slices.Clone(wrapper.Projections)
		for i, e := range projections {
			if formula, ok := e.(*sql.ColumnDefaultValue); ok { // which the engine evaluates last, on the new row
				projections[i] = &sql.ColumnDefaultValue{Expr: &virtualValue{formula, c, i}, ReturnNil: true}
			}
		}
		return plan.NewVirtualColumnTable(wrapper.Table, projections)
	})
	return swapped, same, nil
}

func isVirtualValue(e sql.Expression) bool {
	value, ok := e.(*sql.ColumnDefaultValue)
	if ok = ok && value != nil; ok {
		_, ok = value.Expr.(*virtualValue)
	}
	return ok
}

// virtualValue describes itself as the engine's formula does.
type virtualValue struct {
	sql.Expression
	coder    *coding.Coder
	position int
}

func (v *virtualValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return v.coder.Virtual(ctx, v.position, row)
}
