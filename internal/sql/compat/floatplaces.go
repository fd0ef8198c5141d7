package compat

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// MySQL carries the places of a FLOAT(M,D) or a DOUBLE(M,D) through an expression. It compares such a value with an
// exact one, or with another of its kind, to those places, and gives it just those as a text. The engine's types have no
// room for them, so they are followed here from a table's columns.
func init() {
	register(Correction{Name: "floatplaces", Order: -5, Plan: OverPlan(heedFloatPlaces), PlansSimpleWrites: true})
}

// floatPlaces has those of each column that the nodes visited so far give.
type floatPlaces map[sql.ColumnId]placedColumn

type placedColumn struct {
	places int
	// stored is set if the values are those of a table, which have been rounded to the places.
	stored bool
}

func heedFloatPlaces(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, floatPlaces{}.mendNode)
}

func (p floatPlaces) mendNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.TableAlias:
		for i, column := range n.Schema(ctx) {
			if _, places, declared := coerce.BoundsOf(column).Places(); declared {
				if fields := fieldsOf(ctx, n.(plan.TableIdNode)); fields != nil {
					p[columnID(fields[i])] = placedColumn{places, true}
				}
			}
		}
	case *plan.SubqueryAlias:
		if len(p) > 0 {
			fields, results := fieldsOf(ctx, n), selectList(n.Child)
			for i := 0; i < len(fields) && len(fields) == len(results) && !hasNode(n, isOfNodeType[*plan.SetOp]); i++ {
				p.note(ctx, columnID(fields[i]), results[i])
			}
		}
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
		*plan.UpdateSource:
		if len(p) == 0 {
			break
		}
		for _, e := range expressionsOf(n) {
			if named, ok := e.(sql.IdExpression); ok {
				p.note(ctx, named.Id(), e)
			}
		}
		return keepingIDs(ctx, n, p.mendExpression)
	}
	return node, transform.SameTree, nil
}

func (p floatPlaces) note(ctx *sql.Context, id sql.ColumnId, e sql.Expression) {
	if places, known := p.ofFloat(ctx, e); known && id != 0 {
		p[id] = placedColumn{places, p.isStored(withoutAlias(e))}
	}
}

func (p floatPlaces) isStored(e sql.Expression) bool {
	field, ok := e.(*expression.GetField)
	return ok && p[field.Id()].stored
}

func (p floatPlaces) ofFloat(ctx *sql.Context, e sql.Expression) (places int, known bool) {
	if !e.Resolved() || !types.IsFloat(e.Type(ctx)) {
		return 0, false
	}
	return p.of(ctx, e)
}

// placeKeepingFunctions have the most places of their arguments.
var placeKeepingFunctions = []string{
	"abs", "coalesce", "ifnull", "greatest", "least", negationFunction,
	operators[sqlparser.PlusStr].names, operators[sqlparser.MinusStr].names, operators[sqlparser.MultStr].names,
}

// of is not known for a float that has any number of places.
func (p floatPlaces) of(ctx *sql.Context, e sql.Expression) (places int, known bool) {
	if !e.Resolved() {
		return 0, false
	}
	switch typ := e.Type(ctx); {
	case types.IsInteger(typ), typ == types.Null:
		return 0, true
	case types.IsDecimal(typ):
		exact, known := coerce.Places(typ)
		return int(exact), known
	case !types.IsFloat(typ):
		return 0, false
	}
	var operands []sql.Expression
	switch e := e.(type) {
	case *expression.GetField:
		column, known := p[e.Id()]
		return column.places, known
	case summed:
		return e.places, true
	case *expression.Alias, *expression.DistinctExpression, *cast:
		operands = e.Children()
	case typedAggregate:
		if !isOfType[*aggregation.Avg](e.Aggregation) {
			operands = e.Children()[:1]
		}
	case *expression.Case:
		operands = resultsOfCase(e)
	case sql.FunctionExpression:
		if e.FunctionName() == "if" {
			operands = e.Children()[1:]
		} else if slices.Contains(placeKeepingFunctions, e.FunctionName()) {
			operands = e.Children()
		}
	}
	for _, operand := range operands {
		own, known := p.of(ctx, operand)
		if !known {
			return 0, false
		}
		places = max(places, own)
	}
	return places, len(operands) > 0
}

// These functions give a text, but take their arguments as numbers. The others count the characters of a text.
var (
	textsOfNumbers = []string{"format", "hex", "bin", "oct", "conv", "char", "elt", "make_set", "export_set"}
	textMeasures   = []string{"length", "octet_length", "char_length", "character_length"}
)

