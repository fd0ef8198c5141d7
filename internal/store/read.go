package store

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Has reports whether the chunk, and so everything under it, is present.
func (v *View) Has(addr chunk.Addr) (bool, error) {
	if v.released.Load() {
		return false, ErrClosed
	}
	present, err := v.state.has(addr)
	return present, v.store.noteDamage(err)
}

// Get implements chunk.Getter. A damaged chunk is fetched with Options.Repair, and stored again.
func (v *View) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.GetInto(ctx, addr, nil)
}

// GetInto is Get, using buf if the chunk fits and is not in memory already.
func (v *View) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	if data, found := v.state.unflushed.Get(addr); found {
		return data, nil
	}
	data, err := v.unpack(addr, buf)
	if isUnreadable(err) {
		return v.repair(ctx, addr, err)
	}
	return data, err
}

func (v *View) unpack(addr chunk.Addr, buf []byte) ([]byte, error) {
	packed := v.store.buffers.get()
	defer v.store.buffers.put(packed)
	record, err := v.read(addr, v.state.sweep, packed[:])
	if err != nil {
		return nil, err
	}
	return v.rebuild(record, buf, 0)
}

// GetPacked is Get in the form that packs have.
func (v *View) GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	packed, err := v.Peek(addr)
	if !isUnreadable(err) {
		return packed, err
	}
	data, err := v.repair(ctx, addr, err)
	if err != nil {
		return nil, err
	}
	return chunk.Pack(data), nil
}

// Peek is GetPacked without Repair, for answering a peer.
func (v *View) Peek(addr chunk.Addr) (chunk.Packed, error) { return v.PeekInto(addr, nil) }

// PeekInto is Peek, using buf if the chunk fits.
func (v *View) PeekInto(addr chunk.Addr, buf []byte) (chunk.Packed, error) {
	if data, found := v.state.unflushed.Get(addr); found {
		return chunk.Pack(data), nil
	}
	record, err := v.read(addr, v.state.sweep, buf)
	if err != nil || !record.IsDelta() {
		return record.Block, err
	}
	unpacked := v.store.buffers.get()
	defer v.store.buffers.put(unpacked)
	data, err := v.rebuild(record, unpacked[:], 0)
	if err != nil {
		return nil, err
	}
	return pack.Compress(buf, data), nil
}

// read returns the record of a chunk that has reached a pack, unless sweep hides it. A record's checksum vouches for
// the look-up too, so that is checked only when something is amiss.
func (v *View) read(addr chunk.Addr, sweep *index.Marks, buf []byte) (pack.Record, error) {
	if v.released.Load() {
		return pack.Record{}, ErrClosed
	}
	if entry, found, _ := v.state.locateAmong(sweep, addr, index.Quick); found {
		if record, err := v.readEntry(entry, buf); err == nil {
			return record, nil
		}
	}
	entry, found, err := v.state.locateAmong(sweep, addr, index.Checked)
	if err != nil {
		return pack.Record{}, v.store.noteDamage(err)
	}
	if !found {
		return pack.Record{}, chunk.Missing(addr)
	}
	// If the index was at fault, it is now known to be degraded.
	v.store.tidy()
	return v.readEntry(entry, buf)
}

func (v *View) readEntry(entry index.Entry, buf []byte) (pack.Record, error) {
	p := v.state.saved.pack(entry.Pack)
	if p == nil {
		return pack.Record{}, fmt.Errorf("%w: chunk %s is in pack %d, which is unknown", ErrCorrupt, entry.Addr,
			entry.Pack)
	}
	return pack.Read(p.File, entry.Addr, entry.Location, buf)
}

// isUnreadable reports whether a read failed for a chunk that is, or may be, present.
func isUnreadable(err error) bool {
	if err == nil {
		return false
	}
	return !chunk.IsMissing(err) && !errors.Is(err, ErrClosed)
}

// repair returns the bytes of a chunk that the view cannot read.
func (v *View) repair(ctx context.Context, addr chunk.Addr, cause error) ([]byte, error) {
	s := v.store
	if data, err := s.mendedCopy(addr); err == nil {
		return data, nil
	}
	if s.opts.Repair == nil {
		return nil, cause
	}
	// If only its base is damaged, one repair serves all the deltas on that, and needs no other node to have them.
	if record, err := v.read(addr, v.state.sweep, nil); err == nil && record.IsDelta() {
		if base, err := s.fetchAndMend(ctx, record.Base, cause); err == nil {
			return chunk.Delta(record.Block).Unpack(nil, base)
		}
	}
	return s.fetchAndMend(ctx, addr, cause)
}

func (s *Store) fetchAndMend(ctx context.Context, addr chunk.Addr, cause error) ([]byte, error) {
	c, err := s.fetch(ctx, addr)
	if errors.Is(err, ErrNoCopy) {
		return nil, fmt.Errorf("%w, and %w", cause, ErrNoCopy)
	} else if err != nil {
		// Not wrapped: that the upstream misses the chunk must not read as its being absent here.
		return nil, fmt.Errorf("%w; repair failed: %s", cause, err.Error())
	}
	s.repairs.Add(1)
	s.opts.Logger.Warn("repaired a damaged chunk", "chunk", addr, "cause", cause)
	s.mend(c)
	return c.Data, nil
}

// mendedCopy finds a repair that was made after a view was opened.
func (s *Store) mendedCopy(addr chunk.Addr) ([]byte, error) {
	now := s.View()
	defer now.Release()
	packed, err := now.Peek(addr)
	if err != nil {
		return nil, err
	}
	return packed.Unpack(nil)
}

func (s *Store) fetch(ctx context.Context, addr chunk.Addr) (chunk.Chunk, error) {
	packed, err := s.opts.Repair(ctx, addr)
	if err != nil {
		return chunk.Chunk{}, err
	}
	data, err := packed.Unpack(nil)
	if err != nil {
		return chunk.Chunk{}, err
	}
	return chunk.Verify(s.opts.Format, addr, data)
}

// mend stores a new copy of a chunk, unless it has been collected or the disk is behind. It never waits.
func (s *Store) mend(c chunk.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil || now.waitingBytes >= s.limits.waitingBytes {
		return
	}
	if entry, found, _ := now.locate(c.Addr, index.Checked); found {
		s.barrier.shade(c.Addr)
		s.enqueue(now, &step{fresh: []freshChunk{{Chunk: c, leaf: entry.Leaf, mended: true}}})
	}
}

// bufferPool lends room for a packed chunk of ordinary size.
type bufferPool struct{ pool sync.Pool }

type readBuffer [32 << 10]byte

func (p *bufferPool) get() *readBuffer {
	if buf, ok := p.pool.Get().(*readBuffer); ok {
		return buf
	}
	return new(readBuffer)
}

func (p *bufferPool) put(buf *readBuffer) { p.pool.Put(buf) }
