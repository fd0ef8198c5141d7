package store

import (
	"context"
	"errors"
	"fmt"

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

// Peek is GetPacked that never asks for a repair. A node answers its peers with it.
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

// read returns the record of a chunk that has reached a pack, unless sweep hides it. It first tries a look-up that does
// not verify the index, since the record's checksum would expose a wrong place. Only if that fails does it verify.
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
	// If the index was at fault, the look-up has marked its run as degraded, and a merge will rewrite it.
	v.store.merger.tidy()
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
	return err != nil && !chunk.IsMissing(err) && !errors.Is(err, ErrClosed)
}
