package tuple

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/base/zorder"
)

// Collation orders text rune by rune, with no padding.
type Collation struct {
	ascii  [utf8.RuneSelf]int32
	weight func(rune) int32
}

// NewCollation returns the order that weight gives. Weights are not negative.
func NewCollation(weight func(rune) int32) *Collation {
	c := &Collation{weight: weight}
	for r := range c.ascii {
		c.ascii[r] = weight(rune(r))
	}
	return c
}

// next weighs the first rune. A stray byte, as at the cut end of an index prefix, counts as U+FFFD.
func (c *Collation) next(text []byte) (weight int32, size int) {
	if text[0] < utf8.RuneSelf {
		return c.ascii[text[0]], 1
	}
	r, size := utf8.DecodeRune(text)
	return c.weight(r), size
}

// Compare orders two texts. A nil Collation orders bytes.
func (c *Collation) Compare(a, b []byte) int {
	if c == nil {
		return bytes.Compare(a, b)
	}
	for len(a) > 0 && len(b) > 0 {
		if a[0] == b[0] && a[0] < utf8.RuneSelf {
			a, b = a[1:], b[1:]
			continue
		}
		weightA, sizeA := c.next(a)
		weightB, sizeB := c.next(b)
		if weightA != weightB {
			return cmp.Compare(weightA, weightB)
		}
		a, b = a[sizeA:], b[sizeB:]
	}
	return cmp.Compare(len(a), len(b))
}

func (c *Collation) appendSortKey(dst, text []byte) []byte {
	if c == nil {
		for _, b := range text {
			dst = append(dst, b)
			if b == 0 {
				dst = append(dst, 0xff)
			}
		}
		return append(dst, 0, 0)
	}
	for len(text) > 0 {
		weight, size := c.next(text)
		text = text[size:]
		switch w := uint32(weight) + 1; {
		case w < 1<<7:
			dst = append(dst, byte(w))
		case w < 1<<14:
			dst = append(dst, 0x80|byte(w>>8), byte(w))
		case w < 1<<21:
			dst = append(dst, 0xc0|byte(w>>16), byte(w>>8), byte(w))
		default:
			dst = be.AppendUint32(append(dst, 0xe0), w)
		}
	}
	return append(dst, 0)
}

// FieldOrder is the order of one field of a key.
type FieldOrder struct {
	Encoding Encoding
	// Collation is nil unless the field is text.
	Collation *Collation
	// Descending is about the values, and leaves NULL where NullsLast puts it.
	Descending, NullsLast bool
}

// Compare orders two fields. Adaptive fields must be inline.
func (f FieldOrder) Compare(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		if f.NullsLast {
			a, b = b, a
		}
		return cmp.Compare(len(a), len(b))
	} else if f.Descending {
		a, b = b, a
	}
	switch e := f.Encoding; e {
	case Int8, Int16, Int32, Int64, Time, Datetime:
		return cmp.Compare(Int(a), Int(b))
	case Uint8, Uint16, Uint32, Uint64, Bit, Date, Enum, Set:
		return cmp.Compare(Uint(a), Uint(b))
	case Float32, Float64:
		return cmp.Compare(sortableFloat(a), sortableFloat(b))
	case Year:
		return cmp.Compare(a[0]+1, b[0]+1)
	case Text, Bytes:
		return f.Collation.Compare(a[:len(a)-1], b[:len(b)-1])
	case AdaptiveText, AdaptiveBytes:
		return f.Collation.Compare(a[1:], b[1:])
	case Decimal:
		return compareDecimals(a, b)
	default:
		return bytes.Compare(a, b)
	}
}

// AppendSortKey appends bytes that order as Compare does, and that are no prefix of another field's.
func (f FieldOrder) AppendSortKey(dst, field []byte) []byte {
	const nullFirst, value, nullLast = 0, 1, 2
	if len(field) == 0 && f.NullsLast {
		return append(dst, nullLast)
	} else if len(field) == 0 {
		return append(dst, nullFirst)
	}
	start := len(dst) + 1
	if dst = f.appendAscending(append(dst, value), field); f.Descending {
		invert(dst[start:])
	}
	return dst
}

func invert(key []byte) {
	for i := range key {
		key[i] = ^key[i]
	}
}

