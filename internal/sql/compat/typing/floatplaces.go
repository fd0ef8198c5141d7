package typing

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/naming"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL carries the places of a FLOAT(M,D) or a DOUBLE(M,D) through an expression. It compares such a value with an
// exact one, or with another of its kind, to those places, and gives it just those as a text. The engine's types have no
// room for them, so they are followed here from a table's columns.
func FloatPlaces() hook.Correction {
	return hook.Correction{Name: "floatplaces", Plan: hook.OverPlan(heedFloatPlaces), PlansSimpleWrites: true}
}

// floatPlaces has those of each column that the nodes visited so far give.
type floatPlaces map[sql.ColumnId]placedColumn

type placedColumn struct {
	places int
	// stored is set if the values are those of a table, which have been rounded to the places.
	stored bool
	origin coerce.Origin
}

func storedColumn(places int, typ sql.Type) placedColumn {
	if typ == types.Float32 {
		return placedColumn{places, true, coerce.StoredFloat}
	}
	return placedColumn{places, true, coerce.StoredDouble}
}

func heedFloatPlaces(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	p := floatPlaces{}
	mended, same, err := transform.NodeWithOpaque(ctx, root, p.mendNode)
	if session, ours := ctx.Session.(hook.Session); ours && err == nil {
		if notes := session.TakeResultNotes(); notes != nil {
			if notes.Behind = naming.ColumnsBehind(ctx, root); len(p) > 0 {
				notes.Bounds, err = BoundsOfResults(ctx, mended, false)
			}
		}
	}
	return mended, same, err
}

func (p floatPlaces) mendNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if filter, ok := node.(*plan.Filter); ok && len(p) > 0 {
		if moved, err := p.intoUnions(ctx, filter); err != nil {
			return nil, transform.SameTree, err
		} else if moved != nil {
			moved, _, err = p.mendNode(ctx, moved)
			return moved, transform.NewTree, err
		}
	}
	switch n := node.(type) {
	case *plan.ResolvedTable, *plan.TableAlias:
		for i, column := range n.Schema(ctx) {
			if _, places, declared := coerce.BoundsOf(column).Places(); declared {
				if fields := plantree.FieldsOf(ctx, n.(plan.TableIdNode)); fields != nil {
					p[plantree.ColumnID(fields[i])] = storedColumn(places, column.Type)
				}
			}
		}
	case *plan.SubqueryAlias:
		if len(p) > 0 {
			p.noteDerived(ctx, n, p.resultsOf(ctx, n.Child))
		}
	case *plan.InsertInto:
		if values, ok := n.Source.(*plan.Values); ok && derive.ComputesAny(values) {
			source, same, err := p.mendValues(ctx, values)
			if err != nil {
				return nil, same, err
			} else if same == transform.NewTree {
				mended, _, err := p.mendUpsert(ctx, n.WithSource(source))
				return mended, same, err
			}
		}
		return p.mendUpsert(ctx, n)
	case *plan.SetOp:
		if len(p) > 0 {
			return p.roundSides(ctx, n)
		}
	case *plan.RecursiveCte:
		if len(p) > 0 {
			return p.roundRecursion(ctx, n)
		}
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
		*plan.UpdateSource, *plan.Set:
		if len(p) == 0 && slices.ContainsFunc(plantree.ExpressionsOf(n), func(e sql.Expression) bool {
			return plantree.HasPart(ctx, e, func(part sql.Expression) bool { return p.hasSomePlaces(ctx, part) })
		}) {
			p[math.MaxUint16] = placedColumn{} // since nothing is mended while p is empty
		}
		if len(p) > 0 || slices.ContainsFunc(plantree.ExpressionsOf(n), func(e sql.Expression) bool {
			return plantree.HasPart(ctx, e, plantree.IsOfType[*plan.Subquery])
		}) {
			return p.mendExpressions(ctx, n)
		}
	}
	return node, transform.SameTree, nil
}

