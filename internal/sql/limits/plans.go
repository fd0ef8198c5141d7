package limits

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Gathers reports whether a node of a plan keeps rows in memory.
func Gathers(node sql.Node) bool {
	switch node.(type) {
	case *plan.Sort, *plan.TopN, *plan.GroupBy, *plan.Window, *plan.Distinct, *plan.SetOp, *plan.RecursiveCte,
		*plan.HashLookup, *plan.CachedResults, *plan.JSONTable, interface{ GathersRows() }:
		return true
	}
	return false
}

// Guard adds checks to a node that is about to run, for what LimitFunctions does not reach: casts, and
// bytes that are taken for a geometry. It leaves alone a node that it has returned.
func Guard(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Project, *plan.Filter, *plan.Having, *plan.JoinNode, *plan.GroupBy, *plan.Window, *plan.Sort, *plan.TopN:
		return transform.OneNodeExpressions(ctx, n, GuardExpression)
	case *plan.JSONTable:
		if slices.ContainsFunc(n.Schema(ctx), isShapeColumn) {
			return nil, transform.SameTree, geometry.ErrNotShape
		}
	case *plan.RecursiveCte:
		recursive := n.Union().Right().Schema(ctx)
		for i, column := range n.Schema(ctx) {
			if isShapeColumn(column) && i < len(recursive) && geometry.MayBeBytes(recursive[i].Type) {
				return nil, transform.SameTree, geometry.ErrNotShape
			}
		}
	}
	return node, transform.SameTree, nil
}

func isShapeColumn(column *sql.Column) bool { return types.IsGeometry(column.Type) }

// GuardExpression is Guard for one part of an expression.
func GuardExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Convert:
		if t := e.Child.Type(ctx); types.IsTextBlob(t) || types.IsJSON(t) {
			return checked{e, admit}, transform.NewTree, nil
		}
	case *sql.ColumnDefaultValue:
		if e != nil && types.IsGeometry(e.OutType) {
			return checkShapeIn(ctx, e, 0)
		}
	case *window.Lag:
		return e, transform.SameTree, checkFallback(ctx, e.ChildExpressions)
	case *window.Lead:
		return e, transform.SameTree, checkFallback(ctx, e.ChildExpressions)
	}
	return e, transform.SameTree, nil
}

// checkFallback takes a value and its fallback, which has the value's type whatever it is.
func checkFallback(ctx *sql.Context, args []sql.Expression) error {
	if types.IsGeometry(args[0].Type(ctx)) && geometry.MayBeBytes(args[len(args)-1].Type(ctx)) {
		return geometry.ErrNotShape
	}
	return nil
}

func admit(ctx *sql.Context, value any) error {
	_, err := Admit(ctx, value)
	return err
}

func checkShape(_ *sql.Context, value any) error { return geometry.CheckShape(value) }

func checkShapeIn(ctx *sql.Context, e sql.Expression, child int) (sql.Expression, transform.TreeIdentity, error) {
	children := slices.Clone(e.Children())
	value := children[child]
	if _, done := value.(checked); done || !geometry.MayBeBytes(children[child].Type(ctx)) {
		return e, transform.SameTree, nil
	}
	children[child] = checked{children[child], checkShape}
	guarded, err := e.WithChildren(ctx, children...)
	return guarded, transform.NewTree, err
}

// checked is an expression whose values must pass a check.
type checked struct {
	sql.Expression
	check func(*sql.Context, any) error
}

func (c checked) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.Expression.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	return value, c.check(ctx, value)
}

func (c checked) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}

func (c checked) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, c.Expression)
}

// CheckAggregate bounds the result of an aggregate that may hold one large value many times.
func CheckAggregate(ctx *sql.Context, value any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return checkResult(ctx, "an aggregate", value, maxValue(ctx))
}
