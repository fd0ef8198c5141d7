package plantree

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// Replacer returns what is to take the place of an expression, or nil to go on with its children. Unlike the engine's
// transformations, it works from the top down and keeps the ids by which results are found.
type Replacer func(sql.Expression) (sql.Expression, error)

func (r Replacer) In(ctx *sql.Context, e sql.Expression) (_ sql.Expression, changed bool, _ error) {
	if e == nil {
		return nil, false, nil
	}
	if replaced, err := r(e); replaced != nil || err != nil {
		return replaced, true, err
	}
	children, changed, err := r.InEach(ctx, e.Children())
	if !changed || err != nil {
		return e, false, err
	}
	rebuilt, err := Rebuilt(ctx, e, children)
	return rebuilt, err == nil, err
}

// Rebuilt gives an expression other children. The engine alone drops the ids by which some results are found.
func Rebuilt(ctx *sql.Context, e sql.Expression, children []sql.Expression) (sql.Expression, error) {
	rebuilt, err := e.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	if named, ok := rebuilt.(sql.IdExpression); ok && named.Id() != ColumnID(e) {
		rebuilt = named.WithId(ColumnID(e))
	}
	if alias, ok := e.(*expression.Alias); ok && alias.Unreferencable() {
		rebuilt = rebuilt.(*expression.Alias).AsUnreferencable()
	}
	return rebuilt, nil
}

// WithType gives a reference another type.
func WithType(field *expression.GetField, typ sql.Type, nullable bool) sql.Expression {
	retyped := expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), typ, field.Database(),
		field.Table(), field.Name(), nullable)
	return retyped.WithId(field.Id())
}

func (r Replacer) InEach(ctx *sql.Context, exprs []sql.Expression) (_ []sql.Expression, changed bool, _ error) {
	for i, e := range exprs {
		replaced, differs, err := r.In(ctx, e)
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

func (r Replacer) InNode(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	exprs, changed, err := r.InEach(ctx, ExpressionsOf(node))
	if !changed || err != nil {
		return node, err
	}
	return node.(sql.Expressioner).WithExpressions(ctx, exprs...)
}

func MapChildren(
	ctx *sql.Context, node sql.Node, change func(*sql.Context, sql.Node) (sql.Node, error),
) (_ sql.Node, err error) {
	children := slices.Clone(node.Children())
	changed := false
	for i, child := range children {
		if children[i], err = change(ctx, child); err != nil {
			return nil, err
		}
		changed = changed || !IsSameScalar(children[i], child)
	}
	if !changed {
		return node, nil
	}
	return node.WithChildren(ctx, children...)
}

func ExpressionsOf(node sql.Node) []sql.Expression {
	if n, ok := node.(sql.Expressioner); ok {
		return n.Expressions()
	}
	return nil
}

// HasNode enters derived tables, but not subqueries.
func HasNode(node sql.Node, is func(sql.Node) bool) bool {
	if _, printed := node.(*plan.StrExpr); printed { // what the engine leaves of a subquery, and has no methods
		return false
	}
	return is(node) || slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return HasNode(child, is) })
}

// HasExpression enters derived tables, and the subqueries that have not been isolated.
func HasExpression(ctx *sql.Context, node sql.Node, is func(sql.Expression) bool) bool {
	return HasNode(node, func(n sql.Node) bool {
		return slices.ContainsFunc(ExpressionsOf(n), func(e sql.Expression) bool { return HasPart(ctx, e, is) })
	})
}

func HasPart(ctx *sql.Context, e sql.Expression, is func(sql.Expression) bool) bool {
	return e != nil && transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
		query, nested := e.(*plan.Subquery)
		return is(e) || nested && HasExpression(ctx, query.Query, is)
	})
}

func IsOfType[T any](e sql.Expression) bool {
	_, is := e.(T)
	return is
}

// ColumnID is 0 for an expression that no other can refer to.
func ColumnID(e sql.Expression) sql.ColumnId {
	if named, ok := e.(sql.IdExpression); ok {
		return named.Id()
	}
	return 0
}

