package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// section is the chunks that an intake admits in one step. They have been hashed, and are not present yet.
type section struct {
	store *Store
	// records counts those of its batches. Only the intake's own goroutine changes it.
	records int
	// mayRepeat is false if the store was empty when the intake began, which saves a look-up for each whole chunk.
	mayRepeat bool
	// repeats keeps most repeats out of children.
	repeats func() *chunk.RepeatFilter

	mu sync.Mutex
	// packs hold their files. Each has the size up to which the section uses it.
	packs  map[uint32]packFile
	wholes index.Map[index.Entry]
	deltas []takenDelta
	// children has every address that a chunk of the section points at.
	children []chunk.Addr
	// aside is the pack of the chunks that did not come in a batch, or nil.
	aside *files.Writer
}

type takenDelta struct {
	index.Entry
	base chunk.Addr
}

func newSection(s *Store, mayRepeat bool) *section {
	return &section{
		store: s, mayRepeat: mayRepeat, packs: map[uint32]packFile{},
		repeats: sync.OnceValue(func() *chunk.RepeatFilter { return chunk.NewRepeatFilter(sectionRecords / 2) }),
	}
}

func (sec *section) release() {
	for _, p := range sec.packs {
		p.File.Release()
	}
}

func (sec *section) add(wholes []index.Entry, deltas []takenDelta, children []chunk.Addr) {
	sec.mu.Lock()
	defer sec.mu.Unlock()
	for _, entry := range wholes {
		sec.wholes.Add(entry.Addr, entry)
	}
	sec.deltas, sec.children = append(sec.deltas, deltas...), append(sec.children, children...)
}

// addAside stores a chunk whole, in a pack of the section's own.
func (sec *section) addAside(c chunk.Chunk) error {
	s, packed := sec.store, chunk.Pack(c.Data)
	children, err := s.appendChildren(nil, c)
	if err = errors.Join(err, s.space.claim(len(packed))); err != nil {
		return err
	}
	sec.mu.Lock()
	defer sec.mu.Unlock()
	if _, held := sec.wholes.Get(c.Addr); held {
		return nil
	}
	sec.aside, err = s.packWithRoom(sec.aside, func(f *files.File) { sec.packs[f.ID] = packFile{File: f} })
	if err != nil {
		return err
	}
	at := pack.Append(sec.aside, c.Addr, pack.Record{Block: packed})
	if err := sec.aside.Flush(); err != nil {
		return err
	}
	sec.packs[at.Pack] = packFile{File: sec.aside.File, Size: sec.aside.Offset()}
	sec.wholes.Add(c.Addr, index.Entry{Addr: c.Addr, Location: at, Leaf: len(children) == 0})
	sec.children = append(sec.children, children...)
	return nil
}

// whole finds a chunk that the section has whole.
func (sec *section) whole(addr chunk.Addr) (*files.File, pack.Location) {
	sec.mu.Lock()
	defer sec.mu.Unlock()
	entry, _ := sec.wholes.Get(addr)
	return sec.packs[entry.Pack].File, entry.Location
}

func (sec *section) sync() error {
	for _, p := range sec.packs {
		if err := p.File.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// proof shows that a section may be admitted.
type proof struct {
	// run is synced, and has the section's chunks.
	run *index.Run
	// live is the bytes of those in each pack.
	live map[uint32]int64
	// tips are the chunks that none of the others points at, and builtOn the children that the store has.
	tips, builtOn []chunk.Addr
}

// prove finds every child of the section's chunks, or fails with a *chunk.MissingError. The caller holds off sweeps,
// and must release the run.
func (sec *section) prove(ctx context.Context) (_ *proof, err error) {
	s, view := sec.store, sec.store.View()
	defer view.Release()
	if view.released.Load() {
		return nil, ErrClosed
	}
	entries, err := sec.entries(view.state)
	if err != nil {
		return nil, err
	}
	run, err := index.WriteUnsorted(ctx, s.dir, entries)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			run.File.Release()
		}
	}()
	p := &proof{run: run, live: map[uint32]int64{}}
	pointedAt := index.NewMarks([]*index.Run{run})
	for _, child := range sec.children {
		if _, outcome, err := pointedAt.Mark(child); err != nil {
			return nil, err
		} else if outcome == index.Absent {
			p.builtOn = append(p.builtOn, child)
		}
	}
	if err := s.buildOn(view.state, slices.Clone(p.builtOn)); err != nil {
		return nil, err
	}
	for entry, err := range pointedAt.Entries(run) {
		if err != nil {
			return nil, err
		}
		p.live[entry.Pack] += int64(entry.Length)
	}
	for entry, err := range pointedAt.Unmarked(run) {
		if err != nil {
			return nil, err
		}
		p.live[entry.Pack] += int64(entry.Length)
		p.tips = append(p.tips, entry.Addr)
	}
	return p, run.File.Sync()
}

