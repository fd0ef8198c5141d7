package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// Where a function makes a text of a FLOAT that COALESCE, MAX, a subquery or their like has chosen, MySQL spells all the digits of its
// DOUBLE. It forgets that of a float which it has put in a temporary table.
func ChosenFloats() hook.Correction {
	return hook.Correction{
		Name: "chosenfloats", Expression: chosenFloats{}.widen,
		Plan: hook.OverPlan(func(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return transform.NodeWithOpaque(ctx, root, chosenFloats{columns: map[sql.ColumnId]choice{}}.widenInNode)
		}),
	}
}

// chosenFloats has what a plan says of them. An expression by itself needs none of it.
type chosenFloats struct {
	// columns has those that the nodes visited so far give.
	columns map[sql.ColumnId]choice
	// input is the child of the projection that is being visited, or nil.
	input sql.Node
}

// choice says whether a value is such a float.
type choice int

const (
	notChosen choice = iota
	// chosenInQuery is the MIN or MAX of a whole table's plain floats, which is one until it passes a derived table.
	chosenInQuery
	// heldAsDouble is the MIN or MAX of a computed float, which is one in a temporary table too.
	heldAsDouble
	chosen
	// partlyChosen is an IF or a CASE of which only some results are.
	partlyChosen
)

var errPartlyChosen = hook.Unsupported("a FLOAT that an IF or a CASE of a derived table gives has more digits in some rows than in others; " +
	"CAST it to a DOUBLE or a DECIMAL before making a text of it")

func (c chosenFloats) widenInNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.SubqueryAlias:
		if len(c.columns) > 0 {
			c.noteDerived(ctx, n)
		}
		return node, transform.SameTree, nil
	case *plan.Project:
		c.input = n.Child
	case *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Sort, *plan.UpdateSource, *plan.Set:
	default:
		return node, transform.SameTree, nil
	}
	node, same, err := keepingIDs(ctx, node, func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		query, ok := e.(*plan.Subquery)
		if !ok {
			return c.widen(ctx, e)
		}
		body, same, err := transform.NodeWithOpaque(ctx, query.Query, chosenFloats{columns: c.columns}.widenInNode)
		if same == transform.SameTree || err != nil {
			return e, transform.SameTree, err
		}
		return query.WithQuery(body), same, nil
	})
	if err == nil {
		for _, e := range plantree.ExpressionsOf(node) {
			if groups, ok := node.(*plan.GroupBy); ok && len(groups.GroupByExprs) == 0 && isExtreme(e) {
				c.note(ctx, e, max(c.of(ctx, e), chosenInQuery))
			} else {
				c.note(ctx, e, c.of(ctx, e))
			}
		}
	}
	return node, same, err
}

func (c chosenFloats) noteDerived(ctx *sql.Context, table *plan.SubqueryAlias) {
	fields, results := plantree.FieldsOf(ctx, table), floatPlaces{}.resultsOf(ctx, table.Child)
	isMerged := !fillsTemporaryTable(ctx, table.Child)
	for i := 0; len(fields) == len(results) && i < len(fields); i++ {
		if kind := c.of(ctx, results[i]); kind == heldAsDouble || isMerged && kind != chosenInQuery {
			c.note(ctx, fields[i], kind)
		}
	}
}

// fillsTemporaryTable picks the query of a derived table that MySQL does not merge into its reader's.
func fillsTemporaryTable(ctx *sql.Context, node sql.Node) bool {
	switch n := node.(type) {
	case *plan.GroupBy, *plan.Having, *plan.Limit, *plan.Distinct, *plan.Window:
		return true
	case *plan.Project:
		return fillsTemporaryTable(ctx, n.Child) || slices.ContainsFunc(n.Projections, func(result sql.Expression) bool {
			return plantree.HasPart(ctx, result, isCorrelated)
		})
	case *plan.Sort, *plan.Filter:
		return fillsTemporaryTable(ctx, n.Children()[0])
	}
	return plantree.IsSetOp(node)
}

func isCorrelated(e sql.Expression) bool {
	query, ok := e.(*plan.Subquery)
	return ok && !query.Correlated().Empty()
}

func isExtreme(e sql.Expression) bool {
	argument, _ := functions.Extreme(e)
	return argument != nil && e.(functions.TypedAggregate).Window() == nil
}

func (c chosenFloats) note(ctx *sql.Context, column sql.Expression, kind choice) {
	if id := plantree.ColumnID(column); id != 0 && kind != notChosen && column.Resolved() && column.Type(ctx) == types.Float32 {
		c.columns[id] = kind
	}
}

