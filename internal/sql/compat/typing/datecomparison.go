package typing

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

// The engine misreads a text or a number that is compared with a date (see operand.go), so a range that ends on
// '2024-04-31' ends on the 3rd. The constant becomes a date before an index is chosen.
func DateComparison() hook.Correction {
	return hook.Correction{Name: "datecomparison", Plan: hook.OverPlan(planDates), PlansSimpleWrites: true}
}

func planDates(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, planDatesOfNode)
}

func planDatesOfNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node.(type) {
	case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
		*plan.UpdateSource, *plan.InsertInto, *plan.Update:
	default:
		return node, transform.SameTree, nil
	}
	return keepingIDs(ctx, node, afterConvertingTexts(PlanDatesOfExpression))
}

func PlanDatesOfExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *plan.Subquery:
		query, same, err := transform.NodeWithOpaque(ctx, e.Query, planDatesOfNode)
		if same == transform.SameTree || err != nil {
			return e, transform.SameTree, err
		}
		return e.WithQuery(query), same, nil
	case *expression.InTuple:
		return compareListAsDates(ctx, e)
	case *expression.Case:
		return compareCasesAsDates(ctx, e)
	case *expression.Between:
		return compareAsDates(ctx, e, false)
	case *expression.Equals:
		if left, right := e.Left(), e.Right(); e.Resolved() && types.IsJSON(left.Type(ctx)) &&
			types.IsJSON(right.Type(ctx)) {
			return expression.NewEquals(documentKey.Of(ctx, left), documentKey.Of(ctx, right)), transform.NewTree, nil
		}
		return compareAsDates(ctx, e, true)
	case *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		return compareAsDates(ctx, e, true)
	}
	// These change types, which must be known before the columns of the result are.
	if converted, same, err := functions.ConvertOperands(ctx, e); same == transform.NewTree {
		return converted, same, err
	}
	return functions.ReplaceNow(ctx, e)
}

// compareAsDates converts the operands of a comparison. A strict one refuses a text that is no date, as MySQL does.
func compareAsDates(ctx *sql.Context, e sql.Expression, strict bool) (sql.Expression, transform.TreeIdentity, error) {
	operands, same := slices.Clone(e.Children()), transform.SameTree
	var err error
	for i := 1; i < len(operands); i++ {
		var pair transform.TreeIdentity
		operands[0], operands[i], pair = EachPair(operands[0], operands[i], datePair(ctx, strict, &err))
		same = same && pair
	}
	if same == transform.SameTree || err != nil {
		return e, transform.SameTree, err
	}
	e, err = e.WithChildren(ctx, operands...)
	return e, same, err
}

// compareListAsDates makes equalities of a list that the engine would hash by the wrong type.
func compareListAsDates(ctx *sql.Context, in *expression.InTuple) (sql.Expression, transform.TreeIdentity, error) {
	list, _ := in.Right().(expression.Tuple)
	if !in.Resolved() || len(list) == 0 {
		return in, transform.SameTree, nil
	}
	isMoment := func(e sql.Expression) bool { return scalar.IsMoment(e.Type(ctx)) }
	special := func(e sql.Expression) bool {
		row, _ := e.(expression.Tuple)
		return isMoment(e) || types.IsJSON(e.Type(ctx)) || slices.ContainsFunc(row, isMoment)
	}
	if row, _ := in.Left().(expression.Tuple); !special(in.Left()) &&
		!slices.ContainsFunc(slices.Concat(row, list), special) {
		return in, transform.SameTree, nil
	}
	if dates := asLongDatetimes(ctx, in.Left(), list); dates != nil {
		return expression.NewInTuple(in.Left(), dates), transform.NewTree, nil
	}
	typ, same := in.Left().Type(ctx), transform.SameTree
	equalities, converted, hashable := make([]sql.Expression, len(list)), slices.Clone(list), scalar.IsMoment(typ)
	for i, item := range list {
		equality, itemSame, err := compareAsDates(ctx, expression.NewEquals(in.Left(), item), false)
		if err != nil {
			return nil, same, err
		}
		equalities[i], converted[i], same = equality, equality.Children()[1], same && itemSame
		hashable = hashable && (converted[i].Type(ctx).Equals(typ) || types.IsNull(ctx, item))
	}
	if rows, ok := anyRowOf(equalities...).(*expression.InTuple); ok && scalar.IsConstant(ctx, list) &&
		!plantree.HasPart(ctx, in.Left(), func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) }) {
		return rows, same, nil
	}
	if !hashable {
		return anyOf(equalities...), transform.NewTree, nil
	}
	return expression.NewInTuple(in.Left(), converted), same, nil
}

// asLongDatetimes gives constant dates the type of a text that is sought among them, so that the list is hashed and the text
// read once. It is nil for any other list, and for one that has that form.
func asLongDatetimes(ctx *sql.Context, sought sql.Expression, list expression.Tuple) (dates expression.Tuple) {
	typ := types.DatetimeMaxPrecision
	needsChange := func(e sql.Expression) bool {
		return !plantree.IsOfType[*expression.Literal](e) || !e.Type(ctx).Equals(typ)
	}
	if call, ok := sought.(*functions.FormulaCall); !ok || call.Name != operandAsDate.Names || !slices.ContainsFunc(list, needsChange) {
		return nil
	}
	for _, item := range list {
		if !types.IsTime(item.Type(ctx)) && !types.IsNull(ctx, item) || !isFixed(ctx, item) {
			return nil
		}
		date, err := scalar.CastTo(item, typ).Eval(ctx, nil)
		if err != nil {
			return nil
		}
		dates = append(dates, expression.NewLiteral(date, typ))
	}
	return dates
}

