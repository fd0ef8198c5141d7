package fit

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/encodings"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// Shortcut gives what Value would for a text that plainly fits its column, and nil for any other. Bytes share the
// memory of the text, so they must not reach a function: some of the engine's change their argument.
type Shortcut func(text string) any

// ShortcutFor returns a Shortcut for any type, though for some it never gives a value.
func ShortcutFor(typ sql.Type) Shortcut {
	switch typ.Type() {
	case sqltypes.Int8:
		return integerWithin[int8](math.MinInt8, math.MaxInt8)
	case sqltypes.Uint8:
		return integerWithin[uint8](0, math.MaxUint8)
	case sqltypes.Int16:
		return integerWithin[int16](math.MinInt16, math.MaxInt16)
	case sqltypes.Uint16:
		return integerWithin[uint16](0, math.MaxUint16)
	case sqltypes.Int32:
		return integerWithin[int32](math.MinInt32, math.MaxInt32)
	case sqltypes.Uint32:
		return integerWithin[uint32](0, math.MaxUint32)
	case sqltypes.Int64:
		return integerWithin[int64](math.MinInt64, math.MaxInt64)
	case sqltypes.Uint64:
		return integerWithin[uint64](0, math.MaxInt64)
	case sqltypes.Float64:
		return double
	case sqltypes.TypeJSON:
		return document
	case sqltypes.VarBinary, sqltypes.Blob:
		return bytesWithin(typ.(sql.StringType).MaxByteLength())
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text:
		if column := typ.(sql.StringType); column.CharacterSet() == sql.CharacterSet_utf8mb4 {
			return textOf(column)
		}
	}
	return func(string) any { return nil }
}

func integerWithin[T int8 | uint8 | int16 | uint16 | int32 | uint32 | int64 | uint64](least, most int64) Shortcut {
	return func(text string) any {
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil || n < least || n > most || n == 0 && text[0] == '-' {
			return nil
		}
		return T(n)
	}
}

// double takes only digits, a sign and a point, and no more digits than a DECIMAL literal keeps.
func double(text string) any {
	const mostDigits = 30
	isOther := func(c rune) bool { return c != '.' && (c < '0' || c > '9') }
	if len(text) > mostDigits || strings.ContainsFunc(strings.TrimPrefix(text, "-"), isOther) {
		return nil
	}
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || f == 0 && math.Signbit(f) {
		return nil
	}
	return f
}

func document(text string) any {
	if stored := jsondoc.Restate(text); stored != nil {
		return jsondoc.NewStored(stored)
	}
	return nil
}

func bytesWithin(most int64) Shortcut {
	return func(text string) any {
		if int64(len(text)) > most {
			return nil
		}
		return encodings.StringToBytes(text)
	}
}

// textOf takes each byte for a character, which is safe, and leaves a CHAR with padding to be trimmed.
func textOf(column sql.StringType) Shortcut {
	most, isPadded := column.MaxCharacterLength(), column.Type() == sqltypes.Char
	if column.Type() == sqltypes.Text {
		most = column.MaxByteLength()
	}
	return func(text string) any {
		if int64(len(text)) > most || !utf8.ValidString(text) || isPadded && strings.HasSuffix(text, " ") {
			return nil
		}
		return text
	}
}