// mendValues is for the rows of an INSERT.
func (p floatPlaces) mendValues(ctx *sql.Context, values *plan.Values) (sql.Node, transform.TreeIdentity, error) {
	if plantree.HasExpression(ctx, values, plantree.IsOfType[scalar.NewValue]) {
		p[math.MaxUint16] = placedColumn{} // such a column has no id, and nothing is mended while p is empty
	}
	return p.mendExpressions(ctx, values)
}

func (p floatPlaces) mendUpsert(ctx *sql.Context, insert *plan.InsertInto) (sql.Node, transform.TreeIdentity, error) {
	if err := p.noteSelected(ctx, insert); err != nil || len(p) == 0 || len(insert.OnDupExprs.AllExpressions()) == 0 {
		return insert, transform.SameTree, err
	}
	p.noteUpserted(ctx, insert)
	return p.mendExpressions(ctx, insert)
}

func (p floatPlaces) mendExpressions(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	isCondition := plantree.IsOfNodeType[*plan.Filter](node) || plantree.IsOfNodeType[*plan.JoinNode](node)
	node, same, err := keepingIDs(
		ctx,
		node,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if query, ok := e.(*plan.Subquery); ok {
				body, same, err := transform.NodeWithOpaque(ctx, query.Query, p.mendNode)
				if same == transform.SameTree || err != nil {
					return e, transform.SameTree, err
				}
				return query.WithQuery(body), same, nil
			}
			e = p.asEquality(ctx, e)
			if isCondition && len(p) > 0 {
				if fitted, same, err := p.fitCondition(ctx, e); same == transform.NewTree {
					return fitted, same, err
				}
			}
			return p.mendExpression(ctx, e)
		},
	)
	if err != nil {
		return nil, same, err
	}
	for _, e := range plantree.ExpressionsOf(node) {
		if named, ok := e.(sql.IdExpression); ok && len(p) > 0 {
			p.note(ctx, named.Id(), e)
		}
	}
	return node, same, nil
}

// asEquality restates a list of one item, and a range of one value, as MySQL does. Any other is compared exactly.
func (p floatPlaces) asEquality(ctx *sql.Context, e sql.Expression) sql.Expression {
	hasPlaces := func(operand sql.Expression) bool {
		_, known := p.ofFloat(ctx, operand)
		return known
	}
	switch test := e.(type) {
	case *expression.InTuple:
		if len(p) > 0 && len(test.Right().Children()) == 1 &&
			slices.ContainsFunc(ColumnsOfRow(test.Left()), hasPlaces) {
			return expression.NewEquals(test.Left(), test.Right().Children()[0])
		}
	case *expression.Between:
		if len(p) > 0 && hasPlaces(test.Val) && isFixed(ctx, test.Lower) && isFixed(ctx, test.Upper) {
			if equal, _ := expression.NewEquals(test.Lower, test.Upper).Eval(ctx, nil); equal == true {
				return expression.NewEquals(test.Val, test.Lower)
			}
		}
	}
	return e
}

func (p floatPlaces) note(ctx *sql.Context, id sql.ColumnId, e sql.Expression) {
	if places, known := p.ofFloat(ctx, e); known && id != 0 {
		p[id] = placedColumn{places, p.isStored(plantree.WithoutAlias(e)), p.originOf(ctx, e)}
	}
}

// noteUpserted goes by names, since ON DUPLICATE KEY UPDATE has other ids for the table's columns.
func (p floatPlaces) noteUpserted(ctx *sql.Context, insert *plan.InsertInto) {
	schema := insert.Destination.Schema(ctx)
	for _, assignment := range insert.OnDupExprs.AllExpressions() {
		transform.InspectExpr(ctx, assignment, func(_ *sql.Context, e sql.Expression) bool {
			if field, ok := e.(*expression.GetField); ok && field.Id() != 0 {
				at := schema.IndexOfColName(field.Name())
				if at >= 0 &&
					(plantree.IsOfNodeType[*plan.Values](insert.Source) || reflog.SameName(field.Table(), schema[at].Source)) {
					if _, places, declared := coerce.BoundsOf(schema[at]).Places(); declared {
						p[field.Id()] = storedColumn(places, schema[at].Type)
					}
				}
			}
			return false
		})
	}
}

