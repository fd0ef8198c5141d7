package geometry

import (
	"encoding/binary"
	"math"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// Plain is a point, a line or a polygon that was read from stored bytes, into memory that the next Read uses again.
type Plain struct {
	SRID uint32
	// Kind is the number that WKB has for it.
	Kind uint32
	// Paths has the point, the line or the rings.
	Paths []types.LineString

	globe    *srs.Globe
	vertices []types.Point
	shape    Shape
}

// Read reports false for any other shape, and for one that a function might refuse.
func (p *Plain) Read(stored []byte) bool {
	const header, mostBytes = types.SRIDSize + types.EndianSize + types.TypeSize, 64 << 10
	if len(stored) > mostBytes || !IsStoredAsSent(stored) {
		return false
	}
	p.SRID, p.Kind = binary.LittleEndian.Uint32(stored), binary.LittleEndian.Uint32(stored[header-types.TypeSize:])
	system, known := srs.Of(p.SRID)
	mostX, mostY := math.MaxFloat64, math.MaxFloat64
	if p.globe = system.Globe; p.globe != nil {
		mostX, mostY = p.globe.HalfTurn, p.globe.HalfTurn/2
	}
	rest := stored[header:]
	if p.Kind == types.WKBPolyID {
		rest = rest[types.CountSize:]
	}
	if p.Paths, p.vertices = p.Paths[:0], p.vertices[:0]; cap(p.vertices) < len(rest)/types.PointSize {
		p.vertices = make([]types.Point, 0, 2*len(rest)/types.PointSize)
	}
	for len(rest) > 0 && known {
		count, first := 1, len(p.vertices)
		if p.Kind != types.WKBPointID {
			count, rest = int(binary.LittleEndian.Uint32(rest)), rest[types.CountSize:]
		}
		for ; count > 0; count, rest = count-1, rest[types.PointSize:] {
			x, y := math.Float64frombits(binary.LittleEndian.Uint64(rest)), math.Float64frombits(binary.LittleEndian.Uint64(rest[8:]))
			if !(math.Abs(x) <= mostX && math.Abs(y) <= mostY) {
				return false
			}
			p.vertices = append(p.vertices, types.Point{SRID: p.SRID, X: x, Y: y})
		}
		path := p.vertices[first:len(p.vertices):len(p.vertices)]
		if p.Kind == types.WKBPolyID && path[0] != path[len(path)-1] {
			return false
		}
		p.Paths = append(p.Paths, types.LineString{SRID: p.SRID, Points: path})
	}
	return known
}

// Shape is what New would give. It is valid until the next Read.
func (p *Plain) Shape() *Shape {
	s := &p.shape
	s.clear(p.SRID, p.globe)
	switch p.Kind {
	case types.WKBPointID:
		s.points = append(s.points, p.vertices[0])
	case types.WKBLineID:
		s.lines = append(s.lines, p.Paths[0])
	default:
		s.polygons = append(s.polygons, types.Polygon{SRID: p.SRID, Lines: p.Paths})
	}
	if p.globe == nil {
		s.box = boxAround(p.vertices)
	}
	s.complete()
	return s
}

func boxAround(vertices []types.Point) Box {
	box := Box{West: vertices[0].X, South: vertices[0].Y, East: vertices[0].X, North: vertices[0].Y}
	for _, v := range vertices[1:] {
		box.West, box.South, box.East, box.North = min(box.West, v.X), min(box.South, v.Y), max(box.East, v.X), max(box.North, v.Y)
	}
	return box
}
