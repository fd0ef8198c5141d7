package server

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The direct path reads stored shapes without decoding them, and both it and the engine take their rows from boxes. The
// judge is the engine on a copy of the table that has no index.
func TestStoredShapesAnswerAsValuesDo(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("RELAYCHAIN_TEST_SEEDS"), 10, 64)
	for seed := range max(seeds, uint64(len(shapeSystems))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compareWaysToShapes(t, seed) })
	}
}

var shapeSystems = []int{0, 3857, 4326, 4258}

func compareWaysToShapes(t *testing.T, seed uint64) {
	const statements, rows = 100, 1300 // more than one pack of boxes has
	node := newNode(t)
	fast := serve(t, Options{Node: fillingNode{node}, CacheBytes: []int64{0, 0, 256 << 10}[seed%3]})
	full := serve(t, Options{Node: node, engineOnly: true})
	g := shapeGenerator{generator{Rand: rand.New(rand.NewPCG(seed, 11))}, shapeSystems[seed%uint64(len(shapeSystems))]}
	values := make([]string, rows)
	for id := range values {
		values[id] = fmt.Sprintf("(%d, %d, %s)", id, id%3, g.shape())
	}
	c := fast.withTable()
	c.must(fmt.Sprintf("CREATE TABLE bare (id INT PRIMARY KEY, kind INT, g GEOMETRY NOT NULL SRID %d)", g.srid),
		"INSERT INTO bare VALUES "+strings.Join(values, ","), "CREATE TABLE ways LIKE bare",
		"INSERT INTO ways SELECT * FROM bare", "ALTER TABLE ways ADD SPATIAL KEY (g)", "CALL dolt_branch('old')")
	a, fromFast := record(fast)
	b, fromFull := record(full)
	for range statements {
		branch := g.pick("", "`db/old`.")
		if edit := g.edit(rows); g.IntN(3) == 0 {
			c.must(fmt.Sprintf(edit, branch+"ways"), fmt.Sprintf(edit, branch+"bare"))
		}
		fromFast.take()
		fromFull.take()
		pattern := g.query()
		query := fmt.Sprintf(pattern, branch+"ways")
		want := b.ask(query)
		require.Equal(t, want, a.ask(query), query)
		require.Equal(t, fromFull.take(), fromFast.take(), query)
		require.Equal(t, sortedRows(b.ask(fmt.Sprintf(pattern, branch+"bare"))), sortedRows(want), query)
	}
	require.Greater(t, fast.Stats().Direct, uint64(statements*2/3))
}

type shapeGenerator struct {
	generator
	srid int
}

// text is of a shape of about a size, on a grid of 64 by 64, so that shapes touch and distances tie.
func (g *shapeGenerator) text(kind, size int) string {
	x, y := g.IntN(64), g.IntN(64)
	at := func(right, up int) string { return fmt.Sprint(7+float64(x+right)/64, 47+float64(y+up)/64) }
	ring := func(inset int) string {
		low, high := inset, size+1-inset
		return "(" + strings.Join([]string{at(low, low), at(high, low), at(high, high), at(low, high), at(low, low)}, ",") + ")"
	}
	line := "(" + at(0, 0) + "," + at(1+g.IntN(size), g.IntN(size)) + "," + at(g.IntN(size), size) + ")"
	return []string{
		"POINT(" + at(0, 0) + ")", "LINESTRING" + line, "POLYGON(" + ring(0) + ")", "MULTILINESTRING(" + line + ")",
		"POLYGON(" + ring(-1) + "," + ring(0) + ")", "MULTIPOLYGON((" + ring(0) + "))", "GEOMETRYCOLLECTION EMPTY",
	}[kind]
}

func (g *shapeGenerator) of(kind, size int) string {
	return fmt.Sprintf("ST_GeomFromText('%s', %d)", g.text(kind, size), g.srid)
}

func (g *shapeGenerator) shape() string {
	if g.IntN(1000) == 0 {
		return g.of(6, 1)
	}
	return g.of(g.IntN(6), 1+g.IntN(2))
}

func (g *shapeGenerator) edit(rows int) string {
	id := g.IntN(rows)
	return g.pick(
		fmt.Sprintf("UPDATE %%s SET g = %s WHERE id = %d", g.shape(), id),
		fmt.Sprintf("UPDATE %%s SET kind = kind + 1 WHERE id BETWEEN %d AND %d", id, id+100),
		fmt.Sprintf("DELETE FROM %%s WHERE id BETWEEN %d AND %d", id, id+20),
		fmt.Sprintf("REPLACE INTO %%s VALUES (%d, 0, %s)", id, g.shape()),
	)
}

func (g *shapeGenerator) query() string {
	shown := g.pick("g", "ST_AsBinary(g)", "ST_AsBinary(g, 'axis-order=long-lat')", "ST_AsWKB(g, 'axis-order=lat-long')",
		"ST_AsGeoJSON(g)", "ST_AsGeoJSON(g, 2)", "ST_AsText(g)", g.pick("ST_AsGeoJSON(g, -1)", "ST_AsBinary(g, 'x')"))
	relation := g.pick("MBRIntersects", "ST_Intersects", "ST_Contains", "MBRCovers", "MBRWithin", "ST_Touches")
	other := g.of([]int{1, 2, 2, 4}[g.IntN(4)], 12)
	relation += g.pick("("+other+", g)", "(g, "+other+")")
	distance := "ST_Distance(g, " + g.of(g.IntN(5)/4, 2) + ")"
	limit := fmt.Sprint(" LIMIT ", g.pick("", "", "3, "), 1+g.IntN(12))
	from := "SELECT id, kind, " + shown + " FROM %s "
	switch g.IntN(10) {
	case 0:
		return from + g.pick("", "WHERE kind <> 1") + " ORDER BY " + distance + ", id" + limit
	case 1:
		return "SELECT id, " + distance + " AS far FROM %s ORDER BY far, id DESC" + limit
	case 2:
		return from + "WHERE " + relation + " ORDER BY " + distance + ", id" + limit
	case 3:
		return from + "WHERE " + relation + " AND kind = 1 ORDER BY id"
	}
	return from + "WHERE " + relation
}
