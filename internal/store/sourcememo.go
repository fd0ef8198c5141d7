package store

import (
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// sourceMemo has copies of the last sources of some scripts. Both sides of a merge go back to one leaf, and so do the
// halves of a split, so their chains meet. It is for one goroutine, and one view.
type sourceMemo struct {
	sources [32]chunk.Chunk
	count   int
}

var sourceMemos = sync.Pool{New: func() any { return new(sourceMemo) }}

// newSourceMemo returns an empty one, which should go back to sourceMemos.
func newSourceMemo() *sourceMemo {
	m := sourceMemos.Get().(*sourceMemo)
	m.count = 0
	return m
}

// get returns nil, or bytes that are valid until the next keep.
func (m *sourceMemo) get(addr chunk.Addr) []byte {
	for i := range min(m.count, len(m.sources)) {
		if m.sources[i].Addr.Equal(&addr) {
			return m.sources[i].Data
		}
	}
	return nil
}

func (m *sourceMemo) keep(addr chunk.Addr, data []byte) {
	if len(data) <= len(readBuffer{}) {
		oldest := &m.sources[m.count%len(m.sources)]
		oldest.Addr, oldest.Data = addr, append(oldest.Data[:0], data...)
		m.count++
	}
}
