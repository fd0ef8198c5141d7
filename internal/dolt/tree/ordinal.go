package tree

// Ordinal is the number of entries before c. The difference of two counts a range without reading it.
func (c *Cursor) Ordinal() uint64 {
	var ordinal uint64
	for _, f := range c.path {
		ordinal += f.node.before(max(f.index, 0))
	}
	return ordinal
}
