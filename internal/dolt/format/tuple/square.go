package tuple

// Square is the part of the plane that a Cell stands for. It has four quarters, down to level 0.
type Square struct {
	Level int
	low   corner
}

// Plane is the square of the top level.
var Plane = Square{Level: TopLevel}

// Square takes a cell apart.
func (c Cell) Square() Square { return Square{int(c[0]), c.corner()} }

// Quarter gives one of the four, in the order of their cells.
func (s Square) Quarter(i int) Square {
	level := s.Level - 1
	return Square{level, corner{s.low[0] | uint64(i&1)<<level, s.low[1] | uint64(i>>1)<<level}}
}

// QuarterOf tells which of the four has a smaller square that lies in s.
func (s Square) QuarterOf(inner Square) int {
	level := s.Level - 1
	return int(inner.low[0]>>level&1 | inner.low[1]>>level&1<<1)
}

// Holds is also true of s itself.
func (s Square) Holds(inner Square) bool {
	return inner.Level <= s.Level && inner.low.truncate(s.Level) == s.low
}

// Cells gives the first and the last of a level that lie in s. All between them do too.
func (s Square) Cells(level int) (first, last Cell) {
	side := uint64(1)<<s.Level - 1
	return s.low.cell(level), corner{s.low[0] | side, s.low[1] | side}.truncate(level).cell(level)
}

// Corner is the low one, as sortable integers.
func (s Square) Corner() (x, y uint64) { return s.low[0], s.low[1] }

// Window is a Box in the form that is compared with squares.
type Window struct{ low, high corner }

// Window touches the squares of the cells that NextCell gives.
func (b Box) Window() Window {
	low, high := b.withBothZeros().corners()
	return Window{low, high}
}

// Touches reports whether the two share a point.
func (w *Window) Touches(s Square) bool {
	side := uint64(1)<<s.Level - 1
	return s.low[0] <= w.high[0] && s.low[1] <= w.high[1] && w.low[0] <= s.low[0]|side && w.low[1] <= s.low[1]|side
}
