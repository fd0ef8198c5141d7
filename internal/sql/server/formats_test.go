package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheDirectPathWritesShapesAsTheEngineDoes(t *testing.T) {
	node := newNode(t)
	fast, full := serve(t, Options{Node: fillingNode{node}}), serve(t, Options{Node: node, engineOnly: true})
	fast.withTable().must("CREATE TABLE roads (id INT PRIMARY KEY, g GEOMETRY, raw BLOB)",
		`INSERT INTO roads (id, g) VALUES (1, ST_GeomFromText('LINESTRING(48.123 2,49 3)', 4258)), (2, POINT(1, 2)),
			(3, NULL), (4, GeomCollection()), (5, ST_GeomFromText('POLYGON((0 0,1 0,1 2,0 0))', 4326))`,
		"UPDATE roads SET raw = g")
	a, fromFast := record(fast)
	b, fromFull := record(full)
	fromFast.take()
	fromFull.take()
	compare := func(direct bool, items string, args ...any) {
		query, before := "SELECT "+items+" FROM roads r WHERE id > 0", fast.Stats().Direct
		assert.Equal(t, b.ask(query, args...), a.ask(query, args...), query)
		assert.Equal(t, fromFull.take(), fromFast.take(), query)
		assert.Equal(t, direct, fast.Stats().Direct > before, query)
	}
	for _, items := range []string{
		"ST_AsBinary(g)", "id, ST_AsWKB(`r`.`g`) `geom`, g", "st_astext( g ), ST_AsWKT(g, 'axis-order=long-lat')",
		"ST_AsGeoJSON(g)", "ST_AsGeoJSON(g, 1)", "ST_AsGeoJSON(g, 2)", "ST_AsGeoJSON(g, 2) AS j",
		"ST_AsBinary(g, 'axis-order=long-lat')", "ST_AsBinary(g, 'axis-order=lat-long')",
	} {
		compare(true, items)
	}
	compare(true, "ST_AsText(g), ST_AsBinary(g, ?), ST_AsGeoJSON(g, ?)", "axis-order=long-lat", 1)
	for _, items := range []string{
		"ST_AsBinary(g, 'axis-order=up')", "ST_AsGeoJSON(g, -1)", "ST_AsGeoJSON(g, '1')", "ST_AsGeoJSON(g, 1, 1)",
		"ST_AsGeoJSON(g, id)", "ST_AsText(raw)", "DISTINCT ST_AsText(g)", "COUNT(*), ST_AsText(g)",
	} {
		compare(false, items)
	}
}
