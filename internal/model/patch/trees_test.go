package patch_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

var format serial.Format

type chunks map[chunk.Addr][]byte

func (c chunks) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, found := c[addr]; found {
		return data, nil
	}
	return nil, chunk.Missing(addr)
}

// reached returns what a root reaches, and whether nothing of it is missing.
func reached(t testing.TB, from chunk.Getter, root chunk.Addr) (found chunks, isWhole bool) {
	found = chunks{}
	for todo := []chunk.Addr{root}; len(todo) > 0; todo = todo[1:] {
		data, err := from.Get(t.Context(), todo[0])
		if err != nil {
			return found, false
		}
		found[todo[0]] = data
		todo, err = format.Children(todo, data)
		require.NoError(t, err)
	}
	return found, true
}

// origin edits one tree. A value that begins with '@' has an address after that.
type origin struct {
	chunks
	tree tree.Tree
	root chunk.Addr
	made []chunk.Chunk
	// mu is for a merge, which uses several cores.
	mu sync.Mutex
}

func newOrigin(t testing.TB, entries map[string]string) *origin {
	o := &origin{chunks: chunks{}}
	o.tree = tree.Source{Chunks: o}.Empty(tree.Tuples(
		func(_ context.Context, a, b []byte) (int, error) { return bytes.Compare(a, b), nil },
		func(places []int, value []byte) []int {
			if value[0] == '@' {
				return append(places, 1)
			}
			return places
		}))
	o.edit(t, entries)
	return o
}

func (o *origin) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, format, o, data)
}

func (o *origin) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.chunks.Get(ctx, addr)
}

func (o *origin) PutChunk(_ context.Context, c chunk.Chunk) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.chunks[c.Addr], o.made = c.Data, append(o.made, c)
	_, err := chunk.Verify(format, c.Addr, c.Data)
	return err
}

func (o *origin) outOfLine(t testing.TB, value string) string {
	addr, err := tree.WriteBlob(t.Context(), o, []byte(value))
	require.NoError(t, err)
	return "@" + string(addr[:])
}

// change is one step of a tree.
type change struct {
	from, to chunk.Addr
	all      chunks
	made     []chunk.Chunk
}

// edit deletes the keys whose values are empty.
func (o *origin) edit(t testing.TB, edits map[string]string) change {
	return o.moveTo(t, o.apply(t, o.tree, edits))
}

func (o *origin) apply(t testing.TB, old tree.Tree, edits map[string]string) tree.Tree {
	edited, err := old.Apply(t.Context(), o, func(yield func(tree.Edit, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(edits)) {
			if !yield(tree.Edit{Key: []byte(key), Value: []byte(edits[key]), Delete: edits[key] == ""}, nil) {
				return
			}
		}
	})
	require.NoError(t, err)
	return edited
}

func (o *origin) moveTo(t testing.TB, next tree.Tree) (c change) {
	var err error
	o.tree = next
	c.to, err = o.Put(t.Context(), o.tree.Root.Bytes())
	require.NoError(t, err)
	c.from, c.all, c.made = o.root, o.chunks, o.made
	o.root, o.made = c.to, nil
	return c
}

func (c change) commit() bundle.Commit {
	commit := bundletest.Commit(c.all, []reflog.Update{{Expect: reflog.State{Target: c.from}, Target: c.to}}, c.made)
	commit.Format = format
	return commit
}

func (c change) pack(t testing.TB) []byte {
	packed, fits, err := c.commit().Pack(t.Context())
	require.NoError(t, err)
	require.True(t, fits)
	return packed
}

// before is all that a node is sure to have when the change comes.
func (c change) before(t testing.TB) chunks {
	old, _ := reached(t, c.all, c.from)
	return old
}

// verified returns the chunks of a bundle, after checking their addresses and their edits.
func verified(t testing.TB, old chunks, contents bundle.Contents) chunks {
	all := chunks{}
	for i, c := range contents.Chunks {
		require.Equal(t, format.Hash(c.Data), c.Addr)
		all[c.Addr] = c.Data
		if edit := contents.Edits[i]; edit.Delta != nil {
			data, err := edit.Delta.Unpack(nil, old[edit.Base])
			require.NoError(t, err)
			require.Equal(t, c.Data, data)
		}
	}
	return all
}

// requireArrival unpacks a bundle on a node that has only what the old root reaches.
func (c change) requireArrival(t testing.TB, bundles ...[]byte) {
	old, came := c.before(t), chunks{}
	for _, packed := range bundles {
		contents, err := bundle.Unpack(t.Context(), format, old, packed)
		require.NoError(t, err)
		maps.Copy(came, verified(t, old, contents))
	}
	_, isWhole := reached(t, chunk.Either(came, old), c.to)
	require.True(t, isWhole)
}
