package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// A column is known by its id, so a table must have the ids by which the statement refers to it. The engine gives none
// to the result of a table function, and loses them when it replaces a derived table by the table that it reads.
func TableIDs() hook.Correction {
	return hook.Correction{
		Name: "tableids", Plan: hook.OverPlan(identifyAliasedTables),
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
			"replaceSubqueries": func(analyzer.RuleFunc) analyzer.RuleFunc { return hook.OverPlan(unwrapWholeTables) },
		},
	}
}

func identifyAliasedTables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			alias, ok := node.(*plan.TableAlias)
			if !ok || storedTableOf(alias) == nil || storedTableOf(alias).Columns().Equals(alias.Columns()) {
				return node, transform.SameTree, nil
			}
			identified, err := alias.WithChildren(
				ctx,
				storedTableOf(alias).WithId(alias.Id()).WithColumns(alias.Columns()),
			)
			return identified, transform.NewTree, err
		})
}

// unwrapWholeTables lets a join search the indexes of a table that a derived table or a view only passes on.
func unwrapWholeTables(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if !root.IsReadOnly() || plan.IsNoRowNode(root) {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if _, joins := node.(*plan.JoinNode); !joins {
			return node, transform.SameTree, nil
		}
		unwrapped, err := plantree.MapChildren(ctx, node, unwrapWholeTable)
		return unwrapped, transform.TreeIdentity(unwrapped == node), err
	})
}

func unwrapWholeTable(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	derived, ok := node.(*plan.SubqueryAlias)
	if !ok {
		return node, nil
	}
	project, ok := derived.Child.(*plan.Project)
	if !ok || storedTableOf(project.Child) == nil || plantree.TableOf(project.Child) == nil {
		return node, nil
	}
	table := storedTableOf(project.Child)
	own := plantree.FieldsOf(ctx, table)
	if !slices.EqualFunc(project.Projections, own, func(result, column sql.Expression) bool {
		return plantree.IsOfType[*expression.GetField](result) && plantree.ColumnID(result) == plantree.ColumnID(column)
	}) || !slices.EqualFunc(plantree.FieldsOf(ctx, derived), own, func(outer, column sql.Expression) bool {
		return outer.(sql.Nameable).Name() == column.(sql.Nameable).Name()
	}) {
		return node, nil
	}
	return plan.NewTableAlias(derived.Name(), table.WithId(derived.Id()).WithColumns(derived.Columns())), nil
}
