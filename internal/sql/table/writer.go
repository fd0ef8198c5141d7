package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// writer makes the next version of a table, keeping its indexes in step and its keys unique.
// A change that it refuses leaves no trace.
type writer struct {
	name    string
	storage *edits.Storage
	coder   *coder
	// table is the version being made. Its maps are filled in by finish.
	table   *contents
	rows    *edits.Writer
	indexes []*indexWriter
	changed bool
	// takesTwins lets in primary keys that are equal but spelt otherwise.
	takesTwins bool
	// tellsRivals is set while a duplicate is no mistake, but an upsert's or a REPLACE's next step. See rivalError.
	tellsRivals bool
	// protector is told of each change. It is nil unless the writer is a statement's.
	protector *Root
	sketch    *sketch

	// Scratch space.
	row layout.Row
	key tuple.Tuple
}

type indexWriter struct {
	*edits.Writer
	index *layout.Index
	// position is that among the secondary indexes.
	position int
	// before and after are the entries of the row being changed. They are empty where there is no row.
	before, after tuple.Tuple
	// takesTwins is as the writer's, for this index.
	takesTwins bool
}

// noValue is the value of every entry of a secondary index.
func noValue() tuple.Tuple { return tuple.Tuple{0, 0} }

func (r *Root) newWriter(name string, table *contents) *writer {
	w := &writer{name: name, storage: &r.storage, coder: newCoder(table.layout, name, &r.storage), table: table.copy()}
	limit := r.store.EditMemory * maxBatchesPending / max(len(table.maps), maxBatchesPending)
	w.rows = edits.NewWriter(w.storage, table.layout.Primary, table.maps[0], limit)
	for i, index := range table.layout.Indexes {
		w.indexes = append(w.indexes, &indexWriter{
			Writer: edits.NewWriter(w.storage, index, table.maps[1+i], limit), index: index, position: i,
		})
	}
	return w
}

func (w *writer) expect(rows int) {
	w.rows.Expect(rows)
	for _, index := range w.indexes {
		index.Expect(2 * rows) // an entry may leave, and another come
	}
}

func (w *writer) finish() (_ *contents, err error) {
	finish := func(i int) (err error) {
		entries := w.rows
		if i > 0 {
			entries = w.indexes[i-1].Writer
		}
		w.table.maps[i], err = entries.Finish()
		return err
	}
	if w.rows.FinishesSlowly() || slices.ContainsFunc(w.indexes, (*indexWriter).FinishesSlowly) {
		return w.table, parallel.Each(len(w.table.maps), finish)
	}
	for i := range w.table.maps {
		err = errors.Join(err, finish(i))
	}
	return w.table, err
}

// abandon may follow finish, and then does nothing.
func (w *writer) abandon() {
	w.rows.Abandon()
	for _, index := range w.indexes {
		index.Abandon()
	}
}

func (w *writer) insert(ctx *sql.Context, values sql.Row) (err error) {
	if sketched := w.sketch.encoding(values); sketched.Exists() {
		w.setRow(sketched)
	} else if w.row, err = w.coder.Encode(ctx, values, w.row); err != nil {
		return err
	}
	return w.insertEncoded(ctx, w.row)
}

func (w *writer) setRow(row layout.Row) {
	w.row.Key, w.row.Value = append(w.row.Key[:0], row.Key...), append(w.row.Value[:0], row.Value...)
}

func (w *writer) insertEncoded(ctx *sql.Context, row layout.Row) error {
	existing, err := w.rows.Find(ctx, row.Key)
	switch {
	case err != nil:
		return err
	case !existing.Exists():
		return w.replace(ctx, existing, row)
	case w.table.layout.Keyless:
		return w.replace(ctx, existing, withCopies(existing, tuple.Copies(existing.Value)+1))
	default:
		primary := w.table.layout.Primary
		return cmp.Or(w.refuseLookAlike(ctx, w.rows, primary, row.Key, existing.Key), w.duplicate(ctx, primary, existing))
	}
}

func withCopies(row layout.Row, copies uint64) layout.Row {
	if copies == 0 {
		return layout.Row{}
	}
	return layout.Row{Key: row.Key, Value: tuple.WithCopies(row.Value, copies)}
}

// stored finds the row that the engine means. The engine's own copy may be out of date, if a join met the row twice.
func (w *writer) stored(ctx *sql.Context, values sql.Row) (row layout.Row, err error) {
	if sketched := w.sketch.keyOf(values); sketched != nil {
		w.key = append(w.key[:0], sketched...)
	} else if w.key, err = w.coder.EncodeKey(ctx, values, w.key); err != nil {
		return row, err
	}
	if row, err = w.rows.Find(ctx, w.key); row.Exists() || err != nil || !w.table.layout.Keyless {
		return row, err
	}
	// A newer Dolt may have stored the same values in other bytes, and so under another key.
	if w.key, err = w.coder.Spilling(tuple.ExactSpill).EncodeKey(ctx, values, w.key); err != nil {
		return row, err
	}
	return w.rows.Find(ctx, w.key)
}

