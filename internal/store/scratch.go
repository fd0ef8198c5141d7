package store

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Latest returns a chunk.Getter, and Filler, that reads the store as it is at each call. It holds no files.
func (s *Store) Latest() chunk.Getter { return latest{s} }

type latest struct{ store *Store }

func (l latest) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return l.GetInto(ctx, addr, nil)
}

func (l latest) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	view := l.store.View()
	defer view.Release()
	return view.GetInto(ctx, addr, buf)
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
