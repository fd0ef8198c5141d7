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
	case *plan.Project, *plan.Filter, *plan.Having, *plan.JoinNode, *plan.GroupBy, *plan.Window, *plan.Sort, *plan.TopN,
		*plan.UpdateSource:
		return transform.OneNodeExpressions(ctx, n, guardExpression)
	case *plan.InsertInto:
		return guardInsert(ctx, n)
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

// guardInsert relies on the analyzer, which makes the source a projection with an expression for each column.
func guardInsert(ctx *sql.Context, insert *plan.InsertInto) (sql.Node, transform.TreeIdentity, error) {
	schema := insert.Destination.Schema(ctx)
	source, projected := insert.Source.(*plan.Project)
	if !projected || !slices.ContainsFunc(schema, isShapeColumn) {
		return insert, transform.SameTree, nil
	}
	values := slices.Clone(source.Projections)
	same := transform.SameTree
	for i, column := range schema {
		// The others are defaults, which the projection must go on recognising.
		if field, given := values[i].(*expression.GetField); given && isShapeColumn(column) {
			values[i], same = checked{field, checkShape}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return transform.OneNodeExpressions(ctx, insert, guardExpression)
	}
	guarded, err := source.WithExpressions(ctx, values...)
	return insert.WithSource(guarded), same, err
}

func guardExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Convert:
		if t := e.Child.Type(ctx); types.IsTextBlob(t) || types.IsJSON(t) {
			return checked{e, admit}, transform.NewTree, nil
		}
	case *expression.SetField:
		if types.IsGeometry(e.LeftChild.Type(ctx)) {
			return checkShapeIn(ctx, e, 1)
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
	// A wrapper that only makes the value NULL is looked through, or it and the check would wrap each other for ever.
	if wrapper, ok := value.(interface{ UnlessNull() sql.Expression }); ok {
		value = wrapper.UnlessNull()
	}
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
