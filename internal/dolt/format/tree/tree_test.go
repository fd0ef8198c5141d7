package tree_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func bytewise() tree.Layout {
	return tree.Tuples(func(_ context.Context, a, b []byte) (int, error) { return bytes.Compare(a, b), nil }, nil)
}

// apply takes an empty value for a delete.
func apply(t testing.TB, base tree.Tree, out chunk.ReadWriter, edits map[string]string) tree.Tree {
	next, err := base.Apply(t.Context(), out, func(yield func(tree.Edit, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(edits)) {
			if !yield(tree.Edit{Key: []byte(key), Value: []byte(edits[key]), Delete: edits[key] == ""}, nil) {
				return
			}
		}
	})
	require.NoError(t, err)
	return next
}

func build(t testing.TB, out chunk.ReadWriter, entries map[string]string) tree.Tree {
	return apply(t, tree.Source{Chunks: out}.Empty(bytewise()), out, entries)
}

// randomEdits are scattered, or a run of puts or deletes. Long keys make deep trees out of few entries.
func randomEdits(random *rand.Rand, keySize int) map[string]string {
	const space = 1500
	edits := make(map[string]string)
	count, start, scattered, deleting := 1<<random.IntN(12), random.IntN(space), random.IntN(2) == 0,
		random.IntN(3) == 0
	for i := range count {
		number := (start + i) % space
		if scattered {
			number, deleting = random.IntN(space), random.IntN(3) == 0
		}
		key := fmt.Sprintf("%0*d", keySize, number)
		edits[key] = ""
		if !deleting {
			edits[key] = strings.Repeat("v", 1+random.IntN(1<<random.IntN(10)))
		}
	}
	return edits
}

func TestEditsAgreeWithAModelAndARebuild(t *testing.T) {
	for seed, keySize := range []int{4, 40, 400, 900, 3000} {
		t.Run(fmt.Sprint(keySize), func(t *testing.T) {
			t.Parallel()
			random, store := rand.New(rand.NewPCG(uint64(seed), 1)), dolttest.NewMemory()
			current, model := tree.Source{Chunks: store, Cache: tree.NewCache(1 << 20)}.Empty(bytewise()),
				map[string]string{}
			for range 60 {
				edits, differences := randomEdits(random, keySize), map[string][2]string{}
				for key, value := range edits {
					if model[key] != value {
						differences[key] = [2]string{model[key], value}
					}
					model[key] = value
					if value == "" {
						delete(model, key)
					}
				}
				next := apply(t, current, store, edits)
				require.Equal(t, build(t, dolttest.NewMemory(), model).Root.Bytes(), next.Root.Bytes())
				checkDiff(t, current, next, differences)
				checkReads(t, random, next, model, keySize)
				current = next
			}
		})
	}
}

func checkDiff(t *testing.T, from, to tree.Tree, want map[string][2]string) {
	got, last := map[string][2]string{}, ""
	for d, err := range tree.Diff(t.Context(), from, to) {
		require.NoError(t, err)
		require.Less(t, last, string(d.Key()))
		last = string(d.Key())
		got[last] = [2]string{string(d.From.Value), string(d.To.Value)}
	}
	require.Equal(t, want, got)
}

func checkReads(t *testing.T, random *rand.Rand, tr tree.Tree, model map[string]string, keySize int) {
	ctx, keys := t.Context(), slices.Sorted(maps.Keys(model))
	require.EqualValues(t, len(keys), tr.Count())
	at := func(c *tree.Cursor, i int) {
		require.Equal(t, i >= 0 && i < len(keys), c.Valid())
		require.EqualValues(t, max(i, 0), c.Ordinal())
		if c.Valid() {
			require.True(t, keys[i] == string(c.Key()) && model[keys[i]] == string(c.Value()))
		}
	}
	last, err := tr.Last(ctx)
	require.NoError(t, err)
	at(last, len(keys)-1)
	for range 8 {
		key := fmt.Sprintf("%0*d", keySize, max(random.IntN(1700)-100, 0))
		i, present := slices.BinarySearch(keys, key)
		value, found, err := tr.Get(ctx, []byte(key))
		require.NoError(t, err)
		require.True(t, present == found && model[key] == string(value))
		byOrdinal, err := tr.SeekOrdinal(ctx, uint64(i))
		require.NoError(t, err)
		at(byOrdinal, i)
		c, err := tr.SeekKey(ctx, []byte(key))
		require.NoError(t, err)
		for _, step := range []int{1, -1, -1, 1} {
			for range random.IntN(30) {
				at(c, i)
				i = min(max(i+step, -1), len(keys))
				if step > 0 {
					require.NoError(t, c.Next(ctx))
				} else {
					require.NoError(t, c.Prev(ctx))
				}
			}
		}
	}
}

