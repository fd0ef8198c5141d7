package coerce

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// Class is how a type's values are computed with. An operation has the greatest class of its operands.
type Class uint8

// The classes.
const (
	Signed Class = iota
	Unsigned
	Exact
	Approximate
)

// ClassOf is Approximate for all that is not a number or a time.
func ClassOf(typ sql.Type) Class {
	switch {
	case types.IsUnsigned(typ), types.IsBit(typ), types.IsYear(typ):
		return Unsigned
	case types.IsSigned(typ):
		return Signed
	case types.IsDecimal(typ), IsTimespan(typ):
		return Exact
	case types.IsTime(typ):
		if places, _ := Places(typ); places > 0 {
			return Exact
		}
		return Signed
	}
	return Approximate
}

// Places gives the digits after the point that all values of a type have. They are not known where the engine has
// chosen its widest DECIMAL, nor for its TIME.
func Places(typ sql.Type) (places int32, known bool) {
	switch t := typ.(type) {
	case sql.DecimalType:
		return int32(t.Scale()), !t.Equals(types.InternalDecimalType)
	case sql.DatetimeType:
		return int32(t.Precision()), true
	case roundedTime:
		return int32(t.digits), true
	}
	return 0, !types.IsTimespan(typ)
}

// Number is a value in a place that wants a number. It holds an int64, a uint64, a float64, a decimal or a text.
type Number struct{ value any }

// NumberOf takes a value that is not NULL.
func NumberOf(ctx *sql.Context, value any, typ sql.Type) (Number, error) {
	if n, ok := wholeNumber(value); ok {
		return Number{n}, nil
	}
	switch v := value.(type) {
	case float64, *apd.Decimal:
		return Number{value}, nil
	case float32:
		return Number{float64(v)}, nil
	case sql.JSONWrapper:
		inner, err := v.ToInterface(ctx)
		if err != nil {
			return Number{}, err
		}
		switch inner.(type) {
		case string, bool, int64, uint64, float64, *apd.Decimal:
			return NumberOf(ctx, inner, types.LongText)
		}
	case string:
		if IsMember(typ) {
			member, _, err := typ.Convert(ctx, v)
			n, _ := wholeNumber(member)
			return Number{n}, err
		}
	}
	text, err := Text(ctx, value, typ)
	_, moment := value.(time.Time)
	if _, span := value.(types.Timespan); (moment || span || types.IsTime(typ) || IsTimespan(typ)) && text != "" {
		d, _, err := apd.NewFromString(text[:1] + separators.Replace(text[1:]))
		return Number{d}, err
	}
	return Number{text}, err
}

// ToWholeSeconds rounds a date or a TIME, and leaves any other value. It comes before the digits of one are read as an
// integer, so that no minute has a 60th second.
func ToWholeSeconds(value any) any {
	switch v := value.(type) {
	case time.Time:
		return v.Round(time.Second)
	case types.Timespan:
		return types.Timespan(v.AsTimeDuration().Round(time.Second).Microseconds())
	}
	return value
}

var separators = strings.NewReplacer("-", "", ":", "", " ", "")

// wholeNumber gives an int64 or a uint64 for a boolean or an integer of any size.
func wholeNumber(value any) (_ any, ok bool) {
	switch v := value.(type) {
	case int64, uint64:
		return value, true
	case uint:
		return uint64(v), true
	}
	if n, ok := Int64(value); ok {
		return n, true
	}
	return nil, false
}

// Int64 recognises a boolean, and an integer of any Go type that fits an int64.
func Int64(value any) (_ int64, ok bool) {
	switch v := value.(type) {
	case int64:
		return v, true
	case int32:
		return int64(v), true
	case int16:
		return int64(v), true
	case int8:
		return int64(v), true
	case int:
		return int64(v), true
	case uint64:
		return int64(v), v <= math.MaxInt64
	case uint32:
		return int64(v), true
	case uint16:
		return int64(v), true
	case uint8:
		return int64(v), true
	case bool:
		if v {
			return 1, true
		}
		return 0, true
	}
	return 0, false
}

var (
	leadingNumber  = regexp.MustCompile(`^\s*([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)`)
	leadingInteger = regexp.MustCompile(`^[ \t]*([-+]?\d+)`)
)

// prefix finds the number that a text begins with, and reports whether nothing but spaces follows it.
func prefix(pattern *regexp.Regexp, text string) (number string, whole bool) {
	match := pattern.FindStringSubmatch(text)
	if match == nil {
		return "0", false
	}
	return match[1], strings.TrimSpace(text[len(match[0]):]) == ""
}

