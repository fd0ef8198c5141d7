package geometry

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// Box is a bounding rectangle, edges included. One that crosses the date line has West > East.
type Box struct {
	West, South, East, North float64
	// Globe is nil on a plane.
	Globe *srs.Globe
}

// interval is a box's extent along one axis.
type interval struct{ low, high float64 }

func (a interval) meets(b interval) bool  { return a.low <= b.high && b.low <= a.high }
func (a interval) covers(b interval) bool { return a.low <= b.low && b.high <= a.high }

// interiorsMeet takes a point for its own interior.
func (a interval) interiorsMeet(b interval) bool { return a == b || a.low < b.high && b.low < a.high }

func (b Box) vertical() interval { return interval{b.South, b.North} }

// horizontal returns the longitudes after some turns around the globe.
func (b Box) horizontal(turns float64) interval {
	if b.West > b.East {
		return interval{b.West + 360*turns, b.East + 360*(turns+1)}
	}
	return interval{b.West + 360*turns, b.East + 360*turns}
}

// onBothAxes reports whether a relation holds between the extents of two boxes.
func (b Box) onBothAxes(holds func(a, b interval) bool, other Box) bool {
	if !holds(b.vertical(), other.vertical()) {
		return false
	}
	if holds(b.horizontal(0), other.horizontal(0)) {
		return true
	}
	if b.Globe != nil && b.East-b.West == 360 {
		return holds(interval{-720, 720}, other.horizontal(0))
	}
	return b.Globe != nil && (holds(b.horizontal(1), other.horizontal(0)) || holds(b.horizontal(0), other.horizontal(1)))
}

// Intersects reports whether the boxes share a point.
func (b Box) Intersects(other Box) bool { return b.onBothAxes(interval.meets, other) }

// Covers reports whether no point of the other box lies outside this one.
func (b Box) Covers(other Box) bool { return b.onBothAxes(interval.covers, other) }

// Equals reports whether the boxes have the same points.
func (b Box) Equals(other Box) bool { return b.Covers(other) && other.Covers(b) }

// Contains is Covers, except for a box that lies wholly on the boundary. A flat box counts as a line or a point.
func (b Box) Contains(other Box) bool { return b.Covers(other) && b.interiorsMeet(other) }

// Touches reports whether the boxes meet only at the boundary of one of them.
func (b Box) Touches(other Box) bool { return b.Intersects(other) && !b.interiorsMeet(other) }

// Overlaps reports whether the interiors meet and neither box covers the other.
func (b Box) Overlaps(other Box) bool {
	return b.interiorsMeet(other) && !b.Covers(other) && !other.Covers(b)
}

func (b Box) interiorsMeet(other Box) bool { return b.onBothAxes(interval.interiorsMeet, other) }

// geographicBox includes the bulges of the edges, and leaves out the widest gap between longitudes.
func (s *Shape) geographicBox() Box {
	if s.Dimension() == 0 && len(s.points) == 1 {
		p := s.points[0]
		return Box{West: p.X, South: p.Y, East: p.X, North: p.Y, Globe: s.globe}
	}
	box := Box{South: math.Inf(1), North: math.Inf(-1), Globe: s.globe}
	include := func(latitude float64) { box.South, box.North = min(box.South, latitude), max(box.North, latitude) }
	spans := make([]interval, 0, 4)
	for path := range s.paths() {
		include(path[0].Y)
		spans = append(spans, interval{path[0].X, path[0].X})
		for a, b := range edges(path) {
			include(b.Y)
			if isPole(a) && isPole(b) {
				spans = append(spans, interval{b.X, b.X})
				continue
			}
			spans = extend(spans, a.X, b.X)
			if latitude, ok := apexBetween(s.globe, a, b); ok {
				include(latitude)
			}
		}
	}
	for _, polygon := range s.polygons {
		if pole := enclosedPole(s.globe, polygon.Lines[0].Points); pole != 0 {
			include(pole)
		}
	}
	// An edge over a pole would fit in either half of the globe. As in MySQL, it takes the one that its ends name.
	box.West, box.East = aroundWidestGap(append(spans, s.halves...))
	return box
}

func apexBetween(globe *srs.Globe, a, b types.Point) (latitude float64, ok bool) {
	if width := eastward(a.X, b.X); width == 0 || math.Abs(a.Y-b.Y) > 4*maxSag(width) {
		return 0, false
	}
	return newGeodesic(globe, a, b).apex()
}

// extend grows the last span, which holds one longitude, to another. At the date line it starts a new span.
func extend(spans []interval, from, to float64) []interval {
	last := &spans[len(spans)-1]
	switch {
	case to-from < -180:
		last.high = 180
		return append(spans, interval{-180, to})
	case to-from > 180:
		last.low = -180
		return append(spans, interval{to, 180})
	}
	last.low, last.high = min(last.low, to), max(last.high, to)
	return spans
}

func aroundWidestGap(spans []interval) (west, east float64) {
	if len(spans) == 0 {
		return 0, 0
	}
	slices.SortFunc(spans, func(a, b interval) int { return cmp.Compare(a.low, b.low) })
	var widest float64
	reached := spans[0].high
	for _, span := range spans[1:] {
		if span.low-reached > widest {
			widest, west, east = span.low-reached, span.low, reached
		}
		reached = max(reached, span.high)
	}
	if spans[0].low+360-reached >= widest {
		return spans[0].low, reached
	}
	return west, east
}

// VertexBoxes returns plain rectangles for searching an index that knows only the vertices of shapes. If a shape's
// box meets this one, and its vertices all have longitudes of one sign and at most width apart, then the rectangle
// around its vertices meets one of the results.
func (b Box) VertexBoxes(width float64) (boxes [2]Box, count int) {
	if b.Globe == nil {
		return [2]Box{b}, 1
	}
	// An edge bulges toward the nearer pole, so its ends may lie closer to the equator than the box does.
	shrink := max(0, math.Cos(min(width, 180)*degree/2/(1-2*b.Globe.Flattening)))
	lowest := func(latitude float64) float64 {
		return max(0, math.Atan(math.Tan(latitude*degree)*shrink)/degree-1e-9)
	}
	if b.North == 90 || b.South == -90 {
		b.West, b.East = -180, 180
	}
	if b.South > 0 {
		b.South = lowest(b.South)
	}
	if b.North < 0 {
		b.North = -lowest(-b.North)
	}
	boxes = [2]Box{b, b}
	switch {
	case b.West > b.East:
		boxes[0].East, boxes[1].West = 180, -180
	case b.East == 180:
		boxes[1].West, boxes[1].East = -180, -180
	case b.West == -180:
		boxes[1].West, boxes[1].East = 180, 180
	default:
		return boxes, 1
	}
	return boxes, 2
}

func (b Box) corner() types.Point { return types.Point{X: b.West, Y: b.South} }
func (b Box) height() float64     { return b.North - b.South }

// isPlain reports whether a geographic box keeps off the date line and the poles.
func (b Box) isPlain() bool {
	return -180 < b.West && b.West <= b.East && b.East < 180 && -90 < b.South && b.North < 90
}
