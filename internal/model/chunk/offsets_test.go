package chunk_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestOffsetsInWordsAgreeWithSingleOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		width, shift := random.IntN(1<<random.IntN(16)), random.IntN(1<<17)-1<<16
		var offsets, shifted, wanted chunk.Offsets
		var plain []int
		even := true
		for i := range random.IntN(20) {
			offset := int(uint16(i * width))
			if random.IntN(16) == 0 {
				offset ^= 1 << random.IntN(16)
			}
			offsets.Add(offset)
			wanted.Add(offset + shift)
			plain, even = append(plain, offset), even && offset == i*width
		}
		shifted.AddShifted(offsets, shift)
		require.Equal(t, wanted, shifted)
		require.Equal(t, slices.IsSorted(plain), offsets.Rise(), plain)
		require.Equal(t, even, offsets.AreEvery(width), plain)
	}
}