// LeadingNumber reads as much of a text as is a number, and reports whether nothing but spaces is left.
func LeadingNumber(text string) (_ *apd.Decimal, isWhole bool) {
	number, isWhole := prefix(leadingNumber, text)
	return Number{number}.Decimal(nil), isWhole
}

func warnedPrefix(ctx *sql.Context, pattern *regexp.Regexp, text string) string {
	number, whole := prefix(pattern, text)
	if !whole && strings.TrimSpace(text) != "" && ctx != nil && ctx.Session != nil {
		ctx.Warn(mysql.ERTruncatedWrongValue, "'%.128s' is not wholly a number", text)
	}
	return number
}

// Float reads as much of a text as is a number.
func (n Number) Float(ctx *sql.Context) (f float64) {
	switch v := n.value.(type) {
	case int64:
		return float64(v)
	case uint64:
		return float64(v)
	case float64:
		return v
	case *apd.Decimal:
		f, _ = v.Float64()
	case string:
		f, _ = strconv.ParseFloat(warnedPrefix(ctx, leadingNumber, v), 64)
	}
	return min(max(f, -math.MaxFloat64), math.MaxFloat64)
}

// Decimal returns a value that must not be changed.
func (n Number) Decimal(ctx *sql.Context) *apd.Decimal {
	const mostDigits = 400 // beyond those of any DOUBLE
	switch v := n.value.(type) {
	case int64:
		return apd.New(v, 0)
	case uint64:
		return types.DecimalFromUint64(v)
	case *apd.Decimal:
		return v
	case string:
		text := warnedPrefix(ctx, leadingNumber, v)
		const longestText = 100_000 // since reading takes quadratic time
		if len(text) < longestText {
			d, _, err := apd.NewFromString(text)
			if err == nil && d.NumDigits() < mostDigits && -mostDigits < d.Exponent && d.Exponent < mostDigits {
				return d
			}
		}
		n = Number{text}
	}
	d, _ := new(apd.Decimal).SetFloat64(n.Float(ctx))
	return d
}

// Integer gives 64 bits, and whether they stand for a number above the greatest int64. It rounds a number, reads only
// the digits that a text begins with, and stops at the ends of the range.
func (n Number) Integer(ctx *sql.Context) (bits int64, large bool) {
	switch v := n.value.(type) {
	case int64:
		return v, false
	case uint64:
		return int64(v), v > math.MaxInt64 //nolint:gosec // the bits are wanted
	case float64:
		bits, _ = strconv.ParseInt(strconv.FormatFloat(math.RoundToEven(v), 'f', 0, 64), 10, 64)
	case *apd.Decimal:
		bits, _ = strconv.ParseInt(Round(v, 0, apd.RoundHalfUp).Text('f'), 10, 64)
	case string:
		digits := strings.TrimPrefix(warnedPrefix(ctx, leadingInteger, v), "+")
		if digits[0] != '-' {
			unsigned, _ := strconv.ParseUint(digits, 10, 64)
			return Number{unsigned}.Integer(ctx)
		}
		bits, _ = strconv.ParseInt(digits, 10, 64)
	}
	return bits, false
}

// Round gives a decimal exactly so many places, or for a negative count so many zeros before the point. It has no -0.
func Round(d *apd.Decimal, places int32, mode apd.Rounder) *apd.Decimal {
	rounded := new(apd.Decimal).Set(d)
	if excess := -d.Exponent - places; excess > 0 {
		unit, rest := PowerOfTen(excess), new(apd.BigInt)
		rounded.Coeff.QuoRem(&d.Coeff, unit, rest)
		if rest.Sign() != 0 && mode.ShouldAddOne(&rounded.Coeff, d.Negative, rest.Lsh(rest, 1).Cmp(unit)) {
			rounded.Coeff.Add(&rounded.Coeff, apd.NewBigInt(1))
		}
		rounded.Exponent = -places
	}
	if missing := rounded.Exponent + max(places, 0); missing > 0 {
		rounded.Coeff.Mul(&rounded.Coeff, PowerOfTen(missing))
		rounded.Exponent -= missing
	}
	rounded.Negative = d.Negative && !rounded.IsZero()
	return rounded
}

// PowerOfTen returns a new number.
func PowerOfTen(n int32) *apd.BigInt {
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(n)), nil)
}
