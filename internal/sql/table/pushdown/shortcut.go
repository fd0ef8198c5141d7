package pushdown

// Shortcut deals with some of a read's rows as they are stored, so that the engine gets only the others.
type Shortcut interface {
	// Takes is for a row that has passed the read's Filter. It reports that the row is dealt with, and so must not be
	// called for that again.
	Takes(Row) bool
	// Fork gives a Shortcut for another goroutine, whose work counts once that has called join. Meanwhile the
	// original must only be forked.
	Fork() (_ Shortcut, join func())
}
