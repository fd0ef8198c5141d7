package functions

import (
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's sums and differences of dates misread their arguments (see operand.go), lose fractions of a second,
// overflow after 292 years and have the wrong types. It lacks several of the functions.
func DateArithmetic() hook.Correction {
	firstTwo := []int{0, 1}
	subtime := Formula{Names: "subtime addtime", Fewest: 2, Most: 2, Result: addTimeType, Evaluate: addTime}
	return hook.Correction{
		Name: "datearithmetic", Tokens: quoteIntervalUnits, Syntax: restateDateArithmetic,
		Functions: append(formulaFunctions(
			subtime,
			Formula{Names: "timestamp", Fewest: 1, Most: 2, Result: scalar.DatetimeLike, Evaluate: timestamp},
			Formula{Names: "timediff", Fewest: 2, Most: 2, Result: scalar.TimeLike, Evaluate: timeDiff},
			Formula{Names: "datediff", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64), Evaluate: dateDiff},
			Formula{Names: "from_days", Fewest: 1, Most: 1, Result: AlwaysOf(types.Date), Evaluate: fromDays, counts: firstTwo[:1]},
			Formula{Names: "makedate", Fewest: 2, Most: 2, Result: AlwaysOf(types.Date), Evaluate: makeDate, counts: firstTwo},
			Formula{Names: "maketime", Fewest: 3, Most: 3, Result: scalar.TimeLike, Evaluate: makeTime, counts: firstTwo},
			Formula{Names: "sec_to_time", Fewest: 1, Most: 1, Result: scalar.TimeLike, Evaluate: secToTime},
			Formula{Names: "period_add", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64), Evaluate: periods, counts: firstTwo},
			Formula{Names: "period_diff", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64), Evaluate: periods, counts: firstTwo},
		), intervalFunction("date_add", "date_add"), intervalFunction("adddate", "date_add"),
			intervalFunction("date_sub", "date_sub"), intervalFunction("subdate", "date_sub"),
			sql.FunctionN{Name: timestampDiffFunction, Fn: newTimestampDiff}),
	}
}

const timestampDiffFunction = "relaychain_timestampdiff"

// quoteIntervalUnits makes a name of a unit such as DAY_HOUR, since the parser takes that keyword only in EXTRACT.
func quoteIntervalUnits(tokens []lex.Token) (restated []lex.Token, _ error) {
	for i, token := range tokens {
		units, ok := calendar.ParseUnits(token.Value)
		if ok && len(units) > 1 && token.Is(token.Value) && i > 0 && tokens[i-1].Kind != '(' {
			restated = append(restated, lex.Tokens("`"+token.Value+"`")...)
		} else {
			restated = append(restated, token)
		}
	}
	return restated, nil
}

// restateDateArithmetic makes calls of what the planner would build without asking for a function.
func restateDateArithmetic(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.TimestampFuncExpr:
		if strings.EqualFold(n.Name, "timestampadd") {
			return syntax.Apply("date_add", n.Expr2, &sqlparser.IntervalExpr{Expr: n.Expr1, Unit: n.Unit}), nil
		}
		return syntax.Apply(timestampDiffFunction, sqlparser.NewStrVal([]byte(n.Unit)), n.Expr1, n.Expr2), nil
	case *sqlparser.BinaryExpr:
		_, first := n.Left.(*sqlparser.IntervalExpr)
		switch _, second := n.Right.(*sqlparser.IntervalExpr); {
		case first == second:
		case n.Operator == sqlparser.PlusStr && first:
			return syntax.Apply("date_add", n.Right, n.Left), nil
		case n.Operator == sqlparser.PlusStr:
			return syntax.Apply("date_add", n.Left, n.Right), nil
		case n.Operator == sqlparser.MinusStr && second:
			return syntax.Apply("date_sub", n.Left, n.Right), nil
		}
	}
	return node, nil
}

// intervalFunction defines DATE_ADD or DATE_SUB under a name. Their synonyms also take a plain number of days.
func intervalFunction(name, meaning string) sql.Function {
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
		if len(args) != 2 {
			return nil, sql.ErrInvalidArgumentNumber.New(name, 2, len(args))
		}
		count, unit := args[1], "DAY"
		if interval, ok := count.(*expression.Interval); ok {
			count, unit = interval.Child, strings.TrimPrefix(strings.ToUpper(interval.Unit), "SQL_TSI_")
		} else if name == meaning {
			return nil, hook.Unsupported("%s expects an INTERVAL as its second argument", strings.ToUpper(name))
		}
		units, ok := calendar.ParseUnits(unit)
		if !ok {
			return nil, hook.Unsupported("%q is not a unit of time", unit)
		}
		sum := intervalSum{units, meaning == "date_sub"}
		layout := strings.ToUpper(meaning) + "(%s, INTERVAL %s " + unit + ")"
		f := Formula{Names: meaning, Fewest: 2, Most: 2, Result: sum.typ, Evaluate: sum.eval, format: laidOut(layout)}
		if len(units) == 1 && units[0] != "SECOND" {
			f.counts = []int{1}
		}
		return f.call(ctx, args[0], count)
	}}
}

