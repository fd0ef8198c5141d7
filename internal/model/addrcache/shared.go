package addrcache

import "sync"

// NewSharing is New for values that each keep a part alive which others may have too. A part counts once, for as long as
// any of its values is kept.
func NewSharing[V any, P comparable](
	maxBytes int64, typicalBytes int, weigh func(V) int, partOf func(V) P, weighPart func(P) int,
) *Cache[V] {
	c := New(maxBytes, typicalBytes, weigh)
	c.shared = &sharedParts[V, P]{partOf: partOf, weigh: weighPart, users: map[P]int{}}
	return c
}

type sharing[V any] interface {
	// weight is that of a value's part.
	weight(V) int64
	// count adds 1 or -1 to the users of a value's part, and gives the change in the weight of all parts.
	count(value V, users int) int64
}

type sharedParts[V any, P comparable] struct {
	partOf func(V) P
	weigh  func(P) int

	mu    sync.Mutex
	users map[P]int
}

func (s *sharedParts[V, P]) weight(value V) int64 { return int64(s.weigh(s.partOf(value))) }

func (s *sharedParts[V, P]) count(value V, users int) int64 {
	part := s.partOf(value)
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.users[part]
	if s.users[part] = before + users; before+users == 0 {
		delete(s.users, part)
	} else if before > 0 {
		return 0
	}
	return int64(users) * s.weight(value)
}
