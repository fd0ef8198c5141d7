package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// A text that comes only from literals yields to a column's collation, even after it has passed a derived table, a set
// operation or VALUES. The engine takes any reference for a column's. So where a plan has several collations, an operand
// that refers to such a text says what it is.
func CoercibleTexts() hook.Correction {
	return hook.Correction{Name: "coercibletexts", Plan: hook.OverPlan(markCoercibleTexts)}
}

func markCoercibleTexts(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var first sql.CollationID
	if !plantree.HasExpression(ctx, root, func(e sql.Expression) bool {
		if !plantree.IsOfType[*expression.GetField](e) || !scalar.HasCollation(e.Type(ctx)) {
			return false
		}
		if first == sql.Collation_Unspecified {
			first = scalar.TextCollation(e.Type(ctx))
		}
		return first != scalar.TextCollation(e.Type(ctx))
	}) {
		return root, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root, computed{}.markNode)
}

func (c computed) markNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.SubqueryAlias, *plan.ValueDerivedTable:
		c.noteTable(ctx, n.(plan.TableIdNode))
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
		*plan.UpdateSource:
		if project, ok := n.(*plan.Project); ok && OnlyCasts(ctx, project) {
			break
		}
		marked, same, err := keepingIDs(ctx, n, c.markOperands)
		if err != nil {
			return nil, same, err
		}
		for _, e := range plantree.ExpressionsOf(marked) {
			if id := plantree.ColumnID(e); id != 0 && e.Resolved() && !plantree.IsOfType[*expression.GetField](e) {
				c.note(id, computedColumn{e.Type(ctx), c.coercibilityOfResult(ctx, e), e.IsNullable(ctx)})
			}
		}
		return marked, same, nil
	}
	return node, transform.SameTree, nil
}

func (c computed) markOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Alias, coercibleText:
		return e, transform.SameTree, nil
	case expression.Comparer, *expression.Like, *expression.Between:
		// The engine has given a literal here the other side's first type, whose collation must not win a tie.
		if len(slices.DeleteFunc(slices.Clone(e.Children()), func(operand sql.Expression) bool {
			return scalar.IsConstant(ctx, operand)
		})) == 1 {
			return e, transform.SameTree, nil
		}
	case *plan.Subquery:
		query, same, err := transform.NodeWithOpaque(ctx, e.Query, c.markNode)
		if same == transform.SameTree || err != nil {
			return e, transform.SameTree, err
		}
		return e.WithQuery(query), same, nil
	}
	operands, same := slices.Clone(e.Children()), transform.SameTree
	for i, operand := range operands {
		if field, ok := operand.(*expression.GetField); ok && scalar.IsText(ctx, field) && c.isCoercible(ctx, field) {
			operands[i], same = coercibleText{field}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	marked, err := e.WithChildren(ctx, operands...)
	return marked, same, err
}

// coercibilities has that of each column of a query whose parts have been noted. None is stronger than a column's.
func (c computed) coercibilities(ctx *sql.Context, query sql.Node) []byte {
	all := slices.Repeat([]byte{scalar.OfColumn}, len(query.Schema(ctx)))
	var found []byte
	switch n := withoutCasts(ctx, query).(type) {
	case *plan.Distinct, *plan.Sort, *plan.Limit, *plan.Offset, *plan.Having, *plan.Filter:
		found = c.coercibilities(ctx, n.Children()[0])
	case *plan.RecursiveCte:
		found = c.coercibilities(ctx, n.Left())
	case *plan.SetOp:
		found = c.coercibilities(ctx, n.Left())
		for i, other := range c.coercibilities(ctx, n.Right()) {
			if i < len(found) {
				found[i] = min(found[i], other)
			}
		}
	case *plan.Project:
		for _, e := range n.Projections {
			found = append(found, c.coercibilityOfResult(ctx, e))
		}
	case *plan.ValueDerivedTable:
		found = slices.Repeat([]byte{scalar.OfLiteral}, len(all))
		for i, value := range n.Expressions() {
			found[i%len(all)] = min(found[i%len(all)], c.coercibilityOfResult(ctx, value))
		}
	case *plan.SubqueryAlias:
		found = c.coercibilities(ctx, n.Child)
	}
	if len(found) != len(all) {
		return all
	}
	return found
}

// CoercibilitiesOfSubquery is empty if no result is a text. A COLLATE clause holds beyond a plain subquery.
func CoercibilitiesOfSubquery(ctx *sql.Context, query sql.Node) ([]byte, error) {
	if !slices.ContainsFunc(query.Schema(ctx), func(column *sql.Column) bool { return types.IsTextOnly(column.Type) }) {
		return nil, nil
	}
	c := computed{}
	marked, _, err := transform.NodeWithOpaque(ctx, query, c.markNode)
	if err != nil {
		return nil, err
	}
	all := c.coercibilities(ctx, marked)
	isColumnsText := func(e sql.Expression) bool {
		return plantree.IsOfType[*expression.GetField](e) && scalar.HasCollation(e.Type(ctx)) && !c.isCoercible(ctx, e)
	}
	if results := plantree.SelectList(query); len(results) == len(all) && !plantree.HasNode(query, plantree.IsSetOp) {
		for i, result := range results {
			own := computed{}.coercibility(ctx, result)
			if own != scalar.OfColumn &&
				(own <= scalar.OfLiteral || !plantree.HasPart(ctx, result, isColumnsText)) { // the engine ranks no aggregate
				all[i] = own
			}
		}
	}
	return all, nil
}

func (c computed) coercibilityOfResult(ctx *sql.Context, e sql.Expression) byte {
	if e.Resolved() && c.isCoercible(ctx, e) {
		return scalar.OfLiteral
	}
	return scalar.OfColumn
}

// isCoercible goes by the parts, since the engine does not know the coercibility of an aggregate or a subquery.
func (c computed) isCoercible(ctx *sql.Context, e sql.Expression) bool {
	if typ := e.Type(ctx); !types.IsTextOnly(typ) {
		return types.IsNullType(typ) || types.IsNumber(typ) || scalar.IsMoment(typ) || types.IsJSON(typ)
	}
	sources := e.Children()
	switch e := e.(type) {
	case *expression.Literal, coercibleText:
		return true
	case *expression.GetField:
		return c[e.Id()].coercibility == scalar.OfLiteral
	case *plan.Subquery:
		return c.coercibilities(ctx, e.Query)[0] == scalar.OfLiteral
	case *expression.UserVar: // whose type has lost any other collation than the default
		return scalar.TextCollation(e.Type(ctx)) != ctx.GetCollation()
	case *functions.FormulaCall:
		if e.Name == functions.ConvertFunction { // which MySQL ranks with a column
			return false
		}
	case *expression.Alias:
		return c.isCoercible(ctx, e.Child)
	case *expression.Case:
		sources = functions.ResultsOfCase(e)
	}
	_, reported := scalar.CoercibilityOf(ctx, e)
	if len(sources) == 0 { // such as DATABASE()
		return plantree.IsOfType[sql.FunctionExpression](e) && reported > scalar.OfColumn
	}
	return reported >= scalar.OfLiteral &&
		!slices.ContainsFunc(sources, func(source sql.Expression) bool { return !c.isCoercible(ctx, source) })
}

// coercibleText is a reference to a text that comes from no column. It prints as the reference does.
type coercibleText struct{ sql.Expression }

func (t coercibleText) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t coercibleText) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return coercibleText{children[0]}, nil
}

func (t coercibleText) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, own := sql.GetCoercibility(ctx, t.Expression)
	return collation, max(own, scalar.OfLiteral)
}
