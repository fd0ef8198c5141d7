package edits

import (
	"bytes"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Writer makes a new Map from an old one. Whenever its edits outgrow a limit, it moves them to the tree or to a file in
// the background while it takes the next ones. It is not safe for concurrent use.
type Writer struct {
	storage *Storage
	index   *layout.Index
	limit   int

	// base and then recent make up the entries. While moving is not nil, base is also on its way out of memory.
	base   Map
	recent *batch
	room   int
	moving chan moved
	// inherited are the spilled runs that other versions may read. The Writer closes its own once it has replaced them.
	inherited []*spilledRun

	// latest searches recent. It stays empty while keys come in order.
	latest latest

	// highest is a sort key that no entry lies above, once it is known. It spares keys that come in order any search.
	highest []byte
	// err is the failure of a move, after which the entries are unknown.
	err error

	sortKey []byte
}

type moved struct {
	entries  Map
	replaced []*spilledRun
	err      error
}

// spilledMemory bounds, in units of a Writer's limit, the filters and fences of its spilled runs. Once they reach it,
// all edits go into the tree.
const spilledMemory = 16

// NewWriter starts from base, and fills batches of limit bytes. Finish or Abandon must follow.
func NewWriter(storage *Storage, index *layout.Index, base Map, limit int) *Writer {
	return &Writer{
		storage: storage, index: index, limit: limit,
		base: base, recent: &batch{}, room: limit - base.unspilled(), inherited: base.spilled,
	}
}

// Put adds an entry, or replaces an equal one. In a unique index, a rival entry must have been deleted first.
func (w *Writer) Put(ctx context.Context, key, value tuple.Tuple) error {
	return w.add(ctx, tree.Edit{Key: key, Value: value})
}

// Delete removes an entry that exists.
func (w *Writer) Delete(ctx context.Context, key tuple.Tuple) error {
	return w.add(ctx, tree.Edit{Key: key, Delete: true})
}

func (w *Writer) add(ctx context.Context, edit tree.Edit) error {
	w.sortKey = w.index.Order.AppendSortKey(w.sortKey[:0], edit.Key)
	w.recent.add(w.sortKey, edit)
	if w.highest != nil && bytes.Compare(w.sortKey, w.highest) > 0 {
		w.highest = append(w.highest[:0], w.sortKey...)
	}
	if w.recent.size() < w.room {
		return nil
	}
	if err := w.await(); err != nil {
		return err
	}
	full := w.recent
	next := &batch{data: make([]byte, 0, len(full.data)*9/8), entries: make([]entry, 0, len(full.entries)*9/8)}
	if w.index.Unique {
		full.sort() // now, as Find goes on reading it
	}
	w.base.runs = append(slices.Clip(w.base.runs), full)
	w.moving = make(chan moved, 1)
	go func(base Map, done chan<- moved) {
		full.sort()
		done <- w.move(ctx, base)
	}(w.base, w.moving)

	w.recent, w.room = next, w.limit
	w.latest.reset()
	return nil
}

// move takes the edits out of memory. It reads only what never changes in the Writer.
func (w *Writer) move(ctx context.Context, m Map) moved {
	cheap, err := m.settlesCheaply(ctx, w.storage, w.index)
	if err != nil {
		return moved{err: err}
	}
	if cheap || m.memory()-m.unspilled() > spilledMemory*w.limit {
		settled, err := m.Settle(ctx, w.storage, w.index)
		return moved{settled, m.spilled, err}
	}
	var replaced []*spilledRun
	m.pending, replaced, err = spiller{w.storage.Files, w.index, w.index.Unique}.spill(ctx, m.pending)
	return moved{m, replaced, err}
}

func (w *Writer) await() error {
	if w.moving == nil {
		return w.err
	}
	result := <-w.moving
	if w.moving, w.err = nil, result.err; w.err == nil {
		w.base = result.entries
		w.closeOwn(result.replaced)
	}
	return w.err
}

func (w *Writer) closeOwn(runs []*spilledRun) {
	closeRuns(slices.DeleteFunc(slices.Clone(runs), func(r *spilledRun) bool { return slices.Contains(w.inherited, r) }))
}

// Find is Map.Find, on the entries as they are now.
func (w *Writer) Find(ctx context.Context, key tuple.Tuple) (layout.Row, error) {
	w.sortKey = w.index.Order[:identifying(w.index)].AppendSortKey(w.sortKey[:0], key)
	if w.highest == nil && len(w.recent.entries) >= worthKnowingHighest && !w.index.HasLargeField {
		if err := w.findHighest(ctx); err != nil {
			return layout.Row{}, err
		}
	}
	if w.highest != nil && bytes.Compare(w.sortKey, w.highest) > 0 {
		return layout.Row{}, nil
	}
	if edit, found := w.findRecent(w.sortKey); found {
		return rowAfter(edit), nil
	}
	if edit, found, err := w.base.find(w.sortKey); found || err != nil {
		return rowAfter(edit), err
	}
	return w.base.findSettled(ctx, w.storage, w.index, key)
}

const worthKnowingHighest = 16

func (w *Writer) findHighest(ctx context.Context) error {
	t, err := w.base.Tree(ctx, w.storage, w.index)
	if err != nil {
		return err
	}
	last, err := t.Last(ctx)
	if err != nil {
		return err
	}
	candidates := w.base.lastKeys()
	if last.Valid() {
		candidates = append(candidates, w.index.Order.AppendSortKey(nil, last.Key()))
	}
	for _, e := range w.recent.entries {
		candidates = append(candidates, w.recent.sortKey(e))
	}
	w.highest = slices.Clone(slices.MaxFunc(candidates, bytes.Compare))
	return nil
}

func (w *Writer) findRecent(prefix []byte) (tree.Edit, bool) {
	if w.recent.endsBefore(prefix) {
		return tree.Edit{}, false
	}
	return w.latest.find(w.recent, w.index.Order[:identifying(w.index)], prefix)
}

// Finish returns the new map, with less than the limit of its edits in memory.
func (w *Writer) Finish() (Map, error) {
	if err := w.await(); err != nil {
		return Map{}, err
	}
	if w.inherited = w.base.spilled; len(w.recent.entries) == 0 {
		return w.base, nil
	}
	w.recent.sort()
	return w.base.with(w.recent), nil
}

// Abandon drops the edits, once nothing is being written any more. After Finish it does nothing.
func (w *Writer) Abandon() {
	_ = w.await()
	w.closeOwn(w.base.spilled)
}