// noteSelected is noteUpserted for the results of an upsert's query, which is planned by itself.
func (p floatPlaces) noteSelected(ctx *sql.Context, insert *plan.InsertInto) error {
	if !insert.OnDupExprs.HasUpdates() || plantree.IsOfNodeType[*plan.Values](insert.Source) {
		return nil
	}
	inQuery := floatPlaces{}
	query, _, err := transform.NodeWithOpaque(ctx, insert.Source, inQuery.mendNode)
	if err != nil || len(inQuery) == 0 {
		return err
	}
	schema, results := query.Schema(ctx), inQuery.resultsOf(ctx, query)
	for _, assignment := range insert.OnDupExprs.AllExpressions() {
		transform.InspectExpr(ctx, assignment, func(_ *sql.Context, e sql.Expression) bool {
			if field, ok := e.(*expression.GetField); ok && field.Id() != 0 && len(results) == len(schema) {
				if at := schema.IndexOf(field.Name(), field.Table()); at >= 0 {
					if places, known := inQuery.ofFloat(ctx, results[at]); known {
						p[field.Id()] = placedColumn{
							places, inQuery.isStored(plantree.WithoutAlias(results[at])), inQuery.originOf(ctx, results[at]),
						}
					}
				}
			}
			return false
		})
	}
	return nil
}

func (p floatPlaces) noteDerived(ctx *sql.Context, table plan.TableIdNode, results []sql.Expression) {
	if fields := plantree.FieldsOf(ctx, table); len(fields) == len(results) {
		for i, field := range fields {
			p.note(ctx, plantree.ColumnID(field), results[i])
		}
	}
}

func (p floatPlaces) isStored(e sql.Expression) bool {
	if result, ok := e.(placedResult); ok {
		return result.stored
	}
	field, ok := e.(*expression.GetField)
	return ok && p[field.Id()].stored
}

func (p floatPlaces) ofFloat(ctx *sql.Context, e sql.Expression) (places int, known bool) {
	if !e.Resolved() || !types.IsFloat(e.Type(ctx)) {
		return 0, false
	}
	return p.of(ctx, e)
}

// choosingFunctions give one of their arguments, with the most places of any.
var choosingFunctions = []string{"coalesce", "ifnull", "greatest", "least", "any_value"}

// computingFunctions have the most places of their arguments too.
var computingFunctions = []string{
	"abs",
	"mod",
	functions.AverageFunction,
	functions.NegationFunction,
	functions.Operators[sqlparser.ModStr].Names,
	functions.Operators[sqlparser.PlusStr].Names,
	functions.Operators[sqlparser.MinusStr].Names,
	functions.Operators[sqlparser.MultStr].Names,
}

// of is not known for a float that has any number of places.
func (p floatPlaces) of(ctx *sql.Context, e sql.Expression) (places int, known bool) {
	if !e.Resolved() {
		return 0, false
	}
	if exact, ok := e.(allDigits); ok {
		e = exact.Expression
	}
	if typ := functions.StoredType(ctx, e, e.Type(ctx)); typ == types.Null {
		return 0, true
	} else if coerce.ClassOf(typ) != coerce.Approximate {
		exact, known := coerce.Places(typ)
		isVariable := types.IsDecimal(typ) &&
			plantree.HasPart(ctx, e, plantree.IsOfType[*expression.UserVar]) // which has all places in MySQL
		return int(exact), known && !isVariable
	} else if !types.IsFloat(typ) {
		return 0, false
	}
	const mostPlaces = 30
	switch e := e.(type) {
	case *expression.GetField:
		column, known := p[e.Id()]
		return column.places, known
	case *plan.Subquery:
		if results := p.resultsOf(ctx, e.Query); len(results) == 1 {
			return p.of(ctx, results[0])
		}
	case placedResult:
		return e.places, true
	case scalar.NewValue:
		_, places, known = coerce.BoundsOf(e.Column).Places()
		return places, known
	}
	operands, further := placeGivers(e)
	for _, operand := range operands {
		own, known := p.of(ctx, operand)
		if !known {
			return 0, false
		}
		places = max(places, own)
	}
	return places + further, len(operands) > 0 && places+further <= mostPlaces
}

