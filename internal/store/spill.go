package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// spill is the packs and the index of a stage that has moved to disk. No manifest names those files until the stage is
// saved or admitted. snapshot, sync, seal and release need Stage.mu exclusively. The other methods may run together.
type spill struct {
	store *Store
	dir   *files.Dir
	// A file takes writes from one core at a time, so a put that finds one lane busy uses the pack of another.
	lanes [8]lane
	// writing is held to change runs.
	writing sync.Mutex

	mu sync.RWMutex
	// packs are synced, except for those that lanes have open and those in adopted, which came from a spool or
	// from an earlier stage.
	packs   map[uint32]*files.File
	adopted []*files.File
	runs    []*index.Run
	latest  index.Map[index.Entry]
	// synced is set in a durable snapshot. It has the packs with the sizes that they had then, since they may grow on.
	synced []packFile
}

type lane struct {
	mu   sync.Mutex
	open *files.Writer
}

func newSpill(s *Store) *spill {
	return &spill{store: s, dir: s.dir, packs: map[uint32]*files.File{}}
}

// add stores c. packed is its compressed form, or nil. add notices a repeat only among the recent chunks. Storing an
// older chunk again wastes some room, but that is cheaper than a look-up in every run.
func (sp *spill) add(ctx context.Context, c chunk.Chunk, packed chunk.Packed) (added bool, err error) {
	sp.mu.RLock()
	latest := sp.latest
	sp.mu.RUnlock()
	if _, held := latest.Get(c.Addr); held {
		return false, nil
	}
	children, err := sp.store.appendChildren(nil, c)
	if err != nil {
		return false, err
	}
	if !isCompact(c, packed) {
		packed = chunk.Pack(c.Data)
	}
	at, err := sp.append(ctx, c.Addr, pack.Record{Block: packed})
	if err != nil {
		return false, err
	}
	return true, sp.record(ctx, index.Entry{Addr: c.Addr, Location: at, Leaf: len(children) == 0})
}

// isCompact reports whether packed may be stored as it is. A sender can pad its encoding without limit.
func isCompact(c chunk.Chunk, packed chunk.Packed) bool {
	return packed != nil && len(packed) <= min(2*len(c.Data), chunk.MaxSize)
}

// record adds an entry to the spill's index. The caller who fills latest writes it as a run. Others go on meanwhile,
// and wait only if latest has grown to twice its limit.
func (sp *spill) record(ctx context.Context, entry index.Entry) error {
	sp.mu.Lock()
	sp.latest.Add(entry.Addr, entry)
	held := sp.latest.Len()
	sp.mu.Unlock()
	limit := sp.store.limits.stageEntries
	if held >= 2*limit {
		sp.writing.Lock()
	} else if held < limit || !sp.writing.TryLock() {
		return nil
	}
	defer sp.writing.Unlock()
	return sp.writeRun(ctx, limit)
}

func (sp *spill) append(ctx context.Context, addr chunk.Addr, record pack.Record) (at pack.Location, err error) {
	if err := sp.store.space.claim(ctx, len(record.Block)+index.EntrySize); err != nil {
		return at, err
	}
	l := sp.lockLane(addr)
	defer l.mu.Unlock()
	l.open, err = sp.store.packWithRoom(sp.dir, l.open, func(f *files.File) {
		sp.mu.Lock()
		defer sp.mu.Unlock()
		sp.packs[f.ID] = f
	})
	if err != nil {
		return at, err
	}
	at = pack.Append(l.open, addr, record)
	return at, l.open.Err()
}

func (sp *spill) lockLane(addr chunk.Addr) *lane {
	for i := range sp.lanes {
		if sp.lanes[i].mu.TryLock() {
			return &sp.lanes[i]
		}
	}
	l := &sp.lanes[int(addr[0])%len(sp.lanes)]
	l.mu.Lock()
	return l
}

