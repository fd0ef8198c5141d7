package table

import (
	"bytes"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// ReadMode says whether what is read goes into the Footprint.
type ReadMode uint8

const (
	// SnapshotReads are left out, until the Root holds a lock.
	SnapshotReads ReadMode = iota
	// exposedReads are SnapshotReads that follow a write, and go into the Exposure.
	exposedReads
	// WritersReads, by which a statement decides what to write, go in unless the statement's edits show them.
	WritersReads
	// SerializableReads go in.
	SerializableReads
	// LockingReads go in, and count as locks.
	LockingReads
)

// protection gathers a Root's footprint. Like a lock, an entry outlasts a rollback to a savepoint.
type protection struct {
	rangeSet
	// undoable has the rows that were written, and the unique values that were taken, since the first savepoint.
	undoable rangeSet
	// undone is set once a written row is no longer in the edits. It must be checked even if no edit is left.
	undone bool
	// locked is set by a locking read, and by a write that leaves a row as it was. Neither leaves a mark that would
	// stop a rival with the same lock. So all later reads are protected, and the rival's effects are met there.
	locked  bool
	written map[string]*writtenKeys
	// lastRead is the row that a writer has just read by a unique key. It joins ranges unless that row is written next, so
	// the commonest writes have no footprint to check.
	lastRead rowKey
	partial  []*partialRead
	marks    lockMarks
}

// rowKey picks at most one row, by the declared columns of a unique index.
type rowKey struct {
	table string
	index *layout.Index
	key   tuple.Tuple
}

// picks reports whether the key is that of a row, which may be the zero Row.
func (k rowKey) picks(table string, l *layout.Layout, row layout.Row) bool {
	if k.index == nil || k.table != table || !row.Exists() {
		return false
	}
	for i, column := range k.index.Declared {
		field := row.At(l.Columns[column].Place)
		if field == nil || k.index.Order[i].Compare(k.key.Field(i), field) != 0 {
			return false
		}
	}
	return true
}

// ReadRow notes the read of one key.
func (p *protection) ReadRow(table string, index *layout.Index, key tuple.Tuple) {
	p.keepLastRead()
	p.lastRead = rowKey{table, index, append(p.lastRead.key[:0], key...)}
}

func (p *protection) keepLastRead() {
	last := p.lastRead
	if last.index == nil {
		return
	}
	p.lastRead.index = nil
	var sortKey []byte
	for i := range last.index.Declared {
		sortKey = last.index.Order[i].AppendSortKey(sortKey, last.key.Field(i))
	}
	p.add(last.table, last.index.Name, keysBetween(sortKey, sortKey))
}

func (p *protection) lockRow(table string, primary *layout.Index, key tuple.Tuple) {
	p.locked = true
	p.marks.noteLock(table, primary, key)
	p.addRow(table, primary, key)
}

// Footprint returns what has been gathered so far. It is valid until the Root is used again.
func (r *Root) Footprint() Footprint {
	r.Protection.keepLastRead()
	r.Protection.keepPartialReads()
	r.Protection.replaceAll(KeyRanges.tidied)
	return r.Protection.ranges
}

// ProtectsByIndex reports whether the footprint has a range of a secondary index.
func (r *Root) ProtectsByIndex() bool {
	for _, indexes := range r.Protection.ranges {
		if _, byKey := indexes[layout.PrimaryName]; !byKey || len(indexes) > 1 {
			return true
		}
	}
	return false
}

// HoldsLocks reports whether the footprint must be checked even if nothing has changed.
func (r *Root) HoldsLocks() bool { return r.Protection.locked || r.Protection.undone }

// Guards reports whether a lock has been taken that protects all later reads.
func (r *Root) Guards() bool { return r.Protection.locked }

// ProtectUndoable puts the rows that a rollback to a savepoint may undo into the footprint.
func (r *Root) ProtectUndoable() {
	p := &r.Protection
	for table, indexes := range p.undoable.ranges {
		for index, ranges := range indexes {
			for _, keys := range ranges {
				p.add(table, index, keys)
				p.undone = true
			}
		}
	}
	p.undoable = rangeSet{}
}

// StandInFor has locks and SERIALIZABLE put what is read of this Root into the footprint of others, which began with
// the same tables.
func (r *Root) StandInFor(branches ...*Root) { r.standsInFor = branches }

// LockTable puts every row that a table has or may get into the footprint. The name must be spelled as it is stored.
func (r *Root) LockTable(name string) {
	r.Protection.locked = true
	r.Protection.marks.noteLock(name, nil, nil)
	r.Protection.addTable(name)
}

// Succeed takes over the footprint of the Root that this one replaces in a transaction.
func (r *Root) Succeed(old *Root) { r.Protection, r.writtenBefore = old.Protection, old.WrittenBytes() }

// ReadMode is the mode in force, which locks and writes may have raised above the Store's.
func (r *Root) ReadMode() ReadMode {
	asked := r.Store.ReadMode
	switch {
	case r.standsInFor != nil:
		var strictest ReadMode
		for _, branch := range r.standsInFor {
			strictest = max(strictest, branch.ReadMode())
		}
		return strictest
	case r.Protection.locked:
		return LockingReads
	case asked != nil && *asked != SnapshotReads:
		return *asked
	case len(r.Protection.marks.written) > 0:
		return exposedReads
	}
	return SnapshotReads
}

// protectRead notes the spans of a read that is about to start, whether or not it will reach their ends.
func (r *Root) protectRead(table string, l *layout.Layout, index *layout.Index, spans []Span) {
	if r.standsInFor != nil {
		for _, branch := range r.standsInFor {
			if branch.ReadMode() >= SerializableReads {
				branch.protectRead(table, l, index, spans)
			}
		}
		return
	}
	mode, p := r.ReadMode(), &r.Protection
	// Every statement looks for views. One that redefines a view read no rows, and so can count as the later of the two.
	if mode == SnapshotReads || mode <= WritersReads && (table == FragmentTable || table == procedureTable) {
		return
	}
	if mode == exposedReads {
		p.marks.readsAfter.addSpans(table, index, spans)
		return
	}
	p.locked = mode == LockingReads
	if asked := r.Store.ReadMode; asked != nil && *asked == LockingReads && table != FragmentTable {
		for i := range spans {
			var key tuple.Tuple
			if index.Primary && SpansSortKeys(index) {
				key = spans[i].OnlyKey(len(index.Declared))
			}
			p.marks.noteLock(table, index, key)
		}
	}
	if mode == WritersReads && SpansSortKeys(index) && (index.Primary || index.Unique && !l.HasVirtual) && len(spans) == 1 {
		if key := spans[0].OnlyKey(len(index.Declared)); key != nil {
			p.ReadRow(table, index, key)
			return
		}
	}
	p.addSpans(table, index, spans)
}

// keys gives a range that holds the span. It includes both ends.
func (s *Span) keys() KeyRange {
	low, high := make([]byte, 0, usualSortKey), make([]byte, 0, usualSortKey)
	for _, field := range s.fields[:s.contiguous] {
		if field.Low.Set {
			low = field.Order.AppendSortKey(low, field.Low.Field)
		}
		if field.High.Set {
			high = field.Order.AppendSortKey(high, field.High.Field)
		}
	}
	return keysBetween(low, high)
}

// writtenKeys is enough about a transaction's writes to a table to tell, for most, that they undo no earlier one.
type writtenKeys struct {
	highest tuple.Tuple
	// layout is the one that highest belongs to.
	layout  *layout.Layout
	removed bool
}

// KeyOfChange takes rows with the same key, of which one may be the zero Row.
func KeyOfChange(before, after layout.Row) tuple.Tuple {
	if after.Exists() {
		return after.Key
	}
	return before.Key
}

// NoteWrite is all of ProtectWrite for a change that makes a row differ for the first time. It reports false if the
// transaction cannot have written that row before.
func (r *Root) NoteWrite(ctx *sql.Context, w *Writer, before, after layout.Row) (mayRepeat bool, _ error) {
	name, l, key := w.Name, w.Table.Layout, KeyOfChange(before, after)
	if r.ReadMode() == WritersReads && r.Protection.lastRead.picks(name, l, before) {
		r.Protection.lastRead.index = nil
	}
	r.Protection.marks.noteWrite(name, l.Primary, key)
	if mayUndo := r.Store.MayUndo; mayUndo != nil && *mayUndo {
		if err := r.Protection.noteUndoable(ctx, w, key, before, after); err != nil {
			return false, err
		}
	}
	written := r.Protection.written[name]
	if written == nil || written.layout.ID != l.ID {
		if r.Protection.written == nil {
			r.Protection.written = make(map[string]*writtenKeys)
		}
		written = &writtenKeys{layout: l}
		r.Protection.written[name] = written
	}
	first := written.highest == nil || !l.Primary.HasLargeField && l.Primary.Order.Compare(key, written.highest) > 0
	if first {
		written.highest = append(written.highest[:0], key...)
	}
	written.removed = written.removed || !after.Exists()
	return !first && (before.Exists() || written.removed), nil
}

// NotesOnlyHighestWrite reports that noteWrite keeps no more of some changes of one kind than of that with the highest key,
// and that none of them needs its read protected.
func (r *Root) NotesOnlyHighestWrite() bool {
	p, mayUndo := &r.Protection, r.Store.MayUndo
	return len(p.marks.written) > maxMarkedWrites && p.lastRead.index == nil && r.ReadMode() <= WritersReads &&
		(mayUndo == nil || !*mayUndo)
}

// ProtectWrite locks a row that a change leaves as the transaction found it. Any other shows in the transaction's
// edits, where a replay finds it. Both rows have the same key, and one may be the zero Row.
func (r *Root) ProtectWrite(ctx *sql.Context, w *Writer, before, after layout.Row) error {
	mayRepeat, err := r.NoteWrite(ctx, w, before, after)
	if err != nil {
		return err
	}
	name, l, key, original := w.Name, w.Table.Layout, KeyOfChange(before, after), before
	if mayRepeat {
		base, err := r.GetFrom(ctx, r.Base, name)
		if err != nil || base == nil || base.Layout.ID != l.ID { // then any other change of the table clashes
			return err
		}
		if original, err = w.Rows.FindIn(ctx, &base.Maps[0], key); err != nil {
			return err
		}
	}
	if before.Exists() && !SameRow(original, before) {
		if err := r.Protection.keepPassingValues(ctx, w, original, before); err != nil {
			return err
		}
	}
	// Without a key, a removed copy is hidden among those that the transaction has added.
	hidden := l.Keyless && original.Exists() && CopiesOf(original) < CopiesOf(after) && CopiesOf(after) < CopiesOf(before)
	switch {
	case hidden, !original.Exists() && !after.Exists(): // neither protects all later reads, as a lock does
		r.Protection.addRow(name, l.Primary, key)
		r.Protection.undone = true
		if !l.Keyless { // but a rival that has held the same key must have its own checked
			r.Protection.marks.noteLock(name, l.Primary, key)
		}
	case SameRow(original, after):
		r.Protection.lockRow(name, l.Primary, key)
	}
	return nil
}

// keepPassingValues protects the values of unique keys that the transaction gave to a row, and now takes from it again.
// Its edits will not show them. The writer has prepared the row's entries.
func (p *protection) keepPassingValues(ctx *sql.Context, w *Writer, original, before layout.Row) error {
	for _, ix := range w.Indexes {
		if len(ix.Before) > 0 && ix.Index.Unique && !KeepsEntry(w.Table.Layout, ix.Index, original, before) {
			if err := p.addValueOf(ctx, w, ix, before, ix.Before); err != nil {
				return err
			} else if !ix.Index.HasNull(ix.Before) { // a rival may have held the value in any row
				p.marks.noteLock(w.Name, nil, nil)
			}
		}
	}
	return nil
}

// noteUndoable notes the row of a write that a client may roll back, and the values of unique keys that it takes.
func (p *protection) noteUndoable(ctx *sql.Context, w *Writer, key tuple.Tuple, before, after layout.Row) error {
	// Copies that two transactions add to a table without a key do not clash.
	if l := w.Table.Layout; !l.Keyless || CopiesOf(after) < CopiesOf(before) {
		p.undoable.addRow(w.Name, l.Primary, key)
	}
	for _, ix := range w.Indexes {
		if after.Exists() && ix.Index.Unique && len(ix.After) > 0 {
			if err := p.undoable.addValueOf(ctx, w, ix, after, ix.After); err != nil {
				return err
			}
		}
	}
	return nil
}

// protectReplace is ProtectWrite for a change that may give the row another key.
func (r *Root) protectReplace(ctx *sql.Context, w *Writer, before, after layout.Row) error {
	if !before.Exists() || !after.Exists() || bytes.Equal(before.Key, after.Key) {
		return r.ProtectWrite(ctx, w, before, after)
	}
	if err := r.ProtectWrite(ctx, w, before, layout.Row{}); err != nil {
		return err
	}
	return r.ProtectWrite(ctx, w, layout.Row{}, after)
}

// ProtectSchema puts a table into the footprint, without any of its rows.
func (t *Table) ProtectSchema() {
	none := []byte{0}
	t.Root.Protection.add(t.name, layout.PrimaryName, KeyRange{Low: none, High: none})
}

// ProtectViews puts the definitions of all views into the footprint.
func (r *Root) ProtectViews() { r.Protection.addTable(FragmentTable) }
