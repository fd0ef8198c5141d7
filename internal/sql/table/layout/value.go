package layout

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// Blobs keeps the values that are too long for their row.
type Blobs interface {
	ReadBlob(ctx context.Context, addr chunk.Addr) ([]byte, error)
	WriteBlob(ctx context.Context, content []byte) (chunk.Addr, error)
}

// Codec turns one column's values into tuple fields and back.
type Codec struct {
	Type     sql.Type
	Encoding tuple.Encoding
}

const (
	firstYear = 1901
	zeroYear  = 255
)

// encodings are what Dolt chooses today for a new column.
var encodings = map[querypb.Type]tuple.Encoding{
	sqltypes.Int8:      tuple.Int8,
	sqltypes.Uint8:     tuple.Uint8,
	sqltypes.Int16:     tuple.Int16,
	sqltypes.Uint16:    tuple.Uint16,
	sqltypes.Int24:     tuple.Int32,
	sqltypes.Int32:     tuple.Int32,
	sqltypes.Uint24:    tuple.Uint32,
	sqltypes.Uint32:    tuple.Uint32,
	sqltypes.Int64:     tuple.Int64,
	sqltypes.Uint64:    tuple.Uint64,
	sqltypes.Bit:       tuple.Uint64,
	sqltypes.Float32:   tuple.Float32,
	sqltypes.Float64:   tuple.Float64,
	sqltypes.Decimal:   tuple.Decimal,
	sqltypes.Year:      tuple.Year,
	sqltypes.Date:      tuple.Date,
	sqltypes.Time:      tuple.Time,
	sqltypes.Datetime:  tuple.Datetime,
	sqltypes.Timestamp: tuple.Datetime,
	sqltypes.Enum:      tuple.Enum,
	sqltypes.Set:       tuple.Set,
	sqltypes.Char:      tuple.Text,
	sqltypes.VarChar:   tuple.Text,
	sqltypes.Binary:    tuple.Bytes,
	sqltypes.VarBinary: tuple.Bytes,
	sqltypes.Text:      tuple.AdaptiveText,
	sqltypes.Blob:      tuple.AdaptiveBytes,
	sqltypes.Vector:    tuple.AdaptiveBytes,
	sqltypes.TypeJSON:  tuple.AdaptiveJSON,
	sqltypes.Geometry:  tuple.AdaptiveGeometry,
}

// modern maps every encoding to the one that holds the same kind of value in a new column.
func modern(e tuple.Encoding) tuple.Encoding {
	switch e {
	case tuple.Bit:
		return tuple.Uint64
	case tuple.Text, tuple.TextAddr:
		return tuple.AdaptiveText
	case tuple.Bytes, tuple.BytesAddr:
		return tuple.AdaptiveBytes
	case tuple.InlineJSON, tuple.JSONAddr:
		return tuple.AdaptiveJSON
	case tuple.InlineGeometry, tuple.GeometryAddr:
		return tuple.AdaptiveGeometry
	default:
		return e
	}
}

// maxInteger is the largest value of a numeric column.
func (c Codec) maxInteger() uint64 {
	bits := 8 * c.Encoding.Width()
	if typ := c.Type.Type(); typ == sqltypes.Int24 || typ == sqltypes.Uint24 {
		bits = 24
	}
	if c.Encoding.IsSigned() {
		bits--
	}
	return 1<<bits - 1
}

// Decode gives the engine's value for a field. Strings share the field's memory.
func (c Codec) Decode(ctx context.Context, blobs Blobs, field []byte) (any, error) {
	if len(field) == 0 {
		return nil, nil
	}
	if width := c.Encoding.Width(); width != 0 && width != len(field) {
		return nil, c.malformed(field)
	}
	switch c.Encoding {
	case tuple.Int8:
		return int8(field[0]), nil
	case tuple.Uint8:
		return field[0], nil
	case tuple.Int16:
		return int16(tuple.Uint(field)), nil
	case tuple.Uint16, tuple.Enum:
		return uint16(tuple.Uint(field)), nil
	case tuple.Int32:
		return int32(tuple.Uint(field)), nil
	case tuple.Uint32:
		return uint32(tuple.Uint(field)), nil
	case tuple.Int64:
		return int64(tuple.Uint(field)), nil
	case tuple.Uint64, tuple.Bit, tuple.Set:
		return tuple.Uint(field), nil
	case tuple.Float32:
		return float32(tuple.Float(field)), nil
	case tuple.Float64:
		return tuple.Float(field), nil
	case tuple.Year:
		if field[0] == zeroYear {
			return int16(0), nil
		}
		return int16(field[0]) + firstYear, nil
	case tuple.Date:
		return time.Date(int(tuple.Uint(field)>>16), time.Month(field[1]), int(field[0]), 0, 0, 0, 0, time.UTC), nil
	case tuple.Time:
		return types.Timespan(tuple.Int(field)), nil
	case tuple.Datetime:
		if c.isTimestamp() {
			return calendar.ViewOf(ctx).Show(time.UnixMicro(tuple.Int(field))), nil
		}
		return time.UnixMicro(tuple.Int(field)).UTC(), nil
	case tuple.Decimal:
		return c.decodeDecimal(field)
	default:
		return c.decodeContent(ctx, blobs, field)
	}
}

