package store

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A store with KeepDeltas keeps a chunk that arrived as a small edit in that form. Three rules make this safe:
//
//   - The base was present when the edit was applied, so it is in the same run or an older one, and a pass that was
//     marking then has spared it.
//   - The base is whole, so a read takes two records and never more.
//   - A delta does not keep its base alive. The pass that removes the base stores the chunk whole, in the same step.

// isWorthKeeping is false for small chunks, which cost little whole and are on the way of every query.
func (s *Store) isWorthKeeping(c chunk.Chunk, edit chunk.Edit) bool {
	return s.opts.KeepDeltas && len(edit.Delta) > 0 && len(c.Data) >= s.limits.deltaBytes && 2*len(edit.Delta) <= len(c.Data)
}

// appendFresh adds a chunk of cut to the open pack.
func (t *tail) appendFresh(cut *state, c freshChunk) index.Entry {
	entry := index.Entry{Addr: c.Addr, Leaf: c.leaf, Mended: c.mended}
	if c.delta != nil && cut.allowsDelta(c) {
		entry.Location = pack.AppendDelta(t.pack, c.Addr, c.base, c.delta)
		return entry
	}
	t.packed = pack.Compress(t.packed, c.Data)
	entry.Location = pack.Append(t.pack, c.Addr, t.packed)
	return entry
}

// allowsDelta keeps bases whole. A second copy of a chunk is never a delta, since it would stand in for the first.
func (st *state) allowsDelta(c freshChunk) bool {
	if base, found, _ := st.locate(c.base, index.Checked); !found || base.IsDelta {
		return false
	}
	_, stored, err := st.locateAmong(nil, c.Addr, index.Checked)
	return !stored && err == nil
}

// rebuild returns the chunk that a delta record stands for, in buf if it fits.
func (v *View) rebuild(record pack.Record, buf []byte) ([]byte, error) {
	packed, unpacked := v.store.buffers.get(), v.store.buffers.get()
	defer v.store.buffers.put(packed)
	defer v.store.buffers.put(unpacked)
	// A pass may have hidden the base, and has yet to replace this record.
	base, err := v.read(record.Base, nil, packed[:])
	if chunk.IsMissing(err) || err == nil && base.IsDelta() {
		return nil, fmt.Errorf("%w: chunk %s, the base of a delta, is not there whole", files.ErrCorrupt, record.Base)
	} else if err != nil {
		return nil, err
	}
	data, err := chunk.Packed(base.Block).Unpack(unpacked[:])
	if err != nil {
		return nil, err
	}
	return chunk.Delta(record.Block).Unpack(buf, data)
}

// takesBaseFrom reports whether any survivor in a run loses its base.
func (p *pass) takesBaseFrom(run *index.Run) bool {
	if p.result.ChunksRemoved == 0 {
		return false
	}
	for entry, err := range paced(p, p.marks.Entries(run)) {
		if err != nil || p.losesBase(entry) {
			return true
		}
	}
	return false
}

// losesBase reports whether a surviving entry must be stored anew, because the pass removes its base or it is damaged.
func (p *pass) losesBase(entry index.Entry) bool {
	if !entry.IsDelta {
		return false
	}
	buf := p.store.buffers.get()
	defer p.store.buffers.put(buf)
	record, err := p.view.readEntry(entry, buf[:])
	return err != nil || p.marks.Omits(record.Base)
}
