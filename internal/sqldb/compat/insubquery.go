package compat

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func init() {
	Register(Correction{Name: "insubquery", Order: orderOfInSubqueries, Expression: mendIn})
}

// mendIn is for `x IN (subquery)` in a plan that is about to run. The engine converts x to the subquery's type, so that
// 2.5 is among the integers, and compares printed forms, in which 2 is not 2.0000.
func mendIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	in, ok := e.(*plan.InSubquery)
	if !ok {
		return e, transform.SameTree, nil
	}
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok {
		return e, transform.SameTree, nil
	}
	left, right, same, err := sidesOfIn(ctx, in.LeftChild, subquery)
	if err != nil {
		return nil, transform.SameTree, err
	}
	if types.IsTuple(left.Type(ctx)) && same == transform.NewTree {
		return nil, transform.SameTree, errMixedRowsInSubquery
	}
	if a, b := left.Type(ctx), right.Type(ctx); types.IsNumber(a) && types.IsNumber(b) && (types.IsFloat(a) || types.IsFloat(b)) {
		left, right, _ = asDoubles(ctx, left, right)
	} else if types.IsTime(a) && types.IsTime(b) && !a.Equals(b) {
		left, right = asDatetime(left), asDatetime(right)
	} else if same == transform.SameTree && (!types.IsNumber(a) || !types.IsNumber(b) || !types.IsDecimal(a) && !types.IsDecimal(b)) {
		return e, same, nil
	}
	left, right, _ = byWeights(ctx, left, right)
	return &inValues{Expression: in, left: left, right: right, subquery: subquery}, transform.NewTree, nil
}

func asDatetime(e sql.Expression) sql.Expression {
	return expression.NewConvertWithLengthAndScale(e, expression.ConvertToDatetime, types.MaxDatetimePrecision, 0)
}

var errMixedRowsInSubquery = errors.New("a row cannot be sought IN a subquery whose columns are of other kinds: CAST them, or use EXISTS")

// sidesOfIn brings the sides of an IN to one kind. The right one is computed from a row of the subquery.
func sidesOfIn(ctx *sql.Context, sought sql.Expression, subquery *plan.Subquery) (left, right sql.Expression, _ transform.TreeIdentity, _ error) {
	var columns expression.Tuple
	for i, column := range subquery.Query.Schema(ctx) {
		columns = append(columns, expression.NewGetField(i, column.Type, column.Name, true))
	}
	if len(columns) == 1 {
		return ofOneKind(ctx, sought, columns[0])
	}
	return ofOneKind(ctx, sought, columns)
}

type inValues struct {
	sql.Expression
	left, right sql.Expression
	subquery    *plan.Subquery
	// values are the subquery's, when it was last run.
	values *rowSet
}

func (in *inValues) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, _, err := mendIn(ctx, plan.NewInSubquery(ctx, children[0], children[1]))
	return e, err
}

func (in *inValues) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	left, err := in.left.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	if in.values == nil || !in.subquery.CanCacheResults() {
		if err := in.run(ctx, row); err != nil {
			return nil, err
		}
	}
	if in.values.counts.len() == 0 {
		return false, nil
	}
	if found, err := in.values.has(ctx, sql.Row{left}); left != nil && found || err != nil {
		return true, err
	}
	if null, err := in.values.has(ctx, sql.Row{nil}); left == nil || null {
		return nil, err
	}
	return false, nil
}

func (in *inValues) run(ctx *sql.Context, row sql.Row) error {
	values, err := in.subquery.EvalMultiple(ctx, row)
	in.values = newRowSet(keyerOf(ctx, []sql.Expression{in.right}))
	for i := 0; i < len(values) && err == nil; i++ {
		var value any
		if value, err = in.right.Eval(ctx, values[i:i+1]); err == nil {
			err = in.values.add(ctx, sql.Row{value})
		}
	}
	return err
}
