package table

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Writer makes the next version of a table, keeping its indexes in step and its keys unique.
// A change that it refuses leaves no trace.
type Writer struct {
	Name    string
	Storage *edits.Storage
	Coder   *coding.Coder
	// Table is the version being made. Its maps are filled in by finish.
	Table   *Contents
	Rows    *edits.Writer
	Indexes []*IndexWriter
	changed bool
	// takesTwins lets in primary keys that are equal but spelt otherwise.
	takesTwins bool
	// tellsRivals is set while a duplicate is no mistake, but an upsert's or a REPLACE's next step. See rivalError.
	tellsRivals bool
	// Protector is told of each change. It is nil unless the writer is a statement's.
	Protector *Root
	sketch    *Sketch

	// Scratch space.
	row layout.Row
	key tuple.Tuple
}

// IndexWriter is a Writer's part for one secondary index.
type IndexWriter struct {
	*edits.Writer
	Index *layout.Index
	// position is that among the secondary indexes.
	position int
	// Before and after are the entries of the row being changed. They are empty where there is no row.
	Before, After tuple.Tuple
	// takesTwins is as the writer's, for this index.
	takesTwins bool
}

// NoValue is the value of every entry of a secondary index.
func NoValue() tuple.Tuple { return tuple.Tuple{0, 0} }

// NewWriter begins the next version of a table. The Root does not list the writer.
func (r *Root) NewWriter(name string, table *Contents) *Writer {
	w := &Writer{Name: name, Storage: &r.Storage, Coder: coding.NewCoder(table.Layout, name, &r.Storage), Table: table.Copy()}
	limit := r.Store.EditMemory * maxBatchesPending / max(len(table.Maps), maxBatchesPending)
	w.Rows = edits.NewWriter(w.Storage, table.Layout.Primary, table.Maps[0], limit)
	for i, index := range table.Layout.Indexes {
		w.Indexes = append(w.Indexes, &IndexWriter{
			Writer: edits.NewWriter(w.Storage, index, table.Maps[1+i], limit), Index: index, position: i,
		})
	}
	return w
}

func (w *Writer) expect(rows int) {
	w.Rows.Expect(rows)
	for _, index := range w.Indexes {
		index.Expect(2 * rows) // an entry may leave, and another come
	}
}

// Finish returns the version that has been made.
func (w *Writer) Finish() (_ *Contents, err error) {
	finish := func(i int) (err error) {
		entries := w.Rows
		if i > 0 {
			entries = w.Indexes[i-1].Writer
		}
		w.Table.Maps[i], err = entries.Finish()
		return err
	}
	if w.Rows.FinishesSlowly() || slices.ContainsFunc(w.Indexes, (*IndexWriter).FinishesSlowly) {
		return w.Table, parallel.Each(len(w.Table.Maps), finish)
	}
	for i := range w.Table.Maps {
		err = errors.Join(err, finish(i))
	}
	return w.Table, err
}

// Abandon may follow finish, and then does nothing.
func (w *Writer) Abandon() {
	w.Rows.Abandon()
	for _, index := range w.Indexes {
		index.Abandon()
	}
}

func (w *Writer) insert(ctx *sql.Context, values sql.Row) (err error) {
	if sketched := w.sketch.encoding(values); sketched.Exists() {
		w.setRow(sketched)
	} else if w.row, err = w.Coder.Encode(ctx, values, w.row); err != nil {
		return err
	}
	return w.InsertEncoded(ctx, w.row)
}

func (w *Writer) setRow(row layout.Row) {
	w.row.Key, w.row.Value = append(w.row.Key[:0], row.Key...), append(w.row.Value[:0], row.Value...)
}

