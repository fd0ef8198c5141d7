package tree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Reasons for which a tree in another order can only be scanned.
var (
	ErrEqualKeys  = errors.New("it has a key twice, or two that differ only where one has a space and the other an invisible character")
	ErrNoRoomSort = errors.New("a sorted copy of it does not fit this node's cache_size")
)

// sortedCopy has the entries of a stored tree in the layout's order. It is immutable.
type sortedCopy struct {
	doubt *Doubt
	// stored has all nodes of that tree, with its root at the zero address. The next version is compared with them.
	stored map[chunk.Addr]*Node
	root   *Node
	chunks memoryChunks
	size   int64
}

// memoryChunks has all nodes of a sorted copy but its root.
type memoryChunks map[chunk.Addr][]byte

func (m memoryChunks) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, found := m[addr]; found {
		return data, nil
	}
	return nil, chunk.Missing(addr)
}

func (m memoryChunks) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, m, data)
}

func (m memoryChunks) PutChunk(_ context.Context, c chunk.Chunk) error {
	m[c.Addr] = bytes.Clone(c.Data)
	return nil
}

// sortedCopies are those that were used last.
type sortedCopies struct {
	maxBytes int64
	// making lets one be made at a time, which bounds memory and spares the others that want it their work.
	making chan struct{}

	mu     sync.Mutex
	recent []*sortedCopy // the latest first
}

const (
	// minSortedBytes is the room for copies beside a small Cache, which could otherwise not search such a tree at all.
	minSortedBytes = 256 << 20
	// maxSortedVersions keeps a tree that changes often from pushing out the copies of others.
	maxSortedVersions = 8
)

// find returns the copy of t, or else the latest of another version of it, or nil.
func (s *sortedCopies) find(t Tree) (_ *sortedCopy, exact bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var latest *sortedCopy
	for i, c := range s.recent {
		if c.doubt.Order != t.Layout.doubt.Order {
			continue
		}
		if bytes.Equal(c.stored[chunk.Addr{}].data, t.Root.data) {
			copy(s.recent[1:], s.recent[:i])
			s.recent[0] = c
			return c, true
		} else if latest == nil && c.doubt.Name == t.Layout.doubt.Name {
			latest = c
		}
	}
	return latest, false
}

func (s *sortedCopies) add(c *sortedCopy) {
	s.mu.Lock()
	defer s.mu.Unlock()
	versions, total := map[string]int{}, int64(0)
	s.recent = slices.DeleteFunc(slices.Insert(s.recent, 0, c), func(c *sortedCopy) bool {
		if versions[c.doubt.Name]++; versions[c.doubt.Name] > maxSortedVersions {
			return true
		}
		total += c.size
		return total > s.maxBytes
	})
}

