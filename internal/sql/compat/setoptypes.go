package compat

import (
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// mendSetOp gives the columns of a UNION, INTERSECT or EXCEPT the types that MySQL does. Where the sides differ, the
// engine casts most to text of the default collation, and finds each column by its name, which two may share. Here
// they are known by their places alone.
func (c computed) mendSetOp(ctx *sql.Context, op *plan.SetOp) (sql.Node, transform.TreeIdentity, error) {
	left, right := c.sideOf(ctx, op.Left()), c.sideOf(ctx, op.Right())
	common := make([]sql.Type, len(left.columns))
	for i := range common {
		common[i] = commonType(left.columns[i], right.columns[i])
	}
	same := transform.SameTree
	if !left.gives(ctx, common) || !right.gives(ctx, common) {
		mended, err := op.WithChildren(ctx, left.castTo(ctx, common), right.castTo(ctx, common))
		if err != nil {
			return nil, same, err
		}
		op, same = mended.(*plan.SetOp), transform.NewTree
	}
	sorted, sameOrder, err := transform.OneNodeExpressions(ctx, op,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			place := -1
			switch e := e.(type) {
			case *expression.GetField:
				place = op.Schema(ctx).IndexOfColName(e.Name())
			case columnAt:
				if place = e.place; place < 0 || place >= len(common) {
					return nil, transform.SameTree, sql.ErrUnknownColumn.New(strconv.Itoa(place+1), "order clause")
				} else if e.column.Type.Equals(common[place]) {
					return e, transform.SameTree, nil
				}
			}
			if place >= 0 {
				return columnAt{place, op.Schema(ctx)[place]}, transform.NewTree, nil
			}
			return mendText(ctx, e)
		})
	return sorted, same && sameOrder, err
}

// side is one query of a set operation.
type side struct {
	// query is as it was written, and given as the set operation has it now.
	query, given sql.Node
	columns      []operandColumn
}

type operandColumn struct {
	typ          sql.Type
	coercibility byte
}

func (c computed) sideOf(ctx *sql.Context, node sql.Node) side {
	s := side{query: node, given: node}
	if project, ok := node.(*plan.Project); ok && onlyCasts(ctx, project) {
		s.query = project.Child
	}
	selected := selectList(s.query)
	for i, column := range s.query.Schema(ctx) {
		own := operandColumn{column.Type, ofColumn}
		if i < len(selected) {
			own = operandColumn{storedType(ctx, selected[i], column.Type), c.coercibility(ctx, selected[i])}
		}
		s.columns = append(s.columns, own)
	}
	return s
}

// gives reports whether the side has these types already, and none of the engine's casts.
func (s side) gives(ctx *sql.Context, types []sql.Type) bool {
	if project, ok := s.given.(*plan.Project); ok && project.Child == s.query {
		for i, column := range s.query.Schema(ctx) {
			if at, ours := uncast(project.Projections[i]).(columnAt); !ours || !at.column.Type.Equals(column.Type) {
				return false
			}
		}
	}
	return slices.EqualFunc(s.given.Schema(ctx), types, func(c *sql.Column, t sql.Type) bool { return c.Type.Equals(t) })
}

func (s side) castTo(ctx *sql.Context, types []sql.Type) sql.Node {
	var results []sql.Expression
	for i, column := range s.query.Schema(ctx) {
		result := sql.Expression(columnAt{i, column})
		if !column.Type.Equals(types[i]) {
			result = castTo(result, types[i])
		}
		results = append(results, expression.NewAlias(ctx, column.Name, result))
	}
	return plan.NewProject(ctx, results, s.query)
}

// onlyCasts recognises the projection that a set operation has added to a query. Its references are to no table, and
// its aliases have no id, which those that a user wrote have unless they cannot be referred to.
func onlyCasts(ctx *sql.Context, project *plan.Project) bool {
	casts := 0
	for _, e := range project.Projections {
		if alias, ok := e.(*expression.Alias); ok && alias.Id() == 0 && !alias.Unreferencable() {
			casts++
		} else if ok {
			return false
		}
		if field, ok := uncast(e).(*expression.GetField); (!ok || field.TableId() != 0) && !isOfType[columnAt](uncast(e)) {
			return false
		}
	}
	return casts > 0 && len(project.Projections) == len(project.Child.Schema(ctx))
}

func uncast(e sql.Expression) sql.Expression {
	switch e.(type) {
	case *expression.Alias, *expression.Convert, *cast, *expression.EnumToString:
		return uncast(e.Children()[0])
	}
	return e
}

// selectList finds the expressions that a query's columns come from, if it has them.
func selectList(node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Project:
		return n.Projections
	case *plan.SetOp, *plan.Distinct, *plan.Sort, *plan.Limit, *plan.Offset:
		return selectList(n.Children()[0])
	}
	return nil
}
