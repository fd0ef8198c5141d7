package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// An UPDATE or an upsert stores the nearest number that fits its column, and says nothing. That is right only for
// IGNORE, and even then a negative number wraps around in an unsigned column.
func init() {
	register(Correction{Name: "updaterange", Order: orderOfOperators + 1, Node: refuseOutOfRange})
}

func refuseOutOfRange(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var ignore bool
	switch n := node.(type) {
	case *plan.UpdateSource:
		ignore = n.Ignore
	case *plan.InsertInto:
		ignore = n.Ignore
		if !n.OnDupExprs.HasUpdates() {
			return node, transform.SameTree, nil
		}
	default:
		return node, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, node,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			return guardRange(ctx, e, ignore)
		})
}

func guardRange(ctx *sql.Context, e sql.Expression, ignore bool) (sql.Expression, transform.TreeIdentity, error) {
	set, ok := e.(*expression.SetField)
	if !ok {
		return e, transform.SameTree, nil
	}
	column := set.LeftChild.Type(ctx)
	if !types.IsInteger(column) && !types.IsFloat(column) || hasStep[valueInRange](ctx, set.RightChild) {
		return e, transform.SameTree, nil
	}
	guarded := &written[valueInRange]{Expression: set.RightChild, step: valueInRange{column, ignore}}
	return expression.NewSetField(set.LeftChild, guarded), transform.NewTree, nil
}

// valueInRange fails for a number that its column cannot hold, and leaves any other fault to the assignment.
type valueInRange struct {
	column sql.Type
	ignore bool
}

func (v valueInRange) apply(ctx *sql.Context, value any, _ sql.Expression) (any, error) {
	switch _, fit, err := v.column.Convert(ctx, value); {
	case err != nil || fit == sql.InRange:
	case !v.ignore:
		return nil, sql.ErrValueOutOfRange.New(value, v.column)
	case fit == sql.Underflow && types.IsUnsigned(v.column):
		return v.column.Zero(), nil
	}
	return value, nil
}