func (s *sortedCopies) get(ctx context.Context, t Tree) (*sortedCopy, error) {
	if c, exact := s.find(t); exact {
		return c, nil
	}
	select {
	case s.making <- struct{}{}:
		defer func() { <-s.making }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	earlier, exact := s.find(t)
	if exact {
		return earlier, nil
	}
	if earlier == nil {
		earlier = &sortedCopy{root: t.Source.Empty(t.Layout).Root, chunks: memoryChunks{}}
	}
	c, err := earlier.updated(ctx, t, s.maxBytes)
	if err == nil {
		s.add(c)
	}
	return c, err
}

// sortedCopy needs a Cache.
func (t Tree) sortedCopy(ctx context.Context) (Tree, error) {
	c, err := t.Source.Cache.sorted.get(ctx, t)
	if errors.Is(err, ErrEqualKeys) || errors.Is(err, ErrNoRoomSort) {
		return Tree{}, fmt.Errorf("%w: %s is in the order of Dolt 2.7.8 or later, and %w",
			serial.ErrUnsupported, t.Layout.doubt.Name, err)
	} else if err != nil {
		return Tree{}, err
	}
	// Its nodes stay out of the Cache, which holds only what a store can give again.
	return Tree{Source: Source{Chunks: c.chunks}, Layout: t.Layout, Root: c.root}, nil
}

// MakeEditable gives out the nodes of a tree that Sorted has made in memory. For any other it does nothing.
func (t Tree) MakeEditable(ctx context.Context, out chunk.Putter) error {
	chunks, _ := t.Source.Chunks.(memoryChunks)
	return eachNode(chunks, t.Root, func(_ chunk.Addr, data []byte) error {
		_, err := out.Put(ctx, data)
		return err
	})
}

// eachNode visits those nodes under n that are among chunks, children first.
func eachNode(chunks memoryChunks, n *Node, visit func(chunk.Addr, []byte) error) error {
	for i := 0; i < n.count && n.level > 0 && chunks != nil; i++ {
		addr := chunk.Addr(n.values.at(i))
		if n.level > 1 {
			child, err := ParseNode(chunks[addr])
			if err == nil {
				err = eachNode(chunks, child, visit)
			}
			if err != nil {
				return err
			}
		}
		if err := visit(addr, chunks[addr]); err != nil {
			return err
		}
	}
	return nil
}

// updated makes the copy of t from that of another tree. It sorts only the entries of the leaves that they do not share.
func (c *sortedCopy) updated(ctx context.Context, t Tree, maxBytes int64) (*sortedCopy, error) {
	next := &sortedCopy{doubt: t.Layout.doubt, stored: make(map[chunk.Addr]*Node, len(c.stored)), chunks: memoryChunks{}}
	root, err := ParseNode(bytes.Clone(t.Root.data)) // which may lie in a Scratch
	if err == nil {
		err = next.gather(ctx, t.Source, chunk.Addr{}, root, c.stored, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	edits := appendUnshared(appendUnshared(nil, c.stored, next.stored, true), next.stored, c.stored, false)
	out := maps.Clone(c.chunks)
	sorted, err := Tree{Source: Source{Chunks: out}, Layout: t.Layout, Root: c.root}.applyUnsorted(ctx, out, edits)
	if err != nil {
		return nil, err
	} else if sorted.Count() != t.Count() {
		return nil, ErrEqualKeys
	}
	next.root = sorted.Root
	return next, eachNode(out, next.root, func(addr chunk.Addr, data []byte) error {
		next.chunks[addr] = data
		return nil
	})
}

// gather notes a stored node and all under it, and reads only those that are not known.
func (c *sortedCopy) gather(
	ctx context.Context, source Source, addr chunk.Addr, n *Node, known map[chunk.Addr]*Node, maxBytes int64,
) (err error) {
	c.stored[addr] = n
	if c.size += 2 * int64(len(n.data)); c.size > maxBytes { // once as stored, and once sorted
		return ErrNoRoomSort
	}
	if known[addr] != n {
		err = source.prefetchLeaves(ctx, n, func(i int) bool { return known[chunk.Addr(n.values.at(i))] != nil })
	}
	for i := 0; i < n.count && n.level > 0 && err == nil; i++ {
		addr := chunk.Addr(n.values.at(i))
		child := known[addr]
		if child == nil {
			child, err = source.child(ctx, n, i)
		}
		if err == nil {
			err = c.gather(ctx, source, addr, child, known, maxBytes)
		}
	}
	return err
}

// appendUnshared appends an edit for each entry of the leaves that are among nodes, and not among others.
func appendUnshared(edits []Edit, nodes, others map[chunk.Addr]*Node, deleted bool) []Edit {
	for addr, n := range nodes {
		for i := 0; i < n.count && n.level == 0 && others[addr] != n; i++ {
			edits = append(edits, Edit{Key: n.keys.at(i), Value: n.values.at(i), Delete: deleted})
		}
	}
	return edits
}

// applyUnsorted takes edits in any order. Of two with equal keys, one that puts wins.
func (t Tree) applyUnsorted(ctx context.Context, out chunk.ReadWriter, edits []Edit) (_ Tree, err error) {
	compare := func(a, b Edit) int {
		order, failure := t.Layout.compare(ctx, a.Key, b.Key)
		err = cmp.Or(err, failure)
		return order
	}
	slices.SortFunc(edits, compare)
	editor := t.Edit(out)
	for i := 0; i < len(edits) && err == nil; {
		edit := edits[i]
		for i++; i < len(edits) && compare(edit, edits[i]) == 0; i++ {
			if edit.Delete {
				edit = edits[i]
			}
		}
		if edit.Delete {
			err = cmp.Or(err, editor.Delete(ctx, edit.Key))
		} else {
			err = cmp.Or(err, editor.Put(ctx, edit.Key, edit.Value))
		}
	}
	if err != nil {
		return Tree{}, err
	}
	return editor.Finish(ctx)
}