func ColumnsUsedBy(ctx *sql.Context, e sql.Expression) (used sql.ColSet) {
	HasPart(ctx, e, func(e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok {
			used.Add(field.Id())
		}
		return false
	})
	return used
}

func ColumnsGivenBy(node sql.Node) (given sql.ColSet) {
	switch n := node.(type) {
	case sql.Projector:
		for _, e := range n.ProjectedExprs() {
			given.Add(ColumnID(e))
		}
		return given
	case *plan.SetOp:
		return ColumnsGivenBy(n.Left())
	case plan.TableIdNode:
		return n.Columns()
	}
	for _, child := range node.Children() {
		given = given.Union(ColumnsGivenBy(child))
	}
	return given
}

// Conjuncts is empty for no condition.
func Conjuncts(ctx *sql.Context, condition sql.Expression) []sql.Expression {
	if condition == nil {
		return nil
	}
	return expression.SplitConjunction(ctx, condition)
}

// FilteredBy joins the conditions with those of a filter that is there already.
func FilteredBy(ctx *sql.Context, node sql.Node, conditions []sql.Expression) sql.Node {
	if len(conditions) == 0 {
		return node
	}
	if filter, ok := node.(*plan.Filter); ok {
		node, conditions = filter.Child, slices.Concat(Conjuncts(ctx, filter.Expression), conditions)
	}
	return plan.NewFilter(ctx, expression.JoinAnd(conditions...), node)
}

func NameOf(node sql.Node) string {
	if named, ok := node.(sql.Nameable); ok {
		return named.Name()
	}
	return ""
}

func IsOfNodeType[T sql.Node](node sql.Node) bool {
	_, is := node.(T)
	return is
}

// FieldsOf lists the columns of a table that has all of its own.
func FieldsOf(ctx *sql.Context, table plan.TableIdNode) (fields []sql.Expression) {
	schema := table.Schema(ctx)
	if len(schema) != table.Columns().Len() {
		return nil
	}
	table.Columns().ForEach(func(id sql.ColumnId) {
		c := schema[len(fields)]
		fields = append(fields,
			expression.NewGetFieldWithTable(int(id), int(table.Id()), c.Type, c.DatabaseSource, c.Source, c.Name, true))
	})
	return fields
}

func WithoutAlias(e sql.Expression) sql.Expression {
	if alias, ok := e.(*expression.Alias); ok {
		return WithoutAlias(alias.Child)
	}
	return e
}

// ConditionsOf splits a WHERE or an ON.
func ConditionsOf(ctx *sql.Context, node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Filter:
		return Conjuncts(ctx, n.Expression)
	case *plan.JoinNode:
		return Conjuncts(ctx, n.Filter)
	}
	return nil
}

// SelectList finds the expressions that a query's columns come from, if it has them.
func SelectList(node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Project:
		return n.Projections
	case *plan.SetOp, *plan.Distinct, *plan.Sort, *plan.Limit, *plan.Offset:
		return SelectList(n.Children()[0])
	}
	return nil
}

// IsSameScalar may miss that two values are the same, but never takes different ones for the same.
func IsSameScalar(a, b any) bool {
	return a == nil && b == nil || a != nil && reflect.ValueOf(a).Comparable() && a == b
}

func IsSetOp(node sql.Node) bool {
	_, is := node.(*plan.SetOp)
	return is
}

// IsWorkingTable picks the table of a recursion, which has other rows in each round.
func IsWorkingTable(node sql.Node) bool {
	_, working := node.(*plan.RecursiveTable)
	return working
}

// ReadsWorkingTable is false for a recursion that lies wholly under the node.
func ReadsWorkingTable(node sql.Node) bool {
	_, recursion := node.(*plan.RecursiveCte)
	return IsWorkingTable(node) || !recursion && slices.ContainsFunc(node.Children(), ReadsWorkingTable)
}