// compareCasesAsDates spells out the comparisons of CASE date WHEN ....
func compareCasesAsDates(ctx *sql.Context, c *expression.Case) (sql.Expression, transform.TreeIdentity, error) {
	if c.Expr == nil || !c.Resolved() {
		return c, transform.SameTree, nil
	}
	hasMoment := func(b expression.CaseBranch) bool { return scalar.IsMoment(b.Cond.Type(ctx)) }
	typ := c.Expr.Type(ctx)
	yieldsToMoments := types.IsJSON(typ) || KindOf(typ) == NumberKind && !hook.IsDefining(ctx)
	if !scalar.IsMoment(typ) && !(yieldsToMoments && slices.ContainsFunc(c.Branches, hasMoment)) {
		return c, transform.SameTree, nil
	}
	branches := slices.Clone(c.Branches)
	for i, branch := range branches {
		equality, _, err := compareAsDates(ctx, expression.NewEquals(c.Expr, branch.Cond), false)
		if err != nil {
			return nil, transform.SameTree, err
		}
		branches[i].Cond = equality
	}
	return expression.NewCase(nil, branches, c.Else), transform.NewTree, nil
}

type pairChange = func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity)

// hasSomeDigits holds for TIME(1) to TIME(5), which the engine cannot compare with another type of time.
func hasSomeDigits(typ sql.Type) bool {
	digits, _ := coerce.TimeDigits(typ)
	return digits > 0
}

// datePair leaves its error in failure.
func datePair(ctx *sql.Context, strict bool, failure *error) pairChange {
	return func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if !left.Resolved() || !right.Resolved() {
			return left, right, transform.SameTree
		}
		moment, other := &left, &right
		if !scalar.IsMoment(left.Type(ctx)) {
			moment, other = other, moment
		}
		typ, otherType := (*moment).Type(ctx), (*other).Type(ctx)
		if types.IsTimestampType(typ) && types.IsTimestampType(otherType) && repeatsHours(ctx) {
			return functions.InstantOf.Of(ctx, left), functions.InstantOf.Of(ctx, right), transform.NewTree
		}
		if left, right, same := timeBesideDate(ctx, left, right); same == transform.NewTree {
			return left, right, same
		}
		if scalar.IsMoment(otherType) && !typ.Equals(otherType) && (hasSomeDigits(typ) || hasSomeDigits(otherType)) {
			return withEngineTimes(ctx, left), withEngineTimes(ctx, right), transform.NewTree
		}
		if scalar.IsMoment(typ) && types.IsJSON(otherType) {
			*other = documentBeside(typ).Of(ctx, *other)
			return left, right, transform.NewTree
		}
		if !scalar.IsMoment(typ) || !types.IsText(otherType) && !types.IsNumber(otherType) || types.IsYear(otherType) {
			return left, right, transform.SameTree
		}
		constant, known := scalar.ConstantOperand(ctx, *other)
		switch literal, valid := dateLiteral(ctx, constant, *moment); {
		case known && valid:
			*other = literal
		case types.IsNumber(otherType):
			*moment = functions.OperandAsNumber.Of(ctx, *moment)
		case known && strict && types.IsTime(typ):
			const erWrongValue = 1525
			*failure = syntax.ErrIncorrectValue(erWrongValue, typ.Type().String(), constant.Text(ctx))
		case coerce.IsTimespan(typ):
			*other = asTimeOf(calendar.MaxDigits).Of(ctx, *other)
		case !scalar.IsConstant(ctx, *other) && !scalar.IsConstant(ctx, *moment):
			return left, right, transform.SameTree // which is left to kinds.go
		default:
			*other = operandAsDate.Of(ctx, *other)
		}
		return left, right, transform.NewTree
	}
}

// timeBesideDate puts a TIME on today's date, if it is compared with a date. But as in MySQL, a TIME column takes only the
// time of day from a constant.
func timeBesideDate(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	clock, date := &left, &right
	if !coerce.IsTimespan(left.Type(ctx)) {
		clock, date = date, clock
	}
	switch {
	case !coerce.IsTimespan((*clock).Type(ctx)) || !types.IsTime((*date).Type(ctx)):
		return left, right, transform.SameTree
	case plantree.IsOfType[*expression.GetField](*clock) && scalar.IsConstant(ctx, *date):
		if digits := scalar.FractionDigits(ctx, *clock); digits >= scalar.FractionDigits(ctx, *date) {
			*date = asTimeOf(digits).Of(ctx, *date)
		} else {
			*date = roundedConstant{asTimeOf(calendar.MaxDigits).Of(ctx, *date), *clock}
		}
	default:
		*clock = scalar.CastTo(*clock, types.DatetimeMaxPrecision)
	}
	return left, right, transform.NewTree
}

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