// InsertEncoded adds a row in its stored form.
func (w *Writer) InsertEncoded(ctx *sql.Context, row layout.Row) error {
	existing, err := w.Rows.Find(ctx, row.Key)
	switch {
	case err != nil:
		return err
	case !existing.Exists():
		return w.Replace(ctx, existing, row)
	case w.Table.Layout.Keyless:
		return w.Replace(ctx, existing, WithCopies(existing, tuple.Copies(existing.Value)+1))
	default:
		primary := w.Table.Layout.Primary
		return cmp.Or(w.refuseLookAlike(ctx, w.Rows, primary, row.Key, existing.Key), w.Duplicate(ctx, primary, existing))
	}
}

// WithCopies gives a row without a key another count. With none, that is the zero Row.
func WithCopies(row layout.Row, copies uint64) layout.Row {
	if copies == 0 {
		return layout.Row{}
	}
	return layout.Row{Key: row.Key, Value: tuple.WithCopies(row.Value, copies)}
}

// stored finds the row that the engine means. The engine's own copy may be out of date, if a join met the row twice.
func (w *Writer) stored(ctx *sql.Context, values sql.Row) (row layout.Row, err error) {
	if sketched := w.sketch.keyOf(values); sketched != nil {
		w.key = append(w.key[:0], sketched...)
	} else if w.key, err = w.Coder.EncodeKey(ctx, values, w.key); err != nil {
		return row, err
	}
	if row, err = w.Rows.Find(ctx, w.key); row.Exists() || err != nil || !w.Table.Layout.Keyless {
		return row, err
	}
	// A newer Dolt may have stored the same values in other bytes, and so under another key.
	if w.key, err = w.Coder.Spilling(tuple.ExactSpill).EncodeKey(ctx, values, w.key); err != nil {
		return row, err
	}
	return w.Rows.Find(ctx, w.key)
}

func (w *Writer) delete(ctx *sql.Context, values sql.Row) error {
	existing, err := w.stored(ctx, values)
	switch {
	case err != nil:
		return err
	case existing.Exists() && w.Table.Layout.Keyless:
		return w.Replace(ctx, existing, WithCopies(existing, tuple.Copies(existing.Value)-1))
	case existing.Exists():
		return w.Replace(ctx, existing, layout.Row{})
	case w.Table.Layout.Keyless:
		return sql.ErrDeleteRowNotFound.New()
	default:
		return nil
	}
}

func (w *Writer) update(ctx *sql.Context, before, after sql.Row) error {
	l := w.Table.Layout
	existing, err := w.stored(ctx, before)
	if err != nil {
		return err
	}
	if l.Keyless {
		return w.updateKeyless(ctx, existing, before, after)
	}
	if sketched := w.sketch.encodedRevision(existing, after); sketched.Exists() {
		w.setRow(sketched)
	} else if w.row, err = w.Coder.EncodeRevised(ctx, existing, before, after, w.row); err != nil {
		return err
	}
	if l.Primary.Order.Compare(w.key, w.row.Key) != 0 {
		if rival, err := w.Rows.Find(ctx, w.row.Key); err != nil {
			return err
		} else if rival.Exists() {
			return w.Duplicate(ctx, l.Primary, rival)
		}
	}
	return w.Replace(ctx, existing, w.row)
}

// updateKeyless changes one copy of a row. A row that is alone of its kind before and after is changed in one step, so
// that it keeps its unique keys: it could not come back beside a twin that Dolt has stored.
func (w *Writer) updateKeyless(ctx *sql.Context, existing layout.Row, before, after sql.Row) (err error) {
	if CopiesOf(existing) == 1 && slices.ContainsFunc(w.Table.Layout.Indexes, edits.MayHaveTwins) {
		if w.row, err = w.Coder.Encode(ctx, after, w.row); err != nil {
			return err
		}
		if equal, err := w.Rows.Find(ctx, w.row.Key); err != nil {
			return err
		} else if !equal.Exists() {
			return w.Replace(ctx, existing, w.row)
		}
	}
	if err := w.delete(ctx, before); err != nil {
		return err
	}
	refusal := w.insert(ctx, after)
	if refusal != nil {
		if err := w.insert(ctx, before); err != nil {
			return err
		}
	}
	return refusal
}

