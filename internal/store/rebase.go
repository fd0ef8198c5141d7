package store

import (
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A pass that removes a base stores the first surviving delta on it whole. That chunk is the base's heir, and the other
// deltas are rebased on it. Runs are rewritten oldest first, so an heir is never in a newer run than its deltas.

// heir replaced a delta of deltaBytes.
type heir struct {
	addr       chunk.Addr
	deltaBytes uint32
}

// planRebasing sets aside the room for heirs. It marks the dead bases for which there is none, with all under them, so
// that the pass still frees the other garbage. A dead leaf takes no more room than its heir would, so only a chunk with
// children gets room from the reserve.
func (p *pass) planRebasing(ctx context.Context) error {
	if p.marks.Count(p.runs...) == index.Count(p.runs...) {
		return nil
	}
	spare, _ := p.store.space.spare()
	forAll := (p.store.space.forCopies() - indexBytes(p.runs)) / 2
	forLeaves, planned := min(spare, forAll)/2, index.NewMarks(p.runs)
	for entry, err := range paced(p, p.marks.Entries(p.runs...)) {
		if err != nil {
			return err
		}
		bases, loses := p.lostBases(entry)
		if !loses {
			continue
		}
		if p.erasure != nil {
			p.erasure.rebased[entry.Pack] = true
		}
		dead := bases[0]
		base, outcome, err := planned.Mark(dead)
		cost := int64(base.Length)
		if outcome == index.MarkedBefore {
			cost = 2 * int64(entry.Length)
			base, _, err = index.Find(p.runs, nil, dead, index.Checked)
		}
		if err != nil {
			return p.store.noteDamage(err)
		}
		if entry.Cost > 0 {
			cost = max(cost, p.wholeBytes(entry))
		}
		if total := p.rebasingBytes + cost; total <= forLeaves || !base.Leaf && total <= forAll {
			p.rebasingBytes = total
			continue
		}
		p.sparedTrees = p.sparedTrees || !base.Leaf
		if err := p.spare(ctx, bases); err != nil {
			return err
		}
	}
	return nil
}

// wholeBytes estimates the room that the leaf of a script takes whole. Its sources may be scripts or deltas too, so it
// goes by the biggest record that a read of the leaf needs.
func (p *pass) wholeBytes(script index.Entry) (most int64) {
	buf := p.store.buffers.get()
	defer p.store.buffers.put(buf)
	needed := []chunk.Addr{script.Addr}
	for i := 0; i < len(needed) && i < mostScripts; i++ {
		entry, _, _ := p.view.state.locate(needed[i], index.Checked)
		if most = max(most, int64(entry.Length)); entry.IsDelta {
			record, _ := p.view.readEntry(entry, buf[:]) // the sweep deals with damage
			needed = record.AppendBases(needed)
		}
	}
	return most
}

// spare marks dead bases, and those that they need in turn.
func (p *pass) spare(ctx context.Context, dead []chunk.Addr) error {
	for i := 0; i < len(dead); i++ {
		if !p.marks.Omits(dead[i]) {
			continue
		}
		entry, _, err := index.Find(p.runs, nil, dead[i], index.Checked)
		if err := cmp.Or(p.store.noteDamage(err), p.mark(ctx, nobody, dead[i])); err != nil {
			return err
		}
		if p.erasure != nil {
			p.erasure.left[entry.Pack] = true
		}
		further, _ := p.lostBases(entry)
		dead = append(dead, further...)
	}
	return nil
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

func (p *pass) losesBase(entry index.Entry) bool {
	_, loses := p.lostBases(entry)
	return loses
}

// lostBases reports whether a surviving entry must be stored anew, because the pass removes some of its bases or it is
// damaged. The one base of a damaged entry is zero.
func (p *pass) lostBases(entry index.Entry) (bases []chunk.Addr, loses bool) {
	if !entry.IsDelta {
		return nil, false
	}
	buf := p.store.buffers.get()
	defer p.store.buffers.put(buf)
	record, err := p.view.readEntry(entry, buf[:])
	if err != nil {
		return []chunk.Addr{{}}, true
	}
	bases = p.deadBases(record)
	return bases, len(bases) > 0
}

func (p *pass) deadBases(record pack.Record) (dead []chunk.Addr) {
	var room [patch.MaxSources]chunk.Addr
	for _, base := range record.AppendBases(room[:0]) {
		if p.marks.Omits(base) {
			dead = append(dead, base)
		}
	}
	return dead
}

// rebase returns the new record of a delta whose base is dead.
func (sv *survivors) rebase(entry index.Entry, dead chunk.Addr, whole chunk.Packed) pack.Record {
	known, found := sv.heirs[dead]
	// An heir that was far from the base would make all later deltas big, so it gives way to one that is much nearer.
	isNearer := known.deltaBytes > 4*entry.Length && 8*int(known.deltaBytes) > len(whole)
	if found && !isNearer {
		data, err := whole.Unpack(nil)
		if delta := sv.pass.view.diff(known.addr, data); err == nil && delta != nil && chunk.AddrSize+len(delta) < len(whole) {
			return pack.Record{Base: known.addr, Block: delta}
		}
	}
	if len(sv.heirs) == maxShrunk {
		clear(sv.heirs)
	}
	// Look-ups would pass over an earlier copy of a chunk, and might find a delta.
	if newest, _, _ := sv.pass.view.state.locate(entry.Addr, index.Checked); newest == entry {
		sv.heirs[dead] = heir{entry.Addr, entry.Length}
	}
	return pack.Record{Block: whole}
}
