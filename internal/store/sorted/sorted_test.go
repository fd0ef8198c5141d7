package sorted

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type keyed struct{ key, sequence int }

func byKey(a, b *keyed) int { return cmp.Compare(a.key, b.key) }

func TestMergeYieldsTheLatestOfEachKeyUntilAnError(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lists := rapid.SliceOfN(rapid.SliceOfDistinct(rapid.IntRange(0, 30), rapid.ID), 0, 12).Draw(t, "keys")
		failing, broken := rapid.IntRange(0, 24).Draw(t, "failing"), errors.New("broken")
		latest := map[int]int{}
		var sequences []iter.Seq2[keyed, error]
		for i, keys := range lists {
			slices.Sort(keys)
			for _, key := range keys {
				latest[key] = i
			}
			sequences = append(sequences, func(yield func(keyed, error) bool) {
				for _, key := range keys {
					if !yield(keyed{key, i}, nil) {
						return
					}
				}
				if i == failing {
					yield(keyed{}, broken)
				}
			})
		}
		want, failed := slices.Sorted(maps.Keys(latest)), false
		for item, err := range Merge(byKey, sequences...) {
			require.False(t, failed)
			if failed = err != nil; !failed {
				require.Equal(t, keyed{want[0], latest[want[0]]}, item)
				want = want[1:]
			}
		}
		require.Equal(t, failing < len(lists), failed)
		require.True(t, failed || len(want) == 0)
	})
}
