package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// Where an outer join has no row of a table, the engine's UPDATE still tests that table's checks on the NULLs. Unless
// that join is the outermost, it also assigns to them, and then fails on the key.
func init() {
	register(Correction{Name: "absentrows", Order: orderOfGathering, Node: skipAbsentRows})
}

func skipAbsentRows(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.Update:
		join, ok := n.Child.(*plan.UpdateJoin)
		if !ok {
			break
		}
		checks, same := slices.Clone(n.Checks()), transform.SameTree
		for i, check := range checks {
			if guarded := guardAbsence(ctx, join.Child.Children()[0], check.Expr, check.Expr); guarded != nil {
				copied := *check
				copied.Expr, checks[i], same = guarded, &copied, transform.NewTree
			}
		}
		return n.WithChecks(checks), same, nil
	case *plan.UpdateSource:
		assignments, same := slices.Clone(n.Expressions()), transform.SameTree
		for i, assignment := range assignments {
			if set, ok := assignment.(*expression.SetField); ok {
				if guarded := guardAbsence(ctx, n.Child, set.LeftChild, set.RightChild); guarded != nil {
					assignments[i], same = expression.NewSetField(set.LeftChild, guarded), transform.NewTree
				}
			}
		}
		if same == transform.NewTree {
			guarded, err := n.WithExpressions(ctx, assignments...)
			return guarded, same, err
		}
	}
	return node, transform.SameTree, nil
}

// guardAbsence makes a value NULL where the join has no row of the table whose columns about reads. It returns nil if
// there is no need, or if a row of that table may be all NULLs.
func guardAbsence(ctx *sql.Context, join sql.Node, about, value sql.Expression) sql.Expression {
	schema, column := join.Schema(ctx), -1
	transform.InspectExpr(ctx, about, func(_ *sql.Context, e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok {
			column = field.Index()
		}
		return column >= 0
	})
	if column < 0 || column >= len(schema) || hasPart(ctx, value, isOfType[*unlessAbsent]) {
		return nil
	}
	isOwn := func(c *sql.Column) bool { return c.Source == schema[column].Source }
	from := slices.IndexFunc(schema, isOwn)
	to := from
	for to < len(schema) && isOwn(schema[to]) {
		to++
	}
	table, _ := TableCalled(join, schema[column].Source)
	if to-from == len(schema) || table == nil ||
		!slices.ContainsFunc(table.Schema(ctx), func(c *sql.Column) bool { return !c.Nullable }) {
		return nil
	}
	return &unlessAbsent{value, from, to}
}

// unlessAbsent is NULL if the columns of the row between from and to all are.
type unlessAbsent struct {
	sql.Expression
	from, to int
}

// UnlessNull tells package limits that the result is this expression's, or NULL.
func (u *unlessAbsent) UnlessNull() sql.Expression { return u.Expression }

func (u *unlessAbsent) Children() []sql.Expression { return []sql.Expression{u.Expression} }

func (u *unlessAbsent) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &unlessAbsent{children[0], u.from, u.to}, nil
}

func (u *unlessAbsent) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if !slices.ContainsFunc(row[u.from:u.to], func(value any) bool { return value != nil }) {
		return nil, nil
	}
	return u.Expression.Eval(ctx, row)
}
