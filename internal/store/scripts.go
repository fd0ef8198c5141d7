package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// A follower stores the script of a leaf in its place, and makes the leaf only when it is read. The rules of deltas.go hold
// for the sources of a script as for a base, but that a source may have any form. These are added:
//
//   - The entry's signature covers the script, its address, and that it has no children.
//   - A leaf is hashed each time it is made. If that fails it is damaged, and is fetched again.
//   - A script costs one more than its sources together. A leaf that would cost over pack.MaxCost is made, and stored whole.
//   - No script is chosen as the base of a delta.
//
// journal/leaves-when-they-are-read.md has the measurements.

// mostScripts is enough for a leaf whose sources all cost the most. Only damage can lead to more.
const mostScripts = 1 + patch.MaxSources*pack.MaxCost

var errLongChain = errors.New("its scripts do not end")

// leafMaker makes one leaf.
type leafMaker struct {
	view *View
	// openings are those that may have its sources.
	openings []*opening
	// repair, which may be nil, gives a source that is damaged.
	repair      func(source chunk.Addr, cause error) ([]byte, error)
	scriptsLeft int
	// depth counts the deltas on top of the leaf, so that a circle through scripts and deltas ends too.
	depth int
	// memo may be nil.
	memo *sourceMemo
}

func newLeafMaker(v *View) *leafMaker { return &leafMaker{view: v, scriptsLeft: mostScripts} }

// make returns the leaf if it has the right hash, in buf if it fits.
func (m *leafMaker) make(leaf patch.Leaf, buf []byte) ([]byte, error) {
	data, err := m.run(leaf, buf)
	return m.check(leaf, data, err)
}

func (m *leafMaker) check(leaf patch.Leaf, data []byte, err error) ([]byte, error) {
	if err == nil {
		_, err = chunk.Verify(m.view.store.opts.Format, leaf.Addr, data)
	}
	if err != nil {
		return nil, damagedLeaf(leaf.Addr, err)
	}
	return data, nil
}

// run is for a script that has been stored, and so has had all its sources.
func (m *leafMaker) run(leaf patch.Leaf, buf []byte) ([]byte, error) {
	if m.scriptsLeft--; m.scriptsLeft < 0 {
		return nil, errLongChain
	}
	data, err := leaf.Script.Run(m.view.store.opts.Format, m.source, buf)
	if err != nil {
		return nil, damagedLeaf(leaf.Addr, err)
	}
	return data, nil
}

// damagedLeaf wraps no other cause, or a missing source would look like a missing leaf.
func damagedLeaf(addr chunk.Addr, cause error) error {
	if errors.Is(cause, ErrClosed) || errors.Is(cause, ErrCorrupt) {
		return cause
	}
	return fmt.Errorf("%w: the script of chunk %s fails: %s", ErrCorrupt, addr, cause.Error())
}

// source does not hash what it makes, since the hash of the leaf covers all that is taken from that. It sees the chunks
// that a pass hides. Such a chunk may have come again as a script on its own later version, so it asks the packs first.
func (m *leafMaker) source(addr chunk.Addr, buf []byte) ([]byte, error) {
	if m.memo == nil {
		return m.readSource(addr, buf)
	} else if data := m.memo.get(addr); data != nil {
		return append(buf[:0], data...), nil
	}
	data, err := m.readSource(addr, buf)
	if err == nil {
		m.memo.keep(addr, data)
	}
	return data, err
}

func (m *leafMaker) readSource(addr chunk.Addr, buf []byte) ([]byte, error) {
	v := m.view
	waiting, isWaiting := v.state.unflushed.Get(addr)
	if isWaiting && waiting.cost == 0 {
		return waiting.bytes, nil
	}
	packed := v.store.buffers.get()
	defer v.store.buffers.put(packed)
	record, err := v.read(addr, nil, packed[:])
	var data []byte
	switch {
	case err == nil && record.IsScript():
		return m.run(patch.Leaf{Addr: addr, Script: record.Block}, buf)
	case err == nil:
		data, err = v.rebuild(addr, record, buf, m.depth)
	case isWaiting:
		return m.run(patch.Leaf{Addr: addr, Script: waiting.bytes}, buf)
	case chunk.IsMissing(err):
		return v.open(m.openings, addr)
	}
	if m.repair != nil && isUnreadable(err) {
		return m.repair(addr, err)
	}
	return data, err
}

