package geometry

import (
	"fmt"
	"math"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// Area is where a search looks: at the shapes whose boxes meet any of its own. The zero Area is nowhere.
type Area struct {
	Boxes []Box
	SRID  uint32
	// Everywhere takes in all shapes, whatever the boxes and the SRID.
	Everywhere bool
}

// Add makes the area take in another.
func (a *Area) Add(other Area) {
	switch {
	case a.Everywhere || other.Everywhere || a.Boxes != nil && other.Boxes != nil && a.SRID != other.SRID:
		*a = Area{Everywhere: true}
	case other.Boxes != nil:
		a.Boxes, a.SRID = append(a.Boxes, other.Boxes...), other.SRID
	}
}

func (a Area) String() string {
	switch {
	case a.Everywhere:
		return "everywhere"
	case len(a.Boxes) != 1:
		return fmt.Sprintf("%d boxes", len(a.Boxes))
	}
	b := a.Boxes[0]
	return fmt.Sprintf("box(%v %v,%v %v)", b.West, b.South, b.East, b.North)
}

// LeastRadius is below the radius of a globe's curvature everywhere.
func LeastRadius(globe *srs.Globe) float64 { return globe.Radius * (1 - 2.1*globe.Flattening - 1e-4) }

// Grown returns a box that has all places within reach of this one, and a little more for rounding. On a globe the
// reach is an angle, in radians.
func (b Box) Grown(reach float64) Box {
	reach = reach*(1+1e-6) + 1e-9*b.Magnitude()
	if b.Globe == nil {
		return Box{West: b.West - reach, South: b.South - reach, East: b.East + reach, North: b.North + reach}
	}
	grown := Box{
		West: -180, South: max(-90, b.South-reach/degree), East: 180, North: min(90, b.North+reach/degree),
		Globe: b.Globe,
	}
	if grown.South == -90 || grown.North == 90 {
		return grown
	}
	sideways := math.Asin(min(1, math.Sin(reach)/math.Cos(max(-b.South, b.North)*degree))) / degree
	if span := b.horizontal(0); span.high-span.low+2*sideways < 360 {
		grown.West, grown.East = eastward(0, b.West-sideways), eastward(0, b.East+sideways)
	}
	return grown
}

// Magnitude is the size of a plane's coordinates at the box, and at least 1. On a globe it is 1 radian.
func (b Box) Magnitude() float64 {
	if b.Globe != nil {
		return 1
	}
	return max(1, -b.West, b.East, -b.South, b.North)
}

// AsStored gives a result of VertexBoxes in the unit, and with the order of axes, of stored shapes.
func (b Box) AsStored() Box {
	if b.Globe != nil && b.Globe.HalfTurn != 180 {
		const rounding = 1e-9
		scale := b.Globe.HalfTurn / 180
		b.West, b.South = b.West*scale-rounding, b.South*scale-rounding
		b.East, b.North = b.East*scale+rounding, b.North*scale+rounding
	}
	if b.Globe.IsStoredSwapped() {
		b.West, b.South, b.East, b.North = b.South, b.West, b.North, b.East
	}
	return b
}
