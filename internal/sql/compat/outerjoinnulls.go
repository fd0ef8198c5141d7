package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The planner takes a NOT NULL column for one even on the optional side of an outer join, and thinks the same of
// GROUP_CONCAT. CREATE TABLE AS then makes a column that refuses the rows.
func init() {
	register(Correction{Name: "outerjoinnulls", Plan: allowJoinedNulls})
}

func allowJoinedNulls(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector,
	flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.JoinIsSet() && !flags.IsSet(sql.QFlagAggregation) {
		return root, transform.SameTree, nil
	}
	var optional sql.ColSet
	nullable := replacer(func(e sql.Expression) (sql.Expression, error) {
		field, ok := e.(*expression.GetField)
		if !ok || field.IsNullable(ctx) || !optional.Contains(field.Id()) {
			return nil, nil
		}
		return expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), field.Type(ctx), field.Database(),
			field.Table(), field.Name(), true).WithId(field.Id()), nil
	})
	var visit func(*sql.Context, sql.Node) (sql.Node, error)
	visit = func(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
		if node, err = mapChildren(ctx, node, visit); err != nil {
			return nil, err
		}
		switch n := node.(type) {
		case *plan.JoinNode:
			if n.Op.IsLeftOuter() || n.Op == plan.JoinTypeLateralLeft {
				optional = optional.Union(columnsGivenBy(n.Right()))
			}
		case *plan.SubqueryAlias:
			if schema := n.Schema(ctx); !optional.Empty() && len(schema) == n.Columns().Len() {
				n.Columns().ForEach(func(id sql.ColumnId) {
					if schema[0].Nullable {
						optional.Add(id)
					}
					schema = schema[1:]
				})
			}
		case sql.Projector:
			if node, err = nullable.inNode(ctx, node); err != nil {
				return nil, err
			}
			for _, result := range node.(sql.Projector).ProjectedExprs() {
				if (result.IsNullable(ctx) || isOfType[*aggregation.GroupConcat](result)) && columnID(result) != 0 {
					optional.Add(columnID(result))
				}
			}
		}
		return node, nil
	}
	visited, err := visit(ctx, root)
	return visited, transform.NewTree, err
}
