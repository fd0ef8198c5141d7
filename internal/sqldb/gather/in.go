package gather

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// MendIn is for `number IN (subquery of decimals)` in a plan that is about to run. The engine compares their printed
// forms, in which 2 is not 2.0000.
func MendIn(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity) {
	if in, ok := e.(*plan.InSubquery); ok {
		if subquery, ok := in.RightChild.(*plan.Subquery); ok && types.IsDecimal(subquery.Type(ctx)) && types.IsNumber(in.LeftChild.Type(ctx)) {
			return &inDecimals{Expression: in, left: in.LeftChild, subquery: subquery}, transform.NewTree
		}
	}
	return e, transform.SameTree
}

type inDecimals struct {
	sql.Expression
	left     sql.Expression
	subquery *plan.Subquery
	// values are the subquery's, when it was last run.
	values *rowSet
}

func (in *inDecimals) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, _ := MendIn(ctx, plan.NewInSubquery(ctx, children[0], children[1]))
	return e, nil
}

func (in *inDecimals) Eval(ctx *sql.Context, row sql.Row) (any, error) {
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

func (in *inDecimals) run(ctx *sql.Context, row sql.Row) error {
	values, err := in.subquery.EvalMultiple(ctx, row)
	in.values = newRowSet(keyerOf(ctx, []sql.Expression{in.subquery}))
	for i := 0; i < len(values) && err == nil; i++ {
		err = in.values.add(ctx, values[i:i+1])
	}
	return err
}
