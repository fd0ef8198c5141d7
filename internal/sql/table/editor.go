package table

import (
	"errors"
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// editor takes one statement's changes to a table. Nobody sees them until Close.
type editor struct {
	table *Table
	// writer is nil until the first change. It is live while the Root lists it.
	writer *writer
	// enforcer is set with writer, if the table has a part in a foreign key and the session checks those.
	enforcer *enforcer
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
	defer rows.Close(ctx)
	t.root.LockTable(t.name)
	e := &editor{table: t}
	for ; ; removed++ {
		row, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return removed, e.Close(ctx)
		} else if err == nil {
			err = e.Delete(ctx, row)
		}
		if err != nil {
			_ = e.DiscardChanges(ctx, err)
			return 0, err
		}
	}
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

func (e *editor) Insert(ctx *sql.Context, row sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if err := e.writer.admit(ctx, nil, row); err != nil {
		return err
	}
	if e.enforcer != nil {
		return e.enforcer.insert(ctx, row)
	}
	return e.writer.insert(ctx, row)
}

func (e *editor) Update(ctx *sql.Context, before, after sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if err := e.writer.admit(ctx, before, after); err != nil {
		return err
	}
	if e.enforcer != nil {
		return e.enforcer.update(ctx, before, after)
	}
	return e.writer.update(ctx, before, after)
}

func (e *editor) Delete(ctx *sql.Context, row sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if e.enforcer != nil {
		return e.enforcer.delete(ctx, row)
	}
	return e.writer.delete(ctx, row)
}

func (e *editor) StatementBegin(*sql.Context) {}

func (e *editor) StatementComplete(*sql.Context) error { return nil }

// DiscardChanges drops the whole statement. Under IGNORE the engine also calls it for each row that it skips, and
// such a row has left nothing to undo.
func (e *editor) DiscardChanges(ctx *sql.Context, cause error) error {
	if _, skipped := errors.AsType[sql.IgnorableError](cause); skipped {
		return nil
	}
	if w := e.release(); w != nil {
		w.abandon()
	}
	return e.table.root.endCascade(func(other *editor) error { return other.DiscardChanges(ctx, cause) })
}

func (e *editor) Close(ctx *sql.Context) error {
	e.table.root.giveBack()
	if err := e.table.root.endCascade(func(other *editor) error { return other.Close(ctx) }); err != nil {
		return errors.Join(err, e.DiscardChanges(ctx, err))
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
