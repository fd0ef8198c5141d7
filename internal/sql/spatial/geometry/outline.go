package geometry

import (
	"iter"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql/types"
)

const (
	// A shape with fewer vertices is searched from end to end.
	leastInOutline = 64
	// A stretch has up to so many edges, and a box of an outline so many others under it.
	edgesInStretch, outlineFanout = 8, 8
)

// outline finds the edges of a large shape that are near a place. It is made at its first use, and then serves all the
// rows that the shape is tested against. Edges that follow each other lie close together, so it needs no sorting.
type outline struct {
	once      sync.Once
	stretches []stretch
	// layers begins with the box of each stretch, and ends with few.
	layers [][]Box
}

// stretch is a part of a path. Its polygon is -1 for one of a line.
type stretch struct {
	vertices []types.Point
	polygon  int
}

// hasEdgesInBoxes is true if boxOf holds each edge, and the shape has nothing else.
func (s *Shape) hasEdgesInBoxes() bool {
	return len(s.points) == 0 && (!s.geographic() || s.box.isPlain())
}

// boxOf takes in how far an edge may bend.
func (s *Shape) boxOf(a, b types.Point) Box {
	box := Box{West: min(a.X, b.X), South: min(a.Y, b.Y), East: max(a.X, b.X), North: max(a.Y, b.Y)}
	if s.geographic() {
		sag := maxSag(a.X - b.X)
		box.South, box.North = box.South-sag, box.North+sag
	}
	return box
}

// overlap is Intersects for boxes that keep off the date line.
func overlap(a, b *Box) bool {
	return a.West <= b.East && b.West <= a.East && a.South <= b.North && b.South <= a.North
}

func around(a, b Box) Box {
	return Box{West: min(a.West, b.West), South: min(a.South, b.South), East: max(a.East, b.East), North: max(a.North, b.North)}
}

// wholeStretches yields each line and each ring.
func (s *Shape) wholeStretches(yield func(stretch) bool) {
	for _, line := range s.lines {
		if !yield(stretch{line.Points, -1}) {
			return
		}
	}
	for i, polygon := range s.polygons {
		for _, ring := range polygon.Lines {
			if !yield(stretch{ring.Points, i}) {
				return
			}
		}
	}
}

// stretchesNear yields, in their order, stretches that have every edge whose box meets one.
func (s *Shape) stretchesNear(box Box) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		if s.outline == nil {
			s.wholeStretches(yield)
			return
		}
		s.outline.once.Do(func() { s.outline.trace(s) })
		s.outline.search(len(s.outline.layers)-1, 0, &box, yield)
	}
}

func (o *outline) trace(s *Shape) {
	var layer []Box
	for path := range s.wholeStretches {
		for first := 0; first < len(path.vertices)-1; first += edgesInStretch {
			vertices := path.vertices[first:min(first+edgesInStretch+1, len(path.vertices))]
			box := s.boxOf(vertices[0], vertices[1])
			for a, b := range edges(vertices[1:]) {
				box = around(box, s.boxOf(a, b))
			}
			o.stretches, layer = append(o.stretches, stretch{vertices, path.polygon}), append(layer, box)
		}
	}
	for o.layers = [][]Box{layer}; len(layer) > outlineFanout; o.layers = append(o.layers, layer) {
		var above []Box
		for some := range slices.Chunk(layer, outlineFanout) {
			box := some[0]
			for _, other := range some {
				box = around(box, other)
			}
			above = append(above, box)
		}
		layer = above
	}
}

func (o *outline) search(layer, first int, box *Box, yield func(stretch) bool) (goesOn bool) {
	boxes := o.layers[layer]
	for i := first; i < min(first+outlineFanout, len(boxes)); i++ {
		switch {
		case !overlap(&boxes[i], box):
		case layer == 0 && !yield(o.stretches[i]), layer > 0 && !o.search(layer-1, i*outlineFanout, box, yield):
			return false
		}
	}
	return true
}
