package functions

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's functions that take a date apart misread their argument (see operand.go), and miscount weeks.
func DateParts() hook.Correction {
	return hook.Correction{
		Name: "dateparts",
		Syntax: func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
			if n, ok := node.(*sqlparser.ExtractFuncExpr); ok {
				return syntax.Apply(extractFunction, sqlparser.NewStrVal([]byte(n.Unit)), n.Expr), nil
			}
			return node, nil
		},
		Functions: append(formulaFunctions(
			fieldFunction("year", "YEAR"),
			fieldFunction("quarter", "QUARTER"),
			fieldFunction("month", "MONTH"),
			fieldFunction("day dayofmonth", "DAY"),
			ofTime("hour", func(d time.Duration) int64 { return int64(d.Abs() / time.Hour) }),
			ofTime("minute", func(d time.Duration) int64 { return int64(d.Abs() / time.Minute % 60) }),
			ofTime("second", func(d time.Duration) int64 { return int64(d.Abs() / time.Second % 60) }),
			ofTime("microsecond", func(d time.Duration) int64 { return (d.Abs() % time.Second).Microseconds() }),
			ofTime("time_to_sec", func(d time.Duration) int64 { return int64(d / time.Second) }),
			ofDate("dayofweek", types.Int32, func(t time.Time) int32 { return int32(t.Weekday()) + 1 }),
			ofDate("weekday", types.Int32, func(t time.Time) int32 { return int32(t.Weekday()+6) % 7 }),
			ofDate("dayofyear", types.Int32, func(t time.Time) int32 { return int32(t.YearDay()) }),
			nameOfDate("dayname", func(t time.Time) string { return t.Weekday().String() }),
			nameOfDate("monthname", func(t time.Time) string { return t.Month().String() }),
			ofDate("weekofyear", types.Int32, func(t time.Time) int32 { _, week := t.ISOWeek(); return int32(week) }),
			ofDate("to_days", types.Int64, calendar.ToDays),
			ofDate("to_seconds", types.Int64, func(t time.Time) int64 {
				return calendar.ToDays(t)*int64(calendar.Day/time.Second) + int64(calendar.TimeOfDay(t)/time.Second)
			}),
			ofDate("last_day", types.Date, func(t time.Time) time.Time {
				return calendar.Midnight(t).AddDate(0, 0, calendar.DaysIn(t.Year(), t.Month())-t.Day())
			}),
			weekFunction("week"),
			weekFunction("yearweek"),
		), sql.FunctionN{Name: extractFunction, Fn: newExtract}),
	}
}

const extractFunction = "relaychain_extract"

// partFunction takes a part of its argument, which it reads as a date, a time or the fields of either.
func partFunction[Whole, Part any](
	names string, typ sql.Type, read func(scalar.Operand, *sql.Context) (Whole, bool), part func(Whole) Part,
) Formula {
	evaluate := func(c *Evaluation) (any, error) {
		if whole, ok := read(c.Args[0], c.Ctx); ok {
			return part(whole), nil
		}
		return nil, nil
	}
	return Formula{Names: names, Fewest: 1, Most: 1, Result: AlwaysOf(typ), Evaluate: evaluate}
}

func ofDate[T any](name string, typ sql.Type, part func(time.Time) T) Formula {
	return partFunction(name, typ, scalar.Operand.Date, part)
}

func nameOfDate(name string, part func(time.Time) string) Formula {
	f := ofDate(name, nil, part)
	f.Result = plainText
	return f
}

func ofTime(name string, part func(time.Duration) int64) Formula {
	return partFunction(
		name,
		types.Int32,
		scalar.Operand.Time,
		func(clock time.Duration) int32 { return int32(part(clock)) },
	)
}

// fieldFunction gives 0 for the zero date.
func fieldFunction(names, unit string) Formula {
	field := func(fields calendar.Fields) int32 { return int32(calendar.Units{unit}.Extract(fields)) }
	return partFunction(names, types.Int32, scalar.Operand.Fields, field)
}

func weekFunction(name string) Formula {
	return Formula{Names: name, Fewest: 1, Most: 2, Result: AlwaysOf(types.Int32), Evaluate: week, takesNull: true}
}

// week is WEEK, YEARWEEK and EXTRACT(WEEK ...).
func week(c *Evaluation) (any, error) {
	if c.Args[0].Value == nil {
		return nil, nil
	}
	date, ok := c.Args[0].Date(c.Ctx)
	if !ok {
		return nil, nil
	}
	mode := scalar.Operand{Value: int64(0), Typ: types.Int64}
	if len(c.Args) > 1 && c.Args[1].Value != nil {
		mode = c.Args[1]
	} else if len(c.Args) == 1 && c.name != "yearweek" {
		mode.Value, _ = c.Ctx.GetSessionVariable(c.Ctx, "default_week_format")
	}
	if c.name == "yearweek" {
		year, week := calendar.Week(date, int(mode.Integer(c.Ctx))|calendar.WeekOfItsYear)
		return int32(100*year + week), nil
	}
	_, week := calendar.Week(date, int(mode.Integer(c.Ctx)))
	return int32(week), nil
}

// unitsArgument reads the name of a unit, which a Syntax hook has made the first argument.
func unitsArgument(args []sql.Expression) (name string, _ calendar.Units, _ error) {
	if len(args) > 0 {
		if literal, ok := args[0].(*expression.Literal); ok {
			name = strings.ToUpper(fmt.Sprint(literal.Value()))
		}
	}
	units, ok := calendar.ParseUnits(name)
	if !ok {
		return name, nil, hook.Unsupported("%q is not a unit of time", name)
	}
	return name, units, nil
}

func newExtract(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	name, units, err := unitsArgument(args)
	if err != nil {
		return nil, err
	}
	f := Formula{Names: "extract", Fewest: 1, Most: 1, format: laidOut("EXTRACT(" + name + " FROM %s)")}
	f.Result, f.Evaluate = AlwaysOf(types.Int64), func(c *Evaluation) (any, error) {
		if arg := c.Args[0]; units.HasTime() && !arg.MayBeDate(c.Ctx) {
			if clock, ok := arg.Time(c.Ctx); ok {
				return units.Extract(calendar.FieldsOfTime(clock)), nil
			}
		} else if fields, ok := arg.Fields(c.Ctx); ok {
			return units.Extract(fields), nil
		}
		return nil, nil
	}
	if name == "WEEK" {
		f.Result, f.Evaluate = AlwaysOf(types.Int32), week
	}
	return f.call(ctx, args[1:]...)
}
