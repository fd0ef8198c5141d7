package tree

import "context"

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
