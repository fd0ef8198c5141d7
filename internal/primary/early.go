package primary

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/relaychain/relaychain/internal/cargo"
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/transfer"
)

// earlyBytes is the size from which a stage streams its chunks before COMMIT.
const earlyBytes = 4 << 20

// early sends the chunks of a stage as they are put.
type early struct {
	mu sync.Mutex
	// held are the chunks that were put before the stream began.
	held   [][]byte
	stream *transfer.EarlyStream
	// over is set once the stream has been handed to a commit.
	over bool
}

// Put implements repo.Stage.
func (st *stage) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	c := chunk.Chunk{Addr: st.group.opts.Format.Hash(data), Data: data}
	return c.Addr, st.PutPacked(ctx, c, nil)
}

// PutPacked implements repo.Stage.
func (st *stage) PutPacked(ctx context.Context, c chunk.Chunk, packed chunk.Packed) error {
	stream, err := st.earlyStream(c)
	if stream != nil && err == nil {
		if packed == nil {
			packed = chunk.Pack(c.Data)
		}
		err = stream.Add(packed)
	}
	if err != nil {
		return err
	}
	return st.Stage.PutPacked(ctx, c, packed)
}

func (st *stage) earlyStream(c chunk.Chunk) (_ *transfer.EarlyStream, err error) {
	e := &st.early
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over || e.stream != nil {
		return e.stream, nil
	}
	if st.Size() < earlyBytes {
		e.held = append(e.held, append([]byte(nil), c.Data...))
		return nil, nil
	}
	reference := cargo.Reference{ID: rand.Uint64() | 1<<63, After: st.group.store.Head().Position}
	if e.stream, err = st.group.transfer.Ship(cargo.Notice{Reference: reference}).BeginEarly(); err != nil {
		return nil, err
	}
	for _, data := range e.held {
		if err := e.stream.Add(chunk.Pack(data)); err != nil {
			return nil, err
		}
	}
	e.held = nil
	return e.stream, nil
}

// take returns the stream, if one has begun, and ends the streaming.
func (e *early) take() (stream *transfer.EarlyStream) {
	e.mu.Lock()
	defer e.mu.Unlock()
	stream, e.stream, e.held, e.over = e.stream, nil, nil, true
	return stream
}