func numbered(n int) map[string]string {
	entries := make(map[string]string, n)
	for i := range n {
		entries[fmt.Sprintf("%08d", i)] = "a value of some forty bytes, like a row."
	}
	return entries
}

func TestOneEditCostsTheDepthOfTheTree(t *testing.T) {
	store := dolttest.NewMemory()
	base := build(t, store, numbered(100_000))
	for _, key := range []string{"", "00050000", "z"} {
		store.Calls()
		next := apply(t, base, store, map[string]string{key: "new"})
		gets, puts := store.Calls()
		require.LessOrEqual(t, max(gets, puts), 6)
		for _, err := range tree.Diff(t.Context(), base, next) {
			require.NoError(t, err)
		}
		gets, _ = store.Calls()
		require.LessOrEqual(t, gets, 12)
	}
}

func TestACachedNodeIsStillWritten(t *testing.T) {
	cache, entries := tree.NewCache(1<<24), numbered(2000)
	for range 2 {
		store := dolttest.NewMemory()
		built := apply(t, tree.Source{Chunks: store, Cache: cache}.Empty(bytewise()), store, entries)
		for _, err := range built.All(t.Context()) {
			require.NoError(t, err)
		}
		root, err := store.Put(t.Context(), built.Root.Bytes())
		require.NoError(t, err)
		require.Greater(t, len(dolttest.Reach(t, store, root)), 10)
	}
}

func TestEditorRefusals(t *testing.T) {
	ctx, store := t.Context(), dolttest.NewMemory()
	editor := build(t, store, nil).Edit(store)
	require.NoError(t, editor.Put(ctx, []byte("b"), make([]byte, tree.MaxEntrySize-1)))
	require.ErrorIs(t, editor.Put(ctx, []byte("b"), nil), tree.ErrUnsorted)
	require.ErrorIs(t, editor.Put(ctx, []byte("c"), make([]byte, tree.MaxEntrySize)), tree.ErrTooLarge)

	failure := errors.New("no blob")
	failing := build(t, store, numbered(10))
	failing.Layout = tree.Tuples(func(context.Context, []byte, []byte) (int, error) { return 0, failure }, nil)
	_, found, err := failing.Get(ctx, nil)
	require.False(t, found)
	require.ErrorIs(t, err, failure)
	require.ErrorIs(t, failing.Edit(store).Delete(ctx, nil), failure)
}

func TestTheLargestEntriesFit(t *testing.T) {
	entries := numbered(300)
	for i := 0; i < 300; i += 7 {
		entries[fmt.Sprintf("%08d%0*d", i, tree.MaxKeySize-8, 0)] = strings.Repeat("v",
			tree.MaxEntrySize-tree.MaxKeySize)
	}
	read := make(map[string]string)
	for entry, err := range build(t, dolttest.NewMemory(), entries).All(t.Context()) {
		require.NoError(t, err)
		read[string(entry.Key)] = string(entry.Value)
	}
	require.True(t, maps.Equal(entries, read))
}

// Any subtree of Dolt's, built again from its entries, must get the same address.
func TestRebuildsDoltsTrees(t *testing.T) {
	ctx, sample := t.Context(), dolttest.Sample(t)
	inner, blobs := 0, 0
	for _, c := range dolttest.Reach(t, sample, sample.Root()) {
		data := c.Data
		if table, err := serial.DecodeTable(data); err == nil {
			data = table.Rows
		}
		if value, err := serial.DecodeRootValue(data); err == nil {
			require.Equal(t, value.Tables, rebuild(t, sample, tree.Addresses(), value.Tables))
		}
		switch node, _ := serial.DecodeNode(data); {
		case node.Kind == serial.KindTupleMap && node.Level > 0:
			inner++
			require.Equal(t, data, rebuild(t, sample, anyTuples(t, sample), data))
		case node.Kind == serial.KindBlob && node.Level == 2, node.Kind == serial.KindBlob && node.Total == 2:
			blobs++
			content, err := tree.ReadBlob(ctx, sample, c.Addr)
			require.NoError(t, err)
			addr, err := tree.WriteBlob(ctx, dolttest.NewMemory(), content)
			require.NoError(t, err)
			require.Equal(t, c.Addr, addr, "a blob of %d bytes", len(content))
		}
	}
	require.GreaterOrEqual(t, inner, 5)
	require.Equal(t, 3, blobs)
}

