package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// These hooks change no answer. They hand parts of a plan to our tables, which run them faster.
func init() {
	compat.Register(compat.Correction{Name: "tables", Order: compat.OrderOfSpeedUps, Node: pushDown, Iterator: runFaster})
}

func pushDown(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Filter:
		sieved, same := addSieve(ctx, n)
		return sieved, same, nil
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

func runFaster(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	switch n := node.(type) {
	case *plan.InsertInto:
		if !n.OnDupExprs.HasUpdates() {
			return buildLoad(ctx, executor, n, row)
		}
	case *plan.Limit:
		return buildLimit(ctx, executor, n, row)
	case *plan.JoinNode:
		return buildLookupJoin(ctx, executor, n, row)
	}
	return nil, nil
}

// swapTable replaces the Table that a node reads by a changed copy, unless change returns false.
func swapTable(node sql.Node, change func(copied *Table) bool) (sql.Node, transform.TreeIdentity) {
	return compat.SwapTable(node, func(table compat.Table) compat.Table {
		if copied := *table.(*Table); change(&copied) {
			return &copied
		}
		return nil
	})
}

func compareExactly(schema sql.Schema) { compat.CompareExactly(schema) }

// IsSameAs implements compat.Table.
func (t *Table) IsSameAs(other compat.Table) bool {
	o := other.(*Table)
	return t.root == o.root && t.name == o.name
}

// IsConstrainedLike implements compat.Table.
func (t *Table) IsConstrainedLike(other compat.Table) bool {
	a, b := t.currentLayout(), other.(*Table).currentLayout()
	return a.Addr == b.Addr || !a.Keyless && len(a.Message.Checks)+len(b.Message.Checks) == 0
}

// ComparingExactly implements compat.Table.
func (t *Table) ComparingExactly() compat.Table {
	isLenient := func(c layout.Column) bool { return compat.IsLenient(c.Codec.Type) }
	if t.exact || !slices.ContainsFunc(t.currentLayout().Columns, isLenient) {
		return nil
	}
	copied := *t
	copied.exact, copied.schemaOf = true, nil
	return &copied
}
