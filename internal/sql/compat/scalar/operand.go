package scalar

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// This file reads an operand as a text, a number, a date or a TIME. The engine's own conversions know few of the ways
// to write a date, and drop digits from one that does not exist until it does.

func IsLiteralValue(e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Literal:
		return true
	case *expression.UnaryMinus:
		return IsLiteralValue(e.Child)
	case plantree.Tagged:
		return IsLiteralValue(e.Expression)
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
		value = Operand{v, typ}.Text(ctx)
	case types.Timespan:
		if coerce.IsTimespan(typ) {
			return sqltypes.MakeTrusted(sqltypes.Time, coerce.AppendTime(dst, v, typ)), nil
		}
		value = Operand{v, typ}.Text(ctx)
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
	// Dolt leaves the further digits when it narrows a column, and cuts them when it prints.
	return calendar.AppendDatetime(dst, t.Truncate(calendar.Unit(digits)), digits)
}

// digitsIfAny is for a value whose type does not say how long its fraction is.
func digitsIfAny(d time.Duration) int {
	if d%time.Second == 0 {
		return 0
	}
	return calendar.MaxDigits
}

func (o Operand) Text(ctx *sql.Context) string {
	switch v := o.Value.(type) {
	case string:
		return v
	case []byte:
		return string(v)
	case time.Time:
		return string(appendDate(nil, v, o.Typ))
	case types.Timespan:
		return string(coerce.AppendTime(nil, v, o.Typ))
	case *apd.Decimal:
		return v.Text('f')
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case sql.JSONWrapper:
		if document, err := v.ToInterface(ctx); err == nil {
			return string(jsondoc.Append(nil, document))
		}
	}
	text, _ := types.ConvertToString(ctx, o.Value, types.LongText, nil)
	return text
}

// Scalar gives what a document holds, if that is a text, a number or a truth value.
func (o Operand) Scalar(ctx *sql.Context) Operand {
	if document, ok := o.Value.(sql.JSONWrapper); ok {
		switch value, _ := document.ToInterface(ctx); value.(type) {
		case string, int64, uint64, float64, *apd.Decimal, bool:
			return Operand{value, types.ApproximateTypeFromValue(value)}
		}
	}
	return o
}

func (o Operand) IsText() bool {
	switch o.Value.(type) {
	case string, []byte, sql.JSONWrapper:
		return true
	}
	return false
}

// Number reads a date or a TIME as its digits, and a text as far as it is a number.
func (o Operand) Number(ctx *sql.Context) *apd.Decimal {
	o = o.Scalar(ctx)
	text := o.Text(ctx)
	switch o.Value.(type) {
	case time.Time, types.Timespan:
		text = text[:1] + strings.NewReplacer("-", "", " ", "", ":", "").Replace(text[1:])
	case string, []byte:
		number, _ := coerce.LeadingNumber(text)
		return number
	}
	number, _, err := apd.NewFromString(text)
	if err != nil || number.Form != apd.Finite {
		return apd.New(0, 0)
	}
	return number
}

// scaled gives number times a power of ten as the nearest int64.
func (o Operand) scaled(ctx *sql.Context, power int32, rounding apd.Rounder) int64 {
	number, rounder := o.Number(ctx), apd.BaseContext.WithPrecision(100)
	number.Exponent, rounder.Rounding = number.Exponent+power, rounding
	if _, err := rounder.RoundToIntegralValue(number, number); err == nil {
		if whole, err := number.Int64(); err == nil {
			return whole
		}
	}
	return int64(number.Sign()) * math.MaxInt64
}

func (o Operand) Integer(ctx *sql.Context) int64 {
	if o.IsText() {
		return o.scaled(ctx, 0, apd.RoundDown)
	}
	o.Value = coerce.ToWholeSeconds(o.Value)
	return o.scaled(ctx, 0, apd.RoundHalfUp)
}

func (o Operand) Microseconds(ctx *sql.Context) int64 {
	return o.scaled(ctx, calendar.MaxDigits, apd.RoundHalfUp)
}

// statementTime is the time on the session's wall when the statement began.
func statementTime(ctx *sql.Context) time.Time {
	return calendar.Wall(ctx.QueryTime().Truncate(time.Microsecond), calendar.ViewOf(ctx).Zone())
}