// buildOn is checkPresent for a writer that holds off sweeps, and not mu. It overwrites addrs.
func (s *Store) buildOn(now *state, addrs []chunk.Addr) error {
	s.shade(addrs)
	doubtful, err := now.unfound(addrs)
	if err != nil {
		return s.noteDamage(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checkPresent(now, doubtful)
}

func (s *Store) shade(addrs []chunk.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.barrier.shade(addrs...)
}

// entries lists the chunks that the section adds. It leaves out second copies, except as a whole base for deltas, and
// the deltas whose base has gone. It shades what stands in for a copy, and the bases.
func (sec *section) entries(now *state) ([]index.Entry, error) {
	const share = 1024
	entries := sec.wholes.AppendValues(make([]index.Entry, 0, sec.wholes.Len()+len(sec.deltas)))
	wholes := len(entries)
	for _, d := range sec.deltas {
		entries = append(entries, d.Entry)
	}
	err := parallel.Each((len(entries)+share-1)/share, func(n int) error {
		var builtOn []chunk.Addr
		for i := n * share; i < min(len(entries), (n+1)*share); i++ {
			addr, isKept := entries[i].Addr, true
			if i >= wholes {
				base := sec.deltas[i-wholes].base
				_, isStored, err := now.locateAmong(nil, addr, index.Checked)
				if err != nil {
					return sec.store.noteDamage(err)
				}
				_, hasBase := sec.wholes.Get(base)
				isKept, builtOn = !isStored && (hasBase || now.surelyHas(base)), append(builtOn, base)
			} else if sec.mayRepeat {
				stored, found, _ := now.locate(addr, index.Quick)
				isKept = !found || stored.IsDelta
			}
			if !isKept {
				entries[i].Pack, builtOn = 0, append(builtOn, addr)
			}
		}
		sec.store.shade(builtOn)
		return nil
	})
	// Of two copies of a chunk a run keeps the later, which must be the whole one.
	slices.Reverse(entries)
	return slices.DeleteFunc(entries, func(entry index.Entry) bool { return entry.Pack == 0 }), err
}

// addTo makes the section's chunks the newest run of a catalog.
func (sec *section) addTo(next *catalog, p *proof, isLast bool) {
	for i := range next.Packs {
		next.Packs[i].growing = false
	}
	if p.run.Count == 0 {
		return
	}
	p.run.After, p.run.Until = next.Head.Position, next.Head.Position
	next.Index = append(next.Index, p.run)
	for id, live := range p.live {
		used := sec.packs[id]
		next.addPack(packFile{File: used.File, Live: live})
		added := next.pack(id)
		added.Size, added.growing = max(added.Size, used.Size), !isLast
	}
}

// addBatch adds the pack in which a spool has a batch, and returns the batch's place. The section holds that file.
func (sec *section) addBatch(from *Spool, at int64, length int) (*files.File, uint32, error) {
	from.mu.RLock()
	defer from.mu.RUnlock()
	file, offset, err := from.locate(at)
	if err != nil {
		return nil, 0, err
	}
	if file == from.scratch {
		return nil, 0, errors.New("a batch was spooled as scratch")
	}
	from.countLoose(-length)
	sec.mu.Lock()
	defer sec.mu.Unlock()
	if sec.packs[file.ID].File == nil {
		file.Hold()
	}
	sec.packs[file.ID] = packFile{File: file.File, Size: offset + int64(length)}
	return file.File, uint32(offset), nil
}
