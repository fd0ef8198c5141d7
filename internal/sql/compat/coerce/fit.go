package coerce

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// FitNumber gives a value as an integer, DECIMAL, FLOAT or DOUBLE column holds it. Beside an error it gives the nearest
// value that the column holds, if there is one.
func FitNumber(ctx *sql.Context, value any, from, to sql.Type) (any, error) {
	if types.IsInteger(to) {
		value = ToWholeSeconds(value)
	}
	n, isWhole, err := writtenNumber(ctx, value, from)
	if err != nil {
		return nil, err
	}
	var stored any
	var fits bool
	switch {
	case types.IsFloat(to):
		stored, fits = n.asFloat(ctx, to)
	case types.IsDecimal(to):
		stored, fits = n.asDecimal(ctx, to.(sql.DecimalType))
	default:
		stored, fits = n.asInteger(ctx, to)
	}
	switch {
	case !fits && types.IsDecimal(to):
		return stored, types.ErrConvertToDecimalLimit.New()
	case !fits:
		return stored, sql.ErrValueOutOfRange.New(n.value, to)
	case !isWhole:
		text, _ := Text(ctx, value, from)
		return stored, sql.ErrInvalidValue.New(text, to)
	}
	return stored, nil
}

// writtenNumber reads a text as far as it is a number, and reports whether that is all of it. A blank is no number.
func writtenNumber(ctx *sql.Context, value any, from sql.Type) (n Number, isWhole bool, err error) {
	if data, ok := value.([]byte); ok && from == types.LongBlob { // the type of a literal such as 0x41
		return Number{apd.NewWithBigInt(new(apd.BigInt).SetBytes(data[:min(len(data), longestHex)]), 0)}, true, nil
	}
	if n, err = NumberOf(ctx, value, from); err != nil {
		return n, false, err
	}
	if text, isText := n.value.(string); isText {
		if whole, err := strconv.ParseInt(text, 10, 64); err == nil {
			return Number{whole}, true, nil
		}
		text, isWhole = prefix(leadingNumber, text)
		return Number{text}, isWhole, nil
	}
	return n, true, nil
}

// longestHex is more bytes than a number of any type has.
const longestHex = 160

func (n Number) asFloat(ctx *sql.Context, to sql.Type) (_ any, fits bool) {
	f, fits := n.Float(ctx), true
	if text, isText := n.value.(string); isText {
		_, err := strconv.ParseFloat(text, 64)
		fits = err == nil
	}
	if f == 0 {
		f = 0 // and not -0
	}
	if to.Type() == sqltypes.Float64 {
		return f, fits
	}
	const greatestAsPrinted = 3.4028235e38
	return float32(min(max(f, -math.MaxFloat32), math.MaxFloat32)), fits && math.Abs(f) <= greatestAsPrinted
}

func (n Number) asDecimal(ctx *sql.Context, to sql.DecimalType) (_ *apd.Decimal, fits bool) {
	rounded := Round(n.Decimal(ctx), int32(to.Scale()), apd.RoundHalfUp)
	if rounded.IsZero() || rounded.NumDigits() <= int64(to.Precision()) {
		return rounded, true
	}
	rounded.Coeff.Sub(PowerOfTen(int32(to.Precision())), apd.NewBigInt(1))
	return rounded, false
}

// rounded gives an int64 or a uint64, and reports false if the number is beyond both. A double's tie goes to the even
// neighbour, and any other away from zero.
func (n Number) rounded(ctx *sql.Context) (_ any, fits bool) {
	switch v := n.value.(type) {
	case int64, uint64:
		return v, true
	case float64:
		n = Number{strconv.FormatFloat(math.RoundToEven(v), 'f', 0, 64)}
	}
	whole := Round(n.Decimal(ctx), 0, apd.RoundHalfUp)
	if value, fits := IntegerOf(whole, !whole.Negative); fits {
		return value, true
	} else if whole.Negative {
		return int64(math.MinInt64), false
	}
	return uint64(math.MaxUint64), false
}

var integerBits = map[query.Type]int{
	sqltypes.Int8: 8, sqltypes.Int16: 16, sqltypes.Int24: 24, sqltypes.Int32: 32, sqltypes.Int64: 64,
	sqltypes.Uint8: 8, sqltypes.Uint16: 16, sqltypes.Uint24: 24, sqltypes.Uint32: 32, sqltypes.Uint64: 64,
}

func (n Number) asInteger(ctx *sql.Context, to sql.Type) (_ any, fits bool) {
	whole, fits := n.rounded(ctx)
	greatest, least := uint64(math.MaxUint64)>>(64-integerBits[to.Type()]), int64(0)
	if !types.IsUnsigned(to) {
		greatest >>= 1
		least = -int64(greatest) - 1 //nolint:gosec // it has 63 bits at most
	} else if exact, ok := n.value.(*apd.Decimal); ok && exact.Sign() < 0 {
		fits = false
	}
	if small, ok := Int64(whole); ok && small < least {
		whole, fits = least, false
	} else if large, _ := whole.(uint64); large > greatest || ok && small > 0 && uint64(small) > greatest {
		whole, fits = greatest, false
	}
	stored, _, _ := to.Convert(ctx, whole) // which only picks the Go type by now
	return stored, fits
}

// WholePart drops a number's fraction, and gives an int64 or a uint64.
func WholePart(ctx *sql.Context, value any, from sql.Type) (any, error) {
	n, err := NumberOf(ctx, value, from)
	if err != nil {
		return nil, err
	}
	whole, _ := Number{Round(n.Decimal(ctx), 0, apd.RoundDown)}.rounded(ctx)
	if small, ok := Int64(whole); ok {
		return small, nil
	}
	return whole, nil
}

// FitYear is FitNumber for a YEAR.
func FitYear(ctx *sql.Context, value any, from sql.Type) (any, error) {
	if date, ok := value.(time.Time); ok {
		value, from = int64(max(date.Year(), 0)), types.Int64
	}
	n, isWhole, err := writtenNumber(ctx, value, from)
	if err != nil {
		return nil, err
	}
	text, _ := Text(ctx, value, from)
	whole, _ := n.rounded(ctx)
	year, fits := Int64(whole)
	if year == 0 && types.IsText(from) && strings.Contains(text, "0") && len(text) != len("0000") {
		year = 2000
	}
	stored, _, err := types.Year.Convert(ctx, year)
	switch {
	case err != nil || !fits:
		return int16(0), types.ErrConvertingToYear.New(text)
	case !isWhole:
		return stored, sql.ErrInvalidValue.New(text, types.Year)
	}
	return stored, nil
}
