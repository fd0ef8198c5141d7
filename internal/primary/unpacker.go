package primary

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/primary/machine"
)

const (
	// unpackQueue bounds the chained writes that wait to be unpacked ahead. The state machine unpacks any others.
	unpackQueue = 256
	// recentBytes is the size of each of the two generations of a recentChunks.
	recentBytes = 2 << 20
	// maxUnpackedBytes bounds the contents that are kept for writes that wait. A patch of a few kB can make megabytes.
	// One write may exceed it alone, or the largest would be unpacked twice.
	maxUnpackedBytes = 32 << 20
)

// sizeOf is about the memory that contents take beside their bundle. They may be nil.
func sizeOf(contents *bundle.Contents) (bytes int) {
	const perChunk = 200
	for i := 0; contents != nil && i < len(contents.Chunks); i++ {
		bytes += perChunk + len(contents.Chunks[i].Data) + len(contents.Edits[i].Delta)
	}
	return bytes
}

// cache keeps a write's contents if the budget allows. Otherwise the machine unpacks them again. The caller holds mu.
func (ps *preparedWrites) cache(p *preparedWrite, contents *bundle.Contents) {
	p.contents = nil
	if size := sizeOf(contents); p.users > 0 && (ps.unpackedBytes == 0 || ps.unpackedBytes+size <= maxUnpackedBytes) {
		p.contents = contents
		ps.unpackedBytes += size
	}
}

// unpackAhead unpacks a chained write while it waits for the disk. That is half the work of applying it. One task calls
// this for all writes, in the order in which they came.
func (ps *preparedWrites) unpackAhead(ctx context.Context, p *preparedWrite) {
	p.unpacking.Do(func() {
		view := ps.store.View()
		defer view.Release()
		if contents, err := bundle.Unpack(ctx, ps.format, chunk.Either(&ps.recent, view), p.Bundle); err == nil {
			ps.recent.add(contents.Chunks)
			ps.mu.Lock()
			defer ps.mu.Unlock()
			ps.cache(p, &contents)
		}
	})
}

// forMachine waits for an unpacking that has begun. p may be nil.
func (ps *preparedWrites) forMachine(p *preparedWrite) machine.Prepared {
	if p == nil {
		return machine.Prepared{}
	}
	p.unpacking.Do(func() {})
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return machine.Prepared{Write: p.Write, Contents: p.contents}
}

// recentChunks has the bases that the next writes of a chain need, and that the store does not have yet.
type recentChunks struct {
	newer, older map[chunk.Addr][]byte
	newerBytes   int
}

func (r *recentChunks) add(chunks []chunk.Chunk) {
	if r.newer == nil || r.newerBytes > recentBytes {
		r.older, r.newer, r.newerBytes = r.newer, make(map[chunk.Addr][]byte, len(r.newer)), 0
	}
	for _, c := range chunks {
		r.newer[c.Addr] = c.Data
		r.newerBytes += len(c.Data)
	}
}

func (r *recentChunks) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, ok := r.newer[addr]; ok {
		return data, nil
	}
	if data, ok := r.older[addr]; ok {
		return data, nil
	}
	return nil, chunk.Missing(addr)
}
