package compat

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// This file reads an operand as a text, a number, a date or a TIME. The engine's own conversions know few of the ways
// to write a date, and drop digits from one that does not exist until it does.

func isLiteralValue(e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Literal:
		return true
	case *expression.UnaryMinus:
		return isLiteralValue(e.Child)
	case tagged:
		return isLiteralValue(e.Expression)
	}
	return false
}

// WireValue gives a value as the text protocol sends it. The engine does not pad a year below 1000, gives every TIME
// a fraction, and prints a stored document otherwise than a computed one.
func WireValue(ctx *sql.Context, typ sql.Type, dst []byte, value any) (sqltypes.Value, error) {
	switch v := value.(type) {
	case float64:
		if typ.Type() == sqltypes.Float64 && !math.IsInf(v, 0) && !math.IsNaN(v) {
			return sqltypes.MakeTrusted(sqltypes.Float64, append(dst, coerce.WholeFloatText(v, 64)...)), nil
		}
	case float32:
		if f := float64(v); typ.Type() == sqltypes.Float32 && !math.IsInf(f, 0) && !math.IsNaN(f) {
			return sqltypes.MakeTrusted(sqltypes.Float32, append(dst, coerce.WholeFloatText(f, 32)...)), nil
		}
	case int16:
		if v == 0 && types.IsYear(typ) { // which would be read back as 2000
			return sqltypes.MakeTrusted(sqltypes.Year, append(dst, "0000"...)), nil
		}
	case time.Time:
		if types.IsTime(typ) {
			return sqltypes.MakeTrusted(typ.Type(), appendDate(dst, v, typ)), nil
		}
		value = operand{v, typ}.text(ctx)
	case types.Timespan:
		if coerce.IsTimespan(typ) {
			clock := v.AsTimeDuration()
			return sqltypes.MakeTrusted(sqltypes.Time, calendar.AppendTime(dst, clock, digitsIfAny(clock))), nil
		}
		value = operand{v, typ}.text(ctx)
	case sql.JSONWrapper:
		if stored, ok := v.(*jsondoc.Stored); ok && types.IsJSON(typ) {
			text, err := stored.AppendText(dst)
			return sqltypes.MakeTrusted(sqltypes.TypeJSON, text), err
		}
		if types.IsJSON(typ) {
			document, err := v.ToInterface(ctx)
			return sqltypes.MakeTrusted(sqltypes.TypeJSON, jsondoc.Append(dst, document)), err
		}
	}
	return typ.SQL(ctx, dst, coerce.WithDeclaredDigits(value, typ))
}

func appendDate(dst []byte, t time.Time, typ sql.Type) []byte {
	if types.IsDateType(typ) {
		return calendar.AppendDate(dst, t)
	}
	digits := digitsIfAny(calendar.TimeOfDay(t))
	if datetime, ok := typ.(sql.DatetimeType); ok {
		digits = datetime.Precision()
	}
	return calendar.AppendDatetime(dst, t.Round(calendar.Unit(digits)), digits)
}

// digitsIfAny is for a value whose type does not say how long its fraction is.
func digitsIfAny(d time.Duration) int {
	if d%time.Second == 0 {
		return 0
	}
	return calendar.MaxDigits
}

func (o operand) text(ctx *sql.Context) string {
	switch v := o.value.(type) {
	case string:
		return v
	case []byte:
		return string(v)
	case time.Time:
		return string(appendDate(nil, v, o.typ))
	case types.Timespan:
		return string(calendar.AppendTime(nil, v.AsTimeDuration(), digitsIfAny(v.AsTimeDuration())))
	case *apd.Decimal:
		return v.Text('f')
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case sql.JSONWrapper:
		if document, err := v.ToInterface(ctx); err == nil {
			return string(jsondoc.Append(nil, document))
		}
	}
	text, _ := types.ConvertToString(ctx, o.value, types.LongText, nil)
	return text
}

// scalar gives what a document holds, if that is a text, a number or a truth value.
func (o operand) scalar(ctx *sql.Context) operand {
	if document, ok := o.value.(sql.JSONWrapper); ok {
		switch value, _ := document.ToInterface(ctx); value.(type) {
		case string, int64, uint64, float64, *apd.Decimal, bool:
			return operand{value, types.ApproximateTypeFromValue(value)}
		}
	}
	return o
}

func (o operand) isText() bool {
	switch o.value.(type) {
	case string, []byte, sql.JSONWrapper:
		return true
	}
	return false
}

// number reads a date or a TIME as its digits, and a text as far as it is a number.
func (o operand) number(ctx *sql.Context) *apd.Decimal {
	o = o.scalar(ctx)
	text := o.text(ctx)
	switch o.value.(type) {
	case time.Time, types.Timespan:
		text = text[:1] + strings.NewReplacer("-", "", " ", "", ":", "").Replace(text[1:])
	case string, []byte:
		text, _ = types.TruncateStringToDouble(text)
	}
	number, _, err := apd.NewFromString(text)
	if err != nil || number.Form != apd.Finite {
		return apd.New(0, 0)
	}
	return number
}

