package geometry

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/peterstace/simplefeatures/geom"
)

// The relations are those of the OGC's simple features. Both shapes must have the same SRID, and neither may be empty.

// apart is a quick test that never errs when it says yes. Boxes that share only a pole do not look as if they meet.
func apart(a, b *Shape) bool { return !a.box.Intersects(b.box) && !sharePole(a.box, b.box) }

func sharePole(a, b Box) bool {
	return a.Globe != nil && (a.North == 90 && b.North == 90 || a.South == -90 && b.South == -90)
}

// Intersects reports whether the shapes share a point. They need not be valid.
func Intersects(a, b *Shape) (bool, error) {
	if apart(a, b) {
		return false, nil
	}
	// The tests below are quickest if a is the smaller shape.
	if cmp.Or(cmp.Compare(a.Dimension(), b.Dimension()), cmp.Compare(a.box.height(), b.box.height())) > 0 {
		a, b = b, a
	}
	if b.canLocate() {
		for path := range a.paths() {
			if b.locate(path[0]) != exterior || len(path) > 1 && b.locate(path[len(path)/2]) != exterior {
				return true, nil
			}
		}
		if a.Dimension() == 0 || b.staysClear(a.box) {
			return false, nil
		}
		switch contactOf(a, b) {
		case clearlyCrossing:
			return true, nil
		case clearlyNone:
			return b.startsIn(a), nil
		case doubtful:
		}
	}
	drawn, err := draw(a, b)
	return err == nil && geom.Intersects(drawn[0], drawn[1]), err
}

// Within reports whether a lies in b, and not only on its boundary.
func Within(ctx context.Context, a, b *Shape) (bool, error) {
	if apart(a, b) || a.Dimension() > b.Dimension() || !a.geographic() && !b.box.Covers(a.box) {
		return false, nil
	}
	for path := range a.paths() {
		if a.Dimension() > 0 && b.canLocate() && b.locate(path[0]) == exterior {
			return false, nil
		}
	}
	if a.Dimension() > 0 || b.collection || !b.canLocate() || b.cut != nil && !a.box.isPlain() {
		return relate(ctx, a, b, func(m matrix) bool { return m.interiorsMeet() && !m.firstSticksOut() })
	}
	best := exterior
	for _, p := range a.points {
		where := b.locate(p)
		if where == exterior {
			return false, nil
		}
		best = max(best, where)
	}
	return best == interior, nil
}

// staysClear is a quick test that never errs when it says yes: no point or edge of the shape comes near the box. The
// box is then wholly inside the shape or wholly outside.
func (s *Shape) staysClear(box Box) bool {
	if !s.hasEdgesInBoxes() || s.geographic() && !box.isPlain() {
		return false
	}
	for near := range s.stretchesNear(box) {
		for a, b := range edges(near.vertices) {
			if edge := s.boxOf(a, b); overlap(&edge, &box) {
				return false
			}
		}
	}
	return true
}

// Equals reports whether the shapes have the same points.
func Equals(ctx context.Context, a, b *Shape) (bool, error) {
	if a.Dimension() != b.Dimension() || !a.geographic() && a.box != b.box {
		return false, nil
	}
	return relate(ctx, a, b, func(m matrix) bool { return !m.firstSticksOut() && !m.secondSticksOut() })
}

// InteriorsMeet reports whether the shapes do more than touch.
func InteriorsMeet(ctx context.Context, a, b *Shape) (bool, error) {
	return relate(ctx, a, b, matrix.interiorsMeet)
}

// Touches reports whether the shapes meet, but their interiors do not.
func Touches(ctx context.Context, a, b *Shape) (bool, error) {
	return relate(ctx, a, b, func(m matrix) bool { return !m.interiorsMeet() && m.any(1, 3, 4) })
}

// Crosses reports whether a passes through b, which must not have a lower dimension, and out of it.
func Crosses(ctx context.Context, a, b *Shape) (bool, error) {
	return relate(ctx, a, b, func(m matrix) bool {
		if a.Dimension() == b.Dimension() {
			return m[0] == '0'
		}
		return m.interiorsMeet() && m.firstSticksOut()
	})
}

