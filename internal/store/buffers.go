package store

import "sync"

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
