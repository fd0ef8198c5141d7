// Package dolttest has what tests of Dolt data share: a store in memory, a store that Dolt wrote, and the real program.
package dolttest

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Memory is a chunk.ReadWriter that counts its calls. It is safe for concurrent use.
type Memory struct {
	mu         sync.Mutex
	chunks     map[chunk.Addr][]byte
	gets, puts int
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{chunks: make(map[chunk.Addr][]byte)} }

// Get implements chunk.Getter.
func (m *Memory) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gets++
	data, found := m.chunks[addr]
	if !found {
		return nil, chunk.Missing(addr)
	}
	return data, nil
}

// Put implements chunk.Putter.
func (m *Memory) Put(ctx context.Context, data []byte) (chunk.Addr, error) {
	return chunk.HashAndPut(ctx, serial.Format{}, m, data)
}

// PutChunk implements chunk.Putter.
func (m *Memory) PutChunk(_ context.Context, c chunk.Chunk) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.puts++
	m.chunks[c.Addr] = c.Data
	return nil
}

// Calls returns the numbers of calls since it was last asked.
func (m *Memory) Calls() (gets, puts int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	gets, puts, m.gets, m.puts = m.gets, m.puts, 0, 0
	return gets, puts
}