// isTimestamp picks the columns that are stored in UTC, and that the engine sees in its session's zone.
func (c Codec) isTimestamp() bool { return c.Type.Type() == sqltypes.Timestamp }

func (c Codec) malformed(field []byte) error {
	return fmt.Errorf("%w: %d bytes for a value of type %s", tuple.ErrMalformed, len(field), c.Type)
}

func (c Codec) decodeDecimal(field []byte) (any, error) {
	if len(field) < tuple.DecimalHeader {
		return nil, c.malformed(field)
	}
	d := &apd.Decimal{Exponent: int32(tuple.Uint(field[:4])), Negative: int8(field[4]) < 0}
	if magnitude := field[tuple.DecimalHeader:]; len(magnitude) == 8 {
		d.Coeff.SetUint64(binary.BigEndian.Uint64(magnitude))
	} else {
		d.Coeff.SetBytes(magnitude)
	}
	return d, nil
}

func (c Codec) decodeContent(ctx context.Context, blobs Blobs, field []byte) (any, error) {
	content, err := c.Content(ctx, blobs, field)
	if err != nil {
		return nil, err
	}
	switch modern(c.Encoding) {
	case tuple.AdaptiveText:
		return unsafe.String(unsafe.SliceData(content), len(content)), nil //nolint:gosec // chunks never change
	case tuple.AdaptiveJSON:
		return jsondoc.NewStored(content), nil
	case tuple.AdaptiveGeometry:
		if err := geometry.CheckShape(content); err != nil {
			return nil, err
		}
		shape, _, err := types.GeometryType{}.Convert(ctx, content)
		if err != nil {
			return nil, err
		}
		return srs.SwapForStorage(shape.(types.GeometryValue)), nil
	default:
		return slices.Clone(content), nil // some of the engine's functions change their argument
	}
}

// Content gives the bytes of a non-NULL string, document or shape, wherever they are kept.
func (c Codec) Content(ctx context.Context, blobs Blobs, field []byte) ([]byte, error) {
	content, blob, err := tuple.Content(c.Encoding, field)
	if err != nil || blob.IsZero() {
		return content, err
	}
	return blobs.ReadBlob(ctx, blob)
}

// Append appends the field for v, which is nothing for NULL. An adaptive field comes out inline.
func (c Codec) Append(ctx context.Context, blobs Blobs, dst []byte, v any) ([]byte, error) {
	if v == nil {
		return dst, nil
	}
	out, ok, err := c.appendExact(ctx, blobs, dst, v)
	if ok || err != nil {
		return out, err
	}
	converted, inRange, err := c.Type.Convert(ctx, v)
	if err != nil {
		return nil, err
	}
	if inRange != sql.InRange {
		return nil, sql.ErrValueOutOfRange.New(v, c.Type)
	}
	if out, ok, err = c.appendExact(ctx, blobs, dst, converted); !ok && err == nil {
		err = fmt.Errorf("cannot store a %T in a column of type %s", v, c.Type)
	}
	return out, err
}

