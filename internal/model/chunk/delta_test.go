package chunk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func requireRoundTrip(t require.TestingT, base, data []byte) Delta {
	delta := Diff(base, data)
	if len(base) < s2.MinDictSize {
		require.Nil(t, delta)
		return nil
	}
	got, err := delta.Unpack(nil, base)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, got))
	return delta
}

// noise has so many different bytes. With few, it also has runs that match in the wrong places.
func noise(seed uint64, size, alphabet int) []byte {
	random, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, size)
	for i := range data {
		data[i] = byte(random.IntN(alphabet))
	}
	return data
}

func TestADeltaGivesItsChunkBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		alphabet := rapid.SampledFrom([]int{1, 2, 256}).Draw(t, "alphabet")
		size := rapid.OneOf(rapid.IntRange(0, 5000), rapid.IntRange(32000, 33000), rapid.Just(70000)).Draw(t, "size")
		base := noise(1, size, alphabet)
		requireRoundTrip(t, base, edited(t, base, 12))
	})
}

func edited(t *rapid.T, base []byte, mostEdits int) []byte {
	data := slices.Clone(base)
	for range rapid.IntRange(0, mostEdits).Draw(t, "edits") {
		at := rapid.IntRange(0, len(data)).Draw(t, "at")
		removed := rapid.IntRange(0, min(len(data)-at, 400)).Draw(t, "removed")
		added := noise(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 400).Draw(t, "added"), 256)
		data = slices.Replace(data, at, at+removed, added...)
	}
	return data
}

// composed is nil, or gives data back from base.
func composed(t require.TestingT, base []byte, first, second Delta, data []byte) Delta {
	delta := Compose(first, second, data)
	if delta != nil {
		got, err := delta.Unpack(nil, base)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	}
	return delta
}

func TestComposedDeltasGiveTheLastVersionBack(t *testing.T) {
	var tried, succeeded int
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(4000, 9000), rapid.IntRange(31000, 34000), rapid.Just(65000)).Draw(t, "size")
		base := noise(1, size, rapid.SampledFrom([]int{1, 2, 256}).Draw(t, "alphabet"))
		data := edited(t, base, 8)
		for delta, versions := Diff(base, data), 0; delta != nil && versions < 4; versions++ {
			next := edited(t, data, 8)
			edit := Diff(data, next)
			if rapid.Bool().Draw(t, "by S2") {
				edit = s2.MakeDict(data, nil).Encode(nil, next)
			}
			delta, data = composed(t, base, delta, edit, next), next
			if tried++; delta != nil {
				succeeded++
			}
		}
	})
	require.Greater(t, succeeded, tried/3)
}

func TestEditsOfOnePlaceDoNotPileUp(t *testing.T) {
	base := noise(1, 4000, 256)
	data, delta := base, Diff(base, base)
	for version := range uint64(50) {
		next := slices.Concat(base[:2000], noise(2+version, 20, 256), base[2020:])
		delta, data = composed(t, base, delta, Diff(data, next), next), next
	}
	require.NotNil(t, delta)
	require.Less(t, len(delta), 50)
}

// Any two deltas that unpack must compose rightly, or not at all.
func FuzzCompose(f *testing.F) {
	base := noise(1, 700, 4)
	middle := slices.Concat(base[:100], []byte("new"), base[130:])
	f.Add([]byte(Diff(base, middle)), []byte(Diff(middle, middle[50:])))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		Compose(first, second, base)
		if middle, err := Delta(first).Unpack(nil, base); err == nil {
			if data, err := Delta(second).Unpack(nil, middle); err == nil {
				composed(t, base, first, second, data)
			}
		}
	})
}

func TestRunsOfEveryLengthAreWrittenRight(t *testing.T) {
	base := noise(1, 4000, 256)
	for length := range 600 {
		requireRoundTrip(t, base, slices.Concat(base[:length], []byte("new"), base[length+3:]))
		requireRoundTrip(t, base, slices.Concat(base[4000-length:], base[:3000]))
		requireRoundTrip(t, base, slices.Concat(noise(2, length, 256), base))
	}
}

func TestAPatchCostsLittleMoreThanItsNews(t *testing.T) {
	base := noise(1, 4000, 256)
	data := slices.Concat(base[:500], noise(2, 10, 256), base[500:2000], base[2030:3000], noise(3, 10, 256), base[3000:])
	require.Equal(t, quickDiff(base, data), requireRoundTrip(t, base, data))
	require.Less(t, len(quickDiff(base, data)), 60)
}

func FuzzDiff(f *testing.F) {
	base := noise(1, 700, 4)
	f.Add(base, slices.Concat(base[:100], base[130:]))
	f.Fuzz(func(t *testing.T, base, data []byte) { requireRoundTrip(t, base, data) })
}

func TestDropSharedKeepsAllThatIsNew(t *testing.T) {
	addrs := rapid.SliceOf(rapid.Map(rapid.ByteRange(0, 40), func(b byte) Addr { return Addr{b} }))
	rapid.Check(t, func(t *rapid.T) {
		children, base := addrs.Draw(t, "children"), addrs.Draw(t, "base")
		kept := DropShared(slices.Clone(children), base)
		require.Subset(t, children, kept)
		require.Subset(t, slices.Concat(kept, base), children)
	})
}

func TestDropSharedSeesScatteredChanges(t *testing.T) {
	var base []Addr
	for i := range byte(100) {
		base = append(base, Addr{i})
	}
	added := []Addr{{0, 1}, {0, 2}, {0, 3}}
	children := slices.Concat(base[:5], added[:1], base[6:40], added[1:2], base[40:70], base[73:90], added[2:], base[91:])
	require.Equal(t, added, DropShared(children, base))
}

func BenchmarkDiff(b *testing.B) {
	base := noise(1, 4500, 64)
	data := slices.Concat(base[:900], noise(2, 20, 64), base[900:3000], base[3016:])
	b.Run("patch", func(b *testing.B) {
		for b.Loop() {
			quickDiff(base, data)
		}
	})
	b.Run("s2", func(b *testing.B) {
		for b.Loop() {
			s2.MakeDict(base, nil).Encode(nil, data)
		}
	})
}
