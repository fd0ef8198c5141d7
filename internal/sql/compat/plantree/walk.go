package plantree

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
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

// SkippedFor keeps a rule of the optimizer from any plan that has such a node.
func SkippedFor(is func(sql.Node) bool) func(analyzer.RuleFunc) analyzer.RuleFunc {
	return func(rule analyzer.RuleFunc) analyzer.RuleFunc {
		return func(
			ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
			flags *sql.QueryFlags,
		) (sql.Node, transform.TreeIdentity, error) {
			if HasNode(root, is) {
				return root, transform.SameTree, nil
			}
			return rule(ctx, a, root, scope, selector, flags)
		}
	}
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

// WorkingColumn is one of a recursion's own table.
type WorkingColumn struct {
	ID       sql.ColumnId
	Position int
}

// WorkingColumns has each under the names that the later queries may use for it, in lower case and with their table's.
func WorkingColumns(ctx *sql.Context, recursion *plan.RecursiveCte) map[string]WorkingColumn {
	columns := make(map[string]WorkingColumn)
	HasNode(recursion.Union().Right(), func(node sql.Node) bool {
		read, _ := TableUnder(node)
		if table, ok := read.(*plan.RecursiveTable); ok && table.Name() == recursion.Name() {
			first, _ := table.Columns().Next(1)
			for i, column := range table.Schema(ctx) {
				columns[strings.ToLower(NameOf(node)+"."+column.Name)] = WorkingColumn{first + sql.ColumnId(i), i}
			}
		}
		return false
	})
	return columns
}

// ReadsWorkingTable is false for a recursion that lies wholly under the node.
func ReadsWorkingTable(node sql.Node) bool {
	_, recursion := node.(*plan.RecursiveCte)
	return IsWorkingTable(node) || !recursion && slices.ContainsFunc(node.Children(), ReadsWorkingTable)
}

// KeepingIDs rewrites a node's expressions. The engine drops the ids of some results when their arguments change.
func KeepingIDs(ctx *sql.Context, node sql.Node, rewrite transform.ExprFunc) (sql.Node, transform.TreeIdentity, error) {
	before := node.(sql.Expressioner).Expressions()
	after, same, err := transform.Exprs(ctx, before, rewrite)
	if same == transform.SameTree || err != nil {
		return node, same, err
	}
	for i, e := range before {
		named, hadID := e.(sql.IdExpression)
		if renamed, ok := after[i].(sql.IdExpression); ok && hadID {
			after[i] = renamed.WithId(named.Id())
		}
		if alias, ok := e.(*expression.Alias); ok && alias.Unreferencable() {
			after[i] = after[i].(*expression.Alias).AsUnreferencable()
		}
	}
	node, err = node.(sql.Expressioner).WithExpressions(ctx, after...)
	return node, same, err
}