// placeGivers are the operands whose most places a float has, and some further ones.
func placeGivers(e sql.Expression) (operands []sql.Expression, further int) {
	switch e := e.(type) {
	case *expression.Alias, *expression.DistinctExpression, *scalar.Cast, plantree.Tagged, *functions.Inserted, *aggregation.AnyValue:
		operands = e.Children()
	case functions.TypedAggregate:
		if operands = e.Children()[:1]; plantree.IsOfType[*aggregation.Avg](e.Aggregation) {
			further = functions.FurtherAverageDigits
		}
	case *window.Lag, *window.Lead, *window.FirstValue, *window.LastValue:
		operands = e.Children()[e.(sql.WindowAdaptableExpression).Window().ExpressionsLen():]
	case *expression.Case:
		operands = functions.ResultsOfCase(e)
	case nullIf:
		operands = e.Children()[:1]
	case sql.FunctionExpression:
		if e.FunctionName() == "if" {
			operands = e.Children()[1:]
		} else if slices.Contains(choosingFunctions, e.FunctionName()) || slices.Contains(computingFunctions, e.FunctionName()) {
			operands = e.Children()
		} else if e.FunctionName() == functions.Operators[sqlparser.DivStr].Names {
			operands, further = e.Children(), functions.QuotientPlaces
		}
	}
	return operands, further
}

// originOf is for an expression whose places are known.
func (p floatPlaces) originOf(ctx *sql.Context, e sql.Expression) coerce.Origin {
	if !types.IsFloat(e.Type(ctx)) {
		return coerce.Rounded
	}
	switch e := e.(type) {
	case allDigits:
		return p.originOf(ctx, e.Expression)
	case *expression.GetField:
		return p[e.Id()].origin
	case placedResult:
		return e.origin
	case *plan.Subquery:
		return p.originOf(ctx, p.resultsOf(ctx, e.Query)[0])
	case functions.TypedAggregate:
		if !plantree.IsOfType[*aggregation.Min](e.Aggregation) && !plantree.IsOfType[*aggregation.Max](e.Aggregation) {
			return coerce.Computed
		}
	case sql.FunctionExpression:
		if name := e.FunctionName(); slices.Contains(computingFunctions, name) || name == functions.Operators[sqlparser.DivStr].Names {
			return coerce.Computed
		}
	}
	origin := coerce.Rounded
	operands, _ := placeGivers(e)
	for _, operand := range operands {
		origin = min(origin, p.originOf(ctx, operand))
	}
	return origin
}

// rounded gives a number so many places. If it declares no more than that, it keeps any further ones that Dolt has stored.
func (p floatPlaces) rounded(ctx *sql.Context, number sql.Expression, places int) withPlaces {
	result := withPlaces{Expression: number, places: places, typ: types.Float64}
	if own, known := p.of(ctx, number); known && own <= places {
		result.origin = p.originOf(ctx, number)
	}
	return result
}

// These functions give a text, but take their arguments as numbers. The others give something else of a text.
var (
	textsOfNumbers = []string{"hex", "bin", "oct", "conv", "char"}
	textMeasures   = strings.Fields(
		`length octet_length bit_length char_length character_length crc32 locate position instr
		strcmp find_in_set regexp_like regexp_instr`,
	)
)

