package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A store keeps a chunk that arrived as a small edit as a delta. Its base is the latest version of the
// chunk that is stored whole, so the versions that a line of commits makes share one base. Four rules make this safe:
//
//   - The base was present when the delta was written, so it is in the same run or an older one, and a pass that was
//     marking then has shaded it.
//   - The base is whole, so a read takes two records. It takes three if a pass shrank the base as a flush chose it.
//   - A delta does not keep its base alive. The pass that removes the base rebases the delta, in the same step.
//   - A second copy of a chunk is never a delta. Look-ups find it in place of the first, which may be the base of others.

// isWorthKeeping reports whether a chunk should be stored as a delta. Small chunks are not, since they cost little
// whole and every query reads some.
func (l *limits) isWorthKeeping(c chunk.Chunk, edit chunk.Edit) bool {
	return len(edit.Delta) > 0 && len(c.Data) >= l.deltaBytes && 2*len(edit.Delta) <= len(c.Data)
}

// deltaBase is a chunk that is stored whole, in a record of length bytes.
type deltaBase struct {
	addr   chunk.Addr
	length uint32
	// latest is the delta of the version that is being edited, or nil if that is the base itself.
	latest chunk.Delta
}

// deltaFor returns the base and the delta for c. The delta is nil if c is better stored whole, or if anything cannot be
// read.
func (w *recordWriter) deltaFor(c *plannedRecord) (deltaBase, chunk.Delta) {
	if c.delta == nil || !w.cut.state.lacksAnyCopy(c.Addr) {
		return deltaBase{}, nil
	}
	var base deltaBase
	var found bool
	if c.edited != nil {
		base = c.edited.form
	} else if base, found = w.storedBase(c.base); !found {
		return deltaBase{}, nil
	}
	if base.addr == c.base {
		return base, c.delta
	}
	delta := chunk.Compose(base.latest, c.delta, c.Data)
	if delta == nil {
		delta = w.diff(base.addr, c.Data)
	}
	if isNewBaseDue(c.Addr, len(c.Data), len(c.delta), len(delta), int(base.length)) {
		return deltaBase{}, nil
	}
	return base, delta
}

// lacksAnyCopy reports whether no pack has a chunk, not even hidden by a pass.
func (st *state) lacksAnyCopy(addr chunk.Addr) bool {
	_, stored, err := st.locateAmong(nil, addr, index.Checked)
	return !stored && err == nil
}

// deltaInPlaceOf makes the choice of deltaFor for an edit of old that has been written whole. It returns nil if that is
// the better form, or if anything cannot be read.
func (l *limits) deltaInPlaceOf(
	whole index.Entry, old chunk.Addr, base index.Entry, read func(chunk.Addr) ([]byte, error),
) chunk.Delta {
	data, err := read(whole.Addr)
	if err != nil || len(data) < l.deltaBytes || base.Addr == whole.Addr {
		return nil
	}
	diff := func(from chunk.Addr) chunk.Delta {
		if before, err := read(from); err == nil {
			return chunk.Diff(before, data)
		}
		return nil
	}
	edit := diff(old)
	delta := edit
	if base.Addr != old && 2*len(edit) <= len(data) {
		delta = diff(base.Addr)
	}
	if len(delta)+chunk.AddrSize >= int(whole.Length) ||
		isNewBaseDue(whole.Addr, len(data), len(edit), len(delta), int(base.Length)) {
		return nil
	}
	return delta
}

// isNewBaseDue reports whether a chunk should be stored whole, so that its later versions get smaller deltas. Its
// edit is its delta on the version before it.
func isNewBaseDue(addr chunk.Addr, size, editBytes, deltaBytes, baseBytes int) bool {
	// If each version adds an edit to the delta, the cost of a version is least when the base changes at this size.
	if 2*deltaBytes > size || deltaBytes*deltaBytes > 2*baseBytes*editBytes {
		return true
	}
	// If the edits are all in one place, the delta stops growing, and that size is never reached. Then the address
	// serves as a random number, chosen so that the base changes once the deltas have wasted about four times its size.
	return int(binary.LittleEndian.Uint32(addr[:]))%(4*baseBytes) < deltaBytes-editBytes
}

// storedBase returns the base for edits of a chunk that an earlier flush stored: the chunk itself, or its own base.
func (w *recordWriter) storedBase(edited chunk.Addr) (deltaBase, bool) {
	s := w.cut.store
	entry, found, _ := w.cut.state.locate(edited, index.Checked)
	if entry.Cost > 0 {
		return deltaBase{}, false
	} else if !found || !entry.IsDelta {
		return deltaBase{addr: edited, length: entry.Length}, found
	}
	base, err := w.baseOf(entry)
	if err != nil {
		return deltaBase{}, false
	}
	// No writer has shaded this base, so a pass may be about to remove it.
	s.mu.Lock()
	s.barrier.shade(base.addr)
	now := s.state.Load()
	s.mu.Unlock()
	entry, found, _ = now.locate(base.addr, index.Checked)
	base.length = entry.Length
	return base, found && !entry.IsDelta
}

// baseOf returns what the record of a delta says.
func (w *recordWriter) baseOf(entry index.Entry) (deltaBase, error) {
	s := w.cut.store
	if edit, found := s.recent.get(entry); found {
		return edit.base, nil
	}
	buf := s.buffers.get()
	defer s.buffers.put(buf)
	record, err := w.cut.readEntry(entry, buf[:])
	return deltaBase{addr: record.Base, latest: slices.Clone(chunk.Delta(record.Block))}, err
}

func (w *recordWriter) diff(base chunk.Addr, data []byte) chunk.Delta {
	baseData, found := w.cut.state.inMemory(base)
	if !found {
		var err error
		if baseData, err = w.cut.unpack(base, nil); err != nil {
			return nil
		}
	}
	return chunk.Diff(baseData, data)
}

// maxDepth is more deltas than ever lie on top of each other.
const maxDepth = 4

// rebuild returns the chunk that a record encodes, in buf if it fits. depth counts the deltas on top of this record.
func (v *View) rebuild(addr chunk.Addr, record pack.Record, buf []byte, depth int) ([]byte, error) {
	if record.IsScript() {
		maker := newLeafMaker(v)
		maker.depth = depth
		return maker.make(patch.Leaf{Addr: addr, Script: record.Block}, buf)
	} else if !record.IsDelta() {
		return chunk.Packed(record.Block).Unpack(buf)
	}
	if mended, found := v.state.inMemory(record.Base); found {
		return chunk.Delta(record.Block).Unpack(buf, slices.Clip(mended))
	}
	packed, unpacked := v.store.buffers.get(), v.store.buffers.get()
	defer v.store.buffers.put(packed)
	defer v.store.buffers.put(unpacked)
	// A pass may have hidden the base, and has yet to replace this record.
	base, err := v.read(record.Base, nil, packed[:])
	if chunk.IsMissing(err) || depth == maxDepth {
		return nil, fmt.Errorf("%w: chunk %s, the base of a delta, is not there whole", ErrCorrupt, record.Base)
	} else if err != nil {
		return nil, err
	}
	data, err := v.rebuild(record.Base, base, unpacked[:], depth+1)
	if err != nil {
		return nil, err
	}
	return chunk.Delta(record.Block).Unpack(buf, data)
}
