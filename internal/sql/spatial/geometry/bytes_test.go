package geometry

import (
	"math/rand/v2"
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func FuzzCheckShape(f *testing.F) {
	ring := types.LineString{Points: []types.Point{{}, {X: 1}, {Y: 1}, {}}}
	polygon := types.Polygon{Lines: []types.LineString{ring, ring}}
	shapes := []types.GeometryValue{
		types.Point{}, ring, polygon, types.MultiPoint{Points: ring.Points},
		types.MultiLineString{Lines: polygon.Lines},
		types.MultiPolygon{Polygons: []types.Polygon{polygon, polygon}}, types.GeomColl{},
	}
	for _, shape := range append(shapes, types.GeomColl{Geoms: shapes}) {
		data := shape.Serialize()
		require.NoError(f, CheckShape(data))
		require.Error(f, CheckShape(data[:len(data)-1]))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireSentAsDecoded(t, data)
		if CheckShape(data) != nil {
			return
		}
		if shape, _, err := (types.GeometryType{}).Convert(t.Context(), data); err == nil {
			require.LessOrEqual(t, len(shape.(types.GeometryValue).Serialize()), len(data))
		}
	})
}

func requireSentAsDecoded(t *testing.T, stored []byte) {
	if IsStoredAsSent(stored) {
		require.NoError(t, CheckShape(stored))
		shape, _, err := types.GeometryType{}.Convert(t.Context(), stored)
		require.NoError(t, err)
		require.Equal(t, stored, srs.SwapForStorage(shape.(types.GeometryValue)).Serialize())
	}
}

func TestAShapeThatIsSentAsStoredIsWhatDecodingWouldGive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ring := types.LineString{Points: []types.Point{{}, {X: 1}, {Y: 2}, {}}}
	for _, shape := range []types.GeometryValue{types.Point{X: 1}, ring, types.Polygon{Lines: []types.LineString{ring, ring}}} {
		for _, srid := range []uint32{0, 4326, 4258} {
			require.Equal(t, srid != 4258, IsStoredAsSent(shape.SetSRID(srid).Serialize()))
			for range 3000 {
				data := append(shape.SetSRID(srid).Serialize(), make([]byte, 16*random.IntN(2))...)
				data[random.IntN(20)] = byte(random.IntN(6))
				requireSentAsDecoded(t, data[:max(0, len(data)-16*random.IntN(5))])
			}
		}
	}
}
