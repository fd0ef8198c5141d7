package spatial

import (
	"encoding/binary"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// TakesShapes picks the calls that can be given a *geometry.Shape in place of a value, which spares decoding that.
func TakesShapes(e sql.Expression) bool {
	c, ok := e.(*call)
	return ok && c.takesShapes
}

// HoldsInside takes a relation of a column and a literal, and says at which place that is. It is true only if the
// relation holds for every shape that lies within the literal's box, clear of its edges.
func HoldsInside(ctx *sql.Context, relation sql.Expression, literalAt int) bool {
	c, ok := relation.(*call)
	if !ok {
		return false
	}
	switch c.name {
	case "mbrintersects":
		return true
	case "mbrcontains", "mbrcovers":
		return literalAt == 0
	case "mbrwithin", "mbrcoveredby":
		return literalAt == 1
	case "st_intersects":
		a := newArguments(ctx, c)
		defer argumentPool.Put(a)
		known, err := evaluate(ctx, c.args[literalAt], nil)
		a.values = append(a.values, known, known)
		return err == nil && a.shape(literalAt).FillsItsBox()
	}
	return false
}

// Writer gives what ST_AsBinary or ST_AsGeoJSON would send for plain shapes, and makes no value on the way.
type Writer struct {
	// call is nil for a function that it does not know.
	call *call
	// The call's other arguments have been read for one system, if isSettled.
	srid                    uint32
	isSettled, fails, swaps bool
	// scale is zero unless numbers are rounded.
	scale float64
}

// NewWriter takes a call whose arguments after the first are literals.
func NewWriter(e sql.Expression) Writer {
	c, ok := e.(*call)
	if !ok || len(c.args) > 2 || c.name != "st_asbinary" && c.name != "st_aswkb" && c.name != "st_asgeojson" {
		return Writer{}
	}
	return Writer{call: c}
}

func (w *Writer) writesJSON() bool { return w.call.name == "st_asgeojson" }

// Append reports false, and appends nothing, if the call must be evaluated. It uses plain for its memory.
func (w *Writer) Append(ctx *sql.Context, dst, stored []byte, plain *geometry.Plain) ([]byte, bool) {
	if w.call == nil || len(stored) < types.SRIDSize {
		return dst, false
	}
	if srid := binary.LittleEndian.Uint32(stored); !w.isSettled || srid != w.srid {
		w.settle(ctx, srid)
	}
	switch {
	case w.fails:
	case !w.writesJSON() && !w.swaps:
		if geometry.IsStoredAsSent(stored) {
			return append(dst, stored[types.SRIDSize:]...), true
		}
	case !plain.Read(stored):
	case w.writesJSON():
		return w.appendJSON(dst, plain), true
	default:
		return appendSwapped(dst, plain), true
	}
	return dst, false
}

func (w *Writer) settle(ctx *sql.Context, srid uint32) {
	a := newArguments(ctx, w.call)
	defer argumentPool.Put(a)
	a.values = append(a.values, nil)
	for _, arg := range w.call.args[1:] {
		v, err := evaluate(ctx, arg, nil)
		a.check(err)
		a.values = append(a.values, v)
	}
	switch w.srid, w.isSettled = srid, true; {
	case a.has(1) && a.values[1] == nil:
		a.invalid()
	case !w.writesJSON():
		w.swaps = a.swapsAxes(srid, 1)
	case a.has(1):
		w.scale = a.scaleOfDigits()
	}
	w.fails = a.err != nil
}

func appendSwapped(dst []byte, plain *geometry.Plain) []byte {
	const littleEndian = 1
	dst = binary.LittleEndian.AppendUint32(append(dst, littleEndian), plain.Kind)
	if plain.Kind == types.WKBPolyID {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(len(plain.Paths)))
	}
	for _, path := range plain.Paths {
		if plain.Kind != types.WKBPointID {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(len(path.Points)))
		}
		for _, p := range path.Points {
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, math.Float64bits(p.Y)), math.Float64bits(p.X))
		}
	}
	return dst
}

func (w *Writer) appendJSON(dst []byte, plain *geometry.Plain) []byte {
	const brackets = "[[[]]]"
	name, depth := geoJSONNames[pointKind], 1
	switch plain.Kind {
	case types.WKBLineID:
		name, depth = geoJSONNames[lineKind], 2
	case types.WKBPolyID:
		name, depth = geoJSONNames[polygonKind], 3
	}
	dst = append(append(append(append(dst, `{"type": "`...), name...), `", "coordinates": `...), brackets[:depth]...)
	for i, path := range plain.Paths {
		for j, p := range path.Points {
			if j > 0 {
				dst = append(dst, "], ["...)
			} else if i > 0 {
				dst = append(dst, "]], [["...)
			}
			if w.scale != 0 {
				p = roundedTo(w.scale, p)
			}
			dst = jsondoc.AppendDouble(append(jsondoc.AppendDouble(dst, p.X), ", "...), p.Y)
		}
	}
	return append(append(dst, brackets[3:3+depth]...), '}')
}
