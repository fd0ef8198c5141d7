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

// These have the latitude first.
const (
	cutCountry = "MULTIPOLYGON(((60 170,60 180,70 180,70 170,60 170)),((62 -180,62 -170,70 -170,70 -180,62 -180)),((0 0,0 1,1 1,0 0)))"
	antarctica = "POLYGON((-90 -180,-90 180,-70 180,-72 90,-70 0,-75 -90,-70 -180,-90 -180))"
	belt       = "POLYGON((0 -180,0 -90,0 0,0 90,0 180,9 180,9 90,9 0,9 -90,9 -180,0 -180),(2 2,2 3,3 3,2 2))"
)

func TestAShapeThatIsCutAtTheDateLineIsOneArea(t *testing.T) {
	conn := compattest.Ours(t).Connect(t)
	for shape, valid := range map[string]string{
		cutCountry: "1", antarctica: "1", belt: "1",
		"MULTIPOLYGON(((60 170,60 180,70 180,60 170)),((60 175,60 180,70 180,60 175)))":               "0",
		"MULTIPOLYGON(((60 170,60 180,70 180,70 170,60 170)),((60 160,60 170,70 170,70 160,60 160)))": "0",
		"POLYGON((60 170,70 180,60 180,70 170,60 170))":                                               "0",
	} {
		assert.Equal(t, valid, conn.Ask("SELECT ST_IsValid(ST_GeomFromText('"+shape+"',4326))"), shape)
	}
	for _, c := range [][4]string{
		{"ST_Contains", cutCountry, "LINESTRING(65 172,66 173)", "1"},
		{"ST_Contains", cutCountry, "LINESTRING(65 175,65 -175)", "1"},
		{"ST_Contains", cutCountry, "POINT(65 180)", "1"},
		{"ST_Touches", cutCountry, "POINT(65 -180)", "0"},
		{"ST_Touches", cutCountry, "POINT(61 180)", "1"},
		{"ST_Contains", cutCountry, "LINESTRING(61 175,61 -175)", "0"},
		{"ST_Touches", cutCountry, "POLYGON((60 160,60 170,70 170,70 160,60 160))", "1"},
		{"ST_Equals", cutCountry, cutCountry, "1"},
		{"ST_Contains", antarctica, "LINESTRING(-85 170,-85 -170)", "1"},
		{"ST_Contains", antarctica, "POINT(-90 0)", "1"},
		{"ST_Overlaps", antarctica, "POLYGON((-85 10,-85 20,-60 20,-60 10,-85 10))", "1"},
		{"ST_Contains", belt, "LINESTRING(4 170,4 -170)", "1"},
		{"ST_Contains", belt, "LINESTRING(2.1 1,2.1 4)", "0"},
		{"ST_Crosses", "LINESTRING(4 170,40 -170)", belt, "1"},
	} {
		assert.Equal(t, c[3], conn.Ask(onGlobe(c[0], c[1], c[2])), c)
	}
}

// oceanNorthOf is cut at the date line, crosses the pole by one edge, and has rows of square islands of one degree.
func oceanNorthOf(coast, islands int) string {
	ocean := "POLYGON(("
	for east := -180; east <= 180; east += 10 {
		ocean += fmt.Sprintf("%d %d,", coast, east)
	}
	ocean += fmt.Sprintf("90 180,90 -180,%d -180)", coast)
	for i := range islands {
		north, east := coast+10+i/100*2, -150+i%100*2
		ocean += fmt.Sprintf(",(%d %d,%[1]d %[4]d,%[3]d %[4]d,%[3]d %[2]d,%[1]d %[2]d)", north, east, north+1, east+1)
	}
	return ocean + ")"
}

func TestAnOceanHasTheAreaOfWhatItContains(t *testing.T) {
	conn := compattest.Ours(t).Connect(t)
	for coast, millions := range map[int]string{-60: "476", 0: "255", 60: "34"} {
		assert.Equal(t, millions, conn.Ask("SELECT ROUND(ST_Area(ST_GeomFromText('"+oceanNorthOf(coast, 0)+"', 4326)) / 1e12)"), coast)
	}
}

// With an overlay for each island, this takes many minutes.
func TestAnOceanWithManyIslandsIsRelated(t *testing.T) {
	conn, ocean := compattest.Ours(t).Connect(t), oceanNorthOf(-60, 1500)
	assert.Equal(t, "0", conn.Ask(onGlobe("ST_Contains", ocean, "POLYGON((-51 -152,-51 -149.5,-49.5 -149.5,-49.5 -152,-51 -152))")))
	assert.Equal(t, "1", conn.Ask(onGlobe("ST_Touches", ocean, "POLYGON((-50 -150,-50 -149,-49 -149,-49 -150,-50 -150))")))
}

func TestAPlaceBesideThePoleIsProjected(t *testing.T) {
	conn := compattest.Ours(t).Connect(t)
	assert.Equal(t, "-129", conn.Ask("SELECT ROUND(ST_Y(ST_Transform(ST_GeomFromText('POINT(-89.9999998 0)', 4326), 3857)) / 1e6)"))
}
