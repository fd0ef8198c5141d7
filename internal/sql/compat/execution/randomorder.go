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

// The engine computes the keys of a sort anew for each comparison. So a row would have to win every later draw to stay
// first, and ORDER BY RAND() LIMIT 1 would give one of the last few rows.
func RandomOrder() hook.Correction {
	return hook.Correction{Name: "randomorder", Node: drawBeforeSorting}
}

// drawBeforeSorting gives each row its keys once, and in the order of the rows.
func drawBeforeSorting(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	_, sortsAll := node.(*plan.Sort)
	_, sortsFirst := node.(*plan.TopN)
	if !sortsAll && !sortsFirst || !slices.ContainsFunc(node.(sql.Expressioner).Expressions(), plantree.Draws) {
		return node, transform.SameTree, nil
	}
	var columns []sql.Expression
	for i, column := range node.Schema(ctx) {
		columns = append(columns,
			expression.NewGetFieldWithTable(i, 0, column.Type, column.DatabaseSource, column.Source, column.Name, true))
	}
	keys := node.(sql.Expressioner).Expressions()
	references, results := slices.Clone(keys), slices.Clone(columns)
	for i, key := range keys {
		if plantree.Draws(key) {
			references[i], results = expression.NewGetField(
				len(results),
				key.Type(ctx),
				key.String(),
				true,
			), append(
				results,
				key,
			)
		}
	}
	sorted, err := node.(sql.Expressioner).WithExpressions(ctx, references...)
	if err == nil {
		sorted, err = sorted.WithChildren(ctx, plan.NewProject(ctx, results, node.Children()[0]))
	}
	return plan.NewProject(ctx, columns, sorted), transform.NewTree, err
}