func (c chosenFloats) widen(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e.(type) {
	case sql.FunctionExpression, *expression.Like, *scalar.Cast:
	default:
		return e, transform.SameTree, nil
	}
	var widened []sql.Expression
	for i, child := range e.Children() {
		if c.areSpeltBy(ctx, e, i) && !hook.IsDefining(ctx) {
			if plantree.HasPart(ctx, child, func(part sql.Expression) bool {
				return plantree.IsOfType[*expression.GetField](part) && c.of(ctx, part) == partlyChosen
			}) {
				return nil, transform.SameTree, errPartlyChosen
			}
			if widened == nil {
				widened = slices.Clone(e.Children())
			}
			widened[i] = c.asDouble(ctx, child, scalar.CastTo)
		}
	}
	if widened == nil {
		return e, transform.SameTree, nil
	}
	e, err := e.WithChildren(ctx, widened...)
	return e, transform.NewTree, err
}

// asDouble has the digits that MySQL spells. Those of a branch that is not chosen stay as few as they are.
func (c chosenFloats) asDouble(ctx *sql.Context, number sql.Expression, cast func(sql.Expression, sql.Type) sql.Expression) sql.Expression {
	switch c.of(ctx, number) {
	case notChosen:
		number = cast(number, types.LongText)
	case partlyChosen:
		if branches := withResults(ctx, number, func(result sql.Expression) sql.Expression { return c.asDouble(ctx, result, cast) }); branches != nil {
			return branches
		}
	case chosen, chosenInQuery, heldAsDouble:
	}
	return cast(number, types.Float64)
}

// areSpeltBy reports whether an expression makes a text of a child that is such a float, or may give one.
func (c chosenFloats) areSpeltBy(ctx *sql.Context, e sql.Expression, child int) bool {
	number := e.Children()[child]
	return c.of(ctx, number) != notChosen && e.Resolved() && number.Type(ctx) == types.Float32 && spellsChild(ctx, e, child)
}

// spellsChild reports whether an expression makes a text of a child that is a number.
func spellsChild(ctx *sql.Context, e sql.Expression, child int) bool {
	switch e := e.(type) {
	case sql.WindowAdaptableExpression:
	case sql.FunctionExpression:
		name := e.FunctionName()
		return ReadsTexts(ctx, e) && !functions.TakesNumberAt(name, child) || name == "json_object" && child%2 == 0
	case *scalar.Cast:
		return types.IsText(e.Typ)
	}
	return plantree.IsOfType[*expression.Like](e)
}

// of looks through what a correction has put around a call, and not at types.
func (c chosenFloats) of(ctx *sql.Context, e sql.Expression) choice {
	if isExtreme(e) {
		if argument := e.Children()[0]; plantree.IsOfType[*expression.GetField](argument) && c.of(ctx, argument) == notChosen {
			return notChosen
		}
		return heldAsDouble
	}
	switch e := e.(type) {
	case *expression.GetField:
		return c.columns[e.Id()]
	case sideColumn:
		if c.input != nil {
			if results := (floatPlaces{}).resultsOf(ctx, c.input); e.Place < len(results) {
				return chosenFloats{columns: c.columns}.of(ctx, results[e.Place])
			}
		}
		return notChosen
	case *function.If:
		return c.ofAny(ctx, e.Children()[1:])
	case *expression.Case:
		return c.ofAny(ctx, functions.ResultsOfCase(e))
	case nullIf:
		return c.of(ctx, e.LeftChild)
	case *plan.Subquery, *aggregation.AnyValue:
		return chosen
	case sql.FunctionExpression:
		if slices.Contains(choosingFunctions, e.FunctionName()) {
			return chosen
		}
		return notChosen
	}
	if children := e.Children(); len(children) == 1 {
		return c.of(ctx, children[0])
	}
	return notChosen
}

// ofAny is for the results of an IF or a CASE. A literal among them has the same digits either way.
func (c chosenFloats) ofAny(ctx *sql.Context, results []sql.Expression) (kind choice) {
	hasPlain := false
	for _, result := range results {
		if cast, ok := result.(*scalar.Cast); ok {
			result = cast.Child
		}
		own := c.of(ctx, result)
		kind, hasPlain = max(kind, own), hasPlain || own == notChosen && !plantree.IsOfType[*expression.Literal](result)
	}
	if kind != notChosen && hasPlain {
		return partlyChosen
	}
	return kind
}
