package chunk_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestAnyAnchorsGiveARightDelta(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		base := make([]byte, 16+random.IntN(3000))
		for i, values := 0, 1+random.IntN(3); i < len(base); i++ {
			base[i] = byte(random.IntN(values))
		}
		data, anchors := slices.Clone(base), []chunk.Anchor(nil)
		for at := random.IntN(500); at < len(data); at += random.IntN(500) {
			data = slices.Replace(data, at, min(at+random.IntN(40), len(data)), make([]byte, 1+random.IntN(40))...)
			anchors = append(anchors, chunk.Anchor{At: at, Shift: []int{len(base) - len(data), random.IntN(8000) - 4000}[at%2]})
		}
		got, err := chunk.DiffAlong(base, data, anchors).Unpack(nil, base)
		require.NoError(t, err)
		require.Equal(t, data, got)
	}
}
