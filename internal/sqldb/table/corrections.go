package table

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// AddCorrections adds to an analyzer what has to be mended before a plan is chosen.
func AddCorrections(builder *analyzer.Builder) *analyzer.Builder {
	const id analyzer.RuleId = 1000 // above the engine's own
	return builder.AddPreAnalyzeRule(id, keepSubqueries)
}

// BuildCorrected runs a node of a plan that the engine would get wrong or run slowly. It is for the executor's
// priority builder, and returns no iterator for any other node. An analyzer rule would not do: simple statements skip them.
func BuildCorrected(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (_ sql.RowIter, err error) {
	same := transform.SameTree
	switch n := node.(type) {
	case *plan.Update:
		node, same, err = transform.Node(ctx, n, makeExact)
	case *plan.InsertInto:
		if !n.OnDupExprs.HasUpdates() {
			return buildLoad(ctx, executor, n, row)
		}
		node, same, err = transform.Node(ctx, n, makeExact)
	case *plan.Filter:
		if node, same, err = transform.OneNodeExpressions(ctx, n, exactIn); same == transform.SameTree && err == nil {
			node, same = addSieve(ctx, n)
		}
	case *plan.JoinNode:
		if node, same, err = transform.OneNodeExpressions(ctx, n, exactIn); same == transform.SameTree && err == nil {
			node, same, err = exactJoin(ctx, n)
		}
	case *plan.Project, *plan.Having, *plan.GroupBy, *plan.Sort, *plan.TopN, *plan.UpdateSource:
		node, same, err = transform.OneNodeExpressions(ctx, n, exactIn)
	}
	if same == transform.SameTree || err != nil {
		return nil, err
	}
	return executor.Build(ctx, node, row)
}
