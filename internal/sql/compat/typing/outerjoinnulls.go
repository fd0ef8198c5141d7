package typing

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The planner takes a NOT NULL column for one even on the optional side of an outer join, and thinks the same of
// GROUP_CONCAT and of every column of a table function. CREATE TABLE AS then makes a column that refuses the rows.
func OuterJoinNulls() hook.Correction {
	return hook.Correction{Name: "outerjoinnulls", Plan: AllowJoinedNulls}
}

func AllowJoinedNulls(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.JoinIsSet() && !flags.IsSet(sql.QFlagAggregation) && !readsTableFunction(ctx, root) {
		return root, transform.SameTree, nil
	}
	var optional sql.ColSet
	nullable := plantree.Replacer(func(e sql.Expression) (sql.Expression, error) {
		field, ok := e.(*expression.GetField)
		if !ok || field.IsNullable(ctx) || !optional.Contains(field.Id()) {
			return nil, nil
		}
		return expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), field.Type(ctx), field.Database(),
			field.Table(), field.Name(), true).WithId(field.Id()), nil
	})
	var visit func(*sql.Context, sql.Node) (sql.Node, error)
	visit = func(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
		if node, err = plantree.MapChildren(ctx, node, visit); err != nil {
			return nil, err
		}
		switch n := node.(type) {
		case *plan.JoinNode:
			if n.Op.IsLeftOuter() || n.Op == plan.JoinTypeLateralLeft {
				optional = optional.Union(plantree.ColumnsGivenBy(n.Right()))
			}
		case *plan.SubqueryAlias:
			if !optional.Empty() {
				optional = optional.Union(nullableColumns(ctx, n))
			}
		case *plan.TableAlias:
			if isTableFunction(n.Child) {
				optional = optional.Union(nullableColumns(ctx, n))
			}
		case sql.Projector:
			if node, err = nullable.InNode(ctx, node); err != nil {
				return nil, err
			}
			for _, result := range node.(sql.Projector).ProjectedExprs() {
				if (result.IsNullable(ctx) || plantree.IsOfType[*aggregation.GroupConcat](result)) &&
					plantree.ColumnID(result) != 0 {
					optional.Add(plantree.ColumnID(result))
				}
			}
		}
		return node, nil
	}
	visited, err := visit(ctx, root)
	return visited, transform.NewTree, err
}

func nullableColumns(ctx *sql.Context, source plan.TableIdNode) (ids sql.ColSet) {
	if schema := source.Schema(ctx); len(schema) == source.Columns().Len() {
		source.Columns().ForEach(func(id sql.ColumnId) {
			if schema[0].Nullable {
				ids.Add(id)
			}
			schema = schema[1:]
		})
	}
	return ids
}

// isTableFunction also takes a system table for one, which does no harm: in a plan, both are tables with such a name.
func isTableFunction(node sql.Node) bool {
	_, isTable := node.(*plan.ResolvedTable)
	return isTable && strings.HasPrefix(plantree.NameOf(node), "dolt_")
}

func readsTableFunction(ctx *sql.Context, root sql.Node) (found bool) {
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		found = found || isTableFunction(node)
		return !found
	})
	return found
}
