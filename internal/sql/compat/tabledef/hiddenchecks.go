package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine wraps a table that has a virtual column, or an index on an expression, and then sees neither its checks,
// its comment nor the order of its primary key. The table tests the checks itself.
func HiddenChecks() hook.Correction {
	return hook.Correction{Name: "hiddenchecks", Plan: hook.OverPlan(revealChecks), Node: showHiddenChecks}
}

func showHiddenChecks(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	show, ok := node.(*plan.ShowCreateTable)
	if !ok || len(show.PrimaryKeySchema.Schema) > 0 {
		return node, transform.SameTree, nil
	}
	table := plantree.TableOf(show.Child)
	keyed, ok := table.(sql.PrimaryKeyTable)
	if !ok {
		return node, transform.SameTree, nil
	}
	whole := *show
	whole.PrimaryKeySchema = keyed.PrimaryKeySchema(ctx)
	if wrapped, ok := show.Child.(*plan.ResolvedTable); ok {
		bare := *wrapped
		bare.Table, whole.UnaryNode = table, &plan.UnaryNode{Child: &bare}
	}
	return whole.WithChecks(table.HiddenChecks(ctx)), transform.NewTree, nil
}

// revealChecks is an analyzer rule that unwraps the table that a constraint is to be dropped from.
func revealChecks(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.DropCheck, *plan.DropConstraint:
			wrapped, ok := node.Children()[0].(*plan.ResolvedTable)
			if table := plantree.TableOf(node.Children()[0]); ok && table != nil && len(table.HiddenChecks(ctx)) > 0 {
				bare := *wrapped
				bare.Table = table
				revealed, err := node.WithChildren(ctx, &bare)
				return revealed, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}
