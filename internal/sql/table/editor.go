package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// editor takes one statement's changes to a table. Nobody sees them until show or Close.
type editor struct {
	table *Table
	// writer is nil until the first change. It is live while the Root lists it.
	writer *writer
	// enforcer is set with writer, if the table has a part in a foreign key and the session checks those.
	enforcer *enforcer
	sketch   *sketch
	// expected is about how many rows will change, or 0 if that is not known.
	expected int
}

// Inserter implements sql.InsertableTable.
func (t *Table) Inserter(*sql.Context) sql.RowInserter { return &editor{table: t} }

// Updater implements sql.UpdatableTable.
func (t *Table) Updater(*sql.Context) sql.RowUpdater { return &editor{table: t} }

// Deleter implements sql.DeletableTable.
func (t *Table) Deleter(*sql.Context) sql.RowDeleter { return &editor{table: t} }

// Replacer implements sql.ReplaceableTable.
func (t *Table) Replacer(*sql.Context) sql.RowReplacer { return &editor{table: t} }

// writable returns the table's present version, if it may be changed.
func (t *Table) writable(ctx *sql.Context) (*contents, error) {
	table, err := t.current(ctx)
	if err != nil {
		return nil, err
	}
	return table, t.root.checkWritable(ctx, t.name, table)
}

