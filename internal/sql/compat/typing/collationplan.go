package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

func CollationPlan() hook.Correction {
	return hook.Correction{Name: "collationplan", Plan: hook.OverPlan(CarryCollations)}
}

// CarryCollations mends a plan's expressions, and carries their types and collations on to whatever refers to them
// through an alias, a derived table or a set operation. The simple statements that skip it have none of these.
func CarryCollations(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, computed{}.mendNode)
}

// computed has each column that the nodes visited so far compute.
type computed map[sql.ColumnId]computedColumn

type computedColumn struct {
	typ          sql.Type
	coercibility byte
	nullable     bool
}

func (c computed) mendNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Filter, *plan.JoinNode:
		node, same, err := c.mendExpressions(ctx, n)
		if err != nil {
			return nil, same, err
		}
		node, sameKinds, err := transform.OneNodeExpressions(ctx, node, mendKinds)
		return node, same && sameKinds, err
	case *plan.Project, *plan.GroupBy, *plan.Window, *plan.Having, *plan.Sort, *plan.UpdateSource:
		return c.mendExpressions(ctx, n)
	case *plan.SubqueryAlias:
		c.noteTable(ctx, n)
	case *plan.ValueDerivedTable:
		mended, same, err := c.mendValues(ctx, n)
		if err == nil {
			c.noteTable(ctx, mended.(plan.TableIdNode))
		}
		return mended, same, err
	case *plan.SetOp:
		return c.mendSetOp(ctx, n)
	case *plan.RecursiveCte:
		return c.mendRecursion(ctx, n)
	}
	return node, transform.SameTree, nil
}

func (c computed) noteTable(ctx *sql.Context, table plan.TableIdNode) {
	schema, coercibilities := table.Schema(ctx), c.coercibilities(ctx, table)
	for i, field := range plantree.FieldsOf(ctx, table) {
		c.note(plantree.ColumnID(field), computedColumn{schema[i].Type, coercibilities[i], schema[i].Nullable})
	}
}

func (c computed) mendExpressions(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	node, same, err := keepingIDs(ctx, node, c.mendExpression)
	if err != nil {
		return nil, same, err
	}
	for _, e := range node.(sql.Expressioner).Expressions() {
		if named, ok := e.(sql.IdExpression); ok {
			column := computedColumn{e.Type(ctx), c.coercibility(ctx, e), e.IsNullable(ctx)}
			if list, ok := e.(*aggregation.GroupConcat); ok { // whose type has the default collation
				collation, coercibility := functions.SharedCollation(ctx, functions.Concatenated(list))
				column = computedColumn{functions.LongStringOf(collation), coercibility, true}
			}
			c.note(named.Id(), column)
		}
	}
	return node, same, nil
}

// keepingIDs rewrites a node's expressions. The engine drops the ids of some results when their arguments change.
func keepingIDs(ctx *sql.Context, node sql.Node, rewrite transform.ExprFunc) (sql.Node, transform.TreeIdentity, error) {
	before := node.(sql.Expressioner).Expressions()
	after, same, err := transform.Exprs(ctx, before, rewrite)
	if same == transform.SameTree || err != nil {
		return node, same, err
	}
	for i, e := range before {
		named, hadID := e.(sql.IdExpression)
		if renamed, ok := after[i].(sql.IdExpression); ok && hadID {
			after[i] = renamed.WithId(named.Id())
		}
		if alias, ok := e.(*expression.Alias); ok && alias.Unreferencable() {
			after[i] = after[i].(*expression.Alias).AsUnreferencable()
		}
	}
	node, err = node.(sql.Expressioner).WithExpressions(ctx, after...)
	return node, same, err
}

func (c computed) note(id sql.ColumnId, column computedColumn) {
	if id != 0 {
		c[id] = column
	}
}

// coercibility sees through a reference, which the engine always takes for a column's.
func (c computed) coercibility(ctx *sql.Context, e sql.Expression) byte {
	if coerce.IsMember(e.Type(ctx)) {
		return scalar.OfColumn
	} else if !scalar.IsText(ctx, e) {
		return scalar.OfNull
	}
	if alias, ok := e.(*expression.Alias); ok {
		e = alias.Child
	}
	if named, ok := e.(*expression.GetField); ok && c[named.Id()].typ != nil {
		return c[named.Id()].coercibility
	}
	_, coercibility := sql.GetCoercibility(ctx, e)
	return coercibility
}

func (c computed) mendExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.GetField:
		if column := c[e.Id()]; column.typ != nil &&
			(!column.typ.Equals(e.Type(ctx)) || column.nullable && !e.IsNullable(ctx)) {
			return WithType(e, column.typ, column.nullable || e.IsNullable(ctx)), transform.NewTree, nil
		}
	case *expression.EnumToString:
		if !types.IsEnum(e.Enum.Type(ctx)) { // since a set operation has made a text of it
			return e.Enum, transform.NewTree, nil
		}
	case *plan.Subquery:
		query, same, err := transform.NodeWithOpaque(ctx, e.Query, c.mendNode)
		if same == transform.SameTree || err != nil {
			return e, transform.SameTree, err
		}
		return e.WithQuery(query), same, nil
	}
	return mendText(ctx, e)
}

func WithType(field *expression.GetField, typ sql.Type, nullable bool) sql.Expression {
	retyped := expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), typ, field.Database(),
		field.Table(), field.Name(), nullable)
	return retyped.WithId(field.Id())
}
