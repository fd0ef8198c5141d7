package spatial_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

// star is a ring of many vertices around a place of the grid, between two distances from it.
func (g generator) star(x, y, inner, outer float64, count int) string {
	vertices := make([]string, count)
	for i := range vertices {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(count))
		reach := inner + (outer-inner)*g.Float64()
		vertices[i] = g.place(x+reach*cos, y+reach*sin)
	}
	return "(" + strings.Join(append(vertices, vertices[0]), ",") + ")"
}

func (g generator) place(x, y float64) string {
	x, y = g.west+math.Round(x*1024)/1024*g.width, g.south+math.Round(y*1024)/1024*g.height
	if g.srid == 4326 {
		return fmt.Sprint(y, math.Remainder(x, 360))
	}
	return fmt.Sprint(x, y)
}

// district has enough vertices to be prepared, and may have a hole or an island.
func (g generator) district() (text, shell string) {
	shell = g.star(4, 4, 2.5, 3.5, 64+g.IntN(40))
	switch g.IntN(3) {
	case 0:
		return "POLYGON(" + shell + ")", shell
	case 1:
		return "POLYGON(" + shell + "," + g.star(4, 4, 0.3, 0.8, 12) + ")", shell
	}
	return "MULTIPOLYGON((" + shell + "),(" + g.star(0.6, 0.6, 0.3, 0.5, 12) + "))", shell
}

// feature is small, and now and then begins on a vertex of a ring.
func (g generator) feature(ring string) string {
	x, y := 0.8+6.4*g.Float64(), 0.8+6.4*g.Float64()
	near := func() string { return g.place(x+g.Float64()-0.5, y+g.Float64()-0.5) }
	switch vertices := strings.Split(strings.Trim(ring, "()"), ","); g.IntN(8) {
	case 0:
		return "POINT(" + near() + ")"
	case 1:
		return "POLYGON(" + g.star(x, y, 0.3, 0.7, 5) + ")"
	case 2:
		return "POLYGON(" + g.star(4, 4, 1, 1+g.Float64()*2, 7) + ")"
	case 3:
		return "LINESTRING(" + g.pick(vertices...) + "," + near() + ")"
	case 4:
		return "MULTILINESTRING((" + near() + "," + near() + "),(" + g.place(5, 5) + "," + g.place(5, 5.5) + "))"
	}
	return "LINESTRING(" + near() + "," + near() + "," + near() + ")"
}

func TestLargePolygonsAsInMySQL(t *testing.T) {
	var expressions []string
	for seed := range *seeds / 4 {
		g := newGenerator(seed)
		district, shell := g.district()
		for range 8 {
			shapes := []string{district, g.feature(shell)}
			g.Shuffle(2, func(i, j int) { shapes[i], shapes[j] = shapes[j], shapes[i] })
			var calls []string
			for _, name := range strings.Fields("Intersects Within Contains Touches Crosses Overlaps") {
				calls = append(calls, "ST_"+name+"(a,b)")
			}
			expressions = append(expressions, fmt.Sprintf("%s FROM (SELECT ST_GeomFromText('%s',%d) a, ST_GeomFromText('%s',%[3]d) b) t",
				strings.Join(calls, ","), shapes[0], g.srid, shapes[1]))
		}
	}
	compare(t, "testdata/large.answers", expressions)
}

func TestSimplifyAsInMySQL(t *testing.T) {
	var expressions []string
	add := func(shape string, tolerance any) {
		expressions = append(expressions, fmt.Sprintf("ST_AsText(ST_Simplify(%s,%v))", shape, tolerance))
	}
	for seed := range *seeds {
		g := newGenerator(seed)
		g.region = regions[seed%3]
		for _, text := range []string{
			g.text(true), "POLYGON(" + g.star(4, 4, 0.5, 3, 5+g.IntN(12)) + ")", "LINESTRING" + g.star(4, 4, 0.5, 2, 6),
		} {
			add(fmt.Sprintf("ST_GeomFromText('%s',%d)", text, g.srid), float64(1+g.IntN(16))/4*g.width)
		}
	}
	const line = "ST_GeomFromText('LINESTRING(0 0,1 1,2 0)')"
	for _, tolerance := range []string{"0", "-1", "NULL", "'0.5'", "'x'", "1", "1e300", "1e-300"} {
		add(line, tolerance)
	}
	for _, shape := range []string{
		"NULL", "'x'", "ST_SRID(" + line + ",4326)", "ST_SRID(POINT(1,1),4326)", "ST_GeomFromText('LINESTRING(1 1,1 1)')",
		"ST_GeomFromText('GEOMETRYCOLLECTION EMPTY')", "ST_GeomFromText('GEOMETRYCOLLECTION EMPTY',4326)",
		"ST_GeomFromText('POLYGON((0 0,4 4,8 8,0 0))')", "ST_GeomFromText('POLYGON((0 0,4 4,4 0,0 4,0 0))')",
		"GeomCollection(GeomCollection(" + line + "),GeomCollection(),POINT(1,1))", "ST_GeomFromText('MULTIPOINT(1 1,1 1)')",
	} {
		add(shape, 1)
	}
	expressions = append(expressions, "ST_SRID(ST_Simplify(ST_SRID("+line+",3857),1))")
	compare(t, "testdata/simplify.answers", expressions)
}
