package tree

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// chanceOfEnding is the rule as Dolt's format has it, with no short cut.
func chanceOfEnding(sizeBefore, size int) float64 {
	share := func(size int) float64 {
		t := float64(size) / targetNodeSize
		return -math.Expm1(-(t * t * t * t))
	}
	if share(sizeBefore) >= 1 {
		return math.Inf(1)
	}
	return (share(size) - share(sizeBefore)) / (1 - share(sizeBefore))
}

func TestTheShortCutMovesNoBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		grown := rapid.IntRange(0, 5000).Draw(t, "grown")
		for size := max(minNodeSize, grown); size <= maxNodeSize; size++ {
			chance := chanceOfEnding(size-grown, size)
			edge := uint32(min(chance, 1) * math.MaxUint32)
			for _, hash := range [...]uint32{edge - 1, edge, edge + 1} {
				if want := float64(hash)/math.MaxUint32 < chance; want != endsAt(hash, size-grown, size) {
					require.Failf(t, "the node ends elsewhere", "hash %d, size %d", hash, size)
				}
			}
		}
	})
}