type intervalSum struct {
	units    calendar.Units
	subtract bool
}

func (s intervalSum) typ(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch from := args[0].Type(ctx); {
	case types.IsDateType(from) && !s.units.HasTime():
		return types.Date
	case coerce.IsTimespan(from) && (s.units.HasTime() && !s.units.HasDays() || s.units.Last() == "MICROSECOND"):
		return coerce.TimeOf(s.digits(ctx, args))
	case !types.IsTime(from) && !coerce.IsTimespan(from):
		return types.LongText
	}
	return scalar.DatetimeType(s.digits(ctx, args))
}

// digits says how long the fraction of a second can be in the result.
func (s intervalSum) digits(ctx *sql.Context, args []sql.Expression) int {
	switch {
	case s.units.Last() == "MICROSECOND", s.units[0] == "SECOND" && types.IsText(args[1].Type(ctx)):
		return calendar.MaxDigits
	case s.units[0] == "SECOND":
		return max(scalar.FractionDigits(ctx, args[0]), scalar.FractionDigits(ctx, args[1]))
	}
	return scalar.FractionDigits(ctx, args[0])
}

func (s intervalSum) interval(ctx *sql.Context, count scalar.Operand) (interval calendar.Interval, ok bool) {
	switch {
	case len(s.units) > 1:
		interval, ok = s.units.Parse(count.Text(ctx))
	case s.units[0] == "SECOND":
		interval, ok = calendar.Units{"MICROSECOND"}.Interval(count.Microseconds(ctx))
	default:
		interval, ok = s.units.Interval(count.Integer(ctx))
	}
	if s.subtract {
		return interval.Negated(), ok
	}
	return interval, ok
}

// ConstantInterval reads an INTERVAL as DATE_ADD does. It reports false for one that is NULL or not valid.
func ConstantInterval(ctx *sql.Context, e *expression.Interval) (interval calendar.Interval, ok bool, _ error) {
	units, ok := calendar.ParseUnits(e.Unit)
	count, err := e.Child.Eval(ctx, nil)
	if !ok || count == nil || err != nil {
		return interval, false, err
	}
	interval, ok = intervalSum{units: units}.interval(ctx, scalar.Operand{Value: count, Typ: e.Child.Type(ctx)})
	return interval, ok, nil
}

func (s intervalSum) eval(c *Evaluation) (any, error) {
	interval, ok := s.interval(c.Ctx, c.Args[1])
	if coerce.IsTimespan(c.typ) {
		clock, valid := c.Args[0].Time(c.Ctx)
		sum, limit := clock.Microseconds()+interval.Microseconds, calendar.MaxTime.Microseconds()
		if !ok || !valid || sum > limit || sum < -limit {
			return nil, nil
		}
		return types.Timespan(sum), nil
	}
	from, valid := c.Args[0].Reading(c.Ctx)
	if !valid {
		return nil, nil
	}
	sum, fits := calendar.Add(from.Date, interval)
	if interval.Months == 0 && sum.Year() == 0 && from.Date.Year() > 0 { // MySQL counts no days in that year
		sum = calendar.Zero
	}
	switch {
	case !ok || !fits:
		c.Ctx.Warn(scalar.ErDatetimeFunctionOverflow, "the result is outside the range of dates")
		return nil, nil
	case types.IsTime(c.typ):
		return scalar.FitDate(sum, c.typ), nil
	case !from.HasTime && !s.units.HasTime():
		return string(calendar.AppendDate(nil, sum)), nil
	}
	return scalar.Operand{Value: sum, Typ: c.typ}.Text(c.Ctx), nil
}

func newTimestampDiff(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	name, units, err := unitsArgument(args)
	if err != nil {
		return nil, err
	}
	if len(units) > 1 {
		return nil, hook.Unsupported("TIMESTAMPDIFF cannot count in %s", name)
	}
	return Formula{
		Names: "timestampdiff", Fewest: 2, Most: 2, Result: AlwaysOf(types.Int64),
		format: laidOut("TIMESTAMPDIFF(" + name + ", %s, %s)"),
		Evaluate: func(c *Evaluation) (any, error) {
			if from, to, ok := c.twoDates(); ok {
				return units.Between(from, to), nil
			}
			return nil, nil
		},
	}.call(ctx, args[1:]...)
}

func (c *Evaluation) twoDates() (first, second time.Time, ok bool) {
	first, ok = c.Args[0].Date(c.Ctx)
	second, valid := c.Args[1].Date(c.Ctx)
	return first, second, ok && valid
}

func dateDiff(c *Evaluation) (any, error) {
	if to, from, ok := c.twoDates(); ok {
		return calendar.ToDays(to) - calendar.ToDays(from), nil
	}
	return nil, nil
}