// scaled gives number times a power of ten as the nearest int64.
func (o operand) scaled(ctx *sql.Context, power int32, rounding apd.Rounder) int64 {
	number, rounder := o.number(ctx), apd.BaseContext.WithPrecision(100)
	number.Exponent, rounder.Rounding = number.Exponent+power, rounding
	if _, err := rounder.RoundToIntegralValue(number, number); err == nil {
		if whole, err := number.Int64(); err == nil {
			return whole
		}
	}
	return int64(number.Sign()) * math.MaxInt64
}

func (o operand) integer(ctx *sql.Context) int64 {
	if o.isText() {
		return o.scaled(ctx, 0, apd.RoundDown)
	}
	return o.scaled(ctx, 0, apd.RoundHalfUp)
}

func (o operand) microseconds(ctx *sql.Context) int64 {
	return o.scaled(ctx, calendar.MaxDigits, apd.RoundHalfUp)
}

// statementTime is the time on the session's wall when the statement began.
func statementTime(ctx *sql.Context) time.Time {
	return calendar.Wall(ctx.QueryTime().Truncate(time.Microsecond), calendar.ViewOf(ctx).Zone())
}

func warnOfDate(ctx *sql.Context, kind, text string) {
	ctx.Warn(mysql.ERTruncatedWrongValue, "'%.128s' is not a valid %s", text, kind)
}

// parseDate takes a TIME as one of today.
func (o operand) parseDate(ctx *sql.Context) (r calendar.Reading, ok bool) {
	switch v := o.value.(type) {
	case time.Time:
		return calendar.Reading{Date: v, HasTime: !types.IsDateType(o.typ)}, true
	case types.Timespan:
		return calendar.Reading{Date: calendar.Midnight(statementTime(ctx)).Add(v.AsTimeDuration()), HasTime: true},
			true
	}
	if o = o.scalar(ctx); !o.isText() {
		return calendar.ParseNumber(o.text(ctx))
	}
	if r, ok = calendar.ParseDate(o.text(ctx)); ok && r.Absolute {
		r.Date = calendar.Wall(r.Date, calendar.ViewOf(ctx).Zone())
	}
	return r, ok
}

// dateOrZero is parseDate with MySQL's warnings.
func (o operand) dateOrZero(ctx *sql.Context) (calendar.Reading, bool) {
	r, ok := o.parseDate(ctx)
	if _, stored := o.value.(time.Time); ok && !stored && r.Date.Equal(calendar.Zero) {
		ok = !forbidsZeroDates(ctx)
	}
	if !ok || r.Truncated && !isRFC3339(o.text(ctx)) {
		warnOfDate(ctx, "datetime", o.text(ctx))
	}
	return r, ok
}

// isRFC3339 is for a form that the engine and Dolt take, so that programs written for them send it.
func isRFC3339(text string) bool {
	_, err := time.Parse(time.RFC3339Nano, text)
	return err == nil
}

// fields also takes the zero date, and a date whose month or day is 0.
func (o operand) fields(ctx *sql.Context) (calendar.Fields, bool) {
	if n, isInteger := coerce.Int64(o.value); isInteger && n == 0 { // which NO_ZERO_DATE forbids only as a text
		return calendar.FieldsOf(calendar.Zero), true
	}
	r, ok := o.dateOrZero(ctx)
	if r.Partial != nil {
		return *r.Partial, true
	}
	return calendar.FieldsOf(r.Date), ok
}

func forbidsZeroDates(ctx *sql.Context) bool {
	mode := sql.LoadSqlMode(ctx)
	return mode.ModeEnabled("NO_ZERO_DATE") || mode.ModeEnabled("TRADITIONAL")
}

// date reports false for anything but a day of the calendar.
func (o operand) date(ctx *sql.Context) (time.Time, bool) {
	r, ok := o.reading(ctx)
	return r.Date, ok
}

// reading is date with all that is known of how it was written.
func (o operand) reading(ctx *sql.Context) (calendar.Reading, bool) {
	r, ok := o.dateOrZero(ctx)
	if ok && r.Date.Equal(calendar.Zero) {
		warnOfDate(ctx, "datetime", o.text(ctx))
		return r, false
	}
	return r, ok
}