// Replace swaps a stored row for another whose primary key is the same or free. Either may be the zero Row.
func (w *Writer) Replace(ctx *sql.Context, before, after layout.Row) error {
	if after.Exists() && !w.takesTwins && !bytes.Equal(before.Key, after.Key) {
		if twin, err := w.Rows.FindTwin(ctx, after.Key, before.Key); err != nil {
			return err
		} else if twin.Exists() {
			return w.Duplicate(ctx, w.Table.Layout.Primary, twin)
		}
	}
	for _, index := range w.Indexes {
		if err := w.prepare(ctx, index, before, after); err != nil {
			return err
		}
	}
	if w.Protector != nil {
		if err := w.Protector.protectReplace(ctx, w, before, after); err != nil {
			return err
		}
	}
	w.Count(before, after)
	for _, index := range w.Indexes {
		if err := index.apply(ctx); err != nil {
			return err
		}
	}
	if before.Exists() && !bytes.Equal(before.Key, after.Key) {
		if err := w.Rows.Delete(ctx, before.Key); err != nil {
			return err
		}
	}
	if !after.Exists() {
		return nil
	}
	return w.Rows.Put(ctx, after.Key, after.Value)
}

// Count brings the table's own figures up to date with a change.
func (w *Writer) Count(before, after layout.Row) {
	if w.changed = true; before.Exists() {
		w.Table.Count--
	}
	if after.Exists() {
		w.Table.Count++
		w.Table.AutoIncrement = max(w.Table.AutoIncrement, nextAfter(w.Table.Layout, after))
	}
}

// prepare works out a change's effect on an index, and refuses it if it breaks uniqueness.
func (w *Writer) prepare(ctx *sql.Context, ix *IndexWriter, before, after layout.Row) (err error) {
	ix.Before, ix.After = ix.Before[:0], ix.After[:0]
	if KeepsEntry(w.Table.Layout, ix.Index, before, after) {
		return nil
	}
	if before.Exists() {
		if ix.Before, err = w.entryOf(ctx, ix, before, ix.Before); err != nil {
			return err
		}
	}
	if !after.Exists() {
		return nil
	}
	if ix.After, err = w.entryOf(ctx, ix, after, ix.After); err != nil {
		return err
	}
	if !ix.Index.Unique || ix.Index.HasNull(ix.After) {
		return nil
	}
	if w.Table.Layout.Keyless && tuple.Copies(after.Value) > 1 {
		return w.Duplicate(ctx, ix.Index, after)
	}
	if !ix.Index.HasPrefix && ix.keepsPlace() {
		if !ix.Index.ScattersEquals {
			return nil
		} else if same, err := ix.AreEqual(ctx, ix.Before, ix.After); same || err != nil {
			return err
		}
	}
	rival, err := w.duplicateOf(ctx, ix, after, before)
	if err != nil || !rival.Exists() {
		return err
	}
	return w.Duplicate(ctx, ix.Index, rival)
}

func (w *Writer) entryOf(ctx *sql.Context, ix *IndexWriter, row layout.Row, reuse tuple.Tuple) (tuple.Tuple, error) {
	if sketched := w.sketch.entriesOf(row); sketched != nil {
		return append(reuse[:0], sketched[ix.position]...), nil
	}
	return w.Coder.IndexKey(ctx, ix.Index, row, reuse)
}

// keepsPlace reports whether the stored order finds the declared fields equal before and after.
func (ix *IndexWriter) keepsPlace() bool {
	return len(ix.Before) > 0 && ix.Index.Order[:len(ix.Index.Declared)].Compare(ix.Before, ix.After) == 0
}

