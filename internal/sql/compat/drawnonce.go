package compat

import (
	"cmp"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The engine computes a derived table or a WITH at each use, an operand at each comparison, and a group's key again to
// show it. With RAND() or UUID() in them, each time has another outcome.
func init() {
	// It comes first, while the uses of one WITH still share their nodes.
	register(Correction{Name: "drawnonce", Order: -300, Plan: OverPlan(drawOnce), PlansSimpleWrites: true})
}

func drawOnce(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if plan.IsDDLNode(root) || !isVolatile(ctx, root) {
		return root, transform.SameTree, nil
	}
	drawn, err := drawer{tables: map[sql.Node]*tableDraw{}}.node(ctx, root)
	return drawn, transform.TreeIdentity(isSameScalar(drawn, root)), err
}

func isOfNodeType[T sql.Node](node sql.Node) bool {
	_, is := node.(T)
	return is
}

type drawer struct {
	tables map[sql.Node]*tableDraw
	// repeats is set where a table may be read more than once.
	repeats bool
	// shown has the results of the query that is being entered.
	shown []sql.Expression
}

func (d drawer) node(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	switch n := node.(type) {
	case *drawnTable:
		return node, nil
	case *plan.JoinNode, *plan.SetOp, *plan.RecursiveCte:
		d.repeats = true
	case *plan.Project:
		d.shown = slices.Concat(d.shown, n.Projections)
	case *plan.GroupBy:
		if slices.ContainsFunc(n.GroupByExprs, func(key sql.Expression) bool { return draws(key) && d.shows(ctx, key) }) {
			return nil, Unsupported("a random key of GROUP BY cannot be selected; compute it in a derived table")
		}
		d.shown = nil
	case *plan.SubqueryAlias:
		d.shown = nil
		if !isOfNodeType[*drawnTable](n.Child) && d.repeats && isVolatile(ctx, n.Child) {
			return d.table(ctx, n)
		}
	}
	d.repeats = d.repeats || slices.ContainsFunc(expressionsOf(node), func(e sql.Expression) bool {
		return hasPart(ctx, e, isOfType[*plan.Subquery])
	})
	if node, err = d.replacer(ctx).inNode(ctx, node); err != nil {
		return nil, err
	}
	return mapChildren(ctx, node, d.node)
}

func (d drawer) shows(ctx *sql.Context, key sql.Expression) bool {
	text := withoutAlias(key).String()
	return slices.ContainsFunc(d.shown, func(result sql.Expression) bool {
		return draws(result) && hasPart(ctx, result, func(e sql.Expression) bool { return e.String() == text })
	})
}

func (d drawer) table(ctx *sql.Context, table *plan.SubqueryAlias) (sql.Node, error) {
	if d.tables[table.Child] == nil {
		d.tables[table.Child] = &tableDraw{}
	}
	query, err := d.node(ctx, table.Child)
	if err != nil {
		return nil, err
	}
	return table.WithChildren(ctx, &drawnTable{query, d.tables[table.Child]})
}

func (d drawer) replacer(ctx *sql.Context) (r replacer) {
	r = func(e sql.Expression) (sql.Expression, error) {
		switch n := e.(type) {
		case *plan.Subquery:
			body, err := d.node(ctx, n.Query)
			if err != nil || isSameScalar(body, n.Query) {
				return nil, err
			}
			return n.WithQuery(body), nil
		case *expression.Case:
			if !draws(n.Expr) {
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
			if !draws(n.Val) {
				return nil, nil
			}
			first, operand := drawOperand(n.Val)
			e = expression.NewCase(nil, []expression.CaseBranch{first}, expression.NewBetween(operand, n.Lower, n.Upper))
		default:
			return nil, nil
		}
		e, _, err := r.in(ctx, e)
		return e, err
	}
	return r
}

// draws reports whether an expression, apart from its subqueries, has another value at each evaluation.
func draws(e sql.Expression) bool {
	return e != nil && (isVolatileExpression(e) || slices.ContainsFunc(e.Children(), draws))
}

// drawOperand returns a branch of a CASE that draws a value and is never taken, and that value for the later branches.
func drawOperand(operand sql.Expression) (expression.CaseBranch, sql.Expression) {
	frame := &parameterFrame{}
	draw := &drawing{expression.UnaryExpressionStub{Child: operand}, frame}
	never := expression.CaseBranch{Cond: draw, Value: expression.NewLiteral(nil, types.Null)}
	return never, drawnOperand{&parameter{frame, 0, operand, unknown}}
}

type drawing struct {
	expression.UnaryExpressionStub
	into *parameterFrame
}

func (d *drawing) String() string             { return "DRAW(" + d.Child.String() + ")" }
func (d *drawing) Type(*sql.Context) sql.Type { return types.Boolean }

func (d *drawing) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &drawing{expression.UnaryExpressionStub{Child: children[0]}, d.into}, nil
}

func (d *drawing) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	d.into.values, err = evaluate(ctx, d.into.values[:0], d.Children(), row)
	return false, err
}

// drawnOperand is read as a parameter is, but is not one: its value comes from within the plan.
type drawnOperand struct{ *parameter }

func (drawnOperand) String() string { return "DRAWN" }

func (d drawnOperand) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return drawnOperand{&parameter{d.frame, 0, d.like, children[0]}}, nil
}

// drawnTable runs the query of a derived table once, for all the uses that share its draw.
type drawnTable struct {
	sql.Node
	draw *tableDraw
}

type tableDraw struct {
	done bool
	rows []sql.Row
}

// GathersRows tells the limit on memory that this node uses some.
func (t *drawnTable) GathersRows() {}

func (t *drawnTable) Children() []sql.Node { return []sql.Node{t.Node} }

func (t *drawnTable) WithChildren(_ *sql.Context, children ...sql.Node) (sql.Node, error) {
	return &drawnTable{children[0], t.draw}, nil
}

// BuildRowIter implements sql.ExecBuilderNode. A query that depends on an outer row is run for each.
func (t *drawnTable) BuildRowIter(ctx *sql.Context, executor sql.NodeExecBuilder, outer sql.Row) (sql.RowIter, error) {
	if !t.draw.done {
		rows, err := executor.Build(ctx, t.Node, outer)
		if err != nil || dependsOnRun(ctx, t.Node) {
			return rows, err
		}
		var all []sql.Row
		err = eachRow(ctx, rows, func(row sql.Row) error {
			limits.Keep(ctx, row, 0)
			all = append(all, row.Copy())
			return nil
		})
		if err = cmp.Or(err, rows.Close(ctx)); err != nil {
			return nil, err
		}
		*t.draw = tableDraw{true, all}
	}
	return &drawnRows{t.draw.rows}, nil
}

// drawnRows gives copies, since a reader may change its row.
type drawnRows struct{ rest []sql.Row }

func (r *drawnRows) Close(*sql.Context) error { return nil }

func (r *drawnRows) Next(ctx *sql.Context) (row sql.Row, _ error) {
	if len(r.rest) == 0 {
		return nil, io.EOF
	}
	row, r.rest = r.rest[0], r.rest[1:]
	return row.Copy(), ctx.Err()
}
