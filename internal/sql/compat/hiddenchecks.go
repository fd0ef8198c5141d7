package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine wraps a table that has a virtual column, or an index on an expression, and then does not see its checks.
// The table tests them itself.
func init() {
	register(Correction{Name: "hiddenchecks", Plan: OverPlan(revealChecks), Node: showHiddenChecks})
}

func showHiddenChecks(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if show, ok := node.(*plan.ShowCreateTable); ok && len(show.Checks()) == 0 {
		if table := TableOf(show.Child); table != nil && len(table.HiddenChecks()) > 0 {
			return show.WithChecks(table.HiddenChecks()), transform.NewTree, nil
		}
	}
	return node, transform.SameTree, nil
}

// revealChecks is an analyzer rule that unwraps the table that a constraint is to be dropped from.
func revealChecks(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.DropCheck, *plan.DropConstraint:
			wrapped, ok := node.Children()[0].(*plan.ResolvedTable)
			if table := TableOf(node.Children()[0]); ok && table != nil && len(table.HiddenChecks()) > 0 {
				bare := *wrapped
				bare.Table = table
				revealed, err := node.WithChildren(ctx, &bare)
				return revealed, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}
