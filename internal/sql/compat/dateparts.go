package compat

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
)

// The engine's functions that take a date apart misread their argument (see operand.go), and miscount weeks.
func init() {
	register(Correction{
		Name: "dateparts",
		Syntax: func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
			if n, ok := node.(*sqlparser.ExtractFuncExpr); ok {
				return apply(extractFunction, sqlparser.NewStrVal([]byte(n.Unit)), n.Expr), nil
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
	})
}

const extractFunction = "relaychain_extract"

// partFunction takes a part of its argument, which it reads as a date, a time or the fields of either.
func partFunction[Whole, Part any](
	names string, typ sql.Type, read func(operand, *sql.Context) (Whole, bool), part func(Whole) Part,
) formula {
	evaluate := func(c *evaluation) (any, error) {
		if whole, ok := read(c.args[0], c.ctx); ok {
			return part(whole), nil
		}
		return nil, nil
	}
	return formula{names: names, fewest: 1, most: 1, result: alwaysOf(typ), evaluate: evaluate}
}

func ofDate[T any](name string, typ sql.Type, part func(time.Time) T) formula {
	return partFunction(name, typ, operand.date, part)
}

func nameOfDate(name string, part func(time.Time) string) formula {
	f := ofDate(name, nil, part)
	f.result = plainText
	return f
}

func ofTime(name string, part func(time.Duration) int64) formula {
	return partFunction(name, types.Int32, operand.time, func(clock time.Duration) int32 { return int32(part(clock)) })
}

// fieldFunction gives 0 for the zero date.
func fieldFunction(names, unit string) formula {
	field := func(fields calendar.Fields) int32 { return int32(calendar.Units{unit}.Extract(fields)) }
	return partFunction(names, types.Int32, operand.fields, field)
}

func weekFunction(name string) formula {
	return formula{names: name, fewest: 1, most: 2, result: alwaysOf(types.Int32), evaluate: week, takesNull: true}
}

// week is WEEK, YEARWEEK and EXTRACT(WEEK ...).
func week(c *evaluation) (any, error) {
	if c.args[0].value == nil {
		return nil, nil
	}
	date, ok := c.args[0].date(c.ctx)
	if !ok {
		return nil, nil
	}
	mode := operand{int64(0), types.Int64}
	if len(c.args) > 1 && c.args[1].value != nil {
		mode = c.args[1]
	} else if len(c.args) == 1 && c.name != "yearweek" {
		mode.value, _ = c.ctx.GetSessionVariable(c.ctx, "default_week_format")
	}
	if c.name == "yearweek" {
		year, week := calendar.Week(date, int(mode.integer(c.ctx))|calendar.WeekOfItsYear)
		return int32(100*year + week), nil
	}
	_, week := calendar.Week(date, int(mode.integer(c.ctx)))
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
		return name, nil, Unsupported("%q is not a unit of time", name)
	}
	return name, units, nil
}

func newExtract(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	name, units, err := unitsArgument(args)
	if err != nil {
		return nil, err
	}
	f := formula{names: "extract", fewest: 1, most: 1, format: laidOut("EXTRACT(" + name + " FROM %s)")}
	f.result, f.evaluate = alwaysOf(types.Int64), func(c *evaluation) (any, error) {
		if arg := c.args[0]; units.HasTime() && !arg.mayBeDate(c.ctx) {
			if clock, ok := arg.time(c.ctx); ok {
				return units.Extract(calendar.FieldsOfTime(clock)), nil
			}
		} else if fields, ok := arg.fields(c.ctx); ok {
			return units.Extract(fields), nil
		}
		return nil, nil
	}
	if name == "WEEK" {
		f.result, f.evaluate = alwaysOf(types.Int32), week
	}
	return f.call(ctx, args[1:]...)
}
