package compat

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
)

// The engine's sums and differences of dates misread their arguments (see operand.go), lose fractions of a second,
// overflow after 292 years and have the wrong types. It lacks several of the functions.
func init() {
	subtime := formula{names: "subtime addtime", fewest: 2, most: 2, result: addTimeType, evaluate: addTime}
	register(Correction{
		Name: "datearithmetic", Order: -1, Tokens: quoteIntervalUnits, Syntax: restateDateArithmetic,
		Functions: append(formulaFunctions(
			subtime,
			formula{names: "timestamp", fewest: 1, most: 2, result: datetimeLike, evaluate: timestamp},
			formula{names: "timediff", fewest: 2, most: 2, result: timeLike, evaluate: timeDiff},
			formula{names: "datediff", fewest: 2, most: 2, result: alwaysOf(types.Int64), evaluate: dateDiff},
			formula{names: "from_days", fewest: 1, most: 1, result: alwaysOf(types.Date), evaluate: fromDays},
			formula{names: "makedate", fewest: 2, most: 2, result: alwaysOf(types.Date), evaluate: makeDate},
			formula{names: "maketime", fewest: 3, most: 3, result: timeLike, evaluate: makeTime},
			formula{names: "sec_to_time", fewest: 1, most: 1, result: timeLike, evaluate: secToTime},
			formula{names: "period_add", fewest: 2, most: 2, result: alwaysOf(types.Int64), evaluate: periods},
			formula{names: "period_diff", fewest: 2, most: 2, result: alwaysOf(types.Int64), evaluate: periods},
		), intervalFunction("date_add", "date_add"), intervalFunction("adddate", "date_add"),
			intervalFunction("date_sub", "date_sub"), intervalFunction("subdate", "date_sub"),
			sql.FunctionN{Name: timestampDiffFunction, Fn: newTimestampDiff}),
	})
}

const timestampDiffFunction = "relaychain_timestampdiff"

// quoteIntervalUnits makes a name of a unit such as DAY_HOUR, since the parser takes that keyword only in EXTRACT.
func quoteIntervalUnits(tokens []Token) (restated []Token, _ error) {
	for i, token := range tokens {
		units, ok := calendar.ParseUnits(token.Value)
		if ok && len(units) > 1 && token.Is(token.Value) && i > 0 && tokens[i-1].Kind != '(' {
			restated = append(restated, Tokens("`"+token.Value+"`")...)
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
			return apply("date_add", n.Expr2, &sqlparser.IntervalExpr{Expr: n.Expr1, Unit: n.Unit}), nil
		}
		return apply(timestampDiffFunction, sqlparser.NewStrVal([]byte(n.Unit)), n.Expr1, n.Expr2), nil
	case *sqlparser.BinaryExpr:
		_, first := n.Left.(*sqlparser.IntervalExpr)
		switch _, second := n.Right.(*sqlparser.IntervalExpr); {
		case first == second:
		case n.Operator == sqlparser.PlusStr && first:
			return apply("date_add", n.Right, n.Left), nil
		case n.Operator == sqlparser.PlusStr:
			return apply("date_add", n.Left, n.Right), nil
		case n.Operator == sqlparser.MinusStr && second:
			return apply("date_sub", n.Left, n.Right), nil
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
			return nil, Unsupported("%s expects an INTERVAL as its second argument", strings.ToUpper(name))
		}
		units, ok := calendar.ParseUnits(unit)
		if !ok {
			return nil, Unsupported("%q is not a unit of time", unit)
		}
		sum := intervalSum{units, meaning == "date_sub"}
		layout := strings.ToUpper(meaning) + "(%s, INTERVAL %s " + unit + ")"
		f := formula{names: meaning, fewest: 2, most: 2, result: sum.typ, evaluate: sum.eval, format: laidOut(layout)}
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
		return timeType(s.digits(ctx, args))
	case !types.IsTime(from) && !coerce.IsTimespan(from):
		return types.LongText
	}
	return datetimeType(s.digits(ctx, args))
}

// digits says how long the fraction of a second can be in the result.
func (s intervalSum) digits(ctx *sql.Context, args []sql.Expression) int {
	switch {
	case s.units.Last() == "MICROSECOND", s.units[0] == "SECOND" && types.IsText(args[1].Type(ctx)):
		return calendar.MaxDigits
	case s.units[0] == "SECOND":
		return max(fractionDigits(ctx, args[0]), fractionDigits(ctx, args[1]))
	}
	return fractionDigits(ctx, args[0])
}

func (s intervalSum) interval(ctx *sql.Context, count operand) (interval calendar.Interval, ok bool) {
	switch {
	case len(s.units) > 1:
		interval, ok = s.units.Parse(count.text(ctx))
	case s.units[0] == "SECOND":
		interval, ok = calendar.Units{"MICROSECOND"}.Interval(count.microseconds(ctx))
	default:
		interval, ok = s.units.Interval(count.integer(ctx))
	}
	if s.subtract {
		return interval.Negated(), ok
	}
	return interval, ok
}

func (s intervalSum) eval(c *evaluation) (any, error) {
	interval, ok := s.interval(c.ctx, c.args[1])
	if coerce.IsTimespan(c.typ) {
		clock, valid := c.args[0].time(c.ctx)
		sum, limit := clock.Microseconds()+interval.Microseconds, calendar.MaxTime.Microseconds()
		if !ok || !valid || sum > limit || sum < -limit {
			return nil, nil
		}
		return types.Timespan(sum), nil
	}
	from, valid := c.args[0].reading(c.ctx)
	if !valid {
		return nil, nil
	}
	sum, fits := calendar.Add(from.Date, interval)
	if interval.Months == 0 && sum.Year() == 0 && from.Date.Year() > 0 { // MySQL counts no days in that year
		sum = calendar.Zero
	}
	switch {
	case !ok || !fits:
		c.ctx.Warn(erDatetimeFunctionOverflow, "the result is outside the range of dates")
		return nil, nil
	case types.IsTime(c.typ):
		return fitDate(sum, c.typ), nil
	case !from.HasTime && !s.units.HasTime():
		return string(calendar.AppendDate(nil, sum)), nil
	}
	return operand{sum, c.typ}.text(c.ctx), nil
}

