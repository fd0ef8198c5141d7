package wire

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

// integerSize is the number of bytes that an integer type has in the binary protocol, and zero for any other type.
func integerSize(t querypb.Type) int {
	switch t {
	case sqltypes.Int8, sqltypes.Uint8:
		return 1
	case sqltypes.Int16, sqltypes.Uint16, sqltypes.Year:
		return 2
	case sqltypes.Int24, sqltypes.Uint24, sqltypes.Int32, sqltypes.Uint32:
		return 4
	case sqltypes.Int64, sqltypes.Uint64:
		return 8
	default:
		return 0
	}
}

// binaryRow encodes each value by the type of its column, since that is how the client decodes it.
func (p *payload) binaryRow(fields []*querypb.Field, row []sqltypes.Value) error {
	const firstBit = 2 // the bitmap of NULLs begins with two unused bits
	p.byte(0).zeros((len(row) + firstBit + 7) / 8)
	for i, value := range row {
		if value.IsNull() || fields[i].Type == sqltypes.Null {
			p.bytes[1+(i+firstBit)/8] |= 1 << ((i + firstBit) % 8)
		} else if !p.binaryValue(fields[i].Type, value.Raw()) {
			return fmt.Errorf("column %s is of type %s, which cannot carry %.40q; use CAST",
				fields[i].Name, fields[i].Type, value.Raw())
		}
	}
	return nil
}

// binaryValue adds the value that text spells, and reports whether the type can hold it.
func (p *payload) binaryValue(t querypb.Type, text []byte) bool {
	switch size := integerSize(t); {
	case size > 0 && sqltypes.IsSigned(t):
		n, err := strconv.ParseInt(string(text), 10, 8*size)
		p.fixed(uint64(n), size)
		return err == nil
	case size > 0:
		n, err := strconv.ParseUint(string(text), 10, 8*size)
		p.fixed(n, size)
		return err == nil
	case t == sqltypes.Float32:
		f, err := strconv.ParseFloat(string(text), 32)
		p.uint32(math.Float32bits(float32(f)))
		return err == nil
	case t == sqltypes.Float64:
		f, err := strconv.ParseFloat(string(text), 64)
		p.fixed(math.Float64bits(f), 8)
		return err == nil
	case t == sqltypes.Date, t == sqltypes.Datetime, t == sqltypes.Timestamp:
		return p.binaryDate(text)
	case t == sqltypes.Time:
		return p.binaryTime(text)
	}
	p.countedBytes(text)
	return true
}

// A date or a time is sent without the parts at its end that are zero. These are its possible lengths.
const (
	dateOnly       = 4
	dateToSecond   = 7
	dateToFraction = 11
	timeToSecond   = 8
	timeToFraction = 12
)

func (p *payload) binaryDate(text []byte) bool {
	var parts [6]uint32 // from the year to the second
	microseconds, ok := splitNumbers(text, "-- ::", parts[:])
	size := dateOnly
	switch {
	case microseconds > 0:
		size = dateToFraction
	case parts[3]+parts[4]+parts[5] > 0:
		size = dateToSecond
	case parts[0]+parts[1]+parts[2] == 0: // drivers know 0000-00-00 only by its having no bytes
		size = 0
	}
	end := len(p.bytes) + 1 + size
	p.byte(byte(size)).uint16(uint16(parts[0]))
	for _, part := range parts[1:] {
		p.byte(byte(part))
	}
	p.bytes = p.uint32(microseconds).bytes[:end]
	return ok && parts[0] <= math.MaxUint16
}

func (p *payload) binaryTime(text []byte) bool {
	text, negative := bytes.CutPrefix(text, []byte("-"))
	var parts [3]uint32 // hours, minutes and seconds
	microseconds, ok := splitNumbers(text, "::", parts[:])
	size, sign := timeToSecond, byte(0)
	if microseconds > 0 {
		size = timeToFraction
	}
	if negative {
		sign = 1
	}
	end := len(p.bytes) + 1 + size
	p.byte(byte(size)).byte(sign).uint32(parts[0] / 24).byte(byte(parts[0] % 24)).byte(byte(parts[1])).byte(
		byte(parts[2]))
	p.bytes = p.uint32(microseconds).bytes[:end]
	return ok
}

// splitNumbers reads numbers that have the given separators between them, and a fraction of a second after the last.
func splitNumbers(text []byte, separators string, parts []uint32) (microseconds uint32, ok bool) {
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	part := 0
	for _, b := range whole {
		switch {
		case '0' <= b && b <= '9':
			parts[part] = 10*parts[part] + uint32(b-'0')
		case part < len(separators) && b == separators[part]:
			part++
		default:
			return 0, false
		}
	}
	sixDigits := []byte("000000")
	copy(sixDigits, fraction)
	n, err := strconv.ParseUint(string(sixDigits), 10, 32)
	return uint32(n), err == nil && part >= 2
}
