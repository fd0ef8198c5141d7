package geometry

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"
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
		if CheckShape(data) != nil {
			return
		}
		if shape, _, err := (types.GeometryType{}).Convert(t.Context(), data); err == nil {
			require.LessOrEqual(t, len(shape.(types.GeometryValue).Serialize()), len(data))
		}
	})
}
