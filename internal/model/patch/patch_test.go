package patch_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
)

func key(number int) string { return fmt.Sprintf("%08d", number) }

// rows has the even keys, with values that cannot be compressed much.
func rows(count int) map[string]string {
	random, entries := rand.New(rand.NewPCG(1, 1)), map[string]string{}
	for i := range count {
		entries[key(2*i)] = fmt.Sprintf("%x,%x,%x", random.Uint64(), random.Uint64(), random.Uint64()>>random.IntN(64))
	}
	return entries
}

func TestEveryEditOfATreeArrivesWhole(t *testing.T) {
	for seed, keySize := range []int{4, 40, 400, 3000} {
		const space = 1500
		random, o := rand.New(rand.NewPCG(uint64(seed), 1)), newOrigin(t, nil)
		for range 40 {
			edits, start, scattered, deleting := map[string]string{}, random.IntN(space), random.IntN(2) == 0, random.IntN(3) == 0
			for i := range 1 << random.IntN(9) {
				number := start + i
				if scattered {
					number, deleting = random.IntN(space), random.IntN(3) == 0
				}
				value := strings.Repeat(fmt.Sprint(random.IntN(9)), 1+random.IntN(1<<random.IntN(10)))
				if deleting {
					value = ""
				} else if random.IntN(5) == 0 {
					value = o.outOfLine(t, strings.Repeat(value, 20))
				}
				edits[fmt.Sprintf("%0*d", keySize, number)] = value
			}
			c := o.edit(t, edits)
			c.requireArrival(t, c.pack(t))

			var mu sync.Mutex
			var parts [][]byte
			require.NoError(t, c.commit().PackParts(t.Context(), func(part []byte) error {
				mu.Lock()
				defer mu.Unlock()
				parts = append(parts, bytes.Clone(part))
				return nil
			}))
			c.requireArrival(t, parts...)
		}
	}
}

func TestAPatchIsLittleMoreThanWhatChanged(t *testing.T) {
	const count = 100_000
	entries, random := rows(count), rand.New(rand.NewPCG(2, 1))
	o := newOrigin(t, entries)
	for _, shape := range []struct {
		name             string
		edits, mostBytes int
		edit             func(i int) (key, value string)
	}{
		{"one row", 1, 120, func(int) (string, string) { return key(500), entries[key(500)] + "!" }},
		{"scattered updates", 1000, 6000, func(i int) (string, string) { return key(i * 198), "!" + entries[key(i*198)] }},
		{"scattered deletes", 200, 2000, func(int) (string, string) { return key(2 * random.IntN(count)), "" }},
		{"scattered inserts", 3000, 25_000, func(int) (string, string) { return key(2*random.IntN(count) + 1), "new" }},
		{"every third row deleted", 5000, 10_000, func(i int) (string, string) { return key(100_000 + 6*i), "" }},
		{"a range deleted", 30_000, 500, func(i int) (string, string) { return key(50_000 + i), "" }},
	} {
		edits := map[string]string{}
		for i := range shape.edits {
			k, value := shape.edit(i)
			edits[k] = value
		}
		c := o.edit(t, edits)
		packed := c.pack(t)
		c.requireArrival(t, packed)
		t.Logf("%s: %d bytes for %d chunks", shape.name, len(packed), len(c.made))
		require.Less(t, len(packed), shape.mostBytes, shape.name)
	}
}

func deltaBytes(contents bundle.Contents) (size int) {
	for _, edit := range contents.Edits {
		size += len(edit.Delta)
	}
	return size
}

func TestTheDeltasOfScriptsAreAsShortAsThoseOfASearch(t *testing.T) {
	c, searched := scatter(t, 50_000, 500), 0
	contents, err := bundle.Unpack(t.Context(), format, c.all, c.pack(t))
	require.NoError(t, err)
	for i, edit := range contents.Edits {
		if edit.Delta != nil {
			searched += len(chunk.Diff(c.all[edit.Base], contents.Chunks[i].Data))
		}
	}
	require.Less(t, deltaBytes(contents), searched*11/10)
}

func TestANodeInAnotherLayoutArrivesAsItIs(t *testing.T) {
	o := newOrigin(t, rows(10))
	c := o.edit(t, map[string]string{key(3): "new"})
	odd, err := serial.DecodeNode(o.tree.Root.Bytes())
	require.NoError(t, err)
	odd.Total += 7
	c.to, err = o.Put(t.Context(), odd.Encode())
	require.NoError(t, err)
	c.made = o.made
	c.requireArrival(t, c.pack(t))
}

// sample has a change that is too short to be compressed, and one that is not.
func sample(t testing.TB) (short, long change) {
	entries := rows(2000)
	o := newOrigin(t, entries)
	short = o.edit(t, map[string]string{
		key(10): "", key(701): o.outOfLine(t, "far"), key(703): "near", key(3000): entries[key(3000)] + "!",
	})
	edits := map[string]string{}
	for i := range 100 {
		edits[key(600+2*i)], edits[key(2001+2*i)] = "", fmt.Sprint("a value of some length, number ", i)
	}
	return short, o.edit(t, edits)
}

