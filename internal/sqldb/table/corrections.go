package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sqldb/collate"
	"github.com/relaychain/relaychain/internal/sqldb/gather"
)

// AddCorrections adds to an analyzer what has to be mended before a plan is chosen.
func AddCorrections(builder *analyzer.Builder) *analyzer.Builder {
	const id analyzer.RuleId = 1000 // above the engine's own
	return builder.AddPreAnalyzeRule(id, collate.Rule).AddPreAnalyzeRule(id+1, keepSubqueries).AddPreAnalyzeRule(id+2, keepEqualities).
		AddPreAnalyzeRule(id+3, revealChecks)
}

// BuildCorrected runs a node of a plan that the engine would get wrong or run slowly. It is for the executor's
// priority builder, and returns no iterator for any other node. An analyzer rule would not do: simple statements skip them.
func BuildCorrected(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (_ sql.RowIter, err error) {
	same := transform.SameTree
	switch n := node.(type) {
	case *plan.Update:
		if node, same, err = aimUpdate(ctx, n); same == transform.SameTree && err == nil {
			node, same, err = transform.Node(ctx, n, makeExact)
		}
	case *plan.DeleteFrom:
		node, same, err = aimDelete(n)
	case *plan.InsertInto:
		if !n.OnDupExprs.HasUpdates() {
			return buildLoad(ctx, executor, n, row)
		}
		node, same, err = transform.Node(ctx, n, makeExact)
	case *plan.IndexedTableAccess:
		return buildSearch(ctx, n, row)
	case *plan.ShowCreateTable:
		node, same = showHiddenChecks(n)
	case *plan.Limit:
		return buildLimit(ctx, executor, n, row)
	case *plan.Filter:
		if node, same, err = transform.OneNodeExpressions(ctx, n, mendExpression); same == transform.SameTree && err == nil {
			node, same = addSieve(ctx, n)
		}
	case *plan.JoinNode:
		if node, same, err = transform.OneNodeExpressions(ctx, n, mendExpression); same == transform.SameTree && err == nil {
			node, same, err = exactJoin(ctx, n)
		}
		if same == transform.SameTree && err == nil {
			return buildLookupJoin(ctx, executor, n, row)
		}
	case *plan.Project, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort, *plan.TopN, *plan.UpdateSource:
		node, same, err = transform.OneNodeExpressions(ctx, n, mendExpression)
	}
	if group, ok := node.(*plan.GroupBy); ok && same == transform.SameTree && err == nil {
		node = readExtremeOnly(ctx, group)
	}
	switch {
	case err != nil:
		return nil, err
	case same == transform.NewTree:
		return executor.Build(ctx, node, row)
	default:
		return gather.Build(ctx, executor, node, row)
	}
}

func mendExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if mended, same := exactIn(ctx, e); same == transform.NewTree {
		return mended, same, nil
	}
	if mended, same, err := gather.MendIn(ctx, e); same == transform.NewTree || err != nil {
		return mended, same, err
	}
	if mended, same, err := collate.MendKinds(ctx, e); same == transform.NewTree || err != nil {
		return mended, same, err
	}
	if mended, same, err := collate.CompareAllDigits(ctx, e); same == transform.NewTree {
		return mended, same, err
	}
	return collate.Mend(ctx, e)
}

// tableUnder looks through an alias. The id is the one that the node's columns carry, or 0 if it is no table.
func tableUnder(node sql.Node) (sql.Node, sql.TableId) {
	switch n := node.(type) {
	case *plan.TableAlias:
		return n.Child, n.Id()
	case plan.TableIdNode:
		return n, n.Id()
	}
	return node, 0
}

// swapTable replaces the Table that a node reads by a changed copy, under whatever the engine has wrapped it in.
// If change returns false, or the node is something else, the node stays as it is.
func swapTable(node sql.Node, change func(copied *Table) bool) (sql.Node, transform.TreeIdentity) {
	switch n := node.(type) {
	case *plan.ResolvedTable:
		if table := rewrap(n.Table, change); table != nil {
			swapped := *n
			swapped.Table = table
			return &swapped, transform.NewTree
		}
	case *plan.IndexedTableAccess: // one of its tables describes the rows, and the other reads them
		described, _ := swapTable(n.TableNode, change)
		if read, ok := rewrap(n.Table, change).(sql.IndexedTable); ok {
			swapped := *n
			swapped.TableNode, swapped.Table = described.(sql.TableNode), read
			return &swapped, transform.NewTree
		}
	}
	return node, transform.SameTree
}

func rewrap(table sql.Table, change func(*Table) bool) sql.Table {
	switch t := table.(type) {
	case *Table:
		if copied := *t; change(&copied) {
			return &copied
		}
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
