package jsondoc

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/memory"
)

// Parse reads a JSON text. A whole number that fits in 64 bits is exact, and any other number is a double.
func Parse(text string) (Value, error) {
	if !utf8.ValidString(text) {
		return nil, errors.New("the text is not UTF-8")
	}
	return decode([]byte(text), parseNumber)
}

func decode(text []byte, number func(string) (Value, error)) (value Value, err error) {
	release, err := memory.Reserve(DecodedSize(text))
	if err != nil {
		return nil, err
	}
	defer release()
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
		return nil, errors.New("the document is empty")
	} else if err != nil {
		return nil, err
	}
	if rest := bytes.Trim(text[decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return nil, errors.New("the text goes on after the document")
	}
	return readNumbers(value, number)
}

// DecodedSize estimates the memory of the members of an array or an object. A scalar has none, so it is never refused.
func DecodedSize(text []byte) (size int64) {
	const bytesPerMember = 100
	if len(text) < memory.Large/bytesPerMember || bytes.HasPrefix(bytes.TrimSpace(text), []byte(`"`)) {
		return 0
	}
	for _, sign := range []string{",", ":", "[", "{"} {
		size += bytesPerMember * int64(bytes.Count(text, []byte(sign)))
	}
	return size
}

// readNumbers works in place, on a value that was just decoded.
func readNumbers(value Value, number func(string) (Value, error)) (_ Value, err error) {
	switch v := value.(type) {
	case json.Number:
		return number(string(v))
	case Array:
		for i := range v {
			if v[i], err = readNumbers(v[i], number); err != nil {
				return nil, err
			}
		}
	case Object:
		for key := range v {
			if v[key], err = readNumbers(v[key], number); err != nil {
				return nil, err
			}
		}
	}
	return value, nil
}

func parseNumber(text string) (Value, error) {
	if !strings.ContainsAny(text, ".eE") {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil &&
			n <= math.MaxUint32 { // MySQL calls the rest unsigned
			return n, nil
		}
		if n, err := strconv.ParseUint(text, 10, 64); err == nil {
			return n, nil
		}
	}
	f, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return nil, fmt.Errorf("the number %.30s is too large for a double", text)
	}
	return f, nil
}

// storedNumber knows a decimal by digits that no double is written with, such as those of 1.10.
func storedNumber(text string) (Value, error) {
	value, err := parseNumber(text)
	f, isDouble := value.(float64)
	if !isDouble || strings.ContainsAny(text, "eE") ||
		strings.TrimSuffix(text, ".0") == strconv.FormatFloat(f, 'f', -1, 64) {
		return value, err
	}
	decimal, _, err := apd.NewFromString(text)
	return decimal, err
}

// Marshal gives the text that is stored: Dolt's, but with every digit of a number, and a point in a whole double.
func Marshal(value Value) ([]byte, error) {
	return types.MarshallJsonValue(mapScalars(value, func(scalar Value) Value {
		switch v := scalar.(type) {
		case *apd.Decimal:
			return json.Number(v.Text('f'))
		case float64:
			if v == math.Trunc(v) && math.Abs(v) < 1e21 {
				return json.Number(strconv.FormatFloat(v, 'f', -1, 64) + ".0")
			}
		}
		return scalar
	}))
}

// Key gives a text that two values share if they compare as equal.
func Key(value Value) []byte {
	return Append(nil, mapScalars(value, func(scalar Value) Value {
		number := decimalOf(scalar)
		if number == nil {
			return scalar
		}
		reduced, _ := new(apd.Decimal).Reduce(number)
		return reduced
	}))
}

func mapScalars(value Value, change func(Value) Value) Value {
	switch v := value.(type) {
	case Array:
		array := make(Array, len(v))
		for i := range v {
			array[i] = mapScalars(v[i], change)
		}
		return array
	case Object:
		object := make(Object, len(v))
		for key := range v {
			object[key] = mapScalars(v[key], change)
		}
		return object
	}
	return change(value)
}

