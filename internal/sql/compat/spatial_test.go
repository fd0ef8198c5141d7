package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestSpatialFunctions(t *testing.T) {
	const (
		square   = "ST_GeomFromText('POLYGON((0 0,10 0,10 10,0 10,0 0))')"
		dateLine = "ST_GeomFromText('POLYGON((-1 179,-1 -179,1 -179,1 179,-1 179))', 4326)"
		equator  = "ST_GeomFromText('LINESTRING(0 0,0 1)', 4326)"
		nad83    = "ST_GeomFromText('POINT(40 -100)', 4269)"
	)
	compattest.Corrects(t, nil, []compattest.Case{
		{Query: "SELECT ST_Distance(POINT(0, 1), ST_GeomFromText('LINESTRING(-10 0,10 0)'))", Want: "1"},
		{Query: "SELECT ST_Distance(POINT(5, 5), " + square + ")", Want: "0"},
		{Query: "SELECT ROUND(ST_Length(" + equator + "))", Want: "111319"},
		{Query: "SELECT ST_Intersects(ST_GeomFromText('POINT(0 179.5)', 4326), " + dateLine + ")", Want: "1"},
		{Query: "SELECT ST_Intersects(ST_GeomFromText('POINT(0 0)', 4326), " + dateLine + ")", Want: "0"},
		{Query: "SELECT MBRIntersects(POINT(1, 1), POINT(1, 1)), ST_Equals(POINT(1, 1), POINT(1, 1))", Want: "1,1"},
		{Query: "SELECT ST_Within(ST_GeomFromText('POLYGON((1 1,2 1,2 2,1 1))'), " + square + ")", Want: "1"},
		{Query: "SELECT ROUND(ST_Distance_Sphere(POINT(?, ?), POINT(1, 0)))", Args: []any{0, 0}, Want: "111195"},
		{Query: "SELECT ST_Intersects(POINT(0, 0), " + equator + ")", Want: "error: 3033"},
		{Query: "SELECT ST_GeomFromText('POINT(91 0)', 4326)", Want: "error: 3617"},
		{Query: "SELECT ST_AsText(" + nad83 + "), ST_X(" + nad83 + ")", Want: "POINT(40 -100),40"},
		{Query: "SELECT ST_Distance(" + nad83 + ", " + nad83 + ")", Want: "0"},
		{
			Setup: []string{
				"CREATE TABLE t (id INT PRIMARY KEY, g POINT NOT NULL SRID 4326, north DOUBLE AS (ST_Latitude(g)) " +
					"STORED, " +
					"CHECK (MBRWithin(g, " + dateLine + ")))",
				"INSERT INTO t (id, g) VALUES (1, ST_GeomFromText('POINT(180 0.5)', 4326, 'axis-order=long-lat'))",
			},
			Query: "SELECT north FROM t", Want: "0.5",
		},
		{
			Setup: []string{"CREATE TABLE t (g GEOMETRY SRID 4326)"},
			Query: "INSERT INTO t VALUES (x'000000000101000000000000000000F03F0000000000000040')", Want: "error: SRID",
		},
		{
			Setup: []string{
				"CREATE TABLE t (g POINT)", "CREATE INDEX x ON t ((ST_X(g)))", "INSERT INTO t VALUES (POINT(1, 2))",
			},
			Query: "SELECT COUNT(*) FROM t WHERE ST_Y(g) = 2", Want: "1",
		},
	}...)
}