func (w *writer) delete(ctx *sql.Context, values sql.Row) error {
	existing, err := w.stored(ctx, values)
	switch {
	case err != nil:
		return err
	case existing.Exists() && w.table.layout.Keyless:
		return w.replace(ctx, existing, withCopies(existing, tuple.Copies(existing.Value)-1))
	case existing.Exists():
		return w.replace(ctx, existing, layout.Row{})
	case w.table.layout.Keyless:
		return sql.ErrDeleteRowNotFound.New()
	default:
		return nil
	}
}

func (w *writer) update(ctx *sql.Context, before, after sql.Row) error {
	l := w.table.layout
	existing, err := w.stored(ctx, before)
	if err != nil {
		return err
	}
	if l.Keyless {
		return w.updateKeyless(ctx, existing, before, after)
	}
	if sketched := w.sketch.encodedRevision(existing, after); sketched.Exists() {
		w.setRow(sketched)
	} else if w.row, err = w.coder.EncodeRevised(ctx, existing, before, after, w.row); err != nil {
		return err
	}
	if l.Primary.Order.Compare(w.key, w.row.Key) != 0 {
		if rival, err := w.rows.Find(ctx, w.row.Key); err != nil {
			return err
		} else if rival.Exists() {
			return w.duplicate(ctx, l.Primary, rival)
		}
	}
	return w.replace(ctx, existing, w.row)
}

