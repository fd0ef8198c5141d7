// Package set has a set whose zero value is ready for use.
package set

// Of may be nil.
type Of[T comparable] map[T]bool

// Add makes the set if it is nil.
func (s *Of[T]) Add(member T) {
	if *s == nil {
		*s = make(Of[T])
	}
	(*s)[member] = true
}
