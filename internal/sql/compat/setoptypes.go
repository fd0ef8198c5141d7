package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// mendSetOp gives the columns of a UNION, INTERSECT or EXCEPT the types that MySQL does. Where the sides differ, the
// engine casts to text of the default collation: texts, times, and numbers of which one is a float.
func (c computed) mendSetOp(ctx *sql.Context, op *plan.SetOp) (sql.Node, transform.TreeIdentity, error) {
	left, right := c.sideOf(ctx, op.Left()), c.sideOf(ctx, op.Right())
	same := transform.SameTree
	for i := range min(len(left.outputs), len(right.outputs)) {
		typ := common(left.sources[i], right.sources[i])
		if typ != nil && !(typ.Equals(left.outputs[i].Type(ctx)) && typ.Equals(right.outputs[i].Type(ctx))) {
			left.outputs[i], right.outputs[i], same = left.sources[i].as(ctx, typ), right.sources[i].as(ctx, typ),
				transform.NewTree
		}
	}
	if same == transform.NewTree {
		mended, err := op.WithChildren(ctx, plan.NewProject(ctx, left.outputs, left.query),
			plan.NewProject(ctx, right.outputs, right.query))
		if err != nil {
			return nil, same, err
		}
		op = mended.(*plan.SetOp)
	}
	sorted, sameOrder, err := transform.OneNodeExpressions(ctx, op,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if field, ok := e.(*expression.GetField); ok {
				schema := op.Schema(ctx)
				if i := schema.IndexOfColName(field.Name()); i >= 0 && !schema[i].Type.Equals(field.Type(ctx)) {
					return withType(ctx, field, schema[i].Type), transform.NewTree, nil
				}
			}
			return mendText(ctx, e)
		})
	return sorted, same && sameOrder, err
}

// side is a query as it was written, and what a set operation makes of each of its columns.
type side struct {
	query   sql.Node
	sources []operandColumn
	outputs []sql.Expression
}

type operandColumn struct {
	field        *expression.GetField
	typ          sql.Type
	coercibility byte
}

func (c computed) sideOf(ctx *sql.Context, node sql.Node) side {
	s := side{query: node}
	if project, ok := node.(*plan.Project); ok && onlyCasts(ctx, project) {
		s.query, s.outputs = project.Child, slices.Clone(project.Projections)
	}
	selected := selectList(s.query)
	for i, column := range s.query.Schema(ctx) {
		id, typ, coercibility := sql.ColumnId(0), column.Type, byte(ofColumn)
		if i < len(selected) {
			typ, coercibility = storedType(ctx, selected[i], typ), c.coercibility(ctx, selected[i])
			if named, ok := selected[i].(sql.IdExpression); ok {
				id = named.Id()
			}
		}
		field := expression.NewGetFieldWithTable(int(id), 0, column.Type, column.DatabaseSource, column.Source,
			column.Name, column.Nullable)
		s.sources = append(s.sources, operandColumn{field, typ, coercibility})
		if s.query == node {
			s.outputs = append(s.outputs, field)
		}
	}
	return s
}

// onlyCasts recognises the projection that a set operation has added to a query. Its references are to no table, and
// its aliases have no id, which those that a user wrote have unless they cannot be referred to.
func onlyCasts(ctx *sql.Context, project *plan.Project) bool {
	casts := 0
	for _, e := range project.Projections {
		if alias, ok := e.(*expression.Alias); ok && alias.Id() == 0 && !alias.Unreferencable() {
			e, casts = alias.Child, casts+1
		}
		switch e.(type) {
		case *expression.Convert, *cast:
			e = e.Children()[0]
		}
		if _, ok := e.(*expression.EnumToString); ok {
			e = e.Children()[0]
		}
		if field, ok := e.(*expression.GetField); !ok || field.TableId() != 0 {
			return false
		}
	}
	return casts > 0 && len(project.Projections) == len(project.Child.Schema(ctx))
}

// selectList finds the expressions that a query's columns come from, if it has them.
func selectList(node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Project:
		return n.Projections
	case *plan.SetOp, *plan.Distinct, *plan.Sort, *plan.Limit, *plan.Offset:
		return selectList(n.Children()[0])
	}
	return nil
}

func (s operandColumn) as(ctx *sql.Context, typ sql.Type) sql.Expression {
	return expression.NewAlias(ctx, s.field.Name(), castTo(s.field, typ))
}