// Logs hold such bundles, so these files are never made again. The deltas are as releases before patches wrote them.
func TestStoredBundlesStillOpen(t *testing.T) {
	short, long := sample(t)
	for name, c := range map[string]change{"short": short, "long": long, "deltas": short} {
		packed, err := os.ReadFile("testdata/" + name + ".bundle")
		require.NoError(t, err)
		c.requireArrival(t, packed)
	}
}

func TestAWrongBitGivesTheRightCommitOrNone(t *testing.T) {
	short, long := sample(t)
	for _, c := range []change{short, long} {
		old, packed, unnoticed := c.before(t), c.pack(t), 0
		want, _ := reached(t, c.all, c.to)
		for bit := range 8 * len(packed) {
			spoiled := bytes.Clone(packed)
			spoiled[bit/8] ^= 1 << (bit % 8)
			contents, _ := bundle.Unpack(t.Context(), format, old, spoiled)
			if got, isWhole := reached(t, chunk.Either(verified(t, old, contents), old), c.to); len(got) > 0 {
				require.True(t, isWhole && maps.EqualFunc(want, got, bytes.Equal), "bit %d", bit)
				unnoticed++
			}
		}
		require.Less(t, unnoticed, len(packed), "nearly every bit matters")
	}
}

func TestANodeThatLacksAnOldChunkGetsOnlyRightOnes(t *testing.T) {
	_, c := sample(t)
	packed, partial := c.pack(t), 0
	for lacking := range c.before(t) {
		old := c.before(t)
		delete(old, lacking)
		contents, err := bundle.Unpack(t.Context(), format, old, packed)
		came := verified(t, old, contents)
		require.Subset(t, slices.Collect(maps.Keys(c.all)), slices.Collect(maps.Keys(came)))
		if came[c.to] != nil {
			require.NoError(t, err)
			continue
		}
		require.Equal(t, chunk.Missing(lacking), err)
		partial += min(len(came), 1)
	}
	require.NotZero(t, partial, "what does not need the chunk is made")
}

func TestAPatchCannotSwellPastItsBudget(t *testing.T) {
	source, addr := make([]byte, 1<<20), chunk.Addr{1}
	// repeating has items that each consist of their source, so many times over, and its last byte.
	repeating := func(items, times int) []byte {
		const asBytes, reuse, end = 0, 2, 0
		script := []byte{asBytes}
		for i := range times {
			script = binary.AppendUvarint(script, uint64(len(source)<<2|reuse))
			script = binary.AppendVarint(script, int64(-len(source)*min(i, 1)))
		}
		script = append(script, 1<<2|end)
		item := append(append(binary.AppendUvarint([]byte{1, 0, 0}, uint64(len(script))), 0), script...)
		return append(codec.AppendBytes([]byte{0}, bytes.Repeat(item, items)), bytes.Repeat(addr[:], items)...)
	}
	apply := func(p []byte) error {
		_, err := patch.Apply(t.Context(), chunktest.Format{}, chunks{addr: source}, p, &patch.Budget{})
		return err
	}
	require.NoError(t, apply(repeating(3, 1)))
	require.ErrorContains(t, apply(repeating(patch.MaxSize>>20+1, 1)), "chunks are over the limit")
	require.ErrorContains(t, apply(repeating(patch.MaxRead>>20+1, 0)), "bases are over the limit")
	require.ErrorIs(t, apply(repeating(1, 100_000)), codec.ErrMalformed)
	require.ErrorContains(t, apply(binary.AppendUvarint(nil, 1<<40)), "body is over the limit")
}

func FuzzApply(f *testing.F) {
	short, long := sample(f)
	random := rand.New(rand.NewPCG(7, 1))
	points := newOrigin(f, town(random, 40)).edit(f, town(random, 2)) // so few that the patch is not compressed
	maps.Copy(long.all, points.all)
	for _, c := range []change{short, long, points} {
		f.Add(codec.NewReader(c.pack(f)[2:]).Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		made, _ := patch.Apply(t.Context(), format, long.all, data, &patch.Budget{})
		verified(t, long.all, bundle.Contents{Chunks: made.Chunks, Edits: made.Edits})
	})
}

func BenchmarkScatteredRows(b *testing.B) {
	const count = 1_000_000
	random, o := rand.New(rand.NewPCG(3, 1)), newOrigin(b, rows(count))
	for _, size := range []int{1, 3000} {
		edits := map[string]string{}
		for i := range size {
			edits[key(random.IntN(2*count))] = []string{"a new value", "another", ""}[i%3]
		}
		c := o.edit(b, edits)
		packed := c.pack(b)
		b.Run(fmt.Sprint("pack/", size), func(b *testing.B) {
			for b.Loop() {
				c.pack(b)
			}
			b.ReportMetric(float64(len(packed)), "bytes")
			b.ReportMetric(float64(len(c.made)), "chunks")
		})
		b.Run(fmt.Sprint("compare/", size), func(b *testing.B) {
			pushed := c
			pushed.made = slices.Clone(c.made)
			for i := range pushed.made {
				pushed.made[i].Lineage = nil
			}
			for b.Loop() {
				pushed.pack(b)
			}
		})
		b.Run(fmt.Sprint("unpack/", size), func(b *testing.B) {
			var contents bundle.Contents
			var err error
			for b.Loop() {
				contents, err = bundle.Unpack(b.Context(), format, c.all, packed)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(deltaBytes(contents)), "delta-bytes")
		})
	}
}
