package store

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// shrinking chooses the whole chunks that a full pass stores as deltas instead. Earlier releases
// stored many edits whole. So it goes through the history, oldest commit first, and makes the choice that
// a flush would have made if the commit had arrived as deltas.
type shrinking struct {
	*pass
	// inUse marks the chunks that are the base of some delta. They must stay whole.
	inUse *index.Marks
	// bases has the base for each chosen chunk, and saved the bytes that this frees in each pack.
	bases map[chunk.Addr]chunk.Addr
	saved map[uint32]int64
}

// maxShrunk bounds the memory of one pass, at about 150 MB. The next one goes on from there.
const maxShrunk = 2 << 20

var errShrunkEnough = errors.New("the pass has chosen all the chunks that it may")

func (sh *shrinking) choose(ctx context.Context) error {
	sh.inUse, sh.bases, sh.saved = index.NewMarks(sh.runs), map[chunk.Addr]chunk.Addr{}, map[uint32]int64{}
	for entry, err := range paced(sh.pass, sh.marks.Entries(sh.runs...)) {
		if err == nil && entry.IsDelta {
			_, _, err = sh.inUse.Mark(sh.baseOf(entry))
		}
		if err != nil {
			return err
		}
	}
	targets, err := sh.view.Landmarks()
	if err != nil {
		return err
	}
	history := bundle.History{Format: sh.store.opts.Format, Wants: targets, Stored: sh.view.NewMarker(ctx)}
	err = history.Replacements(ctx, sh.consider)
	if errors.Is(err, errShrunkEnough) || chunk.IsMissing(err) {
		return nil
	}
	return err
}

// baseOf returns the base of a chunk that is, or will be, a delta. For a whole chunk it returns the chunk itself, and
// for a record that cannot be read it returns zero.
func (sh *shrinking) baseOf(entry index.Entry) chunk.Addr {
	if base, chosen := sh.bases[entry.Addr]; chosen {
		return base
	}
	if !entry.IsDelta {
		return entry.Addr
	}
	record, _ := sh.view.readEntry(entry, sh.data[:])
	return record.Base
}

// survivor returns the entry of a chunk that the pass keeps, and the index of its run. For any other chunk the index is
// -1.
func (sh *shrinking) survivor(addr chunk.Addr) (index.Entry, int) {
	for i := range slices.Backward(sh.runs) {
		if entry, found, _ := index.Find(sh.runs[i:i+1], sh.marks, addr, index.Checked); found {
			return entry, i
		}
	}
	return index.Entry{}, -1
}

// consider chooses a base for r.New, if the rules in deltas.go allow one and the delta saves room.
func (sh *shrinking) consider(r bundle.Replacement) error {
	entry, run := sh.survivor(r.New)
	if run < 0 || entry.IsDelta || entry.Mended || !sh.inUse.Omits(r.New) {
		return nil
	}
	old, _ := sh.survivor(r.Old)
	base, baseRun := sh.survivor(sh.baseOf(old))
	if _, chosen := sh.bases[base.Addr]; chosen || baseRun < 0 || baseRun > run || base.IsDelta {
		return nil
	}
	read := func(addr chunk.Addr) ([]byte, error) { return sh.view.unpack(addr, nil) }
	delta := sh.store.limits.deltaInPlaceOf(entry, r.Old, base, read)
	if delta == nil {
		return nil
	}
	sh.bases[r.New] = base.Addr
	sh.saved[entry.Pack] += int64(int(entry.Length) - len(delta) - chunk.AddrSize)
	_, _, err := sh.inUse.Mark(base.Addr)
	if err == nil && len(sh.bases) >= maxShrunk {
		return errShrunkEnough
	}
	return err
}

// diff returns data as a delta on base, or nil if the base cannot be read.
func (v *View) diff(base chunk.Addr, data []byte) chunk.Delta {
	baseData, err := v.unpack(base, nil)
	if err != nil {
		return nil
	}
	return chunk.Diff(baseData, data)
}