func (f FieldOrder) appendAscending(dst, field []byte) []byte {
	switch e := f.Encoding; e {
	case Int8, Int16, Int32, Int64, Time, Datetime:
		return appendHigh(dst, Uint(field)<<unusedBits(e)^1<<63, e.Width())
	case Uint8, Uint16, Uint32, Uint64, Bit, Date, Enum, Set:
		return appendHigh(dst, Uint(field)<<unusedBits(e), e.Width())
	case Float32, Float64:
		return be.AppendUint64(dst, sortableFloat(field))
	case Year:
		return append(dst, field[0]+1)
	case Text, Bytes:
		return f.Collation.appendSortKey(dst, field[:len(field)-1])
	case AdaptiveText, AdaptiveBytes:
		return f.Collation.appendSortKey(dst, field[1:])
	case Decimal:
		return appendDecimalSortKey(dst, field)
	case Hash128, ZCell:
		return append(dst, field...)
	default:
		return (*Collation)(nil).appendSortKey(dst, field)
	}
}

func unusedBits(e Encoding) int { return 64 - 8*e.Width() }

func appendHigh(dst []byte, v uint64, width int) []byte {
	return be.AppendUint64(dst, v)[:len(dst)+width]
}

// Float reads a field of 4 or 8 bytes.
func Float(field []byte) float64 {
	if len(field) == 4 {
		return float64(math.Float32frombits(le.Uint32(field)))
	}
	return math.Float64frombits(Uint(field))
}

func sortableFloat(field []byte) uint64 {
	f := Float(field)
	if f == 0 {
		return sortableBits(0) // either zero
	}
	return sortableBits(f)
}

func sortableBits(f float64) uint64 { return zorder.Sortable(math.Float64bits(f)) }

// DecimalHeader is the length of a decimal's exponent and sign.
const DecimalHeader = 5

func compareDecimals(a, b []byte) int {
	if len(a) == len(b) && len(a) >= DecimalHeader && bytes.Equal(a[:DecimalHeader], b[:DecimalHeader]) {
		return int(int8(a[4])) * bytes.Compare(a[DecimalHeader:], b[DecimalHeader:])
	}
	return bytes.Compare(appendDecimalSortKey(nil, a), appendDecimalSortKey(nil, b))
}

// appendDecimalSortKey writes the sign, the position of the first digit, and the digits without trailing zeros.
func appendDecimalSortKey(dst, field []byte) []byte {
	const negative, zero, positive, notFinite = 1, 2, 3, 4
	if len(field) < DecimalHeader {
		return append(dst, notFinite)
	}
	sign := int8(field[4])
	if sign == 0 {
		return append(dst, zero)
	}
	digits := new(big.Int).SetBytes(field[DecimalHeader:]).Append(nil, 10)
	start := len(dst)
	dst = be.AppendUint32(append(dst, positive), (le.Uint32(field)+uint32(len(digits)))^1<<31)
	dst = append(append(dst, bytes.TrimRight(digits, "0")...), 0)
	if sign < 0 {
		invert(dst[start:])
		dst[start] = negative
	}
	return dst
}

// Order is the order of a tree's keys. A shorter Order compares their leading fields.
type Order []FieldOrder

// Compare orders two keys.
func (o Order) Compare(a, b []byte) int {
	for i, f := range o {
		if c := f.Compare(Tuple(a).Field(i), Tuple(b).Field(i)); c != 0 {
			return c
		}
	}
	return 0
}

// AppendSortKey appends bytes that order as Compare does.
func (o Order) AppendSortKey(dst []byte, key Tuple) []byte {
	for i, f := range o {
		dst = f.AppendSortKey(dst, key.Field(i))
	}
	return dst
}

// IsInteger reports whether Number can read the field, and rises with it.
func (f FieldOrder) IsInteger() bool {
	switch f.Encoding {
	case Int8, Int16, Int32, Int64, Uint8, Uint16, Uint32, Uint64:
		return !f.Descending
	default:
		return false
	}
}

// Number is an integer field's value, good enough to guess its place by: NULL is 0, and the largest values wrap round.
func (f FieldOrder) Number(field []byte) int64 {
	if f.Encoding.IsSigned() {
		return Int(field)
	}
	return int64(Uint(field))
}
