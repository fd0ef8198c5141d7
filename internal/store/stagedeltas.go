package store

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A stage holds every chunk whole, so it depends on nothing that a pass could remove, however long it is saved. Its
// edits become deltas as it is admitted. The admission finds them by comparing each commit with its parent, so it does
// not matter how the chunks came: from a transaction, a push, a shipment or a load by hash.

// admittedCommits is the chunks that are being admitted, as a bundle.Fresh.
type admittedCommits struct {
	view *View
	mark func(chunk.Addr) (fresh, leaf bool, err error)
	own  func(chunk.Addr) (data []byte, held bool, err error)
}

func (c admittedCommits) Mark(_ context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	return c.mark(addr)
}

// Get asks for no repair: a base that cannot be read counts as missing, which costs only bytes.
func (c admittedCommits) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	if data, held, err := c.own(addr); held && err == nil {
		return data, nil
	}
	data, err := c.view.getStored(addr, nil)
	if err != nil {
		return nil, chunk.Missing(addr)
	}
	return slices.Clip(data), nil
}

func (c admittedCommits) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	data, err := c.Get(context.Background(), addr)
	return chunk.Pack(data), err
}

func (c admittedCommits) replacements(ctx context.Context, roots []chunk.Addr, visit func(bundle.Replacement) error) error {
	return bundle.History{Format: c.view.store.opts.Format, Wants: roots, Stored: c}.Replacements(ctx, visit)
}

// findEdits returns the edits among the chunks of a stage in memory, and puts each chunk after the one that it edits.
func (s *Store) findEdits(ctx context.Context, chunks []chunk.Chunk, roots []chunk.Addr) ([]chunk.Edit, error) {
	if !slices.ContainsFunc(chunks, func(c chunk.Chunk) bool { return len(c.Data) >= s.limits.deltaBytes }) {
		return nil, nil
	}
	view := s.View()
	defer view.Release()
	staged, marked := make(map[chunk.Addr][]byte, len(chunks)), make(map[chunk.Addr]bool, len(chunks))
	for _, c := range chunks {
		staged[c.Addr] = slices.Clip(c.Data)
	}
	commits := admittedCommits{view: view}
	commits.own = func(addr chunk.Addr) ([]byte, bool, error) {
		data, held := staged[addr]
		return data, held, nil
	}
	commits.mark = func(addr chunk.Addr) (fresh, _ bool, _ error) {
		_, held := staged[addr]
		fresh, marked[addr] = held && !marked[addr] && !view.state.surelyHas(addr), true
		return fresh, false, nil
	}
	replaced, generation := map[chunk.Addr]chunk.Addr{}, map[chunk.Addr]int{}
	err := commits.replacements(ctx, roots, func(r bundle.Replacement) error {
		replaced[r.New] = r.Old
		if _, held := staged[r.Old]; held {
			generation[r.New] = generation[r.Old] + 1
		}
		return nil
	})
	if err != nil || len(replaced) == 0 {
		return nil, err
	}
	slices.SortStableFunc(chunks, func(a, b chunk.Chunk) int { return cmp.Compare(generation[a.Addr], generation[b.Addr]) })
	edits := make([]chunk.Edit, len(chunks))
	return edits, parallel.EachInBulk(len(chunks), func(i int) error {
		c := chunks[i]
		if old, found := replaced[c.Addr]; found && len(c.Data) >= s.limits.deltaBytes {
			if base, err := commits.Get(ctx, old); err == nil {
				// A malformed chunk gets no edit, and is refused with the rest.
				edits[i], _ = chunk.NewEdit(s.opts.Format, chunk.Chunk{Addr: old, Data: base}, c.Data, chunk.Diff(base, c.Data))
			}
		}
		return nil
	})
}

// restaging writes again some of the chunks that an admission has reached: the edits as deltas, and the other chunks of
// the packs which that leaves wasteful. It keeps the rules of deltas.go.
type restaging struct {
	walk *admission
	// view is nil until the first edit. All that the walk found in the store has reached a pack there.
	view *View
	// written stands in for the stage's own records of its chunks.
	written *spill
	// bases marks the staged chunks on which deltas lie. They must stay whole.
	bases *index.Marks
	// live is admission.live as it is with written, and shrunk the bytes that deltas have replaced in each pack.
	live, shrunk map[uint32]int64
}

func newRestaging(walk *admission) *restaging {
	return &restaging{
		walk: walk, written: newSpill(walk.view.store), bases: index.NewMarks(walk.staged.runs),
		live: maps.Clone(walk.live), shrunk: map[uint32]int64{},
	}
}

func (r *restaging) release() {
	r.written.release()
	if r.view != nil {
		r.view.Release()
	}
}

// editsAtOnce is how many edits are compared side by side.
const editsAtOnce = 256

// write makes the new records durable.
func (r *restaging) write(ctx context.Context, roots []chunk.Addr) error {
	commits := r.commits()
	var batch []bundle.Replacement
	err := commits.replacements(ctx, roots, func(next bundle.Replacement) (err error) {
		// The form of a chunk must be settled before it is chosen as a base.
		isLinked := func(other bundle.Replacement) bool { return other.New == next.Old }
		if len(batch) == editsAtOnce || slices.ContainsFunc(batch, isLinked) {
			batch, err = nil, r.writeDeltas(ctx, commits, batch)
		}
		batch = append(batch, next)
		return err
	})
	if err == nil {
		err = r.writeDeltas(ctx, commits, batch)
	}
	if err == nil {
		err = r.vacateWastefulPacks(ctx)
	}
	r.walk.shade()
	return cmp.Or(err, r.written.seal())
}

