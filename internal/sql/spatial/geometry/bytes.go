package geometry

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// MaxDepth bounds the nesting of geometry collections.
const MaxDepth = 100

// ErrTooDeep is for a shape beyond MaxDepth.
var ErrTooDeep = fmt.Errorf("the geometry has more than %d levels of collections", MaxDepth)

var errShape = errors.New("invalid GIS data: the bytes are not a geometry; ST_GeomFromWKB and ST_GeomFromText make one")

// CheckShape must pass a value before a geometry type converts it. The engine allocates what the counts in the bytes
// say, which is up to 100 GB for any that are not a shape, and recurses into collections without limit.
func CheckShape(value any) error {
	if text, ok := value.(string); ok {
		value = []byte(text)
	}
	data, ok := value.([]byte)
	if !ok {
		return nil
	}
	return CheckWKB(data[min(len(data), types.SRIDSize):])
}

// CheckWKB is CheckShape for well-known binary, which has no SRID.
func CheckWKB(data []byte) error {
	r := wkbReader{rest: data}
	r.shape(0, 0)
	return r.err
}

// IsStoredAsSent recognises the common shapes whose stored bytes are also those that a client gets.
func IsStoredAsSent(stored []byte) bool {
	const littleEndian, leastInLine, leastInRing = 1, 2, 4
	r := wkbReader{rest: stored}
	number := func() uint32 { return binary.LittleEndian.Uint32(r.take(types.CountSize)) }
	hasPath := func(least uint32) bool {
		points := number()
		r.take(int64(points) * types.PointSize)
		return points >= least
	}
	ok := !srs.GlobeOf(number()).IsStoredSwapped() && r.take(types.EndianSize)[0] == littleEndian
	switch number() {
	case types.WKBPointID:
		r.take(types.PointSize)
	case types.WKBLineID:
		ok = ok && hasPath(leastInLine)
	case types.WKBPolyID:
		rings := number()
		for ok = ok && rings > 0; ok && rings > 0; rings-- {
			ok = hasPath(leastInRing)
		}
	default:
		return false
	}
	return ok && r.err == nil && len(r.rest) == 0
}

type wkbReader struct {
	rest []byte
	err  error
}

func (r *wkbReader) take(n int64) []byte {
	if r.err == nil && n > int64(len(r.rest)) {
		r.err = errShape
	}
	if r.err != nil {
		return make([]byte, types.CountSize)
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

// shape skips one shape, which has to be of the kind wanted, unless that is 0.
func (r *wkbReader) shape(depth int, wanted uint32) {
	var order binary.ByteOrder = binary.LittleEndian
	if r.take(types.EndianSize)[0] == 0 {
		order = binary.BigEndian
	}
	number := func() uint32 { return order.Uint32(r.take(types.CountSize)) }
	each := func(part func()) {
		for n := number(); n > 0 && r.err == nil; n-- {
			part()
		}
	}
	points := func() { r.take(int64(number()) * types.PointSize) }
	switch kind := number(); {
	case wanted != 0 && kind != wanted, kind < types.WKBPointID, kind > types.WKBGeomCollID:
		r.err = errShape
	case kind == types.WKBPointID:
		r.take(types.PointSize)
	case kind == types.WKBLineID:
		points()
	case kind == types.WKBPolyID:
		each(points)
	case kind != types.WKBGeomCollID:
		each(func() { r.shape(depth, kind-types.WKBMultiPointID+types.WKBPointID) })
	case depth >= MaxDepth:
		r.err = ErrTooDeep
	default:
		each(func() { r.shape(depth+1, 0) })
	}
}

// CheckWKT bounds the parentheses. A multipolygon has three levels of its own.
func CheckWKT(text string) error {
	depth := 0
	for _, c := range []byte(text) {
		switch c {
		case '(':
			if depth++; depth > MaxDepth+3 {
				return ErrTooDeep
			}
		case ')':
			depth = max(depth-1, 0)
		}
	}
	return nil
}

// ErrNotShape refuses to take values of another type for geometries, where CheckShape could not see them.
var ErrNotShape = errors.New("only a geometry can become a geometry here; ST_GeomFromWKB and ST_GeomFromText make one")

// MayBeBytes reports whether a geometry type might decode the values of a type.
func MayBeBytes(t sql.Type) bool { return !types.IsGeometry(t) && t != types.Null }
