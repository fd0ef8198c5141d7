package edits

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Writer makes a new Map from an old one. Whenever its edits outgrow a limit, it moves them to the tree or to a file in
// the background while it takes the next ones. It is not safe for concurrent use.
type Writer struct {
	storage *Storage
	index   *layout.Index
	limit   int

	// base, leaving and recent make up the entries, oldest first. While moving is not nil, the first two are on their
	// way out of memory; otherwise leaving is nil.
	base            Map
	leaving, recent *hashedBatch
	room, expected  int
	// loans follow recent. They are edits that still lie in their Scripts, where they take so many bytes.
	loans     []batch
	loanBytes int
	moving    chan moved
	// inherited are the spilled runs that other versions may read. The Writer closes its own once it has replaced them.
	inherited []*spilledRun

	// highest is a sort key that only odd keys may lie above, once it is known. It spares keys that come in order any search.
	highest []byte
	// err is the failure of a move, after which the entries are unknown.
	err error

	// refusesTwins is set for a unique index that could get some. unplain is as in a Map.
	refusesTwins bool
	unplain      keyMarks
	seen         valuesSeen

	// found is the row that was last found in a tree, whose root is foundIn. One change asks for its row several times.
	found    layout.Row
	foundIn  *tree.Node
	foreseen Sighting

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
		base: base, recent: &hashedBatch{}, room: limit - base.unspilled(), inherited: base.spilled,
		refusesTwins: index.Unique && MayHaveTwins(index), unplain: base.unplain,
	}
}

// Put adds an entry, or replaces an equal one. In a unique index, a rival entry must have been deleted first.
func (w *Writer) Put(ctx context.Context, key, value tuple.Tuple) error {
	if w.seen.places != nil {
		r, err := w.read(ctx, key)
		if err != nil {
			return err
		}
		w.seen.add(r)
	}
	if w.seeksTwins() && !IsPlain(w.index, key) {
		w.unplain.add(w.plainSortKey(key))
	}
	return w.add(ctx, tree.Edit{Key: key, Value: value})
}

// Delete removes an entry that exists.
func (w *Writer) Delete(ctx context.Context, key tuple.Tuple) error {
	return w.add(ctx, tree.Edit{Key: key, Delete: true})
}

func (w *Writer) add(ctx context.Context, edit tree.Edit) error {
	if err := w.copyLoans(ctx); err != nil {
		return err
	}
	w.sortKey = w.index.Order.AppendSortKey(w.sortKey[:0], edit.Key)
	return w.addBy(ctx, w.sortKey, edit)
}

func (w *Writer) addBy(ctx context.Context, sortKey []byte, edit tree.Edit) error {
	if w.expected > 0 {
		w.makeRoom(len(sortKey) + len(edit.Key) + len(edit.Value))
	}
	w.recent.add(sortKey, edit)
	if w.highest != nil && bytes.Compare(sortKey, w.highest) > 0 {
		w.highest = append(w.highest[:0], sortKey...)
	}
	if w.recent.size() < w.room {
		return nil
	}
	if err := w.await(); err != nil {
		return err
	}
	w.leaving, w.recent, w.room = w.recent, w.recent.successor(), w.limit
	w.moving = make(chan moved, 1)
	go func(base Map, full batch, done chan<- moved) {
		if full.unsorted && w.index.Unique {
			full.entries = slices.Clone(full.entries) // as Find goes on reading them
		}
		full.sort()
		base.runs = append(slices.Clip(base.runs), newRun(full))
		done <- w.move(ctx, base)
	}(w.base, w.leaving.batch, w.moving)
	return nil
}

// Expect says about how many edits will come, if any does.
func (w *Writer) Expect(edits int) { w.expected = edits }

// makeRoom takes the size of the first expected edit for that of the others.
func (w *Writer) makeRoom(size int) {
	const mostBytes, slack = 1 << 20, 4
	count := min(w.expected, mostBytes/size)
	w.expected = 0
	w.recent.data, w.recent.entries = withRoom(w.recent.data, count*(size+slack)), withRoom(w.recent.entries, count)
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
	if w.moving, w.leaving, w.err = nil, nil, result.err; w.err == nil {
		w.base = result.entries
		w.closeOwn(result.replaced)
	}
	return w.err
}

func (w *Writer) closeOwn(runs []*spilledRun) {
	closeRuns(slices.DeleteFunc(slices.Clone(runs),
		func(r *spilledRun) bool { return slices.Contains(w.inherited, r) }))
}

// Find is Map.Find, on the entries as they are now.
func (w *Writer) Find(ctx context.Context, key tuple.Tuple) (layout.Row, error) {
	identity := w.index.Order[:identifying(w.index)]
	w.sortKey = identity.AppendSortKey(w.sortKey[:0], key)
	if err := w.readyToSearch(ctx); err != nil {
		return layout.Row{}, err
	}
	if w.highest != nil && bytes.Compare(w.sortKey, w.highest) > 0 {
		return layout.Row{}, nil
	}
	edit, found := w.recent.findLast(identity, w.sortKey)
	if !found && w.leaving != nil {
		edit, found = w.leaving.findLast(identity, w.sortKey)
	}
	if found {
		return rowAfter(edit), nil
	}
	if w.foreseen.answers(&w.base, key) {
		return w.foreseen.Row, nil
	}
	if edit, found, err := w.base.find(w.sortKey); found || err != nil {
		return rowAfter(edit), err
	}
	return w.findSettled(ctx, &w.base, key)
}