// appendExact handles the Go type that the column's SQL type converts to.
func (c Codec) appendExact(ctx context.Context, blobs Blobs, dst []byte, v any) (out []byte, ok bool, err error) {
	if wall, ok := v.(time.Time); ok && c.isTimestamp() {
		v = calendar.ViewOf(ctx).Instant(wall)
	}
	if bits, ok := c.fixedBits(v); ok {
		return tuple.AppendUint(dst, bits, c.Encoding.Width()), true, nil
	}
	var content []byte
	kind := modern(c.Encoding)
	switch v := v.(type) {
	case *apd.Decimal:
		if kind != tuple.Decimal || v.Form != apd.Finite {
			return nil, false, nil
		}
		return appendDecimal(dst, v), true, nil
	case string:
		content, ok = unsafe.Slice(unsafe.StringData(v), len(v)), kind == tuple.AdaptiveText //nolint:gosec // only read
	case []byte:
		content, ok = v, kind == tuple.AdaptiveBytes
	case types.GeometryValue:
		// The engine does not check the SRID of a shape that came as bytes, and a search by index relies on it.
		if column, isSpatial := c.Type.(sql.SpatialColumnType); isSpatial {
			if srid, defined := column.GetSpatialTypeSRID(); defined && srid != v.GetSRID() {
				return nil, false, sql.ErrNotMatchingSRID.New(v.GetSRID(), srid)
			}
		}
		content, ok = srs.SwapForStorage(v).Serialize(), kind == tuple.AdaptiveGeometry
	case sql.JSONWrapper:
		content, err = marshalJSON(ctx, v)
		ok = kind == tuple.AdaptiveJSON
	}
	if !ok || err != nil {
		return nil, false, err
	}
	out, err = c.appendContent(ctx, blobs, dst, content)
	return out, true, err
}

func (c Codec) appendContent(ctx context.Context, blobs Blobs, dst, content []byte) ([]byte, error) {
	switch {
	case c.Encoding.IsAdaptive():
		return append(append(dst, tuple.InlineMarker), content...), nil
	case c.Encoding.IsAddr():
		addr, err := blobs.WriteBlob(ctx, content)
		return append(dst, addr[:]...), err
	default:
		return append(append(dst, content...), 0), nil
	}
}

func (c Codec) fixedBits(v any) (bits uint64, ok bool) {
	switch e := c.Encoding; v := v.(type) {
	case int8:
		return uint64(v), e == tuple.Int8
	case uint8:
		return uint64(v), e == tuple.Uint8
	case int16:
		if e == tuple.Year && v == 0 {
			return zeroYear, true
		} else if e == tuple.Year {
			return uint64(v - firstYear), v >= firstYear && v < firstYear+zeroYear
		}
		return uint64(v), e == tuple.Int16
	case uint16:
		return uint64(v), e == tuple.Uint16 || e == tuple.Enum
	case int32:
		return uint64(v), e == tuple.Int32
	case uint32:
		return uint64(v), e == tuple.Uint32
	case int64:
		return uint64(v), e == tuple.Int64
	case uint64:
		return v, e == tuple.Uint64 || e == tuple.Bit || e == tuple.Set
	case float32:
		return uint64(math.Float32bits(v)), e == tuple.Float32
	case float64:
		return math.Float64bits(v), e == tuple.Float64
	case types.Timespan:
		return uint64(v), e == tuple.Time
	case time.Time:
		if e == tuple.Date {
			return dateBits(v), true
		}
		return uint64(v.UnixMicro()), e == tuple.Datetime
	default:
		return 0, false
	}
}

func dateBits(t time.Time) uint64 {
	if t.Equal(types.ZeroTime) {
		return 0
	}
	year, month, day := t.Date()
	return uint64(year<<16 | int(month)<<8 | day)
}

func appendDecimal(dst []byte, d *apd.Decimal) []byte {
	dst = append(tuple.AppendUint(dst, uint64(d.Exponent), 4), byte(d.Sign()))
	start, width := len(dst), (d.Coeff.BitLen()+63)/64*8
	dst = append(dst, make([]byte, width)...)
	d.Coeff.FillBytes(dst[start:])
	return dst
}

func marshalJSON(ctx context.Context, document sql.JSONWrapper) ([]byte, error) {
	if stored, ok := document.(types.JSONBytes); ok {
		return stored.GetBytes(ctx)
	}
	value, err := document.ToInterface(ctx)
	if err != nil {
		return nil, err
	}
	return jsondoc.Marshal(value)
}

// AsStored gives a document as a read will give it.
func AsStored(ctx context.Context, document sql.JSONWrapper) (sql.JSONWrapper, error) {
	text, err := marshalJSON(ctx, document)
	return jsondoc.NewStored(text), err
}
