package tree

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGuessNeverChangesWhatASearchFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	numbers := []Number{
		func(key []byte) int64 { return int64(binary.BigEndian.Uint16(key)) },
		func([]byte) int64 { return 7 },
		func([]byte) int64 { return []int64{math.MinInt64, 0, math.MaxInt64}[random.IntN(3)] },
	}
	for count := range 60 {
		keys := make([][]byte, count)
		for i := range keys {
			keys[i] = binary.BigEndian.AppendUint16(nil, uint16(random.IntN(1<<random.IntN(9))))
		}
		slices.SortFunc(keys, bytes.Compare)
		n := &Node{keys: items{data: slices.Concat(keys...), width: 2}, count: count, level: 1}
		for goal := range uint16(260) {
			key := binary.BigEndian.AppendUint16(nil, goal)
			want, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
			for _, number := range numbers {
				g := guesser{number: number, goal: number(key)}
				got, err := g.search(n, func(k []byte) (bool, error) { return bytes.Compare(k, key) >= 0, nil })
				require.NoError(t, err)
				require.Equal(t, want, got)
			}
		}
	}
}
