package pack

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// patchwork has noise, runs and repeats of all lengths, so that its blocks have every kind of element.
func patchwork(random *rand.Rand, from []byte) []byte {
	data := slices.Clone(from)
	for range 1 + random.IntN(8) {
		piece := make([]byte, 1+random.IntN(1<<random.IntN(19)))
		if kind := random.IntN(3); kind == 0 {
			copy(piece, data)
		} else if kind == 1 {
			for i := range piece {
				piece[i] = byte(random.Uint32())
			}
		}
		data = slices.Insert(data, random.IntN(len(data)+1), piece...)
	}
	return data
}

func TestABlocksEndIsFoundWhateverFollowsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		base, following := patchwork(random, bytes.Repeat([]byte("base"), 4)), patchwork(random, nil)
		data := patchwork(random, base)
		for _, block := range [][]byte{Compress(nil, data), s2.Encode(nil, data)} {
			require.Equal(t, len(block), blockLength(slices.Concat(block, following), false))
			require.Zero(t, blockLength(block[:len(block)-1], false))
		}
		delta := s2.MakeDict(base, nil).Encode(nil, data)
		require.Equal(t, len(delta), blockLength(slices.Concat(delta, following), true))
	}
}
