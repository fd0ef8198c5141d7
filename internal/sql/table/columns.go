package table

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// errNeedsRewrite guards the paths that the engine takes only for tables that cannot be rewritten.
var errNeedsRewrite = errors.New("this change of schema has to rewrite the table; use ALTER TABLE ... MODIFY COLUMN")

// ShouldRewriteTable implements sql.RewritableTable. The rows stay as they are only if a nullable column is added at
// the end, or if a column keeps its place and its values.
func (t *Table) ShouldRewriteTable(
	_ *sql.Context, _, after sql.PrimaryKeySchema, oldColumn, newColumn *sql.Column,
) bool {
	if newColumn == nil {
		return true
	}
	l := t.currentLayout()
	position := after.IndexOfColName(newColumn.Name)
	if oldColumn == nil {
		return position != len(l.Columns) || newColumn.PrimaryKey
	}
	if position != l.ColumnByName(oldColumn.Name) {
		return true
	}
	old := l.Columns[position]
	return !keepsValues(old, newColumn) || newColumn.Generated != nil || newColumn.PrimaryKey != old.Place.InKey
}

func keepsValues(old layout.Column, column *sql.Column) bool {
	return layout.Widens(old.Codec.Type, column.Type) && old.Virtual == column.Virtual &&
		(old.AutoIncrement || !column.AutoIncrement)
}

// AddColumn implements sql.AlterableTable, for a column that is NULL in every row and comes last.
func (t *Table) AddColumn(ctx *sql.Context, column *sql.Column, _ *sql.ColumnOrder) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		added, err := layout.NewColumn(ctx, column, d.NewTag(t.name, column))
		d.Columns = append(d.Columns, added)
		return err
	})
}

// ModifyColumn implements sql.AlterableTable, for a column that keeps its place and its values.
func (t *Table) ModifyColumn(ctx *sql.Context, name string, column *sql.Column, _ *sql.ColumnOrder) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		position := d.ColumnByName(name)
		if position < 0 {
			return sql.ErrTableColumnNotFound.New(t.name, name)
		}
		if !keepsValues(t.currentLayout().Columns[position], column) {
			return errNeedsRewrite
		}
		if err := keepCheckedColumn(t.currentLayout(), name, column); err != nil {
			return err
		}
		modified, err := layout.NewColumn(ctx, column, d.Columns[position].Tag)
		modified.Encoding = d.Columns[position].Encoding
		d.Columns[position] = modified
		return err
	})
}

// DropColumn is never called: see ShouldRewriteTable.
func (t *Table) DropColumn(*sql.Context, string) error { return errNeedsRewrite }

// CreatePrimaryKey is never called, since the table can be rewritten.
func (t *Table) CreatePrimaryKey(*sql.Context, []sql.IndexColumn) error { return errNeedsRewrite }

// DropPrimaryKey is never called, since the table can be rewritten.
func (t *Table) DropPrimaryKey(*sql.Context) error { return errNeedsRewrite }

// RewriteInserter implements sql.RewritableTable. The old rows stay readable until the inserter is closed.
func (t *Table) RewriteInserter(
	ctx *sql.Context, before, after sql.PrimaryKeySchema, oldColumn, newColumn *sql.Column, key []sql.IndexColumn,
) (sql.RowInserter, error) {
	table, err := t.writable(ctx)
	if err != nil {
		return nil, err
	}
	if err := refusePrefixes(key); err != nil {
		return nil, err
	}
	if len(before.PkOrdinals) > 0 && len(after.PkOrdinals) == 0 && oldColumn == nil {
		if err := sql.ValidatePrimaryKeyDrop(ctx, t, before); err != nil {
			return nil, err
		}
	}
	definition := table.layout.Definition()
	if oldColumn != nil {
		position := definition.ColumnByName(oldColumn.Name)
		if position < 0 {
			return nil, sql.ErrTableColumnNotFound.New(t.name, oldColumn.Name)
		} else if err := keepCheckedColumn(table.layout, oldColumn.Name, newColumn); err != nil {
			return nil, err
		} else if err := t.keepLinkedValues(ctx, position, newColumn); err != nil {
			return nil, err
		} else if newColumn == nil {
			definition.DropColumn(position)
		} else if types.IsGeometry(newColumn.Type) && geometry.MayBeBytes(oldColumn.Type) {
			return nil, geometry.ErrNotShape
		} else {
			definition.Columns[position].Name = newColumn.Name
			definition.FitPrefixes(definition.Columns[position].Tag, newColumn.Type)
		}
	}
	if err := t.redefineColumns(ctx, definition, after); err != nil {
		return nil, err
	}
	l, err := definition.Build()
	if err != nil {
		return nil, err
	}
	empty := emptyContents(l)
	if l.AutoIncrement >= 0 {
		empty.autoIncrement = table.autoIncrement
	}
	return &rewriter{table: t, writer: t.root.newWriter(t.name, empty)}, nil
}

// redefineColumns takes the columns and the primary key from schema. Columns that keep their names keep their tags.
func (t *Table) redefineColumns(ctx *sql.Context, d *layout.Definition, schema sql.PrimaryKeySchema) (err error) {
	columns := make([]serial.Column, len(schema.Schema))
	for i, column := range schema.Schema {
		tag := d.NewTag(t.name, column)
		if old := d.ColumnByName(column.Name); old >= 0 {
			tag = d.Columns[old].Tag
		}
		if columns[i], err = layout.NewColumn(ctx, column, tag); err != nil {
			return err
		}
	}
	d.Columns, d.PrimaryKey = columns, nil
	for _, position := range schema.PkOrdinals {
		if position < 0 {
			return errors.New("a column of the primary key cannot be dropped; drop the key first")
		}
		d.PrimaryKey = append(d.PrimaryKey, columns[position].Tag)
	}
	return nil
}

// rewriter fills a table's replacement.
type rewriter struct {
	table *Table
	// writer is nil once the rewrite has failed.
	writer *writer
}

// Insert computes the generated columns itself, since their expressions or their inputs may be what changed.
func (r *rewriter) Insert(ctx *sql.Context, row sql.Row) error {
	for i, column := range r.writer.coder.layout.Columns {
		row[i] = coerce.WithDeclaredDigits(row[i], column.Codec.Type)
	}
	if err := r.writer.coder.Generate(ctx, row); err != nil {
		return err
	}
	return r.writer.insert(ctx, row)
}

func (r *rewriter) StatementBegin(*sql.Context) {}

func (r *rewriter) StatementComplete(*sql.Context) error { return nil }

func (r *rewriter) DiscardChanges(*sql.Context, error) error {
	r.writer.abandon()
	r.writer = nil
	return nil
}

func (r *rewriter) Close(ctx *sql.Context) error {
	if r.writer == nil {
		return nil
	}
	table, err := r.writer.finish()
	if err != nil {
		return err
	}
	if err := r.table.root.redefine(ctx, r.table.name, table); err != nil {
		return err
	}
	r.table.layout = table.layout
	return r.table.root.limitPending(ctx)
}
