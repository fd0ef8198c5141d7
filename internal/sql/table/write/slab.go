package write

// slab gives out short lists from longer ones, and can take back those of the last row. The zero slab is ready.
type slab[T any] struct {
	// block has the lists of earlier rows up to first, and from there to its length those of the present row.
	block []T
	first int
}

// take returns so many zero values.
func (s *slab[T]) take(count int) []T {
	const mostItems = 4 << 10
	if s.block == nil || count > cap(s.block)-len(s.block) {
		s.block, s.first = make([]T, 0, max(4*count, min(2*cap(s.block), mostItems))), 0
	}
	start := len(s.block)
	s.block = s.block[:start+count]
	return s.block[start:len(s.block):len(s.block)]
}

// end ends a row. Unless its lists are kept, they must not be used again.
func (s *slab[T]) end(keeps bool) {
	if !keeps {
		clear(s.block[s.first:])
		s.block = s.block[:s.first]
	}
	s.first = len(s.block)
}
