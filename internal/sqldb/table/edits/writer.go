package edits

import (
	"bytes"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Writer makes a new Map from an old one. Whenever its edits outgrow a limit, it settles them in the background while
// it takes the next ones, so it holds at most twice the limit. It is not safe for concurrent use.
type Writer struct {
	storage *Storage
	index   *layout.Index
	limit   int

	// base and then recent make up the entries. While settling is not nil, base is also on its way into the tree.
	base     Map
	recent   *batch
	room     int
	settling chan settled

	// latest maps the identifying part of a sort key to its last edit, among the first indexed entries of recent.
	// It stays empty while keys come in order.
	latest  map[string]int32
	indexed int

	// highest is a sort key that no entry lies above, once it is known. It spares keys that come in order any search.
	highest []byte
	// err is the failure of a settling, after which the entries are unknown.
	err error

	sortKey []byte
}

type settled struct {
	entries Map
	err     error
}

// NewWriter starts from base, and holds back up to limit bytes of edits. Finish or Abandon must follow.
func NewWriter(storage *Storage, index *layout.Index, base Map, limit int) *Writer {
	return &Writer{storage: storage, index: index, limit: limit, base: base, recent: &batch{}, room: limit - base.Pending()}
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
	w.settling = make(chan settled, 1)
	go func(base Map, done chan<- settled) {
		full.sort()
		entries, err := base.settle(ctx, w.storage, w.index, 1) // the statement is still at work beside it
		done <- settled{entries, err}
	}(w.base, w.settling)

	w.recent, w.room, w.latest, w.indexed = next, w.limit, nil, 0
	return nil
}

func (w *Writer) await() error {
	if w.settling == nil {
		return w.err
	}
	result := <-w.settling
	w.base, w.err, w.settling = result.entries, result.err, nil
	return w.err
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
	if edit, found := w.base.findPending(w.sortKey); found {
		return rowAfter(edit), nil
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
	var candidates [][]byte
	if last.Valid() {
		candidates = append(candidates, w.index.Order.AppendSortKey(nil, last.Key()))
	}
	for _, run := range w.base.runs {
		candidates = append(candidates, run.sortKey(run.entries[len(run.entries)-1]))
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
	if w.latest == nil {
		w.latest = make(map[string]int32)
	}
	var scratch []byte
	for ; w.indexed < len(w.recent.entries); w.indexed++ {
		scratch = w.index.Order[:identifying(w.index)].AppendSortKey(scratch[:0], w.recent.edit(w.recent.entries[w.indexed]).Key)
		w.latest[string(scratch)] = int32(w.indexed)
	}
	if i, found := w.latest[string(prefix)]; found {
		return w.recent.edit(w.recent.entries[i]), true
	}
	return tree.Edit{}, false
}

// Finish returns the new map, with less than the limit pending.
func (w *Writer) Finish() (Map, error) {
	if err := w.await(); err != nil || len(w.recent.entries) == 0 {
		return w.base, err
	}
	w.recent.sort()
	return w.base.with(w.recent), nil
}

// Abandon drops the edits, once nothing is being written any more.
func (w *Writer) Abandon() { _ = w.await() }
