package store

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// spill is the packs and index of a big stage, under the stage's lock. No manifest names them until they are admitted.
type spill struct {
	store *Store
	// packs are in order of ID, and synced, except for open, which is the last or nil.
	packs  scratch
	open   *files.Writer
	runs   []*index.Run
	latest index.Map[index.Entry]
}

// packRecord is a chunk that is ready for a pack.
type packRecord struct {
	addr   chunk.Addr
	packed chunk.Packed
	leaf   bool
}

func (s *Store) prepare(c chunk.Chunk, packed chunk.Packed) (packRecord, error) {
	children, err := s.appendChildren(nil, c)
	if err != nil {
		return packRecord{}, err
	}
	// A sender can pad its encoding without limit.
	if packed == nil || len(packed) > 2*len(c.Data) || len(packed) > chunk.MaxSize {
		packed = chunk.Pack(c.Data)
	}
	return packRecord{addr: c.Addr, packed: packed, leaf: len(children) == 0}, nil
}

// add skips only recent repeats. One that is further apart wastes room, which is cheaper than a look-up in every run.
func (sp *spill) add(ctx context.Context, r packRecord) (added bool, err error) {
	if _, held := sp.latest.Get(r.addr); held {
		return false, nil
	}
	if sp.latest.Len() >= sp.store.limits.stageEntries {
		if err := sp.writeRun(ctx); err != nil {
			return false, err
		}
	}
	if sp.open, err = sp.store.packWithRoom(sp.open, sp.packs.add); err != nil {
		return false, err
	}
	sp.latest.Add(r.addr, index.Entry{Addr: r.addr, Location: pack.Append(sp.open, r.addr, r.packed), Leaf: r.leaf})
	return true, sp.open.Err()
}

func (sp *spill) writeRun(ctx context.Context) error {
	if sp.latest.Len() == 0 {
		return nil
	}
	run, err := index.WriteUnsorted(ctx, sp.store.dir, sp.latest.AppendValues(nil))
	if err != nil {
		return err
	}
	sp.runs, sp.latest = append(sp.runs, run), index.Map[index.Entry]{}
	crowded := sorted.Crowded(sp.runs, func(r *index.Run) uint64 { return r.Count })
	if len(crowded) == 0 {
		return nil
	}
	if run, err = index.Merge(ctx, sp.store.dir, crowded); err != nil {
		return err
	}
	for _, merged := range crowded {
		merged.File.Release()
	}
	sp.runs = append(sp.runs[:len(sp.runs)-len(crowded)], run)
	return nil
}

func (sp *spill) locate(addr chunk.Addr) (index.Entry, bool, error) {
	if entry, held := sp.latest.Get(addr); held {
		return entry, true, nil
	}
	return index.Find(sp.runs, nil, addr, index.Checked)
}

func (sp *spill) get(addr chunk.Addr) (data []byte, held bool, err error) {
	entry, held, err := sp.locate(addr)
	if !held || err != nil {
		return nil, false, err
	}
	data, err = sp.read(entry)
	return data, true, err
}

func (sp *spill) read(entry index.Entry) ([]byte, error) {
	var source pack.Source = sp.packs.find(entry.Pack)
	if sp.open != nil && sp.open.ID == entry.Pack {
		source = sp.open
	}
	packed, err := pack.Read(source, entry.Addr, entry.Location, nil)
	if err != nil {
		return nil, err
	}
	return packed.Unpack(nil)
}

// snapshot returns all chunks so far as a spill that has only runs, and needs no lock. The caller releases it.
func (sp *spill) snapshot(ctx context.Context) (*spill, error) {
	if sp.open != nil {
		if err := sp.open.Flush(); err != nil {
			return nil, err
		}
	}
	if err := sp.writeRun(ctx); err != nil {
		return nil, err
	}
	for _, f := range sp.packs {
		f.Hold()
	}
	for _, run := range sp.runs {
		run.File.Hold()
	}
	return &spill{store: sp.store, packs: slices.Clone(sp.packs), runs: slices.Clone(sp.runs)}, nil
}

// seal makes the packs durable and final. Later chunks go to a new one.
func (sp *spill) seal() error {
	if sp.open != nil {
		if err := sp.open.Sync(); err != nil {
			return err
		}
		sp.open = nil
	}
	return nil
}

func (sp *spill) release() {
	sp.packs.release()
	for _, run := range sp.runs {
		run.File.Release()
	}
}
