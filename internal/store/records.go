package store

import (
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// roundLanes is how many lanes a flush encodes before it writes them. That bounds the records that wait in memory.
const roundLanes = 16

// recordWriter turns the chunks of one flush into records. The form of a chunk depends only on that of the one which it
// edits, so each such chain stays in one lane, and idle cores share the lanes. The records are then appended in the order
// of their steps. So a pack is the same whatever the lanes are. journal/a-follower-does-less.md has the measurements.
type recordWriter struct {
	// cut is the state that is being flushed. Its files stay open while the flush holds its turn.
	cut     *View
	records []plannedRecord
	lanes   [roundLanes]recordLane
}

type plannedRecord struct {
	*freshChunk
	// edited is the record of the chunk's base, if that comes earlier in this flush. It is then superseded.
	edited     *plannedRecord
	superseded bool
	lane       uint8

	// A lane sets these. form is also what the chunk's later versions build on.
	form   deltaBase
	record pack.Record
}

// recordLane is the records of one round that one core encodes, in order.
type recordLane struct {
	records []*plannedRecord
	// packed has the blocks of those that are whole.
	packed []byte
}

func (w *recordWriter) plan(cut *View) {
	l := &cut.store.limits
	w.cut, w.records = cut, make([]plannedRecord, 0, cut.state.unflushed.Len())
	for _, p := range cut.state.waiting {
		for i := range p.fresh {
			w.records = append(w.records, plannedRecord{freshChunk: &p.fresh[i]})
		}
	}
	editable := make(map[chunk.Addr]*plannedRecord, len(w.records))
	for i := range w.records {
		r := &w.records[i]
		r.lane = uint8(i / l.laneChunks % roundLanes)
		if r.delta != nil {
			r.edited = editable[r.base]
		}
		if r.edited != nil {
			r.lane, r.edited.superseded = r.edited.lane, true
		}
		if len(r.Data) >= l.deltaBytes {
			editable[r.Addr] = r
		}
	}
}

// write appends the waiting chunks of cut, each to the pack that next returns, and returns their places in order.
func (w *recordWriter) write(cut *View, next func() (*files.Writer, error)) ([]index.Entry, error) {
	w.plan(cut)
	defer w.forget()
	stored := make([]index.Entry, 0, len(w.records))
	for round := range slices.Chunk(w.records, roundLanes*cut.store.limits.laneChunks) {
		if err := w.encode(round); err != nil {
			return nil, err
		}
		for i := range round {
			to, err := next()
			if err != nil {
				return nil, err
			}
			stored = append(stored, w.append(to, &round[i]))
		}
	}
	return stored, nil
}

// forget lets go of the chunks, and of buffers that would weigh on a quiet node.
func (w *recordWriter) forget() {
	const mostKept = 128 << 10
	w.cut, w.records = nil, nil
	for i := range w.lanes {
		if l := &w.lanes[i]; cap(l.packed) > mostKept {
			l.packed = nil
		}
	}
}

func (w *recordWriter) encode(round []plannedRecord) error {
	used := 0
	for i := range round {
		l := &w.lanes[round[i].lane]
		l.records, used = append(l.records, &round[i]), max(used, int(round[i].lane)+1)
	}
	return parallel.Each(used, func(i int) error {
		l := &w.lanes[i]
		records := l.records
		defer clear(records)
		l.records, l.packed = records[:0], l.packed[:0]
		for _, r := range records {
			w.encodeOne(l, r)
		}
		return nil
	})
}

func (w *recordWriter) encodeOne(l *recordLane, r *plannedRecord) {
	data := r.Data
	if r.script != nil {
		if data = w.secondCopy(r); data == nil {
			r.record = pack.Record{Block: r.script, Cost: r.cost}
			return
		}
	} else if base, delta := w.deltaFor(r); delta != nil {
		base.latest = delta
		r.form, r.record = base, pack.Record{Base: base.addr, Block: delta}
		return
	}
	start := len(l.packed)
	l.packed = pack.AppendCompressed(l.packed, data)
	r.record = pack.Record{Block: l.packed[start:]}
	r.form = deltaBase{addr: r.Addr, length: r.record.Length()}
}

// secondCopy makes a leaf of which a pack has a copy already, since that may be among what its sources need. It returns
// nil for any other, and for one that is damaged and so must be repaired in any case.
func (w *recordWriter) secondCopy(r *plannedRecord) (data []byte) {
	if !w.cut.state.lacksAnyCopy(r.Addr) {
		data, _ = newLeafMaker(w.cut).make(patch.Leaf{Addr: r.Addr, Script: r.script}, nil)
	}
	return data
}

func (w *recordWriter) append(to *files.Writer, r *plannedRecord) index.Entry {
	at := pack.Append(to, r.Addr, r.record)
	r.record = pack.Record{}
	if recent := w.cut.store.recent; r.delta != nil {
		if r.edited == nil {
			recent.drop(r.base)
		}
		if !r.superseded {
			recent.keep(r.Addr, recentEdit{r.Data, at, r.form})
		}
	}
	return index.Entry{Addr: r.Addr, Location: at, Leaf: r.leaf, Mended: r.mended}
}
