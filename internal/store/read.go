package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Get reads from whatever the store has at that moment, so that a long reader holds no files.
func (s *Store) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return s.GetInto(ctx, addr, nil)
}

// GetInto implements chunk.Filler.
func (s *Store) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	view := s.View()
	defer view.Release()
	return view.GetInto(ctx, addr, buf)
}

// Has reports whether the chunk, and so everything under it, is present.
func (v *View) Has(addr chunk.Addr) (bool, error) {
	if v.released.Load() {
		return false, ErrClosed
	}
	present, err := v.state.has(addr)
	if !present && err == nil {
		return v.state.hasOpened(addr), nil
	}
	return present, v.store.noteDamage(err)
}

// Get implements chunk.Getter. A damaged chunk is fetched with Options.Repair, and stored again.
func (v *View) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.GetInto(ctx, addr, nil)
}

// GetInto is Get, using buf if the chunk fits and is not in memory already.
func (v *View) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	data, err := v.getLocal(addr, buf)
	if err != nil {
		return v.getElsewhere(ctx, addr, err)
	}
	return data, nil
}

func (v *View) getLocal(addr chunk.Addr, buf []byte) ([]byte, error) {
	data, err := v.getStored(addr, buf)
	if len(v.state.openings) > 0 && chunk.IsMissing(err) {
		return v.open(v.state.openings, addr)
	}
	return data, err
}

// getStored is getLocal without the openings.
func (v *View) getStored(addr chunk.Addr, buf []byte) ([]byte, error) {
	switch c, found := v.state.unflushed.Get(addr); {
	case !found:
		return v.unpack(addr, buf)
	case c.cost > 0:
		return newLeafMaker(v).make(patch.Leaf{Addr: addr, Script: c.bytes}, buf)
	default:
		return c.bytes, nil
	}
}

// getElsewhere asks other nodes for a chunk that could not be read because of cause, if the view ought to have it.
func (v *View) getElsewhere(ctx context.Context, addr chunk.Addr, cause error) ([]byte, error) {
	switch {
	case isUnreadable(cause):
		return v.repair(ctx, addr, cause)
	case len(v.state.openings) > 0 && chunk.IsMissing(cause):
		return v.fetchUnmade(ctx, addr)
	}
	return nil, cause
}

func (v *View) unpack(addr chunk.Addr, buf []byte) ([]byte, error) {
	entry, err := v.glance(addr, v.state.sweep)
	if err != nil {
		return nil, err
	}
	if edit, found := v.store.recent.get(entry); found && !v.readsTheDisk {
		return edit.data, nil
	}
	packed := v.store.buffers.get()
	defer v.store.buffers.put(packed)
	record, err := v.readAfter(entry, v.state.sweep, packed[:])
	if err != nil {
		return nil, err
	}
	return v.rebuild(addr, record, buf, 0)
}

// GetPacked is Get in the form that packs have.
func (v *View) GetPacked(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	packed, err := v.Peek(addr)
	if err == nil {
		return packed, nil
	}
	return packUnlessFailed(v.getElsewhere(ctx, addr, err))
}

func packUnlessFailed(data []byte, err error) (chunk.Packed, error) {
	if err != nil {
		return nil, err
	}
	return chunk.Pack(data), nil
}

// Peek is GetPacked that never asks for a repair. A node answers its peers with it.
func (v *View) Peek(addr chunk.Addr) (chunk.Packed, error) { return v.PeekInto(addr, nil) }

// PeekInto is Peek, using buf if the chunk fits.
func (v *View) PeekInto(addr chunk.Addr, buf []byte) (chunk.Packed, error) {
	if _, found := v.state.unflushed.Get(addr); found {
		return packUnlessFailed(v.getStored(addr, nil))
	}
	record, err := v.read(addr, v.state.sweep, buf)
	if len(v.state.openings) > 0 && chunk.IsMissing(err) {
		return packUnlessFailed(v.open(v.state.openings, addr))
	}
	if err != nil || !record.IsDelta() {
		return record.Block, err
	}
	unpacked := v.store.buffers.get()
	defer v.store.buffers.put(unpacked)
	data, err := v.rebuild(addr, record, unpacked[:], 0)
	if err != nil {
		return nil, err
	}
	return pack.Compress(buf, data), nil
}

// read returns the record of a chunk that has reached a pack, unless sweep hides it. It first tries a look-up that does
// not verify the index, since the record's checksum would expose a wrong place. Only if that fails does it verify.
func (v *View) read(addr chunk.Addr, sweep *index.Marks, buf []byte) (pack.Record, error) {
	entry, err := v.glance(addr, sweep)
	if err != nil {
		return pack.Record{}, err
	}
	return v.readAfter(entry, sweep, buf)
}

// glance is the first look-up of read. The entry has no location if that finds nothing.
func (v *View) glance(addr chunk.Addr, sweep *index.Marks) (index.Entry, error) {
	if v.released.Load() {
		return index.Entry{}, ErrClosed
	}
	entry, _, _ := v.state.locateAmong(sweep, addr, index.Quick)
	entry.Addr = addr
	return entry, nil
}

// readAfter is the rest of read.
func (v *View) readAfter(glanced index.Entry, sweep *index.Marks, buf []byte) (pack.Record, error) {
	if glanced.Length > 0 {
		if record, err := v.readEntry(glanced, buf); err == nil {
			return record, nil
		}
	}
	addr := glanced.Addr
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
