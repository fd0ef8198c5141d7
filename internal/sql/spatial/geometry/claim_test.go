package geometry

import (
	"errors"
	"math"
	"runtime"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func TestALargeShapeIsMeasuredInPlaceOrClaimsItsRoom(t *testing.T) {
	const edges = 50_000
	errNoRoom := errors.New("no room")
	for _, srid := range []uint32{0, srs.WGS84} {
		ring := make([]types.Point, edges+1)
		for i := range ring {
			sin, cos := math.Sincos(2 * math.Pi * float64(i%edges) / edges)
			ring[i] = types.Point{SRID: srid, X: 10 + cos, Y: 45 + sin}
		}
		country := New(types.Polygon{SRID: srid, Lines: []types.LineString{{SRID: srid, Points: ring}}})
		require.True(t, country.NeedsClaim())
		country = country.ClaimingBy(func(bytes int64) error {
			require.GreaterOrEqual(t, bytes, int64(edges*types.PointSize))
			return errNoRoom
		})

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		distance, err := Distance(country, New(types.Point{SRID: srid, X: 12, Y: 45}))
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Positive(t, distance)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(edges*types.PointSize))

		_, err = country.IsValid()
		require.ErrorIs(t, err, errNoRoom)
		_, err = country.IsSimple()
		require.ErrorIs(t, err, errNoRoom)
		_, err = Equals(t.Context(), country, country)
		require.ErrorIs(t, err, errNoRoom)
	}
}