// Keys are in MySQL's order, where the shorter comes first.
func Keys(object Object) []string {
	return slices.SortedFunc(maps.Keys(object), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	})
}

// Append prints a value on one line.
func Append(dst []byte, value Value) []byte { return appendValue(dst, value, "") }

// Unquoted prints a value, unless that is a string.
func Unquoted(value Value) string {
	if text, ok := value.(string); ok {
		return text
	}
	return string(Append(nil, value))
}

// Pretty prints each element on a line of its own.
func Pretty(value Value) string { return string(appendValue(nil, value, "\n")) }

// appendValue starts each new line with margin. If that is empty, it starts none.
func appendValue(dst []byte, value Value, margin string) []byte {
	switch v := value.(type) {
	case nil:
		return append(dst, "null"...)
	case string:
		return AppendString(dst, v)
	case int64:
		return strconv.AppendInt(dst, v, 10)
	case float64:
		return AppendDouble(dst, v)
	case *apd.Decimal:
		return v.Append(dst, 'f')
	case Array:
		return append(appendList(append(dst, '['), len(v), margin, func(dst []byte, i int, margin string) []byte {
			return appendValue(dst, v[i], margin)
		}), ']')
	case Object:
		keys := Keys(v)
		return append(appendList(append(dst, '{'), len(v), margin, func(dst []byte, i int, margin string) []byte {
			return appendValue(append(AppendString(dst, keys[i]), ": "...), v[keys[i]], margin)
		}), '}')
	case bool, uint64:
		return fmt.Append(dst, v)
	}
	// The engine puts other types into the documents that it makes itself, such as those of ST_AsGeoJSON.
	text, _ := types.JSONDocument{Val: value}.JSONString()
	return append(dst, text...)
}

func appendList(dst []byte, count int, margin string, item func(dst []byte, i int, margin string) []byte) []byte {
	inner, separator := "", ", "
	if margin != "" {
		inner, separator = margin+"  ", ","
	}
	for i := range count {
		if i > 0 {
			dst = append(dst, separator...)
		}
		dst = item(append(dst, inner...), i, inner)
	}
	if count > 0 {
		dst = append(dst, margin...)
	}
	return dst
}

// AppendString prints a text in quotes.
func AppendString(dst []byte, text string) []byte {
	dst = append(dst, '"')
	for i := range len(text) {
		if c := text[i]; c >= ' ' && c != '"' && c != '\\' {
			dst = append(dst, c)
		} else if short := strings.IndexByte("\"\\\b\f\n\r\t", c); short >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[short])
		} else {
			dst = fmt.Appendf(dst, `\u%04x`, c)
		}
	}
	return append(dst, '"')
}

// AppendDouble prints a number that is not an integer or a decimal.
func AppendDouble(dst []byte, f float64) []byte {
	size, whole := math.Abs(f), f == math.Trunc(f)
	if size >= 1e15 && whole || size < 1e-15 && size > 0 {
		return append(dst, strings.Replace(strconv.FormatFloat(f, 'e', -1, 64), "+", "", 1)...)
	}
	// Coordinates mostly have up to seven decimals. Of up to 15 digits, only one number reads back as f.
	const scale = 1e7
	if scaled := int64(size*scale + 0.5); size >= 1 && size < 1e8 && float64(scaled)/scale == size {
		if f < 0 {
			dst = append(dst, '-')
		}
		dst = strconv.AppendInt(dst, scaled/scale, 10)
		point := len(dst)
		dst = strconv.AppendInt(dst, scaled%scale+scale, 10)
		for dst[point] = '.'; len(dst) > point+2 && dst[len(dst)-1] == '0'; {
			dst = dst[:len(dst)-1]
		}
		return dst
	}
	dst = strconv.AppendFloat(dst, f, 'f', -1, 64)
	if whole {
		dst = append(dst, ".0"...)
	}
	return dst
}
