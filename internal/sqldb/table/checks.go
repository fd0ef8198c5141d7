package table

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// The engine wraps a table that has a virtual column, or an index on an expression, and then does not see its checks.

func hidesChecks(l *layout.Layout) bool { return l.HasVirtual && len(l.Message.Checks) > 0 }

// testHiddenChecks refuses a row that the engine should have refused.
func (w *writer) testHiddenChecks(ctx *sql.Context, values sql.Row) error {
	if !hidesChecks(w.table.layout) {
		return nil
	}
	return w.coder.Check(ctx, values)
}

func showHiddenChecks(show *plan.ShowCreateTable) (sql.Node, transform.TreeIdentity) {
	table := tableOf(show.Child)
	if table == nil || len(show.Checks()) > 0 || !hidesChecks(table.currentLayout()) {
		return show, transform.SameTree
	}
	var checks sql.CheckConstraints
	for _, check := range table.currentLayout().Message.Checks {
		checks = append(checks, &sql.CheckConstraint{Name: check.Name, Expr: expression.NewUnresolvedColumn(check.Expression), Enforced: check.Enforced})
	}
	return show.WithChecks(checks), transform.NewTree
}

// keepCheckedColumn refuses to rename a column that a hidden check reads, or to drop it, for which changed is nil.
func keepCheckedColumn(l *layout.Layout, name string, changed *sql.Column) error {
	if !hidesChecks(l) || changed != nil && strings.EqualFold(changed.Name, name) {
		return nil
	}
	for _, check := range l.Message.Checks {
		statement, err := sqlparser.Parse("SELECT " + check.Expression)
		if err != nil {
			return err
		}
		if err := sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if column, ok := node.(*sqlparser.ColName); ok && column.Name.EqualString(name) {
				return false, fmt.Errorf("check %s uses column %s; drop the check first", check.Name, name)
			}
			return true, nil
		}, statement); err != nil {
			return err
		}
	}
	return nil
}

// revealChecks is an analyzer rule that unwraps the table that a constraint is to be dropped from.
func revealChecks(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.DropCheck, *plan.DropConstraint:
			wrapped, ok := node.Children()[0].(*plan.ResolvedTable)
			if table := tableOf(node.Children()[0]); ok && table != nil && hidesChecks(table.currentLayout()) {
				bare := *wrapped
				bare.Table = table
				revealed, err := node.WithChildren(ctx, &bare)
				return revealed, transform.NewTree, err
			}
		}
		return node, transform.SameTree, nil
	})
}