// Overlaps reports whether shapes of one dimension share a part of that dimension, and neither covers the other.
func Overlaps(ctx context.Context, a, b *Shape) (bool, error) {
	return relate(ctx, a, b, func(m matrix) bool {
		return int(m[0]-'0') == a.Dimension() && m.firstSticksOut() && m.secondSticksOut()
	})
}

// matrix is a DE-9IM: the dimensions in which the interior, boundary and exterior of one shape meet those of another.
type matrix string

// firstInside and secondInside describe a shape deep inside a polygon, in the cells that the relations look at.
func firstInside(dimension int) matrix  { return matrix(strconv.Itoa(dimension) + "FFFFF212") }
func secondInside(dimension int) matrix { return matrix(strconv.Itoa(dimension) + "F2FF1FF2") }

// apartMatrix is for shapes that share no point.
const apartMatrix matrix = "FFFFFFFFF"

// transposed describes the shapes the other way round.
func (m matrix) transposed() matrix {
	return matrix([]byte{m[0], m[3], m[6], m[1], m[4], m[7], m[2], m[5], m[8]})
}

func (m matrix) any(cells ...int) bool {
	for _, cell := range cells {
		if m[cell] != 'F' {
			return true
		}
	}
	return false
}

func (m matrix) interiorsMeet() bool   { return m.any(0) }
func (m matrix) firstSticksOut() bool  { return m.any(2, 5) }
func (m matrix) secondSticksOut() bool { return m.any(6, 7) }

// relate decides a relation that never holds between shapes that are apart.
func relate(ctx context.Context, a, b *Shape, holds func(matrix) bool) (bool, error) {
	// Most rows lie well inside or well outside a large shape, whose topology is slow to build.
	switch {
	case apart(a, b):
		return false, nil
	case b.staysClear(a.box):
		return b.locate(a.box.corner()) == interior && holds(firstInside(a.Dimension())), nil
	case a.staysClear(b.box):
		return a.locate(b.box.corner()) == interior && holds(secondInside(b.Dimension())), nil
	}
	if m := quickMatrix(a, b); m != "" {
		return m != apartMatrix && holds(m), nil
	} else if m := quickMatrix(b, a); m != "" {
		return m != apartMatrix && holds(m.transposed()), nil
	}
	drawn, err := draw(a, b)
	if err != nil {
		return false, err
	}
	for i, s := range []*Shape{a, b} {
		g := drawn[i]
		if g.Validate() != nil {
			if !s.isValidAsCut() {
				return false, ErrInvalid
			}
			if g, err = sew(ctx, g); err != nil {
				return false, fmt.Errorf("joining the parts at the date line: %w", err)
			}
		}
		if drawn[i], err = mergePolygons(g); err != nil {
			return false, fmt.Errorf("merging the polygons of a collection: %w", err)
		}
	}
	// Relate joins what is a rounding error apart, and so could find a contact between shapes that are disjoint.
	if meet, err := Intersects(a, b); !meet {
		return false, err
	}
	cells, err := geom.Relate(drawn[0], drawn[1])
	if err != nil {
		return false, fmt.Errorf("relating the geometries: %w", err)
	}
	return holds(matrix(cells)), nil
}

// mergePolygons removes the boundaries between the polygons of a collection, which belong to its interior.
func mergePolygons(g geom.Geometry) (geom.Geometry, error) {
	if !g.IsGeometryCollection() {
		return g, nil
	}
	var polygons, others []geom.Geometry
	for _, part := range g.Dump() {
		if part.IsPolygon() {
			polygons = append(polygons, part)
		} else {
			others = append(others, part)
		}
	}
	if len(polygons) < 2 {
		return g, nil
	}
	merged, err := geom.UnionMany(polygons)
	return geom.NewGeometryCollection(append(others, merged)).AsGeometry(), err
}

// IsValid reports whether the shape follows the OGC's rules: for example, rings do not cross.
func (s *Shape) IsValid() (bool, error) {
	drawn, err := draw(s)
	return err == nil && (drawn[0].Validate() == nil || s.isValidAsCut()), err
}

// IsSimple reports whether points are distinct, and lines meet only at their ends. It is not for collections.
func (s *Shape) IsSimple() (bool, error) {
	drawn, err := draw(s)
	if err != nil {
		return false, err
	}
	simple, _ := drawn[0].IsSimple()
	return simple || len(s.lines)+len(s.points) == 0 && s.isValidAsCut(), nil
}
