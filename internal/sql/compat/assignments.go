package compat

import (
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
	if set, ok := e.(*expression.SetField); ok && isOfType[*expression.GetField](set.LeftChild) {
		if value := assignedTo(ctx, set.RightChild, set.LeftChild.Type(ctx)); value != nil {
			return expression.NewSetField(set.LeftChild, value), transform.NewTree, nil
		}
	}
	return e, transform.SameTree, nil
}

func convertInserted(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	insert, ok := node.(*plan.InsertInto)
	if !ok {
		return node, transform.SameTree, nil
	}
	convert := func(value sql.Expression, query sql.Node, column sql.Type) sql.Expression {
		if field, ok := value.(*expression.GetField); ok {
			return assignedTo(ctx, withTypeIn(ctx, field, query), column)
		}
		return nil
	}
	return rewriteInserted(ctx, insert, convertAssigned, convert)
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

// assignedTo returns nil for a value that needs no conversion.
func assignedTo(ctx *sql.Context, value sql.Expression, column sql.Type) sql.Expression {
	if isOfType[*written[restated]](value) ||
		column.Type() != sqltypes.Char && !coerce.IsMisread(value.Type(ctx), column) {
		return nil
	}
	return &written[restated]{value, restated{column}, column}
}

type restated struct{ column sql.Type }

func (r restated) apply(ctx *sql.Context, value any, source sql.Expression) (any, error) {
	return coerce.Restate(ctx, value, source.Type(ctx), r.column)
}