// anyTuples needs no schema: it takes the order as it comes, and finds addresses by asking the store.
func anyTuples(t *testing.T, sample chunk.Getter) tree.Layout {
	return tree.Tuples(func(context.Context, []byte, []byte) (int, error) { return -1, nil },
		func(dst []int, value []byte) []int {
			for at := len(value) - chunk.AddrSize; at >= 0; at-- {
				if _, err := sample.Get(t.Context(), chunk.Addr(value[at:])); err == nil {
					dst = append(dst, at)
				}
			}
			return dst
		})
}

func rebuild(t *testing.T, sample chunk.Getter, layout tree.Layout, root []byte) []byte {
	ctx, out := t.Context(), dolttest.NewMemory()
	original, err := tree.Source{Chunks: sample}.Embedded(layout, root)
	require.NoError(t, err)
	editor := tree.Source{Chunks: out}.Empty(layout).Edit(out)
	for entry, err := range original.All(ctx) {
		require.NoError(t, errors.Join(err, editor.Put(ctx, entry.Key, entry.Value)))
	}
	rebuilt, err := editor.Finish(ctx)
	require.NoError(t, err)
	return rebuilt.Root.Bytes()
}

func TestBlobsOfEverySizeClass(t *testing.T) {
	random, store := rand.NewChaCha8([32]byte{}), dolttest.NewMemory()
	for _, size := range []int{0, 1, 3999, 4000, 4001, 799_999, 800_000, 800_001} {
		data := make([]byte, size)
		_, _ = random.Read(data)
		addr, err := tree.WriteBlob(t.Context(), store, data)
		require.NoError(t, err)
		read, err := tree.ReadBlob(t.Context(), store, addr)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, read))
	}
}

func TestReadsAnIndexedJSONDocument(t *testing.T) {
	ctx, store := t.Context(), dolttest.NewMemory()
	index := serial.Node{Kind: serial.KindAddressMap, Level: 1}
	for _, part := range []string{`{"a":`, `1}`} {
		addr, err := tree.WriteBlob(ctx, store, []byte(part))
		require.NoError(t, err)
		index.Values = append(index.Values, addr[:]...)
	}
	root, err := store.Put(ctx, index.Encode())
	require.NoError(t, err)
	document, err := tree.ReadBlob(ctx, store, root)
	require.NoError(t, err)
	require.Equal(t, `{"a":1}`, string(document))
}

// anyAddress answers every address with the same bytes, so a node can be its own child.
type anyAddress []byte

func (a anyAddress) Get(context.Context, chunk.Addr) ([]byte, error) { return a, nil }
func (a anyAddress) Put(context.Context, []byte) (chunk.Addr, error) { return chunk.Addr{1}, nil }
func (a anyAddress) PutChunk(context.Context, chunk.Chunk) error     { return nil }

func FuzzNodes(f *testing.F) {
	for _, n := range []int{0, 3, 200} {
		f.Add(build(f, dolttest.NewMemory(), numbered(n)).Root.Bytes()[4:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		data := anyAddress(append(binary.BigEndian.AppendUint32(nil, 27<<24|uint32(len(body))), body...))
		_, _ = tree.ReadBlob(t.Context(), data, chunk.Addr{1})
		tr, err := tree.Source{Chunks: data}.Embedded(bytewise(), data)
		if err != nil {
			return
		}
		var count uint64
		for _, err = range tr.All(t.Context()) {
			count++
		}
		require.True(t, err != nil || count == tr.Count())
		if editor := tr.Edit(data); editor.Put(t.Context(), []byte("00000001"), nil) == nil {
			_, _ = editor.Finish(t.Context())
		}
	})
}

func benchmarkTree(b *testing.B) (tree.Tree, *dolttest.Memory, [][]byte) {
	store, entries := dolttest.NewMemory(), numbered(1_000_000)
	tr := build(b, store, entries)
	tr.Source.Cache = tree.NewCache(256 << 20)
	var keys [][]byte
	for key := range entries {
		keys = append(keys, []byte(key))
	}
	b.ReportAllocs()
	return tr, store, keys
}

func BenchmarkGet(b *testing.B) {
	tr, _, keys := benchmarkTree(b)
	for i := 0; b.Loop(); i++ {
		if _, found, _ := tr.Get(b.Context(), keys[i%len(keys)]); !found {
			b.Fatal("a key is missing")
		}
	}
}

func BenchmarkEditOneRow(b *testing.B) {
	tr, store, keys := benchmarkTree(b)
	for i := 0; b.Loop(); i++ {
		apply(b, tr, store, map[string]string{string(keys[i%len(keys)]): "another value"})
	}
}
