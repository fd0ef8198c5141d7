package tree

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Scratch is memory for the chunks and nodes that one short read uses once, so that they cost neither an allocation nor
// a place in the cache. What does not fit goes on the heap. It is for one goroutine.
type Scratch struct {
	// room is taken at the first need, so that a read which waits for its turn holds none.
	room                 *room
	usedBytes, usedNodes int
}

type room struct {
	nodes [32]Node
	bytes [128 << 10]byte
}

var rooms = sync.Pool{New: func() any { return new(room) }}

func (s *Scratch) acquire() *room {
	if s.room == nil {
		s.room = rooms.Get().(*room)
	}
	return s.room
}

// Reset ends the life of everything that was read through s.
func (s *Scratch) Reset() {
	if s.room != nil {
		rooms.Put(s.room)
	}
	*s = Scratch{}
}

// Get implements chunk.Getter, in the Scratch if there is one.
func (s Source) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	chunks, fills := s.Chunks.(chunk.Filler)
	if s.Scratch == nil || !fills {
		return s.Chunks.Get(ctx, addr)
	}
	free := s.Scratch.acquire().bytes[s.Scratch.usedBytes:]
	data, err := chunks.GetInto(ctx, addr, free[:0])
	s.Scratch.usedBytes += min(len(data), len(free))
	return data[:len(data):len(data)], err
}

// Lasting returns s without its Scratch, for reading what is to be kept.
func (s Source) Lasting() Source {
	s.Scratch = nil
	return s
}

// parse is ParseNode, in the Scratch if there is one.
func (s Source) parse(data []byte) (*Node, error) {
	if s.Scratch == nil || s.Scratch.usedNodes == len(room{}.nodes) {
		return ParseNode(data)
	}
	n := &s.Scratch.acquire().nodes[s.Scratch.usedNodes]
	s.Scratch.usedNodes++
	return n, n.parse(data)
}
