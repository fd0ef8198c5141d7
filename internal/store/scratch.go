package store

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ScratchReader reads chunks into pooled memory, for one goroutine that needs them only for a moment. It holds no
// files.
type ScratchReader struct {
	store   *Store
	buffers []*readBuffer
	// free is the unused end of the last buffer.
	free []byte
}

// NewScratchReader returns a reader that must be released.
func (s *Store) NewScratchReader() *ScratchReader { return &ScratchReader{store: s} }

// Get implements chunk.Getter. The bytes are valid until Release, and nobody may append to them.
func (r *ScratchReader) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if len(r.free) < len(readBuffer{})/4 {
		buf := r.store.buffers.get()
		r.buffers, r.free = append(r.buffers, buf), buf[:]
	}
	data, err := r.GetInto(ctx, addr, r.free)
	if len(data) > 0 && &data[0] == &r.free[0] {
		r.free = r.free[len(data):]
	}
	return data, err
}

// GetInto implements chunk.Filler. It is safe for concurrent use.
func (r *ScratchReader) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	view := r.store.View()
	defer view.Release()
	return view.GetInto(ctx, addr, buf)
}

// Release gives the memory back.
func (r *ScratchReader) Release() {
	for _, buf := range r.buffers {
		r.store.buffers.put(buf)
	}
	r.buffers, r.free = nil, nil
}

// bufferPool keeps buffers that are big enough for a chunk of ordinary size.
type bufferPool struct{ pool sync.Pool }

type readBuffer [32 << 10]byte

func (p *bufferPool) get() *readBuffer {
	if buf, ok := p.pool.Get().(*readBuffer); ok {
		return buf
	}
	return new(readBuffer)
}

func (p *bufferPool) put(buf *readBuffer) { p.pool.Put(buf) }
