package geometry

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func TestAnExtentMeetsAllThatItsBoxMeets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		globe *srs.Globe
		scale float64
	}{{srs.GlobeOf(srs.WGS84), 1}, {nil, 1}, {nil, 1e300}, {nil, 1e-300}} {
		near := func(most float64) float64 { // on a coarse grid, or a hair off it
			x := most*float64(random.IntN(15)-7)/7 + float64(random.IntN(3)-1)*1e-11
			return c.scale * max(-most, min(x, most))
		}
		draw := func() Box {
			b := Box{West: near(180), South: near(90), East: near(180), North: near(90), Globe: c.globe}
			if b.South, b.North = min(b.South, b.North), max(b.South, b.North); c.globe == nil {
				b.West, b.East = min(b.West, b.East), max(b.West, b.East)
			}
			return b
		}
		spared := 0
		for range 50_000 {
			sought, shape := draw(), draw()
			area, extent := Area{Boxes: []Box{sought}}, NewExtent(0, shape)
			require.True(t, area.MayMeet(&Anywhere))
			if !area.MayMeet(&extent) {
				spared++
				require.False(t, sought.Intersects(shape) || sharePole(sought, shape), "%v and %v", sought, shape)
			}
		}
		require.Greater(t, spared, 100)
	}
}