// Truncate implements sql.TruncateableTable.
func (t *Table) Truncate(ctx *sql.Context) (removed int, err error) {
	table, err := t.writable(ctx)
	if err != nil {
		return 0, err
	}
	if child, err := t.root.referrerOf(ctx, t.name); err != nil {
		return 0, err
	} else if child != nil && t.hidesForeignKeys {
		return t.deleteEachRow(ctx)
	} else if child != nil && !isSelfReferential(*child) {
		return 0, sql.ErrTruncateReferencedFromForeignKey.New(t.name, child.Name, child.Child.Table)
	}
	removed = int(table.count)
	if table.layout.Keyless {
		err := t.eachRow(ctx, func(row layout.Row) error {
			removed += int(tuple.Copies(row.Value)) - 1
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	t.root.LockTable(t.name)
	empty := emptyContents(table.layout)
	empty.autoIncrement = table.autoIncrement
	t.root.set(t.name, empty)
	return removed, nil
}

// deleteEachRow runs a DELETE without a condition, which the engine takes for a TRUNCATE, on a parent table.
func (t *Table) deleteEachRow(ctx *sql.Context) (removed int, err error) {
	rows, err := t.Select(ctx, Query{Columns: allColumns(t.currentLayout())})
	if err != nil {
		return 0, err
	}
	t.root.LockTable(t.name)
	e := &editor{table: t}
	err = drain(ctx, rows, func(row sql.Row) error {
		wasThere, err := e.delete(ctx, row)
		if wasThere {
			removed++
		}
		return err
	})
	if err != nil {
		e.discard()
		return 0, t.wordForeignKey(ctx, err)
	}
	return removed, e.Close(ctx)
}

func (e *editor) open(ctx *sql.Context) (err error) {
	if e.writer != nil {
		return nil
	}
	if e.enforcer, err = e.table.root.enforcerOf(ctx, e.table.name); err != nil {
		return err
	}
	return e.openWriter(ctx)
}

func (e *editor) openWriter(ctx *sql.Context) error {
	if e.writer != nil {
		return nil
	}
	root, name := e.table.root, e.table.name
	if e.writer = root.writers[name]; e.writer != nil {
		return nil
	}
	table, err := e.table.writable(ctx)
	if err != nil {
		return err
	}
	if root.writers == nil {
		root.writers = make(map[string]*writer)
	}
	e.writer = root.newWriter(name, table)
	e.writer.expect(e.expected)
	e.writer.protector, root.writers[name] = root, e.writer
	return nil
}

// release returns the writer, unless another editor of the statement has ended it already.
func (e *editor) release() *writer {
	w, writers := e.writer, e.table.root.writers
	e.writer = nil
	if w == nil || writers[w.name] != w {
		return nil
	}
	delete(writers, w.name)
	return w
}

func (e *editor) Insert(ctx *sql.Context, row sql.Row) error { return e.insert(ctx, row, false) }

// insert gives a rivalError for a duplicate if the caller wants the rival.
func (e *editor) insert(ctx *sql.Context, row sql.Row, wantsRival bool) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	w := e.writer
	w.tellsRivals = wantsRival
	defer func() { w.tellsRivals = false }()
	if e.enforcer != nil {
		return e.protectRefusal(ctx, e.enforcer.insert(ctx, row))
	}
	return e.protectRefusal(ctx, e.writer.insert(ctx, row))
}

func (e *editor) Update(ctx *sql.Context, before, after sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if e.enforcer != nil {
		return e.protectRefusal(ctx, e.enforcer.update(ctx, before, after))
	}
	return e.protectRefusal(ctx, e.writer.update(ctx, before, after))
}

// protectRefusal takes the outcome of a write. What was in its way has been read, whatever becomes of the error.
func (e *editor) protectRefusal(ctx *sql.Context, outcome error) error {
	if outcome == nil {
		return nil
	}
	if rival, isDuplicate := rivalOf(outcome); isDuplicate {
		e.protectKey(ctx, rival.Existing)
	} else if reads := e.checkedReads(); reads != nil && e.enforcer != nil {
		e.enforcer.cascade.lastSearch.addTo(reads)
	}
	return outcome
}

// checkedReads gives nil if the statement's reads are not checked.
func (e *editor) checkedReads() *rangeSet {
	switch root := e.table.root; root.readMode() {
	case SnapshotReads:
		return nil
	case exposedReads:
		return &root.protection.marks.readsAfter
	default:
		return &root.protection.rangeSet
	}
}

// protectKey counts a row's primary key among the statement's reads, whether or not the table has that row.
func (e *editor) protectKey(ctx *sql.Context, row sql.Row) {
	reads, root, l := e.checkedReads(), e.table.root, e.table.currentLayout()
	if reads == nil {
		return
	}
	var key tuple.Tuple
	if !l.Keyless && spansSortKeys(l.Primary) && len(row) == len(l.Columns) {
		key, _ = e.keyOf(ctx, row)
	}
	switch {
	case key == nil:
		reads.addTable(e.table.name)
	case root.readMode() == exposedReads:
		reads.addRow(e.table.name, l.Primary, key)
	default:
		root.protection.readRow(e.table.name, l.Primary, key)
	}
}

// Revise stores the change of a row, unless it fails a check. A row that is set to the values that it had is written
// all the same, and must clash with another transaction's change.
func (e *editor) Revise(ctx *sql.Context, c *coder, before, after sql.Row, changed bool) error {
	if changed {
		if err := c.testChecks(ctx, after); err != nil {
			return err
		}
		return e.Update(ctx, before, after)
	}
	key, err := e.keyOf(ctx, before)
	if err == nil {
		e.table.root.protection.lockRow(e.table.name, c.layout.Primary, key)
	}
	return err
}

// keyOf needs the writer, since the key of a row without a primary key comes from storing its large values.
func (e *editor) keyOf(ctx *sql.Context, values sql.Row) (tuple.Tuple, error) {
	if err := e.open(ctx); err != nil {
		return nil, err
	}
	if key := e.sketch.keyOf(values); key != nil {
		return key, nil
	}
	return e.writer.coder.EncodeKey(ctx, values, nil)
}

// reread gives a row as the statement has left it so far, or nil if it is gone.
func (e *editor) reread(ctx *sql.Context, values sql.Row) (sql.Row, error) {
	if err := e.open(ctx); err != nil {
		return nil, err
	}
	stored, err := e.writer.stored(ctx, values)
	if err != nil || !stored.Exists() {
		return nil, err
	}
	return e.writer.coder.Decode(ctx, stored)
}

func (e *editor) Delete(ctx *sql.Context, row sql.Row) error {
	_, err := e.delete(ctx, row)
	return err
}

// delete reports false for a row that one of the statement's cascades has deleted first.
func (e *editor) delete(ctx *sql.Context, row sql.Row) (wasThere bool, err error) {
	if err := e.open(ctx); err != nil {
		return false, err
	}
	if e.enforcer != nil {
		wasThere, err = e.enforcer.delete(ctx, row)
		return wasThere, e.protectRefusal(ctx, err)
	}
	return true, e.writer.delete(ctx, row)
}

func (e *editor) StatementBegin(*sql.Context) {}

func (e *editor) StatementComplete(*sql.Context) error { return nil }

func (e *editor) DiscardChanges(*sql.Context, error) error {
	e.discard()
	return nil
}

// discard drops the whole statement. It may follow Close, and then does nothing.
func (e *editor) discard() {
	e.table.root.giveBack()
	if w := e.release(); w != nil {
		w.abandon()
	}
	_ = e.table.root.endCascade(func(other *editor) error {
		other.discard()
		return nil
	})
}

// show lets the rest of the statement read its changes so far. Should it fail, the session undoes them.
func (e *editor) show(ctx *sql.Context) error {
	root := e.table.root
	kept := root.drawn // so that its AUTO_INCREMENT values stay consecutive
	root.drawn = drawn{}
	defer func() { root.drawn = kept }()
	return e.Close(ctx)
}

func (e *editor) Close(ctx *sql.Context) error {
	e.table.root.giveBack()
	if err := e.table.root.endCascade(func(other *editor) error { return other.Close(ctx) }); err != nil {
		e.discard()
		return err
	}
	w := e.release()
	if w == nil {
		return nil
	}
	defer w.abandon()
	if err := ctx.Err(); err != nil || !w.changed { // the engine closes a cancelled statement as if it were complete
		return err
	}
	table, err := w.finish()
	if err != nil {
		return err
	}
	e.table.root.set(w.name, table)
	return e.table.root.limitPending(ctx)
}
