package tuple

import "github.com/relaychain/relaychain/internal/model/chunk"

// Encoding says how a field's bytes hold its value. Numbers are little-endian.
type Encoding uint8

// The encodings that Dolt writes for MySQL's types.
const (
	Int8     Encoding = 1
	Uint8    Encoding = 2
	Int16    Encoding = 3
	Uint16   Encoding = 4
	Int32    Encoding = 7
	Uint32   Encoding = 8
	Int64    Encoding = 9
	Uint64   Encoding = 10
	Float32  Encoding = 11
	Float64  Encoding = 12
	Bit      Encoding = 13
	Hash128  Encoding = 14
	Year     Encoding = 15 // the year minus 1901; 255 is year 0
	Date     Encoding = 16 // year<<16 | month<<8 | day
	Time     Encoding = 17 // microseconds
	Datetime Encoding = 18 // microseconds since 1970
	Enum     Encoding = 19
	Set      Encoding = 20
	ZCell    Encoding = 25

	// The older generation of large values: always the address of a blob.
	BytesAddr    Encoding = 21
	TextAddr     Encoding = 23
	JSONAddr     Encoding = 24
	GeometryAddr Encoding = 26

	// The content, then a zero byte.
	Text           Encoding = 128
	Bytes          Encoding = 129
	InlineJSON     Encoding = 131
	InlineGeometry Encoding = 133

	Decimal Encoding = 130 // exponent i32, sign i8, then the magnitude, big-endian

	// Today's large values: inline or in a blob, whichever suits the row.
	AdaptiveText     Encoding = 135
	AdaptiveBytes    Encoding = 136
	AdaptiveGeometry Encoding = 138
	AdaptiveJSON     Encoding = 139
)

// Width is the length of every non-NULL field, or 0 if it varies.
func (e Encoding) Width() int {
	switch e {
	case Int8, Uint8, Year:
		return 1
	case Int16, Uint16, Enum:
		return 2
	case Int32, Uint32, Float32, Date:
		return 4
	case Int64, Uint64, Float64, Bit, Time, Datetime, Set:
		return 8
	case Hash128:
		return 16
	case ZCell:
		return len(Cell{})
	case BytesAddr, TextAddr, JSONAddr, GeometryAddr:
		return chunk.AddrSize
	default:
		return 0
	}
}

// IsSigned reports whether fields are two's complement integers.
func (e Encoding) IsSigned() bool {
	return e == Int8 || e == Int16 || e == Int32 || e == Int64 || e == Time || e == Datetime
}

// IsAddr reports whether every field is the address of a blob.
func (e Encoding) IsAddr() bool {
	return e == BytesAddr || e == TextAddr || e == JSONAddr || e == GeometryAddr
}

// IsAdaptive reports whether a field may be either inline or in a blob.
func (e Encoding) IsAdaptive() bool {
	return e == AdaptiveText || e == AdaptiveBytes || e == AdaptiveGeometry || e == AdaptiveJSON
}

// IsTerminated reports whether a field is its content and a zero byte.
func (e Encoding) IsTerminated() bool {
	return e == Text || e == Bytes || e == InlineJSON || e == InlineGeometry
}

// Uint reads a field of up to 8 bytes as an unsigned number.
func Uint(field []byte) uint64 {
	switch len(field) {
	case 8:
		return le.Uint64(field)
	case 4:
		return uint64(le.Uint32(field))
	case 2:
		return uint64(le.Uint16(field))
	case 1:
		return uint64(field[0])
	default:
		return 0
	}
}

// Int reads a field of up to 8 bytes as a signed number.
func Int(field []byte) int64 {
	unused := uint(64-8*len(field)) & 63
	return int64(Uint(field)<<unused) >> unused
}

// AppendUint appends the low width bytes of v.
func AppendUint(dst []byte, v uint64, width int) []byte {
	return le.AppendUint64(dst, v)[:len(dst)+width]
}
