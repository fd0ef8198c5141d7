package patch

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A script makes one chunk from the sources of its item. It consists of steps, each a uvarint with a kind in its low two
// bits and a number n in the others. The first step says how the chunk is made:
const (
	asBytes = iota // by a text, whose model is source n if there is one
	asNode         // as a node of level n, by the steps below, up to the script's end
)

// The entries of those sources that are nodes of that level form one row, with a cursor at its start.
const (
	keep    = iota // n entries, or with 0 the rest of their node
	skip           // n entries, or with 0 the cursor changes places with a second one, which also began at the start
	replace        // the entry keeps its key; a value follows, whose model is the old one
	insert         // a key and a value follow, whose models are those of the entry made last
)

// A key is a text. A value is a text and then, in a leaf, the places of the n addresses in it, or otherwise how much its
// weight differs (±) from that of its model. A text is made by these steps:
const (
	end     = iota // the last n bytes of the model, and nothing more
	literal        // n of the item's bytes
	reuse          // n bytes of the model; how much later they lie there follows, as a change (±) from the last reuse
	link           // with 0, the address of the item's next link; else a point of form n, as a step (±x ±y) in the bytes
)

// script is what an item says, but for its sources.
type script struct {
	steps, bytes []byte
	links        []int32
}

func (s *script) step(kind, n int) { s.number(uint64(n<<2 | kind)) }
func (s *script) number(n uint64)  { s.steps = binary.AppendUvarint(s.steps, n) }

func (s *script) reset() { s.steps, s.bytes, s.links = s.steps[:0], s.bytes[:0], s.links[:0] }

func (s *script) clone() script {
	both := slices.Concat(s.steps, s.bytes)
	return script{both[:len(s.steps):len(s.steps)], both[len(s.steps):], slices.Concat(s.links)}
}

// workshop is the memory in which one core writes or runs scripts, one at a time.
type workshop struct {
	format chunk.Format
	// sources are those of the present item. They lie in buffers, if they had to be read and are of ordinary size.
	sources [][]byte
	buffers [MaxSources][]byte
	row     row
	// draft is the script that is being written.
	draft script
	spots []spot
	// novel counts the bytes that the last script took neither from a source nor from a link.
	novel int
	// uses[i] counts the entries that the last script took from sources[i], or else the words.
	uses [MaxSources]int
	// built is the node that a script makes, and wanted the one for which a script is written.
	built, wanted chunk.Node
	strands       [2]strand
	children      []chunk.Addr
	// taken has the runs of entries that the last script took, and made is the node that came of them, once encoded.
	taken   []taking
	made    chunk.Node
	anchors []chunk.Anchor
	// spare takes a chunk that is made only to be compared.
	spare []byte
}

const ordinarySize = 24 << 10

var workshops = sync.Pool{New: func() any { return &workshop{spare: make([]byte, 0, ordinarySize)} }}

// newWorkshop returns one that should go back to workshops.
func newWorkshop(format chunk.Format) *workshop {
	w := workshops.Get().(*workshop)
	w.format = format
	return w
}

// read returns a chunk that is valid until the next call, or if it is then added to sources, for as long as they are.
func (w *workshop) read(ctx context.Context, old chunk.Getter, addr chunk.Addr) ([]byte, error) {
	return chunk.GetInto(ctx, old, addr, w.nextBuffer())
}

func (w *workshop) nextBuffer() []byte {
	buf := &w.buffers[len(w.sources)]
	if *buf == nil {
		*buf = make([]byte, 0, ordinarySize)
	}
	return *buf
}

// row is the entries of some nodes, numbered through.
type row struct {
	level uint8
	nodes []chunk.Node
	count int
	room  [MaxSources]chunk.Node
	// sourceOf[i] is the source of nodes[i].
	sourceOf [MaxSources]int
}

// lineUp makes the row of the sources that are nodes of a level.
func (w *workshop) lineUp(level uint8) *row {
	r := &w.row
	r.level, r.nodes, r.count = level, r.room[:0], 0
	for i, source := range w.sources {
		if n := &r.room[len(r.nodes)]; w.format.OpenNode(n, source) && n.Level == level {
			r.sourceOf[len(r.nodes)] = i
			r.nodes, r.count = r.room[:len(r.nodes)+1], r.count+n.Len()
		}
	}
	return r
}

// at returns the node that has an entry and its place in that, or nil if the row has no such entry.
func (r *row) at(place int) (*chunk.Node, int) {
	for i := 0; i < len(r.nodes) && place >= 0; i++ {
		if place < r.nodes[i].Len() {
			return &r.nodes[i], place
		}
		place -= r.nodes[i].Len()
	}
	return nil, 0
}

// use counts entries that are taken from a node of the row.
func (w *workshop) use(from *chunk.Node, count int) {
	for i := range w.row.nodes {
		if from == &w.row.nodes[i] {
			w.uses[w.row.sourceOf[i]] += count
		}
	}
}

// chief returns the source that was used most.
func (w *workshop) chief() int { return slices.Index(w.uses[:], slices.Max(w.uses[:])) }

// entry is the model for a new one. The zero entry stands for none.
type entry struct {
	key, value []byte
	weight     uint64
}

func entryAt(n *chunk.Node, i int) (e entry) {
	if i < 0 {
		return e
	}
	if n.Level > 0 {
		e.weight = n.Weights[i]
	}
	e.key, e.value = n.Keys.At(i), n.Values.At(i)
	return e
}
