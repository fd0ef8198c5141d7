package functions

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's STR_TO_DATE ignores PM, rolls a day that a month lacks into the next, and lacks specifiers. Its
// DATE_FORMAT and TIME_FORMAT misread their argument (see operand.go), and print some specifiers wrongly.
func DateFormats() hook.Correction {
	return hook.Correction{Name: "dateformats", Functions: formulaFunctions(
		Formula{Names: "str_to_date", Fewest: 2, Most: 2, Result: strToDateType, Evaluate: strToDate},
		Formula{Names: "date_format", Fewest: 2, Most: 2, Result: plainText, Evaluate: dateFormat},
		Formula{Names: "time_format", Fewest: 2, Most: 2, Result: plainText, Evaluate: timeFormat},
	)}
}

func strToDateType(ctx *sql.Context, args []sql.Expression) sql.Type {
	format, known := scalar.ConstantOperand(ctx, args[1])
	if call, ok := args[1].(sql.FunctionExpression); ok && call.FunctionName() == "get_format" &&
		scalar.IsConstant(ctx, call) {
		value, err := call.Eval(ctx, nil)
		format, known = scalar.Operand{Value: value, Typ: types.LongText}, err == nil && value != nil
	}
	if !known {
		return types.DatetimeMaxPrecision
	}
	switch date, clock, fraction := calendar.Parts(format.Text(ctx)); {
	case !clock:
		return types.Date
	case !date && fraction:
		return types.Time
	case !date:
		return coerce.WholeTime
	case fraction:
		return types.DatetimeMaxPrecision
	}
	return types.Datetime
}

func strToDate(c *Evaluation) (any, error) {
	text := c.Args[0].Text(c.Ctx)
	f, truncated, ok := calendar.Scan(text, c.Args[1].Text(c.Ctx))
	if ok && truncated {
		scalar.WarnOfDate(c.Ctx, "datetime", text)
	}
	clock := calendar.Clock(f.Hour, f.Minute, f.Second) + time.Duration(f.Microsecond)*time.Microsecond
	if ok && coerce.IsTimespan(c.typ) {
		return scalar.TimeValue(clock), nil
	}
	if date, exists := calendar.Date(f.Year, f.Month, f.Day); ok && exists && f.Year > 0 {
		return date.Add(clock), nil
	}
	c.Ctx.Warn(scalar.ErWrongValueForType, "str_to_date cannot read '%.128s' by this format", text)
	return nil, nil
}

func dateFormat(c *Evaluation) (any, error) {
	fields, ok := c.Args[0].Fields(c.Ctx)
	if text, complete := calendar.Format(fields, c.Args[1].Text(c.Ctx)); ok && complete {
		return text, nil
	}
	return nil, nil
}

func timeFormat(c *Evaluation) (any, error) {
	if c.Args[0].MayBeDate(c.Ctx) {
		r, _ := c.Args[0].ParseDate(c.Ctx)
		c.Args[0] = scalar.Operand{Value: r.Date, Typ: types.DatetimeMaxPrecision}
	}
	clock, ok := c.Args[0].Time(c.Ctx)
	if text, complete := calendar.Format(calendar.FieldsOfTime(clock), c.Args[1].Text(c.Ctx)); ok && complete {
		return text, nil
	}
	return nil, nil
}
