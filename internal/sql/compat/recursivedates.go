package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine makes a DATETIME(6) of each date in a recursive WITH. In MySQL a column has the type of the first query.
func init() { register(Correction{Name: "recursivedates", Plan: OverPlan(keepDateTypes)}) }

func keepDateTypes(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, new(narrowedDates).mendNode)
}

// narrowedDates has the types of the date columns above a recursion. It is nil until one has been met.
type narrowedDates struct{ types map[sql.ColumnId]sql.Type }

func (d *narrowedDates) mendNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if cte, ok := node.(*plan.RecursiveCte); ok {
		return d.mendRecursion(ctx, cte)
	}
	if d.types == nil {
		return node, transform.SameTree, nil
	}
	if derived, ok := node.(*plan.SubqueryAlias); ok {
		if schema := derived.Schema(ctx); len(schema) == derived.Columns().Len() {
			derived.Columns().ForEach(func(id sql.ColumnId) { d.types[id], schema = schema[0].Type, schema[1:] })
		}
		return node, transform.SameTree, nil
	}
	if _, projection := node.(*plan.Project); !projection {
		return node, transform.SameTree, nil
	}
	return keepingIDs(ctx, node, d.mendReference)
}

func (d *narrowedDates) mendRecursion(
	ctx *sql.Context, cte *plan.RecursiveCte,
) (sql.Node, transform.TreeIdentity, error) {
	schema, first, same := cte.Schema(ctx).Copy(), cte.Left().Schema(ctx), transform.SameTree
	for i := range min(len(schema), len(first)) {
		if typ := first[i].Type; (types.IsDateType(typ) || types.IsDatetimeType(typ)) && !typ.Equals(schema[i].Type) {
			schema[i].Type, same = typ, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return cte, same, nil
	}
	if d.types == nil {
		d.types = make(map[sql.ColumnId]sql.Type)
	}
	return cte.WithSchema(schema), same, nil
}

func (d *narrowedDates) mendReference(
	ctx *sql.Context, e sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	if field, ok := e.(*expression.GetField); ok && types.IsTime(field.Type(ctx)) {
		if typ := d.types[field.Id()]; typ != nil && types.IsTime(typ) && !typ.Equals(field.Type(ctx)) {
			return withType(ctx, field, typ), transform.NewTree, nil
		}
	}
	return e, transform.SameTree, nil
}
