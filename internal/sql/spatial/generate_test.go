package spatial_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// region is a grid on which shapes are drawn. It is coarse, so that they often share vertices and edges.
type region struct {
	srid        int
	west, south float64
	// width and height are those of a square of the grid.
	width, height float64
}

const gridSize = 8

func (r region) crossesDateLine() bool { return r.srid == 4326 && r.west+gridSize*r.width > 180 }

var regions = []region{
	{0, 0, 0, 1, 1},
	{0, -4, -4, 1, 1},
	{3857, 1000, -2000, 250, 250},
	{4326, 10, 50, 1.0 / 128, 1.0 / 128},
	{4326, -4, -4, 1, 1},
	{4326, 172, -60, 2, 2},
	{4326, 20, 25, 12, 5},
	{4326, 140, 66, 10, 2.5},
}

type generator struct {
	*rand.Rand
	region
	// jitter moves every vertex off the grid, so that nothing merely touches.
	jitter bool
}

func newGenerator(seed uint64) generator {
	count := uint64(len(regions))
	return generator{rand.New(rand.NewPCG(seed, 1)), regions[seed%count], seed/count%2 == 1}
}

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

type node struct{ x, y int }

func (g generator) node() node { return node{g.IntN(gridSize + 1), g.IntN(gridSize + 1)} }

func (g generator) vertex(n node) string {
	x, y := float64(n.x), float64(n.y)
	if g.jitter {
		x, y = x-float64(1+g.IntN(999))/4096, y-float64(1+g.IntN(999))/4096
	}
	x, y = g.west+x*g.width, g.south+y*g.height
	if g.srid == 4326 {
		return fmt.Sprint(y, math.Remainder(x, 360))
	}
	return fmt.Sprint(x, y)
}

func (g generator) path(closed bool, nodes ...node) string {
	var vertices []string
	for _, n := range nodes {
		vertices = append(vertices, g.vertex(n))
	}
	if closed {
		vertices = append(vertices, vertices[0])
	}
	if g.IntN(2) == 0 {
		slices.Reverse(vertices)
	}
	return "(" + strings.Join(vertices, ",") + ")"
}

func (g generator) point() string { return g.path(false, g.node()) }

func (g generator) line() string {
	nodes := []node{g.node()}
	for count := 2 + g.IntN(3); len(nodes) < count; {
		next, last := g.node(), nodes[len(nodes)-1]
		if g.IntN(3) == 0 {
			next.x = last.x
		}
		if !slices.Contains(nodes, next) {
			nodes = append(nodes, next)
		}
	}
	return g.path(false, nodes...)
}

// polygon stays between two columns of the grid.
func (g generator) polygon(from, to int) string {
	west, south := from+g.IntN(to-from-1), g.IntN(gridSize-1)
	east, north := west+2+g.IntN(to-west-1), south+2+g.IntN(gridSize-south-1)
	corners := []node{{west, south}, {east, south}, {east, north}, {west, north}}
	switch g.IntN(4) {
	case 0:
		gone := g.IntN(len(corners))
		corners = slices.Delete(corners, gone, gone+1)
	case 1:
		corners = slices.Insert(corners, 2, node{east - 1, north - 1})
	case 2:
		if east-west > 3 && north-south > 3 && g.width < 10 {
			hole := g.path(true, node{west + 1, south + 1}, node{east - 1, south + 1}, node{east - 1, north - 1})
			return "(" + g.path(true, corners...) + "," + hole + ")"
		}
	}
	return "(" + g.path(true, corners...) + ")"
}

func (g generator) text(collections bool) string {
	switch kind := g.IntN(12); {
	case kind < 2:
		return "POINT" + g.point()
	case kind < 4:
		return "LINESTRING" + g.line()
	case kind == 4:
		return "MULTIPOINT(" + g.point() + "," + g.point() + ")"
	case kind == 5:
		return "MULTILINESTRING(" + g.line() + "," + g.line() + ")"
	case kind == 6:
		return "MULTIPOLYGON(" + g.polygon(0, 3) + "," + g.polygon(4, gridSize) + ")"
	case kind == 7 && collections && g.IntN(5) == 0:
		return "GEOMETRYCOLLECTION EMPTY"
	case kind == 7 && collections:
		return "GEOMETRYCOLLECTION(" + g.text(false) + "," + g.text(false) + ")"
	}
	return "POLYGON" + g.polygon(0, gridSize)
}

func (g generator) shape() string {
	return fmt.Sprintf("ST_GeomFromText('%s',%d)", g.text(true), g.srid)
}

var relations = strings.Fields(`ST_Intersects ST_Disjoint ST_Within ST_Contains ST_Equals ST_Touches ST_Crosses
	ST_Overlaps MBRIntersects MBRDisjoint MBRWithin MBRContains MBRCovers MBRCoveredBy MBREquals MBRTouches MBROverlaps`)

var ofOneShape = strings.Fields(`ST_Length(@) ST_Length(@,'foot') ST_Area(@) ST_AsText(@) ST_AsGeoJSON(@)
	ST_AsText(@,'axis-order=long-lat') HEX(ST_AsBinary(@)) HEX(@) ST_AsGeoJSON(@,1,2) ST_Dimension(@) ST_IsEmpty(@)
	ST_GeometryType(@) ST_IsClosed(@) ST_IsSimple(@) ST_IsValid(@) ST_NumPoints(@) ST_NumGeometries(@) ST_SRID(@)
	ST_NumInteriorRings(@) ST_X(@) ST_Y(@) ST_Latitude(@) ST_Longitude(@) ST_GeoHash(@,9) ST_AsText(ST_Envelope(@))
	ST_AsText(ST_Centroid(@)) ST_AsText(ST_ConvexHull(@)) ST_AsText(ST_StartPoint(@)) ST_AsText(ST_EndPoint(@))
	ST_AsText(ST_PointN(@,3)) ST_AsText(ST_ExteriorRing(@)) ST_AsText(ST_InteriorRingN(@,1)) ST_AsText(ST_X(@,7))
	ST_AsText(ST_GeometryN(@,2)) ST_AsText(ST_SwapXY(@)) ST_AsText(ST_Validate(@)) ST_AsText(ST_SRID(@,4326))
	ST_AsText(ST_GeomFromWKB(ST_AsBinary(@),4326,'axis-order=long-lat')) ST_AsText(ST_GeomFromGeoJSON(ST_AsGeoJSON(@)))
	ST_AsText(ST_PointFromGeoHash(ST_GeoHash(@,7),0)) ST_AsText(ST_Transform(@,3857)) ST_AsText(ST_Transform(@,4326))
	ST_AsText(ST_GeomCollFromText(ST_AsText(@))) ST_AsText(ST_MLineFromWKB(ST_AsWKB(@))) ST_AsText(GeomCollection(@,@))`)

// expressions asks everything about one pair of shapes, and some things about the first.
func (g generator) expressions() (all []string) {
	a, b := g.shape(), g.shape()
	if g.IntN(20) == 0 {
		b = a
	}
	for _, name := range append([]string{"ST_Distance", "ST_Distance_Sphere"}, relations...) {
		// Across the date line, MySQL misses boxes that overlap, and rounds away the edges that they share.
		if g.crossesDateLine() && (name == "MBROverlaps" || strings.HasPrefix(name, "MBR") && !g.jitter) {
			continue
		}
		all = append(all, fmt.Sprintf("%s(%s,%s)", name, a, b))
	}
	for range 10 {
		all = append(all, strings.ReplaceAll(g.pick(ofOneShape...), "@", a))
	}
	return all
}