// updateKeyless changes one copy of a row. A row that is alone of its kind before and after is changed in one step, so
// that it keeps its unique keys: it could not come back beside a twin that Dolt has stored.
func (w *writer) updateKeyless(ctx *sql.Context, existing layout.Row, before, after sql.Row) (err error) {
	if copiesOf(existing) == 1 && slices.ContainsFunc(w.table.layout.Indexes, edits.MayHaveTwins) {
		if w.row, err = w.coder.Encode(ctx, after, w.row); err != nil {
			return err
		}
		if equal, err := w.rows.Find(ctx, w.row.Key); err != nil {
			return err
		} else if !equal.Exists() {
			return w.replace(ctx, existing, w.row)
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

// replace swaps a stored row for another whose primary key is the same or free. Either may be the zero Row.
func (w *writer) replace(ctx *sql.Context, before, after layout.Row) error {
	if after.Exists() && !w.takesTwins && !bytes.Equal(before.Key, after.Key) {
		if twin, err := w.rows.FindTwin(ctx, after.Key, before.Key); err != nil {
			return err
		} else if twin.Exists() {
			return w.duplicate(ctx, w.table.layout.Primary, twin)
		}
	}
	for _, index := range w.indexes {
		if err := w.prepare(ctx, index, before, after); err != nil {
			return err
		}
	}
	if w.protector != nil {
		if err := w.protector.protectReplace(ctx, w, before, after); err != nil {
			return err
		}
	}
	w.count(before, after)
	for _, index := range w.indexes {
		if err := index.apply(ctx); err != nil {
			return err
		}
	}
	if before.Exists() && !bytes.Equal(before.Key, after.Key) {
		if err := w.rows.Delete(ctx, before.Key); err != nil {
			return err
		}
	}
	if !after.Exists() {
		return nil
	}
	return w.rows.Put(ctx, after.Key, after.Value)
}

// count brings the table's own figures up to date with a change.
func (w *writer) count(before, after layout.Row) {
	if w.changed = true; before.Exists() {
		w.table.count--
	}
	if after.Exists() {
		w.table.count++
		w.table.autoIncrement = max(w.table.autoIncrement, nextAfter(w.table.layout, after))
	}
}

// prepare works out a change's effect on an index, and refuses it if it breaks uniqueness.
func (w *writer) prepare(ctx *sql.Context, ix *indexWriter, before, after layout.Row) (err error) {
	ix.before, ix.after = ix.before[:0], ix.after[:0]
	if keepsEntry(w.table.layout, ix.index, before, after) {
		return nil
	}
	if before.Exists() {
		if ix.before, err = w.entryOf(ctx, ix, before, ix.before); err != nil {
			return err
		}
	}
	if !after.Exists() {
		return nil
	}
	if ix.after, err = w.entryOf(ctx, ix, after, ix.after); err != nil {
		return err
	}
	if !ix.index.Unique || ix.index.HasNull(ix.after) {
		return nil
	}
	if w.table.layout.Keyless && tuple.Copies(after.Value) > 1 {
		return w.duplicate(ctx, ix.index, after)
	}
	if !ix.index.HasPrefix && ix.keepsPlace() {
		if !ix.index.ScattersEquals {
			return nil
		} else if same, err := ix.AreEqual(ctx, ix.before, ix.after); same || err != nil {
			return err
		}
	}
	rival, err := w.duplicateOf(ctx, ix, after, before)
	if err != nil || !rival.Exists() {
		return err
	}
	return w.duplicate(ctx, ix.index, rival)
}

func (w *writer) entryOf(ctx *sql.Context, ix *indexWriter, row layout.Row, reuse tuple.Tuple) (tuple.Tuple, error) {
	if sketched := w.sketch.entriesOf(row); sketched != nil {
		return append(reuse[:0], sketched[ix.position]...), nil
	}
	return w.coder.IndexKey(ctx, ix.index, row, reuse)
}

// keepsPlace reports whether the stored order finds the declared fields equal before and after.
func (ix *indexWriter) keepsPlace() bool {
	return len(ix.before) > 0 && ix.index.Order[:len(ix.index.Declared)].Compare(ix.before, ix.after) == 0
}

// rivalIn finds the row that a unique index has in the place of a new one, if any.
func (w *writer) rivalIn(ctx *sql.Context, ix *indexWriter, row layout.Row) (_ layout.Row, err error) {
	if !ix.index.Unique {
		return layout.Row{}, nil
	}
	ix.before = ix.before[:0]
	if ix.after, err = w.coder.IndexKey(ctx, ix.index, row, ix.after); err != nil || ix.index.HasNull(ix.after) {
		return layout.Row{}, err
	}
	return w.duplicateOf(ctx, ix, row, layout.Row{})
}

// duplicateOf finds a duplicate of the row whose entry is ix.after, other than the row that is leaving.
func (w *writer) duplicateOf(ctx *sql.Context, ix *indexWriter, row, leaving layout.Row) (layout.Row, error) {
	if ix.index.HasPrefix {
		return w.duplicateByPrefix(ctx, ix, row, leaving)
	}
	return w.holderOf(ctx, ix, ix.after)
}

// holderOf finds the row that has a unique key. It passes over a twin that is the entry before.
func (w *writer) holderOf(ctx *sql.Context, ix *indexWriter, wanted tuple.Tuple) (layout.Row, error) {
	entry, err := ix.Find(ctx, wanted)
	if ix.index.ScattersEquals && !ix.index.HasPrefix && ix.keepsPlace() {
		entry = layout.Row{} // the row's own
	}
	if err == nil && !entry.Exists() && !ix.takesTwins {
		entry, err = ix.FindTwin(ctx, wanted, ix.before)
	} else if entry.Exists() {
		err = w.refuseLookAlike(ctx, ix.Writer, ix.index, wanted, entry.Key)
	}
	if err != nil || !entry.Exists() {
		return layout.Row{}, err
	}
	rival, err := w.rows.Find(ctx, ix.index.AppendRowKey(nil, entry.Key))
	if err == nil && !rival.Exists() {
		err = errDanglingEntry(w.name, ix.index)
	}
	return rival, err
}

// keepsEntry reports that a change surely leaves an index alone. It reads no blob.
func keepsEntry(l *layout.Layout, index *layout.Index, before, after layout.Row) bool {
	if !before.Exists() || l.Keyless || l.HasVirtual || !bytes.Equal(before.Key, after.Key) {
		return false
	}
	return !slices.ContainsFunc(index.Declared, func(column int) bool {
		return !bytes.Equal(before.At(l.Columns[column].Place), after.At(l.Columns[column].Place))
	})
}

func (ix *indexWriter) apply(ctx *sql.Context) error {
	if bytes.Equal(ix.before, ix.after) {
		return nil
	}
	if len(ix.before) > 0 {
		if err := ix.Delete(ctx, ix.before); err != nil {
			return err
		}
	}
	if len(ix.after) == 0 {
		return nil
	}
	return ix.Put(ctx, ix.after, noValue())
}

func (w *writer) duplicate(ctx *sql.Context, index *layout.Index, rival layout.Row) error {
	if !w.tellsRivals {
		return errDuplicate(ctx, w.coder, w.table.layout, index, rival)
	}
	values := w.sketch.decoding(rival)
	if values == nil {
		var err error
		if values, err = w.coder.Decode(ctx, rival); err != nil {
			return err
		}
	}
	return &rivalError{IsPK: index.Primary, Existing: values}
}

func describeKey(ctx *sql.Context, l *layout.Layout, columns []int, values sql.Row) string {
	return "[" + strings.Join(describeValues(ctx, l, columns, values), ",") + "]"
}

func describeValues(ctx *sql.Context, l *layout.Layout, columns []int, values sql.Row) []string {
	parts := make([]string, len(columns))
	for i, column := range columns {
		parts[i] = describeValue(ctx, l.Columns[column].Codec.Type, values[column])
	}
	return parts
}

// describeValue is for a message, so it is short and has no raw bytes.
func describeValue(ctx *sql.Context, typ sql.Type, value any) string {
	if value == nil {
		return "NULL"
	}
	if types.IsGeometry(typ) {
		return "<geometry>"
	}
	text, _ := coerce.Text(ctx, value, typ) // a value that cannot be shown is left out
	if coerce.IsBinary(typ) && (!utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl)) {
		return fmt.Sprintf("0x%.64X", text)
	}
	return fmt.Sprintf("%.256s", text)
}
