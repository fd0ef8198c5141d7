package hook

import (
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// MaxRewrites turns a correction that keeps rewriting its own result into an error, instead of a stack overflow.
const MaxRewrites = 32

// Build is for the executor's priority builder. It returns no iterator for a node that the engine may run as it is.
// An analyzer rule would not do, since simple statements skip those.
func Build(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	rewritten, same, err := rewriteFully(ctx, node)
	switch {
	case err != nil:
		return nil, err
	case same == transform.NewTree:
		return executor.Build(ctx, rewritten, row)
	}
	return iterate(ctx, executor, node, row)
}

// Rewritten gives a node as it will run. Its children have yet to be rewritten.
func Rewritten(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	node, _, err := rewriteFully(ctx, node)
	return node, err
}

func rewriteFully(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	for round := range MaxRewrites {
		rewritten, same, err := rewriteNode(ctx, node)
		if same == transform.SameTree || err != nil {
			return node, round == 0, err
		}
		node = rewritten
	}
	return nil, transform.SameTree, fmt.Errorf("the corrections of a %T do not come to an end", node)
}

// Correctable is a node of ours whose expressions pass the hook Expression.
type Correctable interface {
	sql.Expressioner
	TakesCorrections()
}

// rewriteNode stops at the first hook that changes something.
func rewriteNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node.(type) {
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort, *plan.TopN,
		*plan.UpdateSource, *plan.Values, *plan.Set, *plan.ValueDerivedTable, *plan.IndexedTableAccess, Correctable:
		rewritten, same, err := transform.OneNodeExpressions(ctx, node, RewriteExpression)
		if same == transform.NewTree || err != nil {
			return rewritten, same, err
		}
	}
	for _, c := range hooks.node {
		if rewritten, same, err := c.Node(ctx, node); same == transform.NewTree || err != nil {
			return rewritten, same, err
		}
	}
	return node, transform.SameTree, nil
}

func RewriteExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	for _, c := range hooks.expression {
		if rewritten, same, err := c.Expression(ctx, e); same == transform.NewTree || err != nil {
			return rewritten, same, err
		}
	}
	return e, transform.SameTree, nil
}

func iterate(ctx *sql.Context, executor sql.NodeExecBuilder, node sql.Node, row sql.Row) (sql.RowIter, error) {
	for _, c := range hooks.iterator {
		if rows, err := c.Iterator(ctx, executor, node, row); rows != nil || err != nil {
			return rows, err
		}
	}
	return nil, nil
}
