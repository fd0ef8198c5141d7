package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestRangesHoldTheKeysTheyWereGiven(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	key := func() (key []byte) {
		for range random.IntN(4) {
			key = append(key, []byte{0, 1, 7, 0xfe, 0xff}[random.IntN(5)])
		}
		return key
	}
	for range 2000 {
		var edges [][2][]byte
		var ranges KeyRanges
		for range random.IntN(6) {
			low, high := key(), key()
			edges, ranges = append(edges, [2][]byte{low, high}), append(ranges, keysBetween(low, high))
		}
		encoded, err := cbor.Marshal(Footprint{"t": {"i": ranges.tidied()}})
		require.NoError(t, err)
		var decoded Footprint
		require.NoError(t, cbor.Unmarshal(encoded, &decoded))
		tidy := decoded["t"]["i"]
		for range 20 {
			k := key()
			want := slices.ContainsFunc(edges, func(e [2][]byte) bool {
				return bytes.Compare(e[0], k) <= 0 && (bytes.Compare(k, e[1]) <= 0 || bytes.HasPrefix(k, e[1]))
			})
			require.Equal(t, want, tidy.Contain(k), "%x in %x", k, edges)
			require.True(t, !want || tidy.halved().Contain(k), "%x in %x", k, edges)
		}
	}
}

func TestAFootprintIsBounded(t *testing.T) {
	var p protection
	for i := range 10 * maxRanges {
		key := []byte{byte(i >> 16), byte(i >> 8), byte(i), 5}
		p.add("t", "i", keysBetween(key, key))
		require.LessOrEqual(t, len(p.ranges["t"]["i"]), maxRanges)
	}
}