// FindIn is Map.Find, on an earlier version of the Writer's entries.
func (w *Writer) FindIn(ctx context.Context, earlier *Map, key tuple.Tuple) (layout.Row, error) {
	if !earlier.isEmpty() {
		return earlier.Find(ctx, w.storage, w.index, key)
	}
	return w.findSettled(ctx, earlier, key)
}

func (w *Writer) findSettled(ctx context.Context, m *Map, key tuple.Tuple) (layout.Row, error) {
	if m.root != nil && m.root == w.foundIn && bytes.Equal(key, w.found.Key) {
		return w.found, nil
	}
	row, err := m.findSettled(ctx, w.storage, w.index, key)
	if err == nil && row.Exists() && w.index.Primary {
		w.found, w.foundIn = row, m.root
	}
	return row, err
}

// Following looks among the entries that have the fields of key before a position, for the lowest field at that
// position which is not below key's. It returns some such fields, among which is that one. They may be of entries that
// have been deleted.
func (w *Writer) Following(ctx context.Context, key tuple.Tuple, position int) (fields [][]byte, _ error) {
	if err := w.sortAll(ctx); err != nil {
		return nil, err
	}
	cursors, err := w.base.seek(w.index.Order[:position+1].AppendSortKey(nil, key))
	if err != nil {
		return nil, err
	}
	var firsts []tuple.Tuple
	for _, c := range cursors {
		firsts = append(firsts, c.edits.edit(c.edits.entries[c.at]).Key)
	}
	settled, err := w.base.seekSettled(ctx, w.storage, w.index, key, position+1)
	if err != nil {
		return nil, err
	} else if settled.Exists() {
		firsts = append(firsts, settled.Key)
	}
	for _, first := range firsts {
		if order, err := w.index.CompareLeading(ctx, w.storage, position, first, key); err != nil {
			return nil, err
		} else if order == 0 {
			field, err := w.index.Fields[position].Inline(ctx, w.storage, first.Field(position))
			if err != nil {
				return nil, err
			}
			fields = append(fields, field)
		}
	}
	return fields, nil
}

// sortAll leaves all edits in the runs of the base.
func (w *Writer) sortAll(ctx context.Context) error {
	if err := cmp.Or(w.await(), w.readyToSearch(ctx)); err != nil {
		return err
	}
	w.room -= w.recent.size()
	w.sortRecent()
	return nil
}

// sortRecent makes the recent edits a run of the base, which must not be moving.
func (w *Writer) sortRecent() {
	if len(w.recent.entries)+len(w.loans) > 0 {
		w.base = w.base.with(newRun(w.recent.batch, w.loans...))
		w.recent, w.loans, w.loanBytes = &hashedBatch{}, nil, 0
	}
}

// readyToSearch does what makes this search and later ones shorter.
func (w *Writer) readyToSearch(ctx context.Context) error {
	if err := w.copyLoans(ctx); err != nil {
		return err
	}
	needsHighest := w.highest == nil && len(w.recent.entries) >= worthKnowingHighest && !w.index.HasLargeField
	if hasMoved := len(w.moving) > 0; hasMoved || needsHighest {
		if err := w.await(); err != nil {
			return err
		}
	}
	if w.base.root == nil {
		t, err := w.base.Tree(ctx, w.storage, w.index)
		if err != nil {
			return err
		}
		w.base.root = t.Root
	}
	if needsHighest {
		return w.findHighest(ctx)
	}
	return w.err
}

const worthKnowingHighest = 16

func (w *Writer) findHighest(ctx context.Context) error {
	t, err := w.base.Sorted(ctx, w.storage, w.index)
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

// FinishesSlowly reports whether Finish has many edits to sort and merge.
func (w *Writer) FinishesSlowly() bool {
	const manyBytes = 16 << 10
	size, runs := w.recent.size()+w.loanBytes, w.base.runs
	return size >= manyBytes && (w.moving != nil || len(runs) > w.base.keptApart() && runs[len(runs)-1].size < 2*size)
}

// Finish returns the new map, with less than the limit of its edits in memory.
func (w *Writer) Finish() (Map, error) {
	if err := w.await(); err != nil {
		return Map{}, err
	}
	w.inherited = w.base.spilled
	if w.sortRecent(); !w.base.isEmpty() { // a settled map may be shared with other transactions
		w.base.unplain = w.unplain
	}
	return w.base, nil
}

// Abandon drops the edits, once nothing is being written any more. After Finish it does nothing.
func (w *Writer) Abandon() {
	_ = w.await()
	w.closeOwn(w.base.spilled)
}
