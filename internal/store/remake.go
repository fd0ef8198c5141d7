package store

import (
	"cmp"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// Loads by hash, and earlier releases, store every version of a chunk whole. An export remakes such versions as deltas,
// by the rule that a flush has in deltas.go, so that the waste goes neither onto a link nor to other nodes.

// edit says how a chunk differs from the version before it.
type edit struct {
	old   chunk.Addr
	delta chunk.Delta
	// size is the chunk's length, and oldBytes that of the old version's record if it is a delta.
	size, oldBytes int
}

// editOf returns nil unless a chunk is worth keeping as a delta on old. It also returns the base that old has here.
func (l *leg) editOf(edited, old chunk.Chunk) (_ *edit, base place) {
	if old.Data == nil {
		return nil, base
	}
	delta := chunk.Diff(old.Data, edited.Data)
	base, found, _ := l.given.locate(old.Addr)
	if !found || !l.view.store.isWorthKeeping(edited, chunk.Edit{Delta: delta}) {
		return nil, base
	}
	e := &edit{old: old.Addr, delta: delta, size: len(edited.Data)}
	if base.IsDelta {
		e.oldBytes, base = int(base.Length), l.baseOf(base)
	}
	if base.Addr.IsZero() {
		return nil, base
	}
	return e, base
}

// remade remembers the latest chunks that an export has turned into deltas. If it has forgotten one, the receiver must
// store that once more, whole, as the base of the next version.
type remade struct{ latest, earlier map[chunk.Addr]remadeDelta }

// remadeDelta has the base of a delta, the length of that base's record, and about the length of the delta.
type remadeDelta struct {
	base             chunk.Addr
	baseBytes, bytes uint32
}

// manyRemade bounds each map of a remade, at about 20 MB.
const manyRemade = 256 << 10

func (r *remade) get(addr chunk.Addr) (d remadeDelta, found bool) {
	if d, found = r.latest[addr]; !found {
		d, found = r.earlier[addr]
	}
	return d, found
}

func (r *remade) add(addr chunk.Addr, d remadeDelta) {
	if r.latest == nil || len(r.latest) >= manyRemade {
		r.earlier, r.latest = r.latest, map[chunk.Addr]remadeDelta{}
	}
	r.latest[addr] = d
}

// asDelta returns the record for a find that has an edit. It stays whole if a new base is due.
func (e *export) asDelta(f find) excerptRecord {
	whole := excerptRecord{Entry: f.Entry}
	d, isRemade := e.remade.get(f.edit.old)
	if !isRemade {
		if !e.mayBuildOn(f.base) {
			return whole
		}
		if d, isRemade = e.remade.get(f.base.Addr); !isRemade {
			d = remadeDelta{base: f.base.Addr, baseBytes: cmp.Or(f.base.Length, uint32(f.edit.size))}
		}
		d.bytes += uint32(f.edit.oldBytes)
	}
	d.bytes += uint32(len(f.edit.delta))
	record := excerptRecord{
		Entry: index.Entry{Addr: f.Addr, Location: pack.Location{Length: d.bytes, IsDelta: true}},
		made:  pack.Record{Base: d.base},
	}
	if d.base == f.edit.old {
		record.made.Block = f.edit.delta
	} else if isNewBaseDue(f.Addr, f.edit.size, len(f.edit.delta), int(d.bytes), int(d.baseBytes)) {
		return whole
	}
	e.remade.add(f.Addr, d)
	return record
}
