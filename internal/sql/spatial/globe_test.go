package spatial_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// The answers in this file are ones that MySQL gets wrong, so it cannot be their judge.

func onGlobe(function, a, b string) string {
	return fmt.Sprintf("SELECT %s(ST_GeomFromText('%s',4326),ST_GeomFromText('%s',4326))", function, a, b)
}

func TestOnePlaceHasManyCoordinates(t *testing.T) {
	conn := compattest.Ours(t).Connect(t)
	for _, c := range [][4]string{
		{"ST_Equals", "POINT(90 0)", "POINT(90 50)", "1"},
		{"ST_Equals", "POINT(5 180)", "POINT(5 -180)", "1"},
		{"ST_Touches", "POLYGON((90 0,70 10,70 50,90 0))", "POINT(90 77)", "1"},
		{"ST_Contains", "LINESTRING(80 0,80 180)", "POINT(90 3)", "1"},
		{"MBRTouches", "POLYGON((66 150,81 150,81 -150,66 -150,66 150))", "POINT(81 -150)", "1"},
		{"MBROverlaps", "MULTIPOINT((-52 176),(-44 -174))", "MULTIPOINT((-56 -176),(-48 -172))", "1"},
		{"ST_Crosses", "LINESTRING(90 0,0 0,-90 0)", "LINESTRING(1 -1,1 1)", "error 1235: .*both poles"},
	} {
		assert.Regexp(t, "^"+c[3]+"$", conn.Ask(onGlobe(c[0], c[1], c[2])), c)
	}
}

// The distances are from PROJ's geod.
func TestDistanceIsToTheNearestPlaceOnAnEdge(t *testing.T) {
	conn := compattest.Ours(t).Connect(t)
	for metres, shapes := range map[float64][2]string{
		173849.206: {"LINESTRING(70 50,90 0)", "POINT(81 60)"},
		0.351006:   {"LINESTRING(50.015625 10,50.015625 10.0625)", "POINT(50.015625 10.015625)"},
	} {
		got, err := strconv.ParseFloat(conn.Ask(onGlobe("ST_Distance", shapes[0], shapes[1])), 64)
		require.NoError(t, err)
		assert.InEpsilon(t, metres, got, 2e-5)
	}
}
