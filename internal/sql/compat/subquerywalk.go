package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// replacer returns what is to take the place of an expression, or nil to go on with its children. Unlike the engine's
// transformations, it works from the top down and keeps the ids by which results are found.
type replacer func(sql.Expression) (sql.Expression, error)

func (r replacer) in(ctx *sql.Context, e sql.Expression) (_ sql.Expression, changed bool, _ error) {
	if e == nil {
		return nil, false, nil
	}
	if replaced, err := r(e); replaced != nil || err != nil {
		return replaced, true, err
	}
	children, changed, err := r.inEach(ctx, e.Children())
	if !changed || err != nil {
		return e, false, err
	}
	rebuilt, err := e.WithChildren(ctx, children...)
	if err != nil {
		return nil, false, err
	}
	if named, ok := rebuilt.(sql.IdExpression); ok && named.Id() != columnID(e) {
		rebuilt = named.WithId(columnID(e))
	}
	if alias, ok := e.(*expression.Alias); ok && alias.Unreferencable() {
		rebuilt = rebuilt.(*expression.Alias).AsUnreferencable()
	}
	return rebuilt, true, nil
}

func (r replacer) inEach(ctx *sql.Context, exprs []sql.Expression) (_ []sql.Expression, changed bool, _ error) {
	for i, e := range exprs {
		replaced, differs, err := r.in(ctx, e)
		if err != nil {
			return nil, false, err
		}
		if differs && !changed {
			exprs, changed = slices.Clone(exprs), true
		}
		if differs {
			exprs[i] = replaced
		}
	}
	return exprs, changed, nil
}

func (r replacer) inNode(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	exprs, changed, err := r.inEach(ctx, expressionsOf(node))
	if !changed || err != nil {
		return node, err
	}
	return node.(sql.Expressioner).WithExpressions(ctx, exprs...)
}

func mapChildren(
	ctx *sql.Context, node sql.Node, change func(*sql.Context, sql.Node) (sql.Node, error),
) (_ sql.Node, err error) {
	children := slices.Clone(node.Children())
	changed := false
	for i, child := range children {
		if children[i], err = change(ctx, child); err != nil {
			return nil, err
		}
		changed = changed || !isSameScalar(children[i], child)
	}
	if !changed {
		return node, nil
	}
	return node.WithChildren(ctx, children...)
}

func expressionsOf(node sql.Node) []sql.Expression {
	if n, ok := node.(sql.Expressioner); ok {
		return n.Expressions()
	}
	return nil
}

// hasNode enters derived tables, but not subqueries.
func hasNode(node sql.Node, is func(sql.Node) bool) bool {
	if _, printed := node.(*plan.StrExpr); printed { // what the engine leaves of a subquery, and has no methods
		return false
	}
	return is(node) || slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return hasNode(child, is) })
}

// hasExpression enters derived tables, and the subqueries that have not been isolated.
func hasExpression(ctx *sql.Context, node sql.Node, is func(sql.Expression) bool) bool {
	return hasNode(node, func(n sql.Node) bool {
		return slices.ContainsFunc(expressionsOf(n), func(e sql.Expression) bool { return hasPart(ctx, e, is) })
	})
}

func hasPart(ctx *sql.Context, e sql.Expression, is func(sql.Expression) bool) bool {
	return e != nil && transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
		query, nested := e.(*plan.Subquery)
		return is(e) || nested && hasExpression(ctx, query.Query, is)
	})
}

func isOfType[T any](e sql.Expression) bool {
	_, is := e.(T)
	return is
}

// columnID is 0 for an expression that no other can refer to.
func columnID(e sql.Expression) sql.ColumnId {
	if named, ok := e.(sql.IdExpression); ok {
		return named.Id()
	}
	return 0
}

func columnsUsedBy(ctx *sql.Context, e sql.Expression) (used sql.ColSet) {
	hasPart(ctx, e, func(e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok {
			used.Add(field.Id())
		}
		return false
	})
	return used
}

func columnsGivenBy(node sql.Node) (given sql.ColSet) {
	switch n := node.(type) {
	case sql.Projector:
		for _, e := range n.ProjectedExprs() {
			given.Add(columnID(e))
		}
		return given
	case *plan.SetOp:
		return columnsGivenBy(n.Left())
	case plan.TableIdNode:
		return n.Columns()
	}
	for _, child := range node.Children() {
		given = given.Union(columnsGivenBy(child))
	}
	return given
}

// conjuncts is empty for no condition.
func conjuncts(ctx *sql.Context, condition sql.Expression) []sql.Expression {
	if condition == nil {
		return nil
	}
	return expression.SplitConjunction(ctx, condition)
}

// filteredBy joins the conditions with those of a filter that is there already.
func filteredBy(ctx *sql.Context, node sql.Node, conditions []sql.Expression) sql.Node {
	if len(conditions) == 0 {
		return node
	}
	if filter, ok := node.(*plan.Filter); ok {
		node, conditions = filter.Child, slices.Concat(conjuncts(ctx, filter.Expression), conditions)
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), node)
}