func WarnOfDate(ctx *sql.Context, kind, text string) {
	ctx.Warn(mysql.ERTruncatedWrongValue, "'%.128s' is not a valid %s", text, kind)
}

// ParseDate takes a TIME as one of today.
func (o Operand) ParseDate(ctx *sql.Context) (r calendar.Reading, ok bool) {
	switch v := o.Value.(type) {
	case time.Time:
		return calendar.Reading{Date: v, HasTime: !types.IsDateType(o.Typ)}, true
	case types.Timespan:
		return calendar.Reading{Date: calendar.Midnight(statementTime(ctx)).Add(v.AsTimeDuration()), HasTime: true},
			true
	}
	if o = o.Scalar(ctx); !o.IsText() {
		return calendar.ParseNumber(o.Text(ctx))
	}
	if r, ok = calendar.ParseDate(o.Text(ctx)); ok && r.Absolute {
		r.Date = calendar.Wall(r.Date, calendar.ViewOf(ctx).Zone())
	}
	return r, ok
}

// DateOrZero is parseDate with MySQL's warnings.
func (o Operand) DateOrZero(ctx *sql.Context) (calendar.Reading, bool) {
	r, ok := o.ParseDate(ctx)
	if _, stored := o.Value.(time.Time); ok && !stored && r.Date.Equal(calendar.Zero) {
		ok = !forbidsZeroDates(ctx)
	}
	if !ok || r.Truncated && !isRFC3339(o.Text(ctx)) {
		WarnOfDate(ctx, "datetime", o.Text(ctx))
	}
	return r, ok
}

// isRFC3339 is for a form that the engine and Dolt take, so that programs written for them send it.
func isRFC3339(text string) bool {
	_, err := time.Parse(time.RFC3339Nano, text)
	return err == nil
}

// Fields also takes the zero date, and a date whose month or day is 0.
func (o Operand) Fields(ctx *sql.Context) (calendar.Fields, bool) {
	if n, isInteger := coerce.Int64(o.Value); isInteger && n == 0 { // which NO_ZERO_DATE forbids only as a text
		return calendar.FieldsOf(calendar.Zero), true
	}
	r, ok := o.DateOrZero(ctx)
	if r.Partial != nil {
		return *r.Partial, true
	}
	return calendar.FieldsOf(r.Date), ok
}

func forbidsZeroDates(ctx *sql.Context) bool {
	mode := sql.LoadSqlMode(ctx)
	return mode.ModeEnabled("NO_ZERO_DATE") || mode.ModeEnabled("TRADITIONAL")
}

// Date reports false for anything but a day of the calendar.
func (o Operand) Date(ctx *sql.Context) (time.Time, bool) {
	r, ok := o.Reading(ctx)
	return r.Date, ok
}

// Reading is date with all that is known of how it was written.
func (o Operand) Reading(ctx *sql.Context) (calendar.Reading, bool) {
	r, ok := o.DateOrZero(ctx)
	if ok && r.Date.Equal(calendar.Zero) {
		WarnOfDate(ctx, "datetime", o.Text(ctx))
		return r, false
	}
	return r, ok
}

func (o Operand) ParseTime(ctx *sql.Context) (calendar.TimeReading, bool) {
	switch v := o.Value.(type) {
	case time.Time:
		return calendar.TimeReading{Time: calendar.TimeOfDay(v)}, true
	case types.Timespan:
		return calendar.TimeReading{Time: v.AsTimeDuration()}, true
	}
	o = o.Scalar(ctx)
	if date, ok := calendar.ParseDatetime(o.Text(ctx)); ok && date.Absolute {
		date, _ = o.ParseDate(ctx)
		return calendar.TimeReading{Time: calendar.TimeOfDay(date.Date), Digits: date.Digits}, true
	}
	r, ok := calendar.ParseTime(o.Text(ctx))
	return r, ok && (o.IsText() || !r.Truncated)
}