func (o operand) parseTime(ctx *sql.Context) (calendar.TimeReading, bool) {
	switch v := o.value.(type) {
	case time.Time:
		return calendar.TimeReading{Time: calendar.TimeOfDay(v)}, true
	case types.Timespan:
		return calendar.TimeReading{Time: v.AsTimeDuration()}, true
	}
	o = o.scalar(ctx)
	if date, ok := calendar.ParseDatetime(o.text(ctx)); ok && date.Absolute {
		date, _ = o.parseDate(ctx)
		return calendar.TimeReading{Time: calendar.TimeOfDay(date.Date), Digits: date.Digits}, true
	}
	r, ok := calendar.ParseTime(o.text(ctx))
	return r, ok && (o.isText() || !r.Truncated)
}

// time is parseTime with MySQL's warnings.
func (o operand) time(ctx *sql.Context) (time.Duration, bool) {
	r, ok := o.parseTime(ctx)
	if !ok || r.Truncated {
		warnOfDate(ctx, "time", o.text(ctx))
	}
	return r.Time, ok
}

// hasDate tells a date from a TIME, where either may stand.
func (o operand) hasDate(ctx *sql.Context) bool {
	if _, ok := o.value.(time.Time); ok {
		return true
	}
	_, ok := calendar.ParseDatetime(o.scalar(ctx).text(ctx))
	return ok
}

// mayBeDate is hasDate for the functions that try a date first, and so take '101112' for a day in 2010.
func (o operand) mayBeDate(ctx *sql.Context) bool {
	_, isDate := calendar.ParseDate(o.text(ctx))
	return o.hasDate(ctx) || o.isText() && isDate && !strings.Contains(o.text(ctx), ":")
}

// timeValue is the engine's form of a TIME, cut to the range of one.
func timeValue(d time.Duration) types.Timespan {
	return types.Timespan(min(max(d, -calendar.MaxTime), calendar.MaxTime).Microseconds())
}

// fractionDigits says how many digits of a second an argument can have, when it is read as a date, a TIME or a number.
func fractionDigits(ctx *sql.Context, e sql.Expression) int {
	if literal, ok := constantOperand(ctx, e); ok && literal.isText() {
		if clock, ok := literal.parseTime(ctx); ok && !clock.Truncated {
			return clock.Digits
		}
		if date, ok := literal.parseDate(ctx); ok {
			return date.Digits
		}
	}
	switch typ := e.Type(ctx).(type) {
	case sql.DatetimeType:
		return typ.Precision()
	case sql.DecimalType:
		return min(int(typ.Scale()), calendar.MaxDigits)
	default:
		if types.IsInteger(typ) || types.IsNullType(typ) || typ == coerce.WholeTime {
			return 0
		}
		return calendar.MaxDigits
	}
}

func datetimeType(digits int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, digits)
}

// datetimeLike is the type of a DATETIME with as many digits as any of the arguments.
func datetimeLike(ctx *sql.Context, args []sql.Expression) sql.Type {
	digits := 0
	for _, arg := range args {
		digits = max(digits, fractionDigits(ctx, arg))
	}
	return datetimeType(digits)
}

// fitDate rounds a date to a type, and gives NULL if that cannot hold it.
func fitDate(t time.Time, typ sql.Type) any {
	if t.Equal(calendar.Zero) {
		return t
	}
	if types.IsDateType(typ) {
		t = calendar.Midnight(t)
	}
	if t = t.Round(calendar.Unit(typ.(sql.DatetimeType).Precision())); !calendar.InRange(t) {
		return nil
	}
	return t
}

func errIncorrectValue(number int, kind, text string) error {
	return mysql.NewSQLError(number, "22007", "'%.128s' is not a valid %s", text, kind)
}

// operand is a value, and the type of the expression that gave it.
type operand struct {
	value any
	typ   sql.Type
}

// newOperand loads a large value, and gives the name of an ENUM or a SET for its number.
func newOperand(ctx *sql.Context, value any, typ sql.Type) (_ operand, err error) {
	if value != nil && (types.IsEnum(typ) || types.IsSet(typ)) {
		value, _, err = types.ConvertToCollatedString(ctx, value, typ)
		return operand{value, types.LongText}, err
	}
	value, err = sql.UnwrapAny(ctx, value)
	return operand{value, typ}, err
}

// constantOperand reports false for an expression that is not a literal, or a negated one.
func constantOperand(ctx *sql.Context, e sql.Expression) (operand, bool) {
	if !e.Resolved() || !isLiteralValue(e) {
		return operand{}, false
	}
	value, err := e.Eval(ctx, nil)
	return operand{value, e.Type(ctx)}, err == nil && value != nil
}

// timeLike is the type of a TIME that has a fraction if any of the arguments may.
func timeLike(ctx *sql.Context, args []sql.Expression) sql.Type {
	return timeType(datetimeLike(ctx, args).(sql.DatetimeType).Precision())
}

func timeType(digits int) sql.Type {
	if digits == 0 {
		return coerce.WholeTime
	}
	return types.Time
}
