package table

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// editor takes one statement's changes to a table. Nobody sees them until Close.
type editor struct {
	table *Table
	// writer is nil until the first change. It is live while the Root lists it.
	writer *writer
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

func (e *editor) open(ctx *sql.Context) error {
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
	if e.writer = nil; w == nil || writers[w.name] != w {
		return nil
	}
	delete(writers, w.name)
	return w
}

func (e *editor) Insert(ctx *sql.Context, row sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if err := e.writer.testHiddenChecks(ctx, row); err != nil {
		return err
	}
	return e.writer.insert(ctx, row)
}

func (e *editor) Update(ctx *sql.Context, before, after sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	if err := e.writer.testHiddenChecks(ctx, after); err != nil {
		return err
	}
	return e.writer.update(ctx, before, after)
}

func (e *editor) Delete(ctx *sql.Context, row sql.Row) error {
	if err := e.open(ctx); err != nil {
		return err
	}
	return e.writer.delete(ctx, row)
}

func (e *editor) StatementBegin(*sql.Context) {}

func (e *editor) StatementComplete(*sql.Context) error { return nil }

// DiscardChanges drops the whole statement. Under IGNORE the engine also calls it for each row that it skips, and
// such a row has left nothing to undo.
func (e *editor) DiscardChanges(_ *sql.Context, cause error) error {
	if _, skipped := errors.AsType[sql.IgnorableError](cause); skipped {
		return nil
	}
	if w := e.release(); w != nil {
		w.abandon()
	}
	return nil
}

func (e *editor) Close(ctx *sql.Context) error {
	e.table.root.giveBack()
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