// ReadsTexts reports whether a function takes its arguments as texts, but for those that are counts.
func ReadsTexts(ctx *sql.Context, call sql.FunctionExpression) bool {
	name := call.FunctionName()
	return types.IsText(call.Type(ctx)) && !slices.Contains(textsOfNumbers, name) || slices.Contains(textMeasures, name)
}

func (p floatPlaces) mendExpression(
	ctx *sql.Context,
	e sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	if len(p) == 0 || !e.Resolved() {
		return e, transform.SameTree, nil
	}
	switch n := e.(type) {
	case *plan.InSubquery, plantree.AnyComparison:
		return p.comparedWithRows(ctx, e)
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		sides := e.Children()
		if left, right, same := EachPair(sides[0], sides[1], p.comparedPair(ctx)); same == transform.NewTree {
			compared, err := e.WithChildren(ctx, left, right)
			return compared, same, err
		}
	case *scalar.Cast:
		if types.IsText(n.Typ) {
			return p.withTexts(ctx, e, 0)
		}
	case *aggregation.GroupConcat:
		return p.withTexts(ctx, e, len(e.Children())-len(n.OutputExpressions()))
	case nullIf:
		if places, needed := p.placesToCompare(ctx, n.LeftChild, n.RightChild); needed && n.rounding == nil {
			n.rounding = &[2]withPlaces{p.rounded(ctx, n.LeftChild, places), p.rounded(ctx, n.RightChild, places)}
			return n, transform.NewTree, nil
		}
	case *expression.Like:
		return p.withTexts(ctx, e, 0)
	case *aggregation.JSONObjectAgg, functions.WindowedObject:
		return p.withTextsAt(ctx, e, func(i int) bool { return i == 0 })
	case sql.WindowAdaptableExpression:
	case sql.FunctionExpression:
		if name := n.FunctionName(); name == "json_object" && !hook.IsDefining(ctx) {
			return p.withTextsAt(ctx, e, func(i int) bool { return i%2 == 0 })
		} else if (name == "time" || name == "sec_to_time") && !hook.IsDefining(ctx) {
			return p.withSeconds(ctx, e)
		} else if ReadsTexts(ctx, n) {
			return p.withTexts(ctx, e, 0)
		}
	}
	return e, transform.SameTree, nil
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
	places, needed := p.placesToCompare(ctx, float, other)
	switch {
	case !needed:
	case p.isStored(float) && isFixed(ctx, other):
		if nearest, exact := storedFor(
			ctx,
			float,
			other,
		); coerce.AsWritten(
			nearest,
			places,
		) == coerce.AsWritten(
			exact,
			places,
		) &&
			nearest != exact {
			return float, expression.NewLiteral(nearest, types.Float64), transform.NewTree
		}
	default:
		return p.rounded(ctx, float, places), p.rounded(ctx, other, places), transform.NewTree
	}
	return float, other, transform.SameTree
}

// placesToCompare is not needed if the two are compared as they are.
func (p floatPlaces) placesToCompare(ctx *sql.Context, a, b sql.Expression) (places int, needed bool) {
	ofA, knownA := p.of(ctx, a)
	ofB, knownB := p.of(ctx, b)
	if !knownA || !knownB || !types.IsFloat(a.Type(ctx)) && !types.IsFloat(b.Type(ctx)) {
		return 0, false
	}
	roundedAlike := p.isStored(a) && p.isStored(b) && ofA == ofB && a.Type(ctx) == b.Type(ctx)
	return max(ofA, ofB), !roundedAlike
}

// fitCondition makes a FLOAT of any constant that is compared with such a column, as MySQL does in a condition.
func (p floatPlaces) fitCondition(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if !isSimpleComparison(e) || !e.Resolved() {
		return e, transform.SameTree, nil
	}
	sides := slices.Clone(e.Children())
	for i, constant := range sides {
		if column := sides[1-i]; p.isStored(column) && isFixed(ctx, constant) {
			if nearest, exact := storedFor(ctx, column, constant); nearest != exact {
				sides[i] = expression.NewLiteral(nearest, types.Float64)
				fitted, err := e.WithChildren(ctx, sides...)
				return fitted, transform.NewTree, err
			}
		}
	}
	return e, transform.SameTree, nil
}