// RivalIn finds the row that a unique index has in the place of a new one, if any.
func (w *Writer) RivalIn(ctx *sql.Context, ix *IndexWriter, row layout.Row) (_ layout.Row, err error) {
	if !ix.Index.Unique {
		return layout.Row{}, nil
	}
	ix.Before = ix.Before[:0]
	if ix.After, err = w.Coder.IndexKey(ctx, ix.Index, row, ix.After); err != nil || ix.Index.HasNull(ix.After) {
		return layout.Row{}, err
	}
	return w.duplicateOf(ctx, ix, row, layout.Row{})
}

// duplicateOf finds a duplicate of the row whose entry is ix.after, other than the row that is leaving.
func (w *Writer) duplicateOf(ctx *sql.Context, ix *IndexWriter, row, leaving layout.Row) (layout.Row, error) {
	if ix.Index.HasPrefix {
		return w.duplicateByPrefix(ctx, ix, row, leaving)
	}
	return w.holderOf(ctx, ix, ix.After)
}

// holderOf finds the row that has a unique key. It passes over a twin that is the entry before.
func (w *Writer) holderOf(ctx *sql.Context, ix *IndexWriter, wanted tuple.Tuple) (layout.Row, error) {
	entry, err := ix.Find(ctx, wanted)
	if ix.Index.ScattersEquals && !ix.Index.HasPrefix && ix.keepsPlace() {
		entry = layout.Row{} // the row's own
	}
	if err == nil && !entry.Exists() && !ix.takesTwins {
		entry, err = ix.FindTwin(ctx, wanted, ix.Before)
	} else if entry.Exists() {
		err = w.refuseLookAlike(ctx, ix.Writer, ix.Index, wanted, entry.Key)
	}
	if err != nil || !entry.Exists() {
		return layout.Row{}, err
	}
	rival, err := w.Rows.Find(ctx, ix.Index.AppendRowKey(nil, entry.Key))
	if err == nil && !rival.Exists() {
		err = DanglingEntryError(w.Name, ix.Index)
	}
	return rival, err
}

// KeepsEntry reports that a change surely leaves an index alone. It reads no blob.
func KeepsEntry(l *layout.Layout, index *layout.Index, before, after layout.Row) bool {
	if !before.Exists() || l.Keyless || l.HasVirtual || !bytes.Equal(before.Key, after.Key) {
		return false
	}
	return !slices.ContainsFunc(index.Declared, func(column int) bool {
		return !bytes.Equal(before.At(l.Columns[column].Place), after.At(l.Columns[column].Place))
	})
}

func (ix *IndexWriter) apply(ctx *sql.Context) error {
	if bytes.Equal(ix.Before, ix.After) {
		return nil
	}
	if len(ix.Before) > 0 {
		if err := ix.Delete(ctx, ix.Before); err != nil {
			return err
		}
	}
	if len(ix.After) == 0 {
		return nil
	}
	return ix.Put(ctx, ix.After, NoValue())
}

// Duplicate gives the error for a row that has met a rival in an index.
func (w *Writer) Duplicate(ctx *sql.Context, index *layout.Index, rival layout.Row) error {
	if !w.tellsRivals {
		return errDuplicate(ctx, w.Coder, w.Table.Layout, index, rival)
	}
	values := w.sketch.decoding(rival)
	if values == nil {
		var err error
		if values, err = w.Coder.Decode(ctx, rival); err != nil {
			return err
		}
	}
	return &rivalError{IsPK: index.Primary, Existing: values}
}

// WithEachOf visits each row of a settled table of the same layout, with the writer's row of that key.
func (w *Writer) WithEachOf(ctx *sql.Context, other *Contents, visit func(present, row layout.Row) error) error {
	rows, err := other.Maps[0].Tree(ctx, w.Storage, other.Layout.Primary)
	if err != nil {
		return err
	}
	for entry, err := range rows.All(ctx) {
		var present layout.Row
		if err == nil {
			present, err = w.Rows.Find(ctx, entry.Key)
		}
		if err == nil {
			err = visit(present, layout.Row{Key: entry.Key, Value: entry.Value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
