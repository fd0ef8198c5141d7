// Package coerce converts between SQL's kinds of values as MySQL does.
//
// The engine converts by a value's Go type alone. So it takes an ENUM for its number where a text is wanted, a BLOB for
// a binary number, and a date for the seconds since 1970. Here the value's SQL type counts as well.
package coerce

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// IsBinary reports whether the values of a type are bytes without a character set when they are taken as texts.
func IsBinary(typ sql.Type) bool {
	return types.IsBinaryType(typ) && !types.IsJSON(typ) || types.IsBit(typ) || types.IsGeometry(typ)
}

// IsMember reports whether a type is an ENUM or a SET.
func IsMember(typ sql.Type) bool {
	_, collated := typ.(sql.TypeWithCollation) // which the types of system variables are not
	return collated && (types.IsEnum(typ) || types.IsSet(typ))
}

// Text gives a value that is not NULL as a client would see it, in UTF-8 unless it is binary.
func Text(ctx *sql.Context, value any, typ sql.Type) (string, error) {
	if text, ok := value.(string); ok && !types.IsJSON(typ) {
		return text, nil
	}
	if IsMember(typ) {
		text, _, err := types.ConvertToCollatedString(ctx, value, typ)
		return text, err
	}
	switch v := value.(type) {
	case []byte:
		return string(v), nil
	case float64:
		return FloatText(v, -1), nil
	case float32:
		return FloatText(float64(v), floatDigits), nil
	case *apd.Decimal:
		return decimalText(v, typ)
	case time.Time:
		return momentText(ctx, withShownDigits(v, typ), typ)
	case types.Timespan:
		return string(AppendTime(nil, v, typ)), nil
	case *jsondoc.Stored:
		text, err := v.AppendText(nil)
		return string(text), err
	case sql.JSONWrapper:
		document, err := v.ToInterface(ctx)
		return string(jsondoc.Append(nil, document)), err
	case types.GeometryValue:
		return string(v.Serialize()), nil
	case sql.AnyWrapper:
		inner, err := v.UnwrapAny(ctx)
		if err != nil {
			return "", err
		}
		return Text(ctx, inner, typ)
	default:
		if n, ok := wholeNumber(value); ok && types.IsYear(typ) {
			return fmt.Sprintf("%04d", n), nil
		} else if ok && !types.IsBit(typ) {
			return fmt.Sprint(n), nil
		}
	}
	shown, err := typ.SQL(ctx, nil, value)
	return shown.ToString(), err
}

// Bytes is like Text, in the type's own character set.
func Bytes(ctx *sql.Context, value any, typ sql.Type) (string, error) {
	text, err := Text(ctx, value, typ)
	collated, ok := typ.(sql.TypeWithCollation)
	if !ok || err != nil {
		return text, err
	}
	charset := collated.Collation().CharacterSet()
	if charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_binary || charset.Encoder() == nil {
		return text, nil
	}
	return string(Encoded(text, charset)), nil
}

// Encoded gives a text's bytes in a character set, with a question mark for each character that it lacks. It goes by characters,
// since the engine swallows what follows an unknown one near the end of a text.
func Encoded(text string, charset sql.CharacterSetID) []byte {
	encoder, encoded := charset.Encoder(), make([]byte, 0, len(text))
	for rest := []byte(text); len(rest) > 0; {
		_, size := utf8.DecodeRune(rest)
		character, known := encoder.EncodeRune(rest[:size])
		if !known {
			character, _ = encoder.EncodeRune([]byte("?"))
		}
		encoded, rest = append(encoded, character...), rest[size:]
	}
	return encoded
}

// Decoded reads bytes as a text of a character set, and gives that in UTF-8.
func Decoded(data string, charset sql.CharacterSetID) (text string, valid bool) {
	if charset == sql.CharacterSet_utf8mb4 || charset.Encoder() == nil {
		return data, utf8.ValidString(data)
	}
	if unit := CodeUnits[charset]; unit > 0 { // MySQL fills up the first, as it would a number
		data = strings.Repeat("\x00", (unit-len(data)%unit)%unit) + data
	}
	decoded, valid := charset.Encoder().Decode([]byte(data))
	return string(decoded), valid && utf8.Valid(decoded)
}

// CodeUnits has the bytes of the shortest character, where those are several.
var CodeUnits = map[sql.CharacterSetID]int{sql.CharacterSet_utf16: 2, sql.CharacterSet_utf32: 4}

// floatDigits is how many digits MySQL shows of a FLOAT.
const floatDigits = 6

// FloatText writes a number with so many significant digits at most, or for -1 with the fewest that tell it apart.
func FloatText(f float64, digits int) string {
	width := 22
	if digits > 0 {
		width = 2 * digits
		f, _ = strconv.ParseFloat(strconv.FormatFloat(f, 'e', digits-1, 64), 64)
	}
	return floatText(f, 64, width)
}

// WholeFloatText writes a number of 32 or 64 bits with all the digits that tell it apart.
func WholeFloatText(f float64, bits int) string { return floatText(f, bits, math.MaxInt) }

func floatText(f float64, bits, width int) string {
	const plainPlaces = 15
	mantissa, power, _ := strings.Cut(strconv.FormatFloat(f, 'e', -1, bits), "e")
	exponent, _ := strconv.Atoi(power)
	if exponent >= -plainPlaces && (exponent < plainPlaces || f != math.Trunc(f)) {
		if plain := strconv.FormatFloat(f, 'f', -1, bits); len(plain) <= width {
			return plain
		}
	}
	text := mantissa + "e" + strconv.Itoa(exponent)
	if excess := len(text) - width; excess > 0 {
		mantissa, _, _ = strings.Cut(strconv.FormatFloat(f, 'e',
			len(mantissa)-strings.Index(mantissa, ".")-1-excess, 64), "e")
		text = strings.TrimRight(mantissa, "0") + "e" + strconv.Itoa(exponent)
	}
	return text
}

func decimalText(d *apd.Decimal, typ sql.Type) (string, error) {
	if places, known := Places(typ); known && places > -d.Exponent {
		d = Round(d, places, apd.RoundHalfUp)
	}
	return d.Text('f'), nil
}

func momentText(ctx *sql.Context, moment time.Time, typ sql.Type) (string, error) {
	if !types.IsTime(typ) {
		typ = types.Datetime
		if moment.Nanosecond() != 0 {
			typ = types.DatetimeMaxPrecision
		}
	}
	shown, err := typ.SQL(ctx, nil, moment)
	text := shown.ToString()
	if digits := strings.IndexByte(text, '-'); 0 < digits && digits < len("2006") {
		text = "000"[digits-1:] + text
	}
	return text, err
}

// AsShown is for a value that is about to be rounded. Dolt leaves the further digits of a time when it narrows its column, and
// cuts them when it prints. Any other value stays as it is.
func AsShown(value any, typ sql.Type) any {
	if moment, ok := value.(time.Time); ok && moment.Nanosecond() != 0 {
		return withShownDigits(moment, typ)
	}
	return value
}

func withShownDigits(moment time.Time, typ sql.Type) time.Time {
	if datetime, ok := typ.(sql.DatetimeType); ok {
		return moment.Truncate(calendar.Unit(datetime.Precision()))
	}
	return moment
}
