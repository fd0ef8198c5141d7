package tree

import (
	"context"
	"iter"
	"sort"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Predicate marks a place among the keys: it is false for all keys before the place, and true from there on.
type Predicate func(key []byte) (bool, error)

// Cursor is at an entry, or just off either end, from where it can step back in. After an error it must not be used.
type Cursor struct {
	source Source
	path   []frame // from the root to a leaf
	leaf   *frame
	inline [5]frame
	// ahead is nil until the cursor leaves a leaf, and stays so if all chunks are on this node.
	ahead   *Ahead
	unaided bool
}

// frame is a place in a node.
type frame struct {
	node  *Node
	index int
}

// First returns a cursor at the first entry.
func (t Tree) First(ctx context.Context) (*Cursor, error) { return t.SeekOrdinal(ctx, 0) }

// Last returns a cursor at the last entry.
func (t Tree) Last(ctx context.Context) (*Cursor, error) {
	return t.descend(ctx, func(n *Node) (int, error) { return n.count - 1, nil })
}

// Seek returns a cursor at the first entry for which reached is true, or off the end.
func (t Tree) Seek(ctx context.Context, reached Predicate) (*Cursor, error) {
	return t.descend(ctx, func(n *Node) (int, error) { return n.search(0, reached) })
}

// SeekBefore returns a cursor at the last entry for which reached is false, or off the start.
func (t Tree) SeekBefore(ctx context.Context, reached Predicate) (*Cursor, error) {
	c, err := t.Seek(ctx, reached)
	if err != nil {
		return nil, err
	}
	return c, c.Prev(ctx)
}

// SeekKey returns a cursor at the first entry that is not less than key.
func (t Tree) SeekKey(ctx context.Context, key []byte) (*Cursor, error) {
	return t.Seek(ctx, t.Layout.atLeast(ctx, key))
}

func (l Layout) atLeast(ctx context.Context, key []byte) Predicate {
	return func(k []byte) (bool, error) {
		order, err := l.compare(ctx, k, key)
		return order >= 0, err
	}
}

// SeekOrdinal returns a cursor at the entry that has ordinal entries before it, or off the end.
func (t Tree) SeekOrdinal(ctx context.Context, ordinal uint64) (*Cursor, error) {
	return t.descend(ctx, func(n *Node) (int, error) {
		i := sort.Search(n.count, func(i int) bool { return n.before(i+1) > ordinal })
		if i < n.count {
			ordinal -= n.before(i)
		}
		return i, nil
	})
}

func (t Tree) descend(ctx context.Context, choose func(*Node) (int, error)) (*Cursor, error) {
	c := &Cursor{source: t.Source}
	c.path = c.inline[:0]
	for n := t.Root; ; {
		i, err := choose(n)
		if err != nil {
			return nil, err
		}
		if n.level == 0 {
			c.path = append(c.path, frame{n, i})
			c.leaf = &c.path[len(c.path)-1]
			return c, nil
		}
		i = min(i, n.count-1)
		c.path = append(c.path, frame{n, i})
		if n, err = t.searchChild(ctx, n, i); err != nil {
			return nil, err
		}
	}
}

func (f *frame) valid() bool { return uint(f.index) < uint(f.node.count) }

// Valid reports whether c is at an entry. Key and Value need that.
func (c *Cursor) Valid() bool { return c.leaf.valid() }

// Key is the entry's key.
func (c *Cursor) Key() []byte { return c.leaf.node.keys.at(c.leaf.index) }

// Value is the entry's value.
func (c *Cursor) Value() []byte { return c.leaf.node.values.at(c.leaf.index) }

// Next moves to the following entry, or off the end.
func (c *Cursor) Next(ctx context.Context) error { return c.step(ctx, 1) }

// SkipTo is Seek for a place that is not before c. It climbs no higher than it must.
func (c *Cursor) SkipTo(ctx context.Context, reached Predicate) (err error) {
	turn := len(c.path) - 1
	for ; turn > 0; turn-- {
		above := c.path[turn-1]
		if isBelow, err := reached(above.node.keys.at(above.index)); err != nil {
			return err
		} else if isBelow {
			break
		}
		c.ahead = nil
	}
	for t := (Tree{Source: c.source, Root: c.path[0].node}); ; turn++ {
		f := &c.path[turn]
		if f.index, err = f.node.search(f.index, reached); err != nil || f == c.leaf {
			return err
		}
		f.index = min(f.index, f.node.count-1)
		child, err := t.searchChild(ctx, f.node, f.index)
		if err != nil {
			return err
		}
		c.path[turn+1] = frame{node: child}
		if child.level == 0 {
			chunk.Touch(child.keys.data)
		}
	}
}

// Prev moves to the preceding entry, or off the start.
func (c *Cursor) Prev(ctx context.Context) error { return c.step(ctx, -1) }

func (c *Cursor) step(ctx context.Context, direction int) error {
	c.leaf.index += direction
	if c.leaf.valid() {
		return nil
	}
	turn := len(c.path) - 2
	for turn >= 0 && uint(c.path[turn].index+direction) >= uint(c.path[turn].node.count) {
		turn--
	}
	if turn < 0 {
		c.leaf.index = min(max(c.leaf.index, -1), c.leaf.node.count)
		return nil
	}
	if !c.unaided {
		if ahead := c.ReadAhead(direction < 0); ahead != nil {
			if err := ahead.Reach(ctx, c.Ordinal()-uint64(max(-direction, 0))); err != nil {
				return err
			}
		}
	}
	c.path[turn].index += direction
	for ; turn < len(c.path)-1; turn++ {
		n, err := c.source.child(ctx, c.path[turn].node, c.path[turn].index)
		if err != nil {
			return err
		}
		c.path[turn+1] = frame{node: n}
		if direction < 0 {
			c.path[turn+1].index = n.count - 1
		}
	}
	chunk.Touch(c.leaf.node.data)
	return nil
}

// Entry is a key with its value.
type Entry struct{ Key, Value []byte }

// All yields every entry in order, or ends with an error.
func (t Tree) All(ctx context.Context) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		c, err := t.First(ctx)
		for ; err == nil && c.Valid(); err = c.Next(ctx) {
			if !yield(Entry{c.Key(), c.Value()}, nil) {
				return
			}
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// Rank is the number of entries before the first for which reached is true. If there is none, it reads only the root.
func (t Tree) Rank(ctx context.Context, reached Predicate) (uint64, error) {
	if i, err := t.Root.search(0, reached); err != nil || i == t.Root.count {
		return t.Count(), err
	}
	c, err := t.Seek(ctx, reached)
	if err != nil {
		return 0, err
	}
	return c.Ordinal(), nil
}

// Ordinal is the number of entries before c. The difference of two counts a range without reading it.
func (c *Cursor) Ordinal() uint64 {
	var ordinal uint64
	for _, f := range c.path {
		ordinal += f.node.before(max(f.index, 0))
	}
	return ordinal
}