// timeDiff is NULL for a date and a TIME, and for a DATE and a DATETIME.
func timeDiff(c *Evaluation) (any, error) {
	a, b := c.Args[0], c.Args[1]
	if a.MayBeDate(c.Ctx) != b.HasDate(c.Ctx) && a.MayBeDate(c.Ctx) != b.MayBeDate(c.Ctx) ||
		types.IsDateType(a.Typ) != types.IsDateType(b.Typ) {
		return nil, nil
	}
	if a.MayBeDate(c.Ctx) {
		if to, from, ok := c.twoDates(); ok {
			return scalar.TimeValue(to.Sub(from)), nil
		}
		return nil, nil
	}
	to, ok := a.Time(c.Ctx)
	if from, valid := b.Time(c.Ctx); ok && valid {
		return scalar.TimeValue(to - from), nil
	}
	return nil, nil
}

func addTimeType(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch from := args[0].Type(ctx); {
	case types.IsTime(from):
		return scalar.DatetimeLike(ctx, args)
	case coerce.IsTimespan(from):
		return scalar.TimeLike(ctx, args)
	}
	return types.LongText
}

// addTime is ADDTIME and SUBTIME.
func addTime(c *Evaluation) (any, error) {
	step, ok := c.Args[1].Time(c.Ctx)
	if !ok || c.Args[1].HasDate(c.Ctx) && !types.IsTime(c.Args[1].Typ) {
		return nil, nil
	}
	if c.name == "subtime" {
		step = -step
	}
	var sum any
	if from := c.Args[0]; from.HasDate(c.Ctx) {
		if date, ok := from.Date(c.Ctx); ok && date.Add(step).Year() > 0 {
			sum = scalar.FitDate(date.Add(step), types.DatetimeMaxPrecision)
		}
	} else if clock, ok := from.Time(c.Ctx); ok && (types.IsText(c.typ) || (clock+step).Abs() <= calendar.MaxTime) {
		sum = scalar.TimeValue(clock + step)
	}
	if sum != nil && types.IsText(c.typ) {
		return scalar.Operand{Value: sum, Typ: c.typ}.Text(c.Ctx), nil
	}
	return sum, nil
}

func timestamp(c *Evaluation) (any, error) {
	date, ok := c.Args[0].Date(c.Ctx)
	if len(c.Args) > 1 {
		step, valid := c.Args[1].Time(c.Ctx)
		date, ok = date.Add(step), ok && valid && (!c.Args[1].HasDate(c.Ctx) || types.IsTime(c.Args[1].Typ))
	}
	if !ok {
		return nil, nil
	}
	return scalar.FitDate(date, c.typ), nil
}

func fromDays(c *Evaluation) (any, error) {
	if date, ok := calendar.FromDays(c.Args[0].Integer(c.Ctx)); ok {
		return date, nil
	}
	return nil, nil
}

func makeDate(c *Evaluation) (any, error) {
	year, day := c.Args[0].Integer(c.Ctx), c.Args[1].Integer(c.Ctx)
	if year >= 0 && year < 100 {
		year = int64(calendar.FullYear(int(year)))
	}
	newYear, exists := calendar.Date(int(year), 1, 1)
	days, ok := calendar.Units{"DAY"}.Interval(day - 1)
	if date, fits := calendar.Add(newYear, days); exists && ok && fits && day > 0 {
		return date, nil
	}
	return nil, nil
}

func makeTime(c *Evaluation) (any, error) {
	hours, minutes, rest := c.Args[0].Integer(c.Ctx), c.Args[1].Integer(c.Ctx), c.Args[2].Microseconds(c.Ctx)
	if minutes < 0 || minutes > 59 || rest < 0 || rest >= time.Minute.Microseconds() {
		return nil, nil
	}
	size := calendar.Clock(int(min(max(hours, -hours), 839)), int(minutes), 0) + time.Duration(rest)*time.Microsecond
	if hours < 0 {
		return scalar.TimeValue(-size), nil
	}
	return scalar.TimeValue(size), nil
}

func secToTime(c *Evaluation) (any, error) {
	limit := calendar.MaxTime.Microseconds()
	return types.Timespan(min(max(c.Args[0].Microseconds(c.Ctx), -limit), limit)), nil
}

// periods is PERIOD_ADD and PERIOD_DIFF. A period is a month, written as YYMM or YYYYMM.
func periods(c *Evaluation) (any, error) {
	valid := true
	monthsOf := func(period int64) int64 {
		year, month := period/100, period%100
		valid = valid && month >= 1 && month <= 12
		if year < 100 {
			year = int64(calendar.FullYear(int(year)))
		}
		return year*12 + month - 1
	}
	result, second := monthsOf(c.Args[0].Integer(c.Ctx)), c.Args[1].Integer(c.Ctx)
	if c.name == "period_diff" {
		result -= monthsOf(second)
	} else {
		result = (result+second)/12*100 + (result+second)%12 + 1
	}
	if !valid {
		return nil, mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState,
			"%s takes a period written as YYMM or YYYYMM", c.name)
	}
	return result, nil
}
