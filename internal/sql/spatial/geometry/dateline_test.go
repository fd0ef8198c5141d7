package geometry

import (
	"context"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func TestClosingACutEndsWithItsStatement(t *testing.T) {
	ring := func(points ...types.Point) types.LineString {
		return types.LineString{Points: append(points, points[0])}
	}
	var coast []types.Point
	for x := -180.0; x <= 180; x += 5 {
		coast = append(coast, types.Point{X: x, Y: -60})
	}
	rings := []types.LineString{ring(append(coast, types.Point{X: 180, Y: 90}, types.Point{X: -180, Y: 90})...)}
	for x := range 4 {
		west := float64(x)
		rings = append(rings,
			ring(types.Point{X: west}, types.Point{X: west + 0.4}, types.Point{X: west + 30.4, Y: 30}, types.Point{X: west + 30, Y: 30}))
	}
	ocean := New(types.Polygon{SRID: srs.WGS84, Lines: rings})
	tile := New(types.Polygon{SRID: srs.WGS84, Lines: []types.LineString{
		ring(types.Point{X: 1, Y: 20}, types.Point{X: 3, Y: 20}, types.Point{X: 3, Y: 22}, types.Point{X: 1, Y: 22}),
	}})

	ctx, cancel := context.WithCancel(t.Context())
	isWithin, err := Within(ctx, tile, ocean)
	require.NoError(t, err)
	require.True(t, isWithin)
	cancel()
	_, err = Within(ctx, tile, ocean)
	require.ErrorIs(t, err, context.Canceled)
}