func (p floatPlaces) mendExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if !e.Resolved() {
		return e, transform.SameTree, nil
	}
	switch n := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		sides := e.Children()
		if left, right, same := eachPair(sides[0], sides[1], p.comparedPair(ctx)); same == transform.NewTree {
			compared, err := e.WithChildren(ctx, left, right)
			return compared, same, err
		}
	case *expression.InTuple:
		if list, _ := n.Right().(expression.Tuple); len(list) == 1 { // a longer one is compared exactly
			return byParts(ctx, e, p.mendExpression, anyOf, equalities(n.Left(), list))
		}
	case typedAggregate:
		if children := slices.Clone(e.Children()); isOfType[*aggregation.Sum](n.Aggregation) && p.isStored(children[0]) {
			children[0] = summed{children[0], p[columnID(children[0])].places}
			sum, err := e.WithChildren(ctx, children...)
			return sum, transform.NewTree, err
		}
	case *cast:
		if types.IsText(n.typ) {
			return p.withTexts(ctx, e, 0)
		}
	case *aggregation.GroupConcat:
		return p.withTexts(ctx, e, len(e.Children())-len(n.OutputExpressions()))
	case *expression.Like:
		return p.withTexts(ctx, e, 0)
	case sql.WindowAdaptableExpression:
	case sql.FunctionExpression:
		if name := n.FunctionName(); types.IsText(e.Type(ctx)) && !slices.Contains(textsOfNumbers, name) ||
			slices.Contains(textMeasures, name) {
			return p.withTexts(ctx, e, 0)
		}
	}
	return e, transform.SameTree, nil
}

// withTexts makes texts of the children that have places, from one of them on.
func (p floatPlaces) withTexts(
	ctx *sql.Context, e sql.Expression, first int,
) (sql.Expression, transform.TreeIdentity, error) {
	children, same := slices.Clone(e.Children()), transform.SameTree
	for i := first; i < len(children); i++ {
		if places, known := p.ofFloat(ctx, children[i]); known {
			children[i], same = withPlaces{children[i], places, types.LongText}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	e, err := e.WithChildren(ctx, children...)
	return e, same, err
}

func (p floatPlaces) comparedPair(ctx *sql.Context) pairChange {
	return func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if _, known := p.ofFloat(ctx, left); known {
			return p.compared(ctx, left, right)
		} else if _, known := p.ofFloat(ctx, right); known {
			right, left, same = p.compared(ctx, right, left)
			return left, right, same
		}
		return left, right, transform.SameTree
	}
}

func (p floatPlaces) compared(
	ctx *sql.Context, float, other sql.Expression,
) (_, _ sql.Expression, _ transform.TreeIdentity) {
	own, _ := p.of(ctx, float)
	places, known := p.of(ctx, other)
	if !known && !(isOfType[*expression.Literal](other) && hasParameters(ctx)) { // a parameter takes the float's type
		return float, other, transform.SameTree
	}
	switch {
	case p.isStored(float) && isFixed(ctx, other):
		if nearest := storedFor(ctx, other, float.Type(ctx), max(own, places)); nearest != nil {
			return float, nearest, transform.NewTree
		}
	case p.isStored(float) && p.isStored(other) && places == own && float.Type(ctx) == other.Type(ctx): // rounded alike
	default:
		places = max(own, places)
		return withPlaces{float, places, types.Float64}, withPlaces{other, places, types.Float64}, transform.NewTree
	}
	return float, other, transform.SameTree
}

func hasParameters(ctx *sql.Context) (found bool) {
	if session, ok := ctx.Session.(Session); ok {
		_, found = session.Statement().(*sqlparser.Execute)
		eachSyntaxNode(session.Statement(), func(value *sqlparser.SQLVal) { found = found || isParameter(value) })
	}
	return found
}

// storedFor gives what a FLOAT column holds for a constant, by which its index can be searched. It is nil if that is
// the constant itself, or differs from it within the places.
func storedFor(ctx *sql.Context, constant sql.Expression, column sql.Type, places int) sql.Expression {
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil || column != types.Float32 {
		return nil
	}
	number, err := coerce.NumberOf(ctx, value, constant.Type(ctx))
	if err != nil {
		return nil
	}
	exact := number.Float(ctx)
	stored := float64(float32(exact))
	if stored == exact || coerce.AsWritten(stored, places) != coerce.AsWritten(exact, places) {
		return nil
	}
	return expression.NewLiteral(stored, types.Float64)
}

// withPlaces is a number with so many places, as a text or as a DOUBLE.
type withPlaces struct {
	sql.Expression
	places int
	typ    sql.Type
}

// String differs from a compared value's, since the planner finds an index by how an operand prints.
func (t withPlaces) String() string {
	if t.typ == types.Float64 {
		return fmt.Sprintf("round(%s, %d)", t.Expression, t.places)
	}
	return t.Expression.String()
}

func (t withPlaces) Type(*sql.Context) sql.Type { return t.typ }
func (t withPlaces) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t withPlaces) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return withPlaces{children[0], t.places, t.typ}, nil
}

func (t withPlaces) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	const ofNumber = 5
	return ctx.GetCollation(), ofNumber
}

func (t withPlaces) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := t.Expression.Eval(ctx, row)
	if value == nil || err != nil {
		return nil, err
	}
	number, err := coerce.NumberOf(ctx, value, t.Expression.Type(ctx))
	if err != nil {
		return nil, err
	}
	if t.typ == types.Float64 {
		return coerce.AsWritten(number.Float(ctx), t.places), nil
	}
	return strconv.FormatFloat(number.Float(ctx), 'f', t.places, 64), nil
}

// summed marks a column whose SUM is rounded to its places.
type summed struct {
	sql.Expression
	places int
}

func (s summed) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s summed) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return summed{children[0], s.places}, nil
}