// Time is parseTime with MySQL's warnings.
func (o Operand) Time(ctx *sql.Context) (time.Duration, bool) {
	r, ok := o.ParseTime(ctx)
	if !ok || r.Truncated {
		WarnOfDate(ctx, "time", o.Text(ctx))
	}
	return r.Time, ok
}

// HasDate tells a date from a TIME, where either may stand.
func (o Operand) HasDate(ctx *sql.Context) bool {
	if _, ok := o.Value.(time.Time); ok {
		return true
	}
	_, ok := calendar.ParseDatetime(o.Scalar(ctx).Text(ctx))
	return ok
}

// MayBeDate is hasDate for the functions that try a date first, and so take '101112' for a day in 2010.
func (o Operand) MayBeDate(ctx *sql.Context) bool {
	_, isDate := calendar.ParseDate(o.Text(ctx))
	return o.HasDate(ctx) || o.IsText() && isDate && !strings.Contains(o.Text(ctx), ":")
}

// TimeValue is the engine's form of a TIME, cut to the range of one.
func TimeValue(d time.Duration) types.Timespan {
	return types.Timespan(min(max(d, -calendar.MaxTime), calendar.MaxTime).Microseconds())
}

// FractionDigits says how many digits of a second an argument can have, when it is read as a date, a TIME or a number.
func FractionDigits(ctx *sql.Context, e sql.Expression) int {
	if literal, ok := ConstantOperand(ctx, e); ok && literal.IsText() {
		if clock, ok := literal.ParseTime(ctx); ok && !clock.Truncated {
			return clock.Digits
		}
		if date, ok := literal.ParseDate(ctx); ok {
			return date.Digits
		}
	}
	if now, ok := e.(*function.Now); ok && len(now.Children()) > 0 && !hook.IsDefining(ctx) { // whose type has six digits if it has any
		if digits, known := ConstantOperand(ctx, now.Children()[0]); known {
			return int(min(max(digits.Integer(ctx), 0), calendar.MaxDigits))
		}
	}
	switch typ := e.Type(ctx).(type) {
	case sql.DatetimeType:
		return typ.Precision()
	case sql.DecimalType:
		return min(int(typ.Scale()), calendar.MaxDigits)
	default:
		if digits, rounded := coerce.TimeDigits(typ); rounded || types.IsInteger(typ) || types.IsNullType(typ) {
			return digits
		}
		return calendar.MaxDigits
	}
}

func DatetimeType(digits int) sql.Type {
	return types.MustCreateDatetimeType(sqltypes.Datetime, digits)
}

// DatetimeLike is the type of a DATETIME with as many digits as any of the arguments.
func DatetimeLike(ctx *sql.Context, args []sql.Expression) sql.Type {
	digits := 0
	for _, arg := range args {
		digits = max(digits, FractionDigits(ctx, arg))
	}
	return DatetimeType(digits)
}

// FitDate rounds a date to a type, and gives NULL if that cannot hold it.
func FitDate(t time.Time, typ sql.Type) any {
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

// Operand is a value, and the type of the expression that gave it.
type Operand struct {
	Value any
	Typ   sql.Type
}

// NewOperand loads a large value, and gives the name of an ENUM or a SET for its number.
func NewOperand(ctx *sql.Context, value any, typ sql.Type) (_ Operand, err error) {
	if value != nil && (types.IsEnum(typ) || types.IsSet(typ)) {
		value, _, err = types.ConvertToCollatedString(ctx, value, typ)
		return Operand{value, types.LongText}, err
	}
	value, err = sql.UnwrapAny(ctx, value)
	return Operand{value, typ}, err
}

// ConstantOperand reports false for an expression that is not a literal, or a negated one.
func ConstantOperand(ctx *sql.Context, e sql.Expression) (Operand, bool) {
	if !e.Resolved() || !IsLiteralValue(e) {
		return Operand{}, false
	}
	value, err := e.Eval(ctx, nil)
	return Operand{value, e.Type(ctx)}, err == nil && value != nil
}

// TimeLike is the type of a TIME with as long a fraction as any of the arguments may have.
func TimeLike(ctx *sql.Context, args []sql.Expression) sql.Type {
	return coerce.TimeOf(DatetimeLike(ctx, args).(sql.DatetimeType).Precision())
}
