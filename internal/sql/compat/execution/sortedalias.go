package execution

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine computes an alias once to sort by it, and again to show it. One such as RAND() then comes out unsorted.
func SortedAlias() hook.Correction {
	return hook.Correction{Name: "sortedalias", Node: showWhatWasSorted}
}

func showWhatWasSorted(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	outer, ok := node.(*plan.Project)
	if !ok {
		return node, transform.SameTree, nil
	}
	inner := projectionUnderSort(outer.Child)
	if inner == nil {
		return node, transform.SameTree, nil
	}
	shown, same := slices.Clone(outer.Projections), transform.SameTree
	for i, result := range shown {
		alias, ok := result.(*expression.Alias)
		if !ok || !plantree.HasPart(ctx, alias, plantree.IsVolatileExpression) {
			continue
		}
		at := slices.IndexFunc(inner.Projections, func(e sql.Expression) bool { return e.String() == alias.String() })
		if at >= 0 {
			shown[i], same = expression.NewGetField(at, alias.Type(ctx), alias.Name(), true), transform.NewTree
		}
	}
	if same == transform.SameTree {
		return node, same, nil
	}
	node, err := outer.WithExpressions(ctx, shown...)
	return node, same, err
}

func projectionUnderSort(node sql.Node) *plan.Project {
	switch n := node.(type) {
	case *plan.Sort, *plan.TopN, *plan.Limit, *plan.Offset, *plan.Having:
		if inner, ok := n.Children()[0].(*plan.Project); ok {
			return inner
		}
		return projectionUnderSort(n.Children()[0])
	}
	return nil
}
