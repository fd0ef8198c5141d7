package store

import (
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// state is everything that the store shows at one moment. Once published it never changes. The next state is a copy
// that is made under Store.mu, and it only appends to the slices and maps that the two share.
type state struct {
	head     reflog.Head
	refs     refs.Set
	refCount uint64
	notes    map[string][]byte

	// A chunk is in unflushed, or in flushed if it reached a pack after the last checkpoint, or in saved.Index.
	unflushed index.Map[unflushedChunk]
	flushed   index.Map[index.Entry]
	// sweep, if not nil, hides the chunks that a pass is removing.
	sweep *index.Marks

	// waiting are the steps that no flush has made durable yet. waitingBytes is the sum of their weights, and
	// heaviest the greatest.
	waiting      []*step
	waitingBytes int
	heaviest     int
	// lastAdmitted is the last of them that came from a stage, or nil.
	lastAdmitted *step
	// openings are those of them whose chunks are still to come, in order.
	openings []*opening
	// recent has the latest records up to the head, including those of all waiting steps.
	recent []Record

	saved *catalog
	// held keeps the files of saved open. It is nil once the store is closed.
	held *fileSet
}

// step is a change that has been checked, and waits for a flush. The flush fills in Chunks as it writes the log.
type step struct {
	segment.Step
	fresh    []freshChunk
	admitted bool
	// opening is set, under Store.mu, until the step has its chunks. See opening.go.
	opening *opening
	// head is the head after the entry, if there is one.
	head reflog.Head
}

// freshChunk is a chunk that a step adds. leaf and mended become the flags of its index.Entry.
type freshChunk struct {
	chunk.Chunk
	leaf, mended bool
	// delta, if not nil, makes the chunk from base.
	base  chunk.Addr
	delta chunk.Delta
	// A leaf that has a script has no Data. cost is that of its record.
	script patch.Script
	cost   uint8
}

// unflushedChunk is the bytes of a chunk, or of its script if it has a cost.
type unflushedChunk struct {
	bytes []byte
	cost  uint8
}

// inMemory returns a chunk that has been made, and not yet flushed.
func (st *state) inMemory(addr chunk.Addr) (data []byte, found bool) {
	if c, found := st.unflushed.Get(addr); found && c.cost == 0 {
		return c.bytes, true
	}
	return nil, false
}

// weight is roughly the memory that the step holds.
func (p *step) weight() int {
	const stepOverhead, chunkOverhead = 384, 128
	weight := stepOverhead + Record{p.Entry, p.Bundle}.weight()
	for _, c := range p.fresh {
		weight += chunkOverhead + len(c.Data) + len(c.script)
	}
	for _, note := range p.Notes {
		weight += len(note)
	}
	return weight
}

// stateOf returns the state that a manifest describes.
func stateOf(saved *catalog, held *fileSet) *state {
	return &state{
		head: saved.Head, refs: refs.NewSet(saved.Refs...), refCount: saved.RefCount, notes: saved.Notes,
		saved: saved, held: held,
	}
}

// add applies a step to a state that is not yet published. If the step has an entry, the refs must have been forked.
func (st *state) add(p *step) {
	weight := p.weight()
	st.waiting, st.waitingBytes, st.heaviest = append(st.waiting, p), st.waitingBytes+weight, max(st.heaviest, weight)
	if p.admitted {
		st.lastAdmitted = p
	}
	if p.opening != nil {
		st.openings = append(st.openings, p.opening)
	}
	st.addUnflushed(p.fresh)
	st.notes = withNotes(st.notes, p.Notes)
	if p.Entry == nil {
		return
	}
	st.head, st.recent = p.head, append(st.recent, Record{p.Entry, p.Bundle})
	for _, change := range p.Entry.Changes {
		st.refs.Apply(change)
		if change.Kind == reflog.Create {
			st.refCount++
		} else if change.Kind == reflog.Delete {
			st.refCount--
		}
	}
}

func (st *state) addUnflushed(fresh []freshChunk) {
	for _, c := range fresh {
		if c.script != nil {
			st.unflushed.Add(c.Addr, unflushedChunk{c.script, c.cost})
		} else {
			st.unflushed.Add(c.Addr, unflushedChunk{bytes: c.Data})
		}
	}
}

func (st *state) addFlushed(stored []index.Entry) {
	for _, e := range stored {
		st.flushed.Add(e.Addr, e)
	}
}

// withNotes returns notes with changes made, leaving both as they are. An empty value removes a note.
func withNotes(notes, changes map[string][]byte) map[string][]byte {
	if len(changes) == 0 {
		return notes
	}
	merged := make(map[string][]byte, len(notes))
	maps.Copy(merged, notes)
	for name, value := range changes {
		merged[name] = value
		if len(value) == 0 {
			delete(merged, name)
		}
	}
	return merged
}

// locate finds a chunk that has reached a pack.
func (st *state) locate(addr chunk.Addr, trust index.Trust) (index.Entry, bool, error) {
	return st.locateAmong(st.sweep, addr, trust)
}

// locateAmong is locate with the given sweep in place of the state's. A nil sweep hides nothing.
func (st *state) locateAmong(sweep *index.Marks, addr chunk.Addr, trust index.Trust) (index.Entry, bool, error) {
	if entry, found := st.flushed.Get(addr); found {
		return entry, true, nil
	}
	return index.Find(st.saved.Index, sweep, addr, trust)
}

// surelyHas is a quicker has. It is never wrongly true, but a damaged index can make it wrongly false.
func (st *state) surelyHas(addr chunk.Addr) bool {
	_, found := st.unflushed.Get(addr)
	if !found {
		_, found, _ = st.locate(addr, index.Quick)
	}
	return found
}

// unfound is surelyHas for many: it cuts addrs down, in place and in order, to those that it does not find.
func (st *state) unfound(addrs []chunk.Addr) ([]chunk.Addr, error) {
	addrs, err := index.Unfound(st.saved.Index, st.sweep, addrs)
	return slices.DeleteFunc(addrs, func(addr chunk.Addr) bool {
		_, found := st.unflushed.Get(addr)
		if !found {
			_, found = st.flushed.Get(addr)
		}
		return found
	}), err
}

func (st *state) has(addr chunk.Addr) (bool, error) {
	if st.surelyHas(addr) {
		return true, nil
	}
	_, found, err := st.locate(addr, index.Checked)
	return found, err
}

func (st *state) chunkCount() uint64 {
	return uint64(st.unflushed.Len()+st.flushed.Len()) + index.Count(st.saved.Index...)
}

// isCheckpointed reports whether the runs hold all the chunks and refs, and nothing waits for a flush.
func (st *state) isCheckpointed() bool {
	return len(st.waiting) == 0 && st.flushed.Len() == 0 && st.head.Position == st.saved.checkpointed
}