func (r *restaging) commits() admittedCommits {
	staged := r.walk.staged
	marks := index.NewMarks(staged.runs)
	return admittedCommits{
		view: r.walk.view,
		mark: func(addr chunk.Addr) (fresh, leaf bool, _ error) {
			entry, outcome, err := marks.Mark(addr)
			return outcome == index.Marked && !r.walk.marks.Omits(addr), entry.Leaf, err
		},
		own: func(addr chunk.Addr) (data []byte, _ bool, _ error) {
			entry, held, err := staged.locate(addr)
			if held {
				data, err = staged.read(entry)
			}
			return data, held, err
		},
	}
}

func (r *restaging) writeDeltas(ctx context.Context, commits admittedCommits, batch []bundle.Replacement) error {
	s := r.walk.view.store
	if len(batch) > 0 && r.view == nil {
		if err := s.Sync(ctx); err != nil {
			return err
		}
		r.view = s.View()
	}
	entries, records := make([]index.Entry, len(batch)), make([]pack.Record, len(batch))
	err := parallel.EachInBulk(len(batch), func(i int) (err error) {
		entries[i], _, err = r.walk.staged.locate(batch[i].New)
		if base, found := r.baseFor(batch[i].Old); found && r.view.state.lacksAnyCopy(batch[i].New) {
			read := func(addr chunk.Addr) ([]byte, error) { return commits.Get(ctx, addr) }
			records[i] = pack.Record{Base: base.Addr, Block: s.limits.deltaInPlaceOf(entries[i], batch[i].Old, base, read)}
		}
		return err
	})
	for i := 0; err == nil && i < len(batch); i++ {
		entry, base := entries[i], records[i].Base
		if records[i].Block == nil || !r.bases.Omits(entry.Addr) {
			continue
		}
		r.walk.buildOn(base)
		r.shrunk[entry.Pack] += int64(entry.Length)
		if _, _, err = r.bases.Mark(base); err == nil {
			err = r.replace(ctx, entry, records[i])
		}
	}
	return err
}

// baseFor returns the whole chunk on which edits of old can lie: old itself, or its own base.
func (r *restaging) baseFor(old chunk.Addr) (index.Entry, bool) {
	entry, base, found := r.formOf(old)
	if found && entry.IsDelta {
		entry, _, found = r.formOf(base)
	}
	return entry, found && !entry.IsDelta
}

// formOf says how a chunk will be stored once the stage is admitted. A chunk that cannot be read is not found.
func (r *restaging) formOf(addr chunk.Addr) (entry index.Entry, base chunk.Addr, found bool) {
	var record pack.Record
	var err error
	if entry, found, err = r.written.locate(addr); err != nil {
		return entry, base, false
	} else if found {
		record, err = r.written.readRecord(entry)
	} else if entry, found, err = r.view.state.locate(addr, index.Checked); found && entry.IsDelta {
		record, err = r.view.readEntry(entry, nil)
	} else if !found && !r.walk.marks.Omits(addr) {
		entry, found, err = r.walk.staged.locate(addr)
	}
	return entry, record.Base, found && err == nil
}

// replace writes a record in the place of a staged one.
func (r *restaging) replace(ctx context.Context, entry index.Entry, record pack.Record) (err error) {
	r.live[entry.Pack] -= int64(entry.Length)
	if entry.Location, err = r.written.append(ctx, entry.Addr, record); err != nil {
		return err
	}
	r.live[entry.Pack] += int64(entry.Length)
	return r.written.record(ctx, entry)
}

// vacateWastefulPacks leaves to a pass those for which the disk has no room now.
func (r *restaging) vacateWastefulPacks(ctx context.Context) error {
	if len(r.shrunk) == 0 {
		return nil
	}
	room, _ := r.view.store.space.spare()
	vacated := map[uint32]bool{}
	for _, id := range slices.Sorted(maps.Keys(r.shrunk)) {
		live := r.live[id]
		if (packFile{Size: live + r.shrunk[id], Live: live}).isWasteful() && 2*live < room {
			vacated[id], room = true, room-2*live
		}
	}
	for entry, err := range r.entries() {
		if err != nil {
			return err
		} else if !vacated[entry.Pack] {
			continue
		}
		record, err := r.walk.staged.readRecord(entry)
		if err == nil {
			err = r.replace(ctx, entry, record)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// entries yields all that is admitted, in order of address.
func (r *restaging) entries() iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for entry, err := range r.walk.marks.Entries(r.walk.staged.runs...) {
			rewritten, found, failure := r.written.locate(entry.Addr)
			if found {
				entry = rewritten
			}
			if !yield(entry, cmp.Or(err, failure)) {
				return
			}
		}
	}
}

// packs lists those that entries use.
func (r *restaging) packs() (packs []packFile, err error) {
	for id, live := range r.live {
		if live == 0 {
			continue
		}
		p := packFile{File: cmp.Or(r.written.packs[id], r.walk.staged.packs[id]), Live: live}
		if p.Size, err = p.File.Size(); err != nil {
			return nil, err
		}
		packs = append(packs, p)
	}
	return packs, nil
}

// isOvertaken reports whether another writer has stored a chunk since it was made a delta here. That delta would be a
// second copy.
func (r *restaging) isOvertaken(admitted *index.Run, now *catalog) bool {
	if len(r.shrunk) == 0 {
		return false
	}
	since := slices.DeleteFunc(slices.Clone(now.Index), func(run *index.Run) bool {
		return slices.Contains(r.view.state.saved.Index, run)
	})
	for entry, err := range admitted.All() {
		var found bool
		if err == nil && entry.IsDelta {
			_, found, err = index.Find(since, nil, entry.Addr, index.Checked)
		}
		if found || err != nil {
			return true
		}
	}
	return false
}
