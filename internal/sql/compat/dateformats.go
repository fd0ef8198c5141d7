package compat

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine's STR_TO_DATE ignores PM, rolls a day that a month lacks into the next, and lacks specifiers. Its
// DATE_FORMAT and TIME_FORMAT misread their argument (see operand.go), and print some specifiers wrongly.
func init() {
	register(Correction{Name: "dateformats", Functions: formulaFunctions(
		formula{names: "str_to_date", fewest: 2, most: 2, result: strToDateType, evaluate: strToDate},
		formula{names: "date_format", fewest: 2, most: 2, result: plainText, evaluate: dateFormat},
		formula{names: "time_format", fewest: 2, most: 2, result: plainText, evaluate: timeFormat},
	)})
}

func strToDateType(ctx *sql.Context, args []sql.Expression) sql.Type {
	format, known := constantOperand(ctx, args[1])
	if call, ok := args[1].(sql.FunctionExpression); ok && call.FunctionName() == "get_format" &&
		isConstant(ctx, call) {
		value, err := call.Eval(ctx, nil)
		format, known = operand{value, types.LongText}, err == nil && value != nil
	}
	if !known {
		return types.DatetimeMaxPrecision
	}
	switch date, clock, fraction := calendar.Parts(format.text(ctx)); {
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

func strToDate(c *evaluation) (any, error) {
	text := c.args[0].text(c.ctx)
	f, truncated, ok := calendar.Scan(text, c.args[1].text(c.ctx))
	if ok && truncated {
		warnOfDate(c.ctx, "datetime", text)
	}
	clock := calendar.Clock(f.Hour, f.Minute, f.Second) + time.Duration(f.Microsecond)*time.Microsecond
	if ok && coerce.IsTimespan(c.typ) {
		return timeValue(clock), nil
	}
	if date, exists := calendar.Date(f.Year, f.Month, f.Day); ok && exists && f.Year > 0 {
		return date.Add(clock), nil
	}
	c.ctx.Warn(erWrongValueForType, "str_to_date cannot read '%.128s' by this format", text)
	return nil, nil
}

func dateFormat(c *evaluation) (any, error) {
	fields, ok := c.args[0].fields(c.ctx)
	if text, complete := calendar.Format(fields, c.args[1].text(c.ctx)); ok && complete {
		return text, nil
	}
	return nil, nil
}

func timeFormat(c *evaluation) (any, error) {
	if c.args[0].mayBeDate(c.ctx) {
		r, _ := c.args[0].parseDate(c.ctx)
		c.args[0] = operand{r.Date, types.DatetimeMaxPrecision}
	}
	clock, ok := c.args[0].time(c.ctx)
	if text, complete := calendar.Format(calendar.FieldsOfTime(clock), c.args[1].text(c.ctx)); ok && complete {
		return text, nil
	}
	return nil, nil
}
