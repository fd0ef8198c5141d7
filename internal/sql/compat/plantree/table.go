package plantree

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// Table is what corrections need to know of one of our tables.
type Table interface {
	sql.Table
	// HiddenChecks are those that the engine does not see.
	HiddenChecks(ctx *sql.Context) sql.CheckConstraints
	// WithoutIndexes returns a copy that keeps just these indexes from the planner.
	WithoutIndexes(names []string) Table
	// RowsIn is about how many rows a search of an index passes.
	RowsIn(*sql.Context, sql.IndexLookup) (rows float64, known bool)
}

// TableOf returns the Table that a node reads, through any alias, or nil.
func TableOf(node sql.Node) (table Table) {
	read, _ := TableUnder(node)
	SwapTable(read, func(t Table) Table {
		table = t
		return nil
	})
	return table
}

// TableUnder looks through an alias. The id is the one that the node's columns carry, or 0 if it is no table.
func TableUnder(node sql.Node) (sql.Node, sql.TableId) {
	switch n := node.(type) {
	case *plan.TableAlias:
		return n.Child, n.Id()
	case plan.TableIdNode:
		return n, n.Id()
	}
	return node, 0
}

// SwapTable replaces the Table that a node reads by a changed copy, under whatever the engine has wrapped it in.
// If change returns nil, or the node is something else, the node stays as it is.
func SwapTable(node sql.Node, change func(Table) Table) (sql.Node, transform.TreeIdentity) {
	return SwapWrapped(node, func(table sql.Table) sql.Table {
		if ours, ok := table.(Table); ok {
			return change(ours)
		}
		return nil
	})
}

// SwapWrapped is SwapTable for the outermost of a table and its wrappers that change returns a copy of.
func SwapWrapped(node sql.Node, change func(sql.Table) sql.Table) (sql.Node, transform.TreeIdentity) {
	switch n := node.(type) {
	case *plan.ResolvedTable:
		if table := rewrap(n.Table, change); table != nil {
			swapped := *n
			swapped.Table = table
			return &swapped, transform.NewTree
		}
	case *plan.IndexedTableAccess: // one of its tables describes the rows, and the other reads them
		described, _ := SwapWrapped(n.TableNode, change)
		if read, ok := rewrap(n.Table, change).(sql.IndexedTable); ok {
			swapped := *n
			swapped.TableNode, swapped.Table = described.(sql.TableNode), read
			return &swapped, transform.NewTree
		}
	}
	return node, transform.SameTree
}

func rewrap(table sql.Table, change func(sql.Table) sql.Table) sql.Table {
	if changed := change(table); changed != nil {
		return changed
	}
	switch t := table.(type) {
	case *plan.VirtualColumnTable:
		if inner := rewrap(t.Table, change); inner != nil {
			return t.WithUnderlying(inner)
		}
	case *plan.ProcessTable:
		if inner := rewrap(t.Table, change); inner != nil {
			wrapper := *t
			wrapper.Table = inner
			return &wrapper
		}
	}
	return nil
}
