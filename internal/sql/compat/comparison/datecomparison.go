package comparison

import (
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine misreads a text or a number that is compared with a date (see scalar/operand.go), so a range that ends on
// '2024-04-31' ends on the 3rd. The constant becomes a date before an index is chosen.

// planDates reaches further than inValues, since the rule for dates is not applied again when a node is about to run.
func planDates(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if !computesValues(node) && !plantree.IsOfNodeType[*plan.InsertInto](node) && !plantree.IsOfNodeType[*plan.Update](node) {
		return node, transform.SameTree, nil
	}
	return plantree.KeepingIDs(ctx, node, inTurn(ConvertTextsAndMoments, settleDates))
}

func settleDates(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if subquery, ok := e.(*plan.Subquery); ok {
		query, same, err := transform.NodeWithOpaque(ctx, subquery.Query, planDates)
		if same == transform.SameTree || err != nil {
			return e, transform.SameTree, err
		}
		return subquery.WithQuery(query), same, nil
	}
	return dates.apply(ctx, e)
}

func equateDatesOrDocuments(ctx *sql.Context, c test) (sql.Expression, error) {
	if plantree.IsOfType[*expression.Equals](c.Expression) && c.Resolved() &&
		types.IsJSON(c.sought.Type(ctx)) && types.IsJSON(c.other.Type(ctx)) {
		return c.with(ctx, documentKey.Of(ctx, c.sought), documentKey.Of(ctx, c.other))
	}
	return c.converted(ctx, strictDatePair)
}

// equalAsDates gives the equalities that an IN or a CASE is made of.
func equalAsDates(ctx *sql.Context, sought sql.Expression, others ...sql.Expression) []sql.Expression {
	equalities := make([]sql.Expression, len(others))
	for i, other := range others {
		equalities[i] = expression.NewEquals(inRows(ctx, sought, other, datePair).or(sought, other))
	}
	return equalities
}

// compareListAsDates makes equalities of a list that the engine would hash by the wrong type.
func compareListAsDates(ctx *sql.Context, c test) (sql.Expression, error) {
	items := c.others()
	special := func(e sql.Expression) bool { return scalar.IsMoment(e.Type(ctx)) || types.IsJSON(e.Type(ctx)) }
	if !c.Resolved() || len(items) == 0 ||
		!slices.ContainsFunc(ColumnsOfRow(c.sought), special) && !slices.ContainsFunc(items, special) {
		return nil, nil
	}
	typ, changed := c.sought.Type(ctx), false
	equalities, converted, hashable := make([]sql.Expression, len(items)), slices.Clone(items), scalar.IsMoment(typ)
	for i, item := range items {
		p := inRows(ctx, c.sought, item, datePair)
		left, right := p.or(c.sought, item)
		equalities[i], converted[i], changed = expression.NewEquals(left, right), right, changed || p.changed()
		hashable = hashable && (right.Type(ctx).Equals(typ) || types.IsNull(ctx, item))
	}
	whole, ok := anyRowOf(equalities...).(*expression.InTuple)
	if !ok || !scalar.IsConstant(ctx, items) ||
		plantree.HasPart(ctx, c.sought, func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) }) {
		if !hashable {
			return AnyOf(equalities...), nil
		}
		whole = expression.NewInTuple(c.sought, converted)
	}
	if !changed {
		return nil, nil
	}
	return whole, nil
}

// compareCasesAsDates spells out the comparisons of CASE date WHEN ....
func compareCasesAsDates(ctx *sql.Context, c test) (sql.Expression, error) {
	isMoment := func(e sql.Expression) bool { return scalar.IsMoment(e.Type(ctx)) }
	if !c.Resolved() ||
		!isMoment(c.sought) && !(types.IsJSON(c.sought.Type(ctx)) && slices.ContainsFunc(c.others(), isMoment)) {
		return nil, nil
	}
	return c.with(ctx, nil, equalAsDates(ctx, c.sought, c.others()...)...)
}

// hasSomeDigits holds for TIME(1) to TIME(5), which the engine cannot compare with another type of time.
func hasSomeDigits(typ sql.Type) bool {
	digits, _ := coerce.TimeDigits(typ)
	return digits > 0
}

var datePair, strictDatePair = eitherWay(besideMoment(false)), eitherWay(besideMoment(true))

