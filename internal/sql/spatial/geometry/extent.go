package geometry

import (
	"encoding/binary"
	"math"
)

// Extent is about where a shape lies, in few bytes. It takes in the shape's box.
type Extent struct {
	srid                     uint32
	west, south, east, north float32
}

// Anywhere is an extent that every area may meet.
var Anywhere = Extent{west: float32(math.Inf(-1)), south: float32(math.Inf(-1)), east: float32(math.Inf(1)), north: float32(math.Inf(1))}

// NewExtent rounds a box outwards. That never passes a pole or the date line, which a float32 holds exactly.
func NewExtent(srid uint32, b Box) Extent {
	e := Extent{srid, roundDown(b.West), roundDown(b.South), -roundDown(-b.East), -roundDown(-b.North)}
	if b.West > b.East && e.west <= e.east { // its ends have met behind the globe
		e.west, e.east = -180, 180
	}
	return e
}

func roundDown(x float64) float32 {
	near := float32(max(-math.MaxFloat32, min(x, math.MaxFloat32)))
	if float64(near) > x {
		return math.Nextafter32(near, Anywhere.west)
	}
	return near
}

// MayMeet is also true for a shape of another system, which is for a function to report.
func (a *Area) MayMeet(shape *Extent) bool {
	for i := range a.Boxes {
		b := &a.Boxes[i]
		if b.South > float64(shape.north) || float64(shape.south) > b.North {
			continue
		}
		if b.Globe == nil && b.West <= float64(shape.east) && float64(shape.west) <= b.East ||
			b.Globe != nil && shape.meetsOnGlobe(b) {
			return true
		}
	}
	return a.Everywhere || a.SRID != shape.srid
}

func (e *Extent) meetsOnGlobe(b *Box) bool {
	box := Box{West: float64(e.west), South: float64(e.south), East: float64(e.east), North: float64(e.north)}
	return !isBeside(b, &box) && b.Intersects(box) || sharePole(*b, box)
}

// Encloses is true only of a shape within the first box of the area, clear of its edges.
func (a *Area) Encloses(shape *Extent) bool {
	b := &a.Boxes[0]
	return b.West < float64(shape.west) && shape.west <= shape.east && float64(shape.east) < b.East &&
		b.South < float64(shape.south) && float64(shape.north) < b.North && a.SRID == shape.srid
}

// IsKnownIn is false for an extent that says nothing about where its shape lies in a system.
func (e *Extent) IsKnownIn(srid uint32) bool { return e.srid == srid && *e != Anywhere }

// With returns an extent that may meet every area which either may.
func (e Extent) With(other Extent) Extent {
	if e.srid != other.srid {
		return Anywhere
	}
	if e.west > e.east || other.west > other.east {
		e.west, e.east = -180, 180
	}
	return Extent{e.srid, min(e.west, other.west), min(e.south, other.south), max(e.east, other.east), max(e.north, other.north)}
}

// Centre is for putting extents side by side. It is zero for one without bounds.
func (e *Extent) Centre() [2]float32 {
	centre := [2]float32{e.west/2 + e.east/2, e.south/2 + e.north/2}
	if !(math.Abs(float64(centre[0])+float64(centre[1])) <= math.MaxFloat64) {
		return [2]float32{}
	}
	return centre
}

// ExtentSize is the length that Append adds.
const ExtentSize = 20

// Append writes the extent for Read.
func (e *Extent) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, e.srid)
	for _, edge := range [...]float32{e.west, e.south, e.east, e.north} {
		dst = binary.LittleEndian.AppendUint32(dst, math.Float32bits(edge))
	}
	return dst
}

// Read takes what Append wrote.
func (e *Extent) Read(data *[ExtentSize]byte) {
	edge := func(at int) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data[at:])) }
	e.srid, e.west, e.south, e.east, e.north = binary.LittleEndian.Uint32(data[:]), edge(4), edge(8), edge(12), edge(16)
}

// isBeside is a quick test that never errs when it says yes: the boxes share no longitude.
func isBeside(a, b *Box) bool {
	if a.West > b.West {
		a, b = b, a
	}
	return a.West <= a.East && a.East < b.West && b.West <= b.East && b.East-a.West < 359
}
