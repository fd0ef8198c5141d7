package comparison

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// overNodes makes one walk over a plan, in which each node passes all the rewrites.
func overNodes(rewrites ...rewrite[sql.Node]) analyzer.RuleFunc {
	all := inTurn(rewrites...)
	return hook.OverPlan(func(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return transform.NodeWithOpaque(ctx, root, all)
	})
}

type rewrite[T any] = func(*sql.Context, T) (T, transform.TreeIdentity, error)

// inTurn gives each rewrite the result of the one before.
func inTurn[T any](rewrites ...rewrite[T]) rewrite[T] {
	return func(ctx *sql.Context, tree T) (T, transform.TreeIdentity, error) {
		allSame := transform.SameTree
		for _, change := range rewrites {
			next, same, err := change(ctx, tree)
			if err != nil {
				return next, same, err
			}
			tree, allSame = next, allSame && same
		}
		return tree, allSame, nil
	}
}

func everywhere(change transform.ExprFunc) transform.NodeFunc {
	return func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return transform.OneNodeExpressions(ctx, node, change)
	}
}

// inConditions reaches those of filters and joins.
func inConditions(change transform.ExprFunc) transform.NodeFunc {
	return func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if plantree.ConditionsOf(ctx, node) == nil {
			return node, transform.SameTree, nil
		}
		return transform.OneNodeExpressions(ctx, node, change)
	}
}

// inValues reaches conditions too, and what a query or an UPDATE computes.
func inValues(change transform.ExprFunc) transform.NodeFunc {
	return func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if !computesValues(node) {
			return node, transform.SameTree, nil
		}
		return plantree.KeepingIDs(ctx, node, change)
	}
}

// inStatements reaches what inValues does, and what an INSERT or a SET computes. It leaves out DDL, whose expressions are stored.
func inStatements(change transform.ExprFunc) transform.NodeFunc {
	inOthers := inValues(change)
	return func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		switch node.(type) {
		case *plan.InsertInto, *plan.Values, *plan.Set:
			return plantree.KeepingIDs(ctx, node, change)
		}
		return inOthers(ctx, node)
	}
}

func computesValues(node sql.Node) bool {
	switch node.(type) {
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
		*plan.UpdateSource:
		return true
	}
	return false
}
