package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Editor takes one statement's changes to a table. Nobody sees them until show or Close.
type Editor struct {
	Table *Table
	// Writer is nil until the first change. It is live while the Root lists it.
	Writer *Writer
	// Enforcer is set with writer, if the table has a part in a foreign key and the session checks those.
	Enforcer *enforcer
	Sketch   *Sketch
	// Expected is about how many rows will change, or 0 if that is not known.
	Expected int
}

// Inserter implements sql.InsertableTable.
func (t *Table) Inserter(*sql.Context) sql.RowInserter { return &Editor{Table: t} }

// Updater implements sql.UpdatableTable.
func (t *Table) Updater(*sql.Context) sql.RowUpdater { return &Editor{Table: t} }

// Deleter implements sql.DeletableTable.
func (t *Table) Deleter(*sql.Context) sql.RowDeleter { return &Editor{Table: t} }

// Replacer implements sql.ReplaceableTable.
func (t *Table) Replacer(*sql.Context) sql.RowReplacer { return &Editor{Table: t} }

// writable returns the table's present version, if it may be changed.
func (t *Table) writable(ctx *sql.Context) (*Contents, error) {
	table, err := t.Current(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.Root.checkWritable(ctx, t.name, table); err != nil {
		return table, err
	}
	whole, err := t.Root.WithWholeIndexes(ctx, t.name, table)
	if err == nil && whole != table {
		t.Root.Set(t.name, whole)
	}
	return whole, err
}

// Truncate implements sql.TruncateableTable.
func (t *Table) Truncate(ctx *sql.Context) (removed int, err error) {
	table, err := t.writable(ctx)
	if err != nil {
		return 0, err
	}
	if child, err := t.Root.ReferrerOf(ctx, t.name); err != nil {
		return 0, err
	} else if child != nil && t.hidesForeignKeys {
		return t.deleteEachRow(ctx)
	} else if child != nil && !isSelfReferential(*child) {
		return 0, sql.ErrTruncateReferencedFromForeignKey.New(t.name, child.Name, child.Child.Table)
	}
	removed = int(table.Count)
	if table.Layout.Keyless {
		err := t.eachRow(ctx, func(row layout.Row) error {
			removed += int(tuple.Copies(row.Value)) - 1
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	t.Root.LockTable(t.name)
	empty := EmptyContents(table.Layout)
	empty.AutoIncrement = table.AutoIncrement
	t.Root.Set(t.name, empty)
	return removed, nil
}

// deleteEachRow runs a DELETE without a condition, which the engine takes for a TRUNCATE, on a parent table.
func (t *Table) deleteEachRow(ctx *sql.Context) (removed int, err error) {
	rows, err := t.Select(ctx, Query{Columns: AllColumns(t.CurrentLayout())})
	if err != nil {
		return 0, err
	}
	t.Root.LockTable(t.name)
	e := &Editor{Table: t}
	err = DrainRows(ctx, rows, func(row sql.Row) error {
		wasThere, err := e.DeleteRow(ctx, row)
		if wasThere {
			removed++
		}
		return err
	})
	if err != nil {
		e.Discard()
		return 0, t.WordForeignKey(ctx, err)
	}
	return removed, e.Close(ctx)
}

// Open goes before the first change. It sets Writer and Enforcer.
func (e *Editor) Open(ctx *sql.Context) (err error) {
	if e.Writer != nil {
		return nil
	}
	if e.Enforcer, err = e.Table.Root.enforcerOf(ctx, e.Table.name); err != nil {
		return err
	}
	return e.OpenWriter(ctx)
}

// OpenWriter is Open without foreign keys.
func (e *Editor) OpenWriter(ctx *sql.Context) error {
	if e.Writer != nil {
		return nil
	}
	root, name := e.Table.Root, e.Table.name
	if e.Writer = root.writers[name]; e.Writer != nil {
		return nil
	}
	table, err := e.Table.writable(ctx)
	if err != nil {
		return err
	}
	if root.writers == nil {
		root.writers = make(map[string]*Writer)
	}
	e.Writer = root.NewWriter(name, table)
	e.Writer.expect(e.Expected)
	e.Writer.Protector, root.writers[name] = root, e.Writer
	return nil
}

// release returns the writer, unless another editor of the statement has ended it already.
func (e *Editor) release() *Writer {
	w, writers := e.Writer, e.Table.Root.writers
	e.Writer = nil
	if w == nil || writers[w.Name] != w {
		return nil
	}
	delete(writers, w.Name)
	return w
}

func (e *Editor) Insert(ctx *sql.Context, row sql.Row) error { return e.InsertRow(ctx, row, false) }

// InsertRow gives a rivalError for a duplicate if the caller wants the rival.
func (e *Editor) InsertRow(ctx *sql.Context, row sql.Row, wantsRival bool) error {
	if err := e.Open(ctx); err != nil {
		return err
	}
	w := e.Writer
	w.tellsRivals = wantsRival
	defer func() { w.tellsRivals = false }()
	if e.Enforcer != nil {
		return e.protectRefusal(ctx, e.Enforcer.insert(ctx, row))
	}
	return e.protectRefusal(ctx, e.Writer.insert(ctx, row))
}

func (e *Editor) Update(ctx *sql.Context, before, after sql.Row) error {
	if err := e.Open(ctx); err != nil {
		return err
	}
	if e.Enforcer != nil {
		return e.protectRefusal(ctx, e.Enforcer.update(ctx, before, after))
	}
	return e.protectRefusal(ctx, e.Writer.update(ctx, before, after))
}

// protectRefusal takes the outcome of a write. What was in its way has been read, whatever becomes of the error.
func (e *Editor) protectRefusal(ctx *sql.Context, outcome error) error {
	if outcome == nil {
		return nil
	}
	if rival, isDuplicate := RivalOf(outcome); isDuplicate {
		e.ProtectKey(ctx, rival.Existing)
	} else if reads := e.CheckedReads(); reads != nil && e.Enforcer != nil {
		e.Enforcer.Cascade.lastSearch.addTo(reads)
	}
	return outcome
}

// CheckedReads gives nil if the statement's reads are not checked.
func (e *Editor) CheckedReads() *rangeSet {
	switch root := e.Table.Root; root.ReadMode() {
	case SnapshotReads:
		return nil
	case exposedReads:
		return &root.Protection.marks.readsAfter
	default:
		return &root.Protection.rangeSet
	}
}

// ProtectKey counts a row's primary key among the statement's reads, whether or not the table has that row.
func (e *Editor) ProtectKey(ctx *sql.Context, row sql.Row) {
	reads, root, l := e.CheckedReads(), e.Table.Root, e.Table.CurrentLayout()
	if reads == nil {
		return
	}
	var key tuple.Tuple
	if !l.Keyless && SpansSortKeys(l.Primary) && len(row) == len(l.Columns) {
		key, _ = e.KeyOf(ctx, row)
	}
	switch {
	case key == nil:
		reads.addTable(e.Table.name)
	case root.ReadMode() == exposedReads:
		reads.addRow(e.Table.name, l.Primary, key)
	default:
		root.Protection.ReadRow(e.Table.name, l.Primary, key)
	}
}

// Revise stores the change of a row, unless it fails a check. A row that is set to the values that it had is written
// all the same, and must clash with another transaction's change.
func (e *Editor) Revise(ctx *sql.Context, c *coding.Coder, before, after sql.Row, changed bool) error {
	if changed {
		if err := c.TestChecks(ctx, after); err != nil {
			return err
		}
		return e.Update(ctx, before, after)
	}
	key, err := e.KeyOf(ctx, before)
	if err == nil {
		e.Table.Root.Protection.lockRow(e.Table.name, c.Layout.Primary, key)
	}
	return err
}

// KeyOf needs the writer, since the key of a row without a primary key comes from storing its large values.
func (e *Editor) KeyOf(ctx *sql.Context, values sql.Row) (tuple.Tuple, error) {
	if err := e.Open(ctx); err != nil {
		return nil, err
	}
	if key := e.Sketch.keyOf(values); key != nil {
		return key, nil
	}
	return e.Writer.Coder.EncodeKey(ctx, values, nil)
}

// Reread gives a row as the statement has left it so far, or nil if it is gone.
func (e *Editor) Reread(ctx *sql.Context, values sql.Row) (sql.Row, error) {
	if err := e.Open(ctx); err != nil {
		return nil, err
	}
	stored, err := e.Writer.stored(ctx, values)
	if err != nil || !stored.Exists() {
		return nil, err
	}
	return e.Writer.Coder.Decode(ctx, stored)
}

func (e *Editor) Delete(ctx *sql.Context, row sql.Row) error {
	_, err := e.DeleteRow(ctx, row)
	return err
}

// DeleteRow reports false for a row that one of the statement's cascades has deleted first.
func (e *Editor) DeleteRow(ctx *sql.Context, row sql.Row) (wasThere bool, err error) {
	if err := e.Open(ctx); err != nil {
		return false, err
	}
	if e.Enforcer != nil {
		wasThere, err = e.Enforcer.delete(ctx, row)
		return wasThere, e.protectRefusal(ctx, err)
	}
	return true, e.Writer.delete(ctx, row)
}

func (e *Editor) StatementBegin(*sql.Context) {}

func (e *Editor) StatementComplete(*sql.Context) error { return nil }

func (e *Editor) DiscardChanges(*sql.Context, error) error {
	e.Discard()
	return nil
}

// Discard drops the whole statement. It may follow Close, and then does nothing.
func (e *Editor) Discard() {
	e.Table.Root.giveBack()
	if w := e.release(); w != nil {
		w.Abandon()
	}
	_ = e.Table.Root.endCascade(func(other *Editor) error {
		other.Discard()
		return nil
	})
}

// Show lets the rest of the statement read its changes so far. Should it fail, the session undoes them.
func (e *Editor) Show(ctx *sql.Context) error {
	root := e.Table.Root
	kept := root.drawn // so that its AUTO_INCREMENT values stay consecutive
	root.drawn = drawn{}
	defer func() { root.drawn = kept }()
	return e.Close(ctx)
}

func (e *Editor) Close(ctx *sql.Context) error {
	e.Table.Root.giveBack()
	if err := e.Table.Root.endCascade(func(other *Editor) error { return other.Close(ctx) }); err != nil {
		e.Discard()
		return err
	}
	w := e.release()
	if w == nil {
		return nil
	}
	defer w.Abandon()
	if err := ctx.Err(); err != nil || !w.changed { // the engine closes a cancelled statement as if it were complete
		return err
	}
	table, err := w.Finish()
	if err != nil {
		return err
	}
	e.Table.Root.Set(w.Name, table)
	return e.Table.Root.LimitPending(ctx)
}
