package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine converts a value for a column without knowing the type that it comes from. So a member of an ENUM or a SET
// is stored as its number, a date as seconds or with a time, and a BLOB as a binary number. A CHAR keeps its padding.
func init() {
	register(Correction{
		Name: "assignments", Order: orderOfOperators, Expression: convertAssigned, Node: convertInserted,
	})
}

func convertAssigned(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if set, ok := e.(*expression.SetField); ok {
		_, isColumn := set.LeftChild.(*expression.GetField)
		if value, same := assignedTo(ctx, set.RightChild, set.LeftChild.Type(ctx)); isColumn &&
			same == transform.NewTree {
			return expression.NewSetField(set.LeftChild, value), same, nil
		}
	}
	return e, transform.SameTree, nil
}

// convertInserted relies on the analyzer, which makes the source a projection with an expression for each column.
func convertInserted(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	insert, ok := node.(*plan.InsertInto)
	if !ok {
		return node, transform.SameTree, nil
	}
	if insert.OnDupExprs.HasUpdates() {
		if node, same, err := transform.OneNodeExpressions(ctx, insert, convertAssigned); same == transform.NewTree ||
			err != nil {
			return node, same, err
		}
	}
	source, projected := insert.Source.(*plan.Project)
	schema := insert.Destination.Schema(ctx)
	if !projected || len(source.Projections) != len(schema) {
		return node, transform.SameTree, nil
	}
	values, allSame := slices.Clone(source.Projections), transform.SameTree
	for i, column := range schema {
		if field, ok := values[i].(*expression.GetField); ok {
			var same transform.TreeIdentity
			values[i], same = assignedTo(ctx, withTypeIn(ctx, field, source.Child), column.Type)
			allSame = allSame && same
			if same == transform.SameTree {
				values[i] = field
			}
		}
	}
	if allSame == transform.SameTree {
		return node, allSame, nil
	}
	converted, err := source.WithExpressions(ctx, values...)
	return insert.WithSource(converted), allSame, err
}

// withTypeIn gives a reference the type of the column that it reads. The analyzer gives it that of the destination.
func withTypeIn(ctx *sql.Context, field *expression.GetField, query sql.Node) sql.Expression {
	switch query.(type) {
	case *plan.Values, *plan.LoadData:
		return field
	}
	if schema := query.Schema(ctx); field.Index() >= 0 && field.Index() < len(schema) {
		return withType(ctx, field, schema[field.Index()].Type)
	}
	return field
}

func assignedTo(ctx *sql.Context, value sql.Expression, column sql.Type) (sql.Expression, transform.TreeIdentity) {
	if _, done := value.(*assignedValue); done {
		return value, transform.SameTree
	}
	if column.Type() != sqltypes.Char && !coerce.IsMisread(value.Type(ctx), column) {
		return value, transform.SameTree
	}
	return &assignedValue{value, column}, transform.NewTree
}

type assignedValue struct {
	sql.Expression
	column sql.Type
}

func (a *assignedValue) Type(*sql.Context) sql.Type { return a.column }
func (a *assignedValue) Children() []sql.Expression { return []sql.Expression{a.Expression} }

func (a *assignedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedValue{children[0], a.column}, nil
}

func (a *assignedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := a.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	return coerce.Restate(ctx, value, a.Expression.Type(ctx), a.column)
}