// writeRun moves latest to a run, if it has at least so many entries. Only one call may be under way.
func (sp *spill) writeRun(ctx context.Context, fewest int) error {
	sp.mu.RLock()
	written := sp.latest
	sp.mu.RUnlock()
	if written.Len() < fewest {
		return nil
	}
	run, err := index.WriteUnsorted(ctx, sp.dir, written.AppendValues(nil))
	if err != nil {
		return err
	}
	sp.mu.Lock()
	sp.runs, sp.latest = append(sp.runs, run), sp.latest.After(written.Len())
	sp.mu.Unlock()

	crowded := slices.Clone(sorted.Crowded(sp.runs, func(r *index.Run) uint64 { return r.Count }))
	if len(crowded) == 0 {
		return nil
	}
	if run, err = index.Merge(ctx, sp.dir, crowded); err != nil {
		return err
	}
	sp.mu.Lock()
	sp.runs = append(sp.runs[:len(sp.runs)-len(crowded)], run)
	sp.mu.Unlock()
	for _, merged := range crowded {
		merged.File.Release()
	}
	return nil
}

func (sp *spill) locate(addr chunk.Addr) (index.Entry, bool, error) {
	sp.mu.RLock()
	defer sp.mu.RUnlock()
	if entry, held := sp.latest.Get(addr); held {
		return entry, true, nil
	}
	return index.Find(sp.runs, nil, addr, index.Checked)
}

func (sp *spill) read(entry index.Entry) ([]byte, error) {
	packed, err := sp.readPacked(entry)
	if err != nil {
		return nil, err
	}
	return packed.Unpack(nil)
}

func (sp *spill) readPacked(entry index.Entry) (chunk.Packed, error) {
	record, err := sp.readRecord(entry)
	return record.Block, err
}

func (sp *spill) readRecord(entry index.Entry) (pack.Record, error) {
	sp.mu.RLock()
	file := sp.packs[entry.Pack]
	sp.mu.RUnlock()
	record, err := pack.Read(file, entry.Addr, entry.Location, nil)
	if err != nil {
		// The record may not have left its lane's buffer.
		if err = sp.flush(); err == nil {
			record, err = pack.Read(file, entry.Addr, entry.Location, nil)
		}
	}
	return record, err
}

func (sp *spill) flush() (err error) {
	for i := range sp.lanes {
		l := &sp.lanes[i]
		l.mu.Lock()
		if l.open != nil {
			err = errors.Join(err, l.open.Flush())
		}
		l.mu.Unlock()
	}
	return err
}

// snapshot returns the chunks so far as a separate spill, which the caller reads and then releases. If durable is set,
// its files are synced.
func (sp *spill) snapshot(ctx context.Context, durable bool) (*spill, error) {
	if err := sp.flush(); err != nil {
		return nil, err
	}
	if err := sp.writeRun(ctx, 1); err != nil {
		return nil, err
	}
	var synced []packFile
	if durable {
		// A spool appends to its files without the stage's lock, so the sizes come before the sync.
		for _, f := range sp.packs {
			size, err := f.Size()
			if err != nil {
				return nil, err
			}
			synced = append(synced, packFile{File: f, Size: size})
		}
		if err := sp.sync(sp.runs); err != nil {
			return nil, err
		}
	}
	sp.hold()
	return &spill{store: sp.store, dir: sp.dir, packs: maps.Clone(sp.packs), runs: slices.Clone(sp.runs), synced: synced}, nil
}

// seal makes the packs durable and final. Later chunks go to new ones.
func (sp *spill) seal() error {
	if err := sp.sync(nil); err != nil {
		return err
	}
	for i := range sp.lanes {
		sp.lanes[i].open = nil
	}
	return nil
}

// sync makes the packs durable as they are, and the given runs too.
func (sp *spill) sync(runs []*index.Run) error {
	for i := range sp.lanes {
		if open := sp.lanes[i].open; open != nil {
			if err := open.Sync(); err != nil {
				return err
			}
		}
	}
	written := slices.Clone(sp.adopted)
	for _, run := range runs {
		written = append(written, run.File)
	}
	for _, file := range written {
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (sp *spill) hold() {
	for _, f := range sp.packs {
		f.Hold()
	}
	for _, run := range sp.runs {
		run.File.Hold()
	}
}

func (sp *spill) release() {
	for _, f := range sp.packs {
		f.Release()
	}
	for _, run := range sp.runs {
		run.File.Release()
	}
}