func isSimpleComparison(e sql.Expression) bool {
	switch e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		return true
	}
	return false
}

// storedFor gives what a FLOAT column holds for a constant, and the constant. They are equal for any other column, and
// for a constant that is no number.
func storedFor(ctx *sql.Context, column, constant sql.Expression) (nearest, exact float64) {
	typ := constant.Type(ctx)
	if column.Type(ctx) != types.Float32 || !types.IsNumber(typ) && !types.IsTextOnly(typ) {
		return 0, 0
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return 0, 0
	}
	text, err := coerce.Text(ctx, value, typ)
	if single, isSingle := value.(float32); isSingle {
		return float64(single), float64(single)
	}
	exact, unreadable := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || unreadable != nil || !(math.Abs(exact) <= math.MaxFloat32) {
		return 0, 0
	}
	return float64(float32(exact)), exact
}

// comparedWithRows is for IN, ANY and ALL. The sought value is the first child of each, and the subquery the last.
func (p floatPlaces) comparedWithRows(
	ctx *sql.Context,
	test sql.Expression,
) (sql.Expression, transform.TreeIdentity, error) {
	query, _ := plantree.SubqueryOf(test)
	if query == nil {
		return test, transform.SameTree, nil
	}
	children, schema := slices.Clone(test.Children()), query.Query.Schema(ctx)
	sought, results := slices.Clone(ColumnsOfRow(children[0])), p.resultsOf(ctx, query.Query)
	if len(sought) != len(results) || len(sought) != len(schema) {
		return test, transform.SameTree, nil
	}
	rounded, same := make([]sql.Expression, len(sought)), transform.SameTree
	for i, column := range schema {
		var value sql.Expression = naming.ColumnAt{Place: i, Column: column}
		if places, needed := p.placesToCompare(ctx, sought[i], results[i]); needed {
			sought[i], value = p.rounded(ctx, sought[i], places), p.rounded(ctx, results[i], places).of(value)
			same = transform.NewTree
		}
		rounded[i] = expression.NewAlias(ctx, column.Name, value)
	}
	if same == transform.SameTree {
		return test, same, nil
	}
	if children[0] = sought[0]; len(sought) > 1 {
		children[0] = expression.Tuple(sought)
	}
	children[len(children)-1] = query.WithQuery(plan.NewProject(ctx, rounded, query.Query))
	test, err := test.WithChildren(ctx, children...)
	return test, transform.NewTree, err
}

// withPlaces is a number with so many places, as a text or as a DOUBLE.
type withPlaces struct {
	sql.Expression
	places int
	typ    sql.Type
	origin coerce.Origin
}

// of rounds another expression that has the same values.
func (t withPlaces) of(number sql.Expression) withPlaces {
	t.Expression = number
	return t
}

// String differs from a compared value's, since the planner finds an index by how an operand prints.
func (t withPlaces) String() string {
	if t.typ == types.Float64 {
		return fmt.Sprintf("round(%s, %d)", t.Expression, t.places)
	}
	return t.Expression.String()
}

// SpellsNumber implements derive.SpeltNumber.
func (withPlaces) SpellsNumber() {}

func (t withPlaces) Type(*sql.Context) sql.Type { return t.typ }

func (t withPlaces) Children() []sql.Expression { return []sql.Expression{t.Expression} }

func (t withPlaces) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return t.of(children[0]), nil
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
	text, _ := t.origin.Text(number.Float(ctx), t.places)
	if t.typ == types.Float64 {
		return strconv.ParseFloat(text, 64)
	}
	return text, nil
}
