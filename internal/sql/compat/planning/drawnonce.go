package planning

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// The engine computes a derived table or a WITH at each use, an operand at each comparison, and a group's key again to
// show it. With RAND() or UUID() in them, each time has another outcome.
func DrawnOnce() hook.Correction {
	return hook.Correction{Name: "drawnonce", Plan: hook.OverPlan(drawOnce), PlansSimpleWrites: true}
}

func drawOnce(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) || !plantree.IsVolatile(ctx, root) {
		return root, transform.SameTree, nil
	}
	drawn, err := drawer{tables: map[sql.Node]*plantree.TableDraw{}}.node(ctx, root)
	return drawn, transform.TreeIdentity(plantree.IsSameScalar(drawn, root)), err
}

// WithOperandsDrawnOnce is for a default, which no plan holds.
func WithOperandsDrawnOnce(ctx *sql.Context, definition sql.Expression) (sql.Expression, error) {
	drawn, _, err := drawer{}.replacer(ctx).In(ctx, definition)
	return drawn, err
}

type drawer struct {
	tables map[sql.Node]*plantree.TableDraw
	// repeats is set where a table may be read more than once.
	repeats bool
	// shown has the results of the query that is being entered.
	shown []sql.Expression
}

func (d drawer) node(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	switch n := node.(type) {
	case *plantree.DrawnTable:
		return node, nil
	case *plan.JoinNode, *plan.SetOp, *plan.RecursiveCte:
		d.repeats = true
	case *plan.Project:
		d.shown = slices.Concat(d.shown, n.Projections)
	case *plan.GroupBy:
		if slices.ContainsFunc(
			n.GroupByExprs,
			func(key sql.Expression) bool { return plantree.Draws(key) && d.shows(ctx, key) },
		) {
			return nil, hook.Unsupported("a random key of GROUP BY cannot be selected; compute it in a derived table")
		}
		d.shown = nil
	case *plan.SubqueryAlias:
		d.shown = nil
		if !plantree.IsOfNodeType[*plantree.DrawnTable](n.Child) && d.repeats && plantree.IsVolatile(ctx, n.Child) {
			return d.table(ctx, n)
		}
	}
	d.repeats = d.repeats || slices.ContainsFunc(plantree.ExpressionsOf(node), func(e sql.Expression) bool {
		return plantree.HasPart(ctx, e, plantree.IsOfType[*plan.Subquery])
	})
	if node, err = d.replacer(ctx).InNode(ctx, node); err != nil {
		return nil, err
	}
	return plantree.MapChildren(ctx, node, d.node)
}

func (d drawer) shows(ctx *sql.Context, key sql.Expression) bool {
	text := plantree.WithoutAlias(key).String()
	return slices.ContainsFunc(d.shown, func(result sql.Expression) bool {
		return plantree.Draws(result) &&
			plantree.HasPart(ctx, result, func(e sql.Expression) bool { return e.String() == text })
	})
}

func (d drawer) table(ctx *sql.Context, table *plan.SubqueryAlias) (sql.Node, error) {
	if d.tables[table.Child] == nil {
		d.tables[table.Child] = &plantree.TableDraw{}
	}
	query, err := d.node(ctx, table.Child)
	if err != nil {
		return nil, err
	}
	return table.WithChildren(ctx, &plantree.DrawnTable{Node: query, Draw: d.tables[table.Child]})
}

func (d drawer) replacer(ctx *sql.Context) (r plantree.Replacer) {
	r = func(e sql.Expression) (sql.Expression, error) {
		switch n := e.(type) {
		case *plan.Subquery:
			body, err := d.node(ctx, n.Query)
			if err != nil || plantree.IsSameScalar(body, n.Query) {
				return nil, err
			}
			return n.WithQuery(body), nil
		case *expression.Case:
			if !drawsAtAll(ctx, n.Expr) {
				return nil, nil
			}
			first, operand := drawOperand(n.Expr)
			branches := []expression.CaseBranch{first}
			for _, branch := range n.Branches {
				branch.Cond = expression.NewEquals(operand, branch.Cond)
				branches = append(branches, branch)
			}
			e = expression.NewCase(nil, branches, n.Else)
		case *expression.Between:
			if !drawsAtAll(ctx, n.Val) {
				return nil, nil
			}
			first, operand := drawOperand(n.Val)
			lies := expression.NewCase(nil, []expression.CaseBranch{first}, expression.NewBetween(operand, n.Lower, n.Upper))
			e = expression.NewEquals(lies, expression.NewLiteral(int64(1), types.Int64)) // for the type of a condition
		default:
			return nil, nil
		}
		e, _, err := r.In(ctx, e)
		return e, err
	}
	return r
}

func drawsAtAll(ctx *sql.Context, operand sql.Expression) bool {
	return operand != nil && plantree.HasPart(ctx, operand, plantree.IsVolatileExpression)
}

// drawOperand returns a branch of a CASE that draws a value and is never taken, and that value for the later branches.
func drawOperand(operand sql.Expression) (expression.CaseBranch, sql.Expression) {
	frame := &plantree.ParameterFrame{}
	draw := &drawing{expression.UnaryExpressionStub{Child: operand}, frame}
	never := expression.CaseBranch{Cond: draw, Value: expression.NewLiteral(nil, types.Null)}
	return never, drawnOperand{&plantree.Parameter{Frame: frame, Index: 0, Like: operand, Marker: plantree.Unknown}}
}

type drawing struct {
	expression.UnaryExpressionStub
	into *plantree.ParameterFrame
}

func (d *drawing) String() string { return "DRAW(" + d.Child.String() + ")" }

func (d *drawing) Type(*sql.Context) sql.Type { return types.Boolean }

func (d *drawing) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &drawing{expression.UnaryExpressionStub{Child: children[0]}, d.into}, nil
}

func (d *drawing) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	d.into.Values, err = plantree.Evaluate(ctx, d.into.Values[:0], d.Children(), row)
	return false, err
}

// drawnOperand is read as a parameter is, but is not one: its value comes from within the plan.
type drawnOperand struct{ *plantree.Parameter }

func (drawnOperand) String() string { return "DRAWN" }

func (d drawnOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return drawnOperand{&plantree.Parameter{Frame: d.Frame, Index: 0, Like: d.Like, Marker: children[0]}}, nil
}
