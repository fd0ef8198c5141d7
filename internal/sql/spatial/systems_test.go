package spatial_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// otherGlobes are ETRS89, two older ellipsoids, a sphere, one in grads, one with the longitude first, and a newer one.
var otherGlobes = []int{4258, 4230, 4267, 4047, 4807, 7035, 9057}

func TestShapesOnOtherGlobesAsInMySQL(t *testing.T) {
	var expressions []string
	for seed := range *seeds {
		g := newGenerator(seed)
		if g.srid != 4326 || g.west+gridSize*g.width > 90 { // that is in range with any order of the axes
			continue
		}
		srid := otherGlobes[g.IntN(len(otherGlobes))]
		for _, expression := range append(g.expressions(), "HEX("+g.shape()+")") {
			if !strings.Contains(expression, "ST_Transform") {
				expressions = append(expressions, strings.ReplaceAll(expression, ",4326", fmt.Sprint(",", srid)))
			}
		}
	}
	compare(t, "testdata/globes.answers", expressions)
}

// Map tools and dumps read and write a column's bytes.
func TestAColumnHasTheLongitudeFirstInEverySystem(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE places (id INT PRIMARY KEY, g GEOMETRY)")
	for i, srid := range append([]int{4326}, otherGlobes...) {
		point := string(types.Point{SRID: uint32(srid), X: 7, Y: 50}.Serialize())
		conn.Must(t, fmt.Sprintf("INSERT INTO places VALUES (%d, x'%x'), (%d, ST_GeomFromText('POINT(7 50)', %d, 'axis-order=long-lat'))",
			2*i, point, 2*i+1, srid))
		for id := 2 * i; id <= 2*i+1; id++ {
			where := fmt.Sprint(" FROM places WHERE id = ", id)
			assert.Equal(t, point, conn.Ask("SELECT g"+where), srid)
			assert.Equal(t, point, conn.AskPrepared("SELECT g FROM places WHERE id = ?", id), srid)
			assert.Equal(t, fmt.Sprintf("%X,7,50", point), conn.Ask("SELECT HEX(g), ST_Longitude(g), ST_Latitude(g)"+where), srid)
		}
	}
}

// Dolt computes from the stored bytes, whose axes may be swapped.
func TestAnIndexOnAShapesValueHoldsTheKeysThatDoltComputes(t *testing.T) {
	server := compattest.Ours(t)
	for column, want := range map[string]string{
		"DOUBLE AS (ST_X(g))": "50", "VARCHAR(40) AS (ST_AsText(g))": "POINT(50 7)",
		"DOUBLE AS (ST_X(ST_SRID(g, 0)))": "cannot hold the key [7]",
	} {
		conn := server.Fresh(t)
		conn.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, g POINT, v "+column+" VIRTUAL, KEY (v))")
		answer := conn.Ask("INSERT INTO t (id, g) VALUES (1, ST_GeomFromText('POINT(50 7)', 4258))")
		assert.Contains(t, answer+conn.Ask("SELECT v FROM t"), want)
		conn.Must(t, "DELETE FROM t")
	}
}

func TestEverySystemOfMySQLIsKnown(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	require.Equal(t, "5238", conn.Ask("SELECT COUNT(*) FROM information_schema.st_spatial_reference_systems"))
	conn.Must(t, "CREATE TABLE world (id INT PRIMARY KEY, g POINT NOT NULL SRID 8857)",
		"INSERT INTO world VALUES (1, ST_GeomFromText('POINT(3 4)', 8857))")
	require.Equal(t, "8857,0.005", conn.Ask(
		"SELECT ST_SRID(g), ST_Distance(g, ST_GeomFromText('POINT(0 0)', 8857), 'kilometre') FROM world"))
	for srid := range types.SupportedSRIDs {
		switch system, _ := srs.Of(srid); {
		case system.Globe != nil:
			require.InDelta(t, 6_375_000, system.Globe.Radius, 10_000, srid)
			require.InDelta(t, 0.002, system.Globe.Flattening, 0.002, srid)
			require.Contains(t, []float64{180, 200}, system.Globe.HalfTurn, srid)
		case srid != 0:
			require.Positive(t, system.MetresPerUnit, srid)
		}
	}
}