func newTimestampDiff(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	name, units, err := unitsArgument(args)
	if err != nil {
		return nil, err
	}
	if len(units) > 1 {
		return nil, Unsupported("TIMESTAMPDIFF cannot count in %s", name)
	}
	return formula{
		names: "timestampdiff", fewest: 2, most: 2, result: alwaysOf(types.Int64),
		format: laidOut("TIMESTAMPDIFF(" + name + ", %s, %s)"),
		evaluate: func(c *evaluation) (any, error) {
			if from, to, ok := c.twoDates(); ok {
				return units.Between(from, to), nil
			}
			return nil, nil
		},
	}.call(ctx, args[1:]...)
}

func (c *evaluation) twoDates() (first, second time.Time, ok bool) {
	first, ok = c.args[0].date(c.ctx)
	second, valid := c.args[1].date(c.ctx)
	return first, second, ok && valid
}

func dateDiff(c *evaluation) (any, error) {
	if to, from, ok := c.twoDates(); ok {
		return calendar.ToDays(to) - calendar.ToDays(from), nil
	}
	return nil, nil
}

// timeDiff is NULL for a date and a TIME, and for a DATE and a DATETIME.
func timeDiff(c *evaluation) (any, error) {
	a, b := c.args[0], c.args[1]
	if a.mayBeDate(c.ctx) != b.hasDate(c.ctx) && a.mayBeDate(c.ctx) != b.mayBeDate(c.ctx) ||
		types.IsDateType(a.typ) != types.IsDateType(b.typ) {
		return nil, nil
	}
	if a.mayBeDate(c.ctx) {
		if to, from, ok := c.twoDates(); ok {
			return timeValue(to.Sub(from)), nil
		}
		return nil, nil
	}
	to, ok := a.time(c.ctx)
	if from, valid := b.time(c.ctx); ok && valid {
		return timeValue(to - from), nil
	}
	return nil, nil
}

func addTimeType(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch from := args[0].Type(ctx); {
	case types.IsTime(from):
		return datetimeLike(ctx, args)
	case coerce.IsTimespan(from):
		return timeLike(ctx, args)
	}
	return types.LongText
}

// addTime is ADDTIME and SUBTIME.
func addTime(c *evaluation) (any, error) {
	step, ok := c.args[1].time(c.ctx)
	if !ok || c.args[1].hasDate(c.ctx) && !types.IsTime(c.args[1].typ) {
		return nil, nil
	}
	if c.name == "subtime" {
		step = -step
	}
	var sum any
	if from := c.args[0]; from.hasDate(c.ctx) {
		if date, ok := from.date(c.ctx); ok && date.Add(step).Year() > 0 {
			sum = fitDate(date.Add(step), types.DatetimeMaxPrecision)
		}
	} else if clock, ok := from.time(c.ctx); ok && (types.IsText(c.typ) || (clock+step).Abs() <= calendar.MaxTime) {
		sum = timeValue(clock + step)
	}
	if sum != nil && types.IsText(c.typ) {
		return operand{sum, c.typ}.text(c.ctx), nil
	}
	return sum, nil
}

func timestamp(c *evaluation) (any, error) {
	date, ok := c.args[0].date(c.ctx)
	if len(c.args) > 1 {
		step, valid := c.args[1].time(c.ctx)
		date, ok = date.Add(step), ok && valid && (!c.args[1].hasDate(c.ctx) || types.IsTime(c.args[1].typ))
	}
	if !ok {
		return nil, nil
	}
	return fitDate(date, c.typ), nil
}

func fromDays(c *evaluation) (any, error) {
	if date, ok := calendar.FromDays(c.args[0].integer(c.ctx)); ok {
		return date, nil
	}
	return nil, nil
}

func makeDate(c *evaluation) (any, error) {
	year, day := c.args[0].integer(c.ctx), c.args[1].integer(c.ctx)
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

func makeTime(c *evaluation) (any, error) {
	hours, minutes, rest := c.args[0].integer(c.ctx), c.args[1].integer(c.ctx), c.args[2].microseconds(c.ctx)
	if minutes < 0 || minutes > 59 || rest < 0 || rest >= time.Minute.Microseconds() {
		return nil, nil
	}
	size := calendar.Clock(int(min(max(hours, -hours), 839)), int(minutes), 0) + time.Duration(rest)*time.Microsecond
	if hours < 0 {
		return timeValue(-size), nil
	}
	return timeValue(size), nil
}

func secToTime(c *evaluation) (any, error) {
	limit := calendar.MaxTime.Microseconds()
	return types.Timespan(min(max(c.args[0].microseconds(c.ctx), -limit), limit)), nil
}

// periods is PERIOD_ADD and PERIOD_DIFF. A period is a month, written as YYMM or YYYYMM.
func periods(c *evaluation) (any, error) {
	valid := true
	monthsOf := func(period int64) int64 {
		year, month := period/100, period%100
		valid = valid && month >= 1 && month <= 12
		if year < 100 {
			year = int64(calendar.FullYear(int(year)))
		}
		return year*12 + month - 1
	}
	result, second := monthsOf(c.args[0].integer(c.ctx)), c.args[1].integer(c.ctx)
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