// besideMoment converts what is compared with a date or a time. A strict one refuses a text that is no date.
func besideMoment(strict bool) pairRule {
	return func(ctx *sql.Context, moment, other sql.Expression) pair {
		if !moment.Resolved() || !other.Resolved() || !scalar.IsMoment(moment.Type(ctx)) {
			return pair{}
		}
		if p := timeBesideDate(ctx, moment, other); p.changed() {
			return p
		}
		typ, otherType := moment.Type(ctx), other.Type(ctx)
		switch {
		case types.IsTimestampType(typ) && types.IsTimestampType(otherType) && repeatsHours(ctx):
			return pairOf(functions.InstantOf.Of(ctx, moment), functions.InstantOf.Of(ctx, other))
		case scalar.IsMoment(otherType) && !typ.Equals(otherType) && (hasSomeDigits(typ) || hasSomeDigits(otherType)):
			return pairOf(withEngineTimes(ctx, moment), withEngineTimes(ctx, other))
		case types.IsJSON(otherType):
			return pairOf(moment, documentBeside(typ).Of(ctx, other))
		case !types.IsText(otherType) && !types.IsNumber(otherType) || types.IsYear(otherType):
			return pair{}
		}
		constant, known := scalar.ConstantOperand(ctx, other)
		switch literal, valid := dateLiteral(ctx, constant, moment); {
		case known && valid:
			return pairOf(moment, literal)
		case types.IsNumber(otherType):
			return pairOf(functions.OperandAsNumber.Of(ctx, moment), other)
		case known && strict && types.IsTime(typ):
			const erWrongValue = 1525
			return pair{moment, other, syntax.ErrIncorrectValue(erWrongValue, typ.Type().String(), constant.Text(ctx))}
		case coerce.IsTimespan(typ):
			return pairOf(moment, asTimeOf(calendar.MaxDigits).Of(ctx, other))
		case !scalar.IsConstant(ctx, other):
			return pair{} // which is left to the rule for kinds
		}
		return pairOf(moment, operandAsDate.Of(ctx, other))
	}
}

// timeBesideDate puts a TIME on today's date, if it is compared with a date. But as in MySQL, a TIME column takes only the
// time of day from a constant.
var timeBesideDate = eitherWay(func(ctx *sql.Context, clock, date sql.Expression) pair {
	if !coerce.IsTimespan(clock.Type(ctx)) || !types.IsTime(date.Type(ctx)) {
		return pair{}
	} else if !plantree.IsOfType[*expression.GetField](clock) || !scalar.IsConstant(ctx, date) {
		return pairOf(scalar.CastTo(clock, types.DatetimeMaxPrecision), date)
	} else if own := scalar.FractionDigits(ctx, clock); own >= scalar.FractionDigits(ctx, date) {
		return pairOf(clock, asTimeOf(own).Of(ctx, date))
	}
	return pairOf(clock, roundedConstant{asTimeOf(calendar.MaxDigits).Of(ctx, date), clock})
})

// documentBeside stands for a document that is compared with a date or a time. MySQL goes by the type that the value had
// when it entered the document, which a stored one does not remember. The refusal waits for a value, so that a table
// that has such a check can still be opened.
func documentBeside(moment sql.Type) functions.Formula {
	return functions.Formula{
		Names: "as_moment", Fewest: 1, Most: 1, Result: functions.AlwaysOf(moment),
		Evaluate: func(*functions.Evaluation) (any, error) {
			return nil, hook.Unsupported("a JSON value cannot be compared with a date or a time; " +
				"take its text with ->> or JSON_UNQUOTE")
		},
	}
}

// BoundType is the type that an index gives the planner for a column. The planner converts the ends of a range to it,
// and would fail on a date that is too early or too late for a TIMESTAMP. It also orders ranges by it.
func BoundType(column sql.Type) sql.Type {
	if types.IsTimestampType(column) {
		return scalar.DatetimeType(column.(sql.DatetimeType).Precision())
	}
	return scalar.Comparing(column)
}

// repeatsHours is for a zone whose clocks have been changed since 1970.
func repeatsHours(ctx *sql.Context) bool {
	changed, _ := ctx.QueryTime().In(calendar.ViewOf(ctx).Zone()).ZoneBounds()
	return changed.Unix() > 0
}

// dateLiteral has the type of what it is compared with, if that holds it, so that an index needs no second look.
func dateLiteral(ctx *sql.Context, constant scalar.Operand, moment sql.Expression) (sql.Expression, bool) {
	if constant.Value == nil {
		return nil, false
	}
	typ := moment.Type(ctx)
	if coerce.IsTimespan(typ) {
		r, ok := constant.ParseTime(ctx)
		return timeBeside(ctx, moment, scalar.TimeValue(r.Time)), ok
	}
	r, ok := constant.ParseDate(ctx)
	held, _, err := typ.Convert(ctx, r.Date)
	if date, _ := held.(time.Time); err != nil || !date.Equal(r.Date) {
		typ = types.DatetimeMaxPrecision
	}
	return expression.NewLiteral(r.Date, typ), ok
}

var (
	// operandAsDate puts a text that is no date before all dates.
	operandAsDate = functions.Formula{
		Names: "as_date", Fewest: 1, Most: 1, Result: functions.AlwaysOf(types.DatetimeMaxPrecision),
		Evaluate: func(c *functions.Evaluation) (any, error) {
			if date, ok := c.Args[0].Date(c.Ctx); ok {
				return date, nil
			}
			return calendar.Zero, nil
		},
	}
	// documentKey lets a join hash equal documents alike, such as 1 and 1.0.
	documentKey = functions.Formula{
		Names: "json_key", Fewest: 1, Most: 1, Result: functions.AlwaysOf(types.LongBlob),
		Evaluate: func(c *functions.Evaluation) (any, error) {
			value, err := c.Document(0)
			return jsondoc.Key(value), err
		},
	}
)

func asTimeOf(digits int) functions.Formula {
	return functions.Formula{
		Names: "as_time", Fewest: 1, Most: 1, Result: functions.AlwaysOf(coerce.TimeOf(digits)), Evaluate: functions.CastToTime(digits),
	}
}