// madeLeaves are those of an opening that have been read. Their chains have no bound yet, so each is made only once.
type madeLeaves struct {
	mu   sync.Mutex
	data map[chunk.Addr][]byte
}

func (l *madeLeaves) get(maker *leafMaker, leaf patch.Leaf) ([]byte, error) {
	l.mu.Lock()
	data, found := l.data[leaf.Addr]
	l.mu.Unlock()
	if found {
		return data, nil
	}
	data, err := leaf.Script.Run(maker.view.store.opts.Format, maker.source, nil)
	if chunk.IsMissing(err) { // so the opening will fail
		return nil, chunk.Missing(leaf.Addr)
	} else if data, err = maker.check(leaf, data, err); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		l.data = map[chunk.Addr][]byte{}
	}
	l.data[leaf.Addr] = data
	return data, nil
}

// boundChains returns the chunks of a patch, with the leaves whose scripts would cost too much, and the other scripts.
func boundChains(s *Store, made patch.Result) (chunks []chunk.Chunk, scripts []freshChunk, _ error) {
	if len(made.Leaves) == 0 {
		return made.Chunks, nil, nil
	}
	view := s.View()
	defer view.Release()
	if view.released.Load() {
		return nil, nil, ErrClosed
	}
	var costly []patch.Leaf
	scripts = make([]freshChunk, 0, len(made.Leaves))
	for _, leaf := range made.Leaves {
		if cost := view.state.costOf(leaf.Script); cost <= pack.MaxCost {
			scripts = append(scripts, freshChunk{Chunk: chunk.Chunk{Addr: leaf.Addr}, leaf: true, script: leaf.Script, cost: uint8(cost)})
		} else {
			costly = append(costly, leaf)
		}
	}
	chunks = append(slices.Clip(made.Chunks), make([]chunk.Chunk, len(costly))...)
	return chunks, scripts, parallel.EachInBulk((len(costly)+leavesTogether-1)/leavesTogether, func(group int) error {
		first, end := group*leavesTogether, min((group+1)*leavesTogether, len(costly))
		return makeLeaves(view, costly[first:end], chunks[len(made.Chunks)+first:][:end-first])
	})
}

// leavesTogether fill the lanes of the hash, and are worth a core.
const leavesTogether = 32

// makeLeaves sets made[i] to the chunk of leaves[i], and fails unless all have the right hashes.
func makeLeaves(view *View, leaves []patch.Leaf, made []chunk.Chunk) (err error) {
	memo := newSourceMemo()
	defer sourceMemos.Put(memo)
	for i, leaf := range leaves {
		maker := newLeafMaker(view)
		maker.memo = memo
		if made[i].Data, err = maker.run(leaf, nil); err != nil {
			return err
		}
	}
	view.store.opts.Format.HashAll(made)
	for i, leaf := range leaves {
		if made[i].Addr != leaf.Addr {
			return damagedLeaf(leaf.Addr, fmt.Errorf("it hashes to %s", made[i].Addr))
		}
	}
	return nil
}

// costOf is over pack.MaxCost for a script with a source that is not found.
func (st *state) costOf(script patch.Script) int {
	var room [patch.MaxSources]chunk.Addr
	cost := 1
	for _, source := range script.AppendSources(room[:0]) {
		if c, found := st.unflushed.Get(source); found {
			cost += int(c.cost)
		} else if entry, found, _ := st.locate(source, index.Quick); found {
			cost += int(entry.Cost)
		} else {
			return pack.MaxCost + 1
		}
	}
	return cost
}
