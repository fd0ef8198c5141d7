package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// writeStep changes or refuses a value that is on its way to a column. The value is not NULL, and source gave it.
type writeStep interface {
	apply(ctx *sql.Context, value any, source sql.Expression) (any, error)
}

// written applies a step to the value of an expression, and prints as that does. A correction knows its own work by
// the type of the step.
type written[Step writeStep] struct {
	sql.Expression
	step Step
	// typ is nil if the step keeps the expression's type.
	typ sql.Type
}

func (w *written[Step]) Type(ctx *sql.Context) sql.Type {
	if w.typ == nil {
		return w.Expression.Type(ctx)
	}
	return w.typ
}

func (w *written[Step]) Children() []sql.Expression { return []sql.Expression{w.Expression} }

func (w *written[Step]) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &written[Step]{children[0], w.step, w.typ}, nil
}

func (w *written[Step]) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := w.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	return w.step.apply(ctx, value, w.Expression)
}

// hasStep reports whether any part of an expression applies a step.
func hasStep[Step writeStep](ctx *sql.Context, e sql.Expression) bool {
	return transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		return isOfType[*written[Step]](e)
	})
}

// rewriteInserted gives the assignments of an upsert to assigned, and each inserted value to inserted, which returns
// nil to keep it. It relies on the analyzer, which makes the source a projection with an expression for each column.
func rewriteInserted(
	ctx *sql.Context, insert *plan.InsertInto, assigned transform.ExprFunc,
	inserted func(value sql.Expression, query sql.Node, column sql.Type) sql.Expression,
) (sql.Node, transform.TreeIdentity, error) {
	if insert.OnDupExprs.HasUpdates() {
		node, same, err := transform.OneNodeExpressions(ctx, insert, assigned)
		if same == transform.NewTree || err != nil {
			return node, same, err
		}
	}
	source, projected := insert.Source.(*plan.Project)
	schema := insert.Destination.Schema(ctx)
	if !projected || len(source.Projections) != len(schema) {
		return insert, transform.SameTree, nil
	}
	values, same := slices.Clone(source.Projections), transform.SameTree
	for i, column := range schema {
		if value := inserted(values[i], source.Child, column.Type); value != nil {
			values[i], same = value, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return insert, same, nil
	}
	rewritten, err := source.WithExpressions(ctx, values...)
	return insert.WithSource(rewritten), same, err
}
