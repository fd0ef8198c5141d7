package table

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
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
	l := t.CurrentLayout()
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
		old.Bounds == coerce.BoundsOf(column) &&
		(old.AutoIncrement || !column.AutoIncrement)
}

// AddColumn implements sql.AlterableTable, for a column that is NULL in every row and comes last.
func (t *Table) AddColumn(ctx *sql.Context, column *sql.Column, _ *sql.ColumnOrder) error {
	return t.alter(ctx, func(d *layout.Definition) error { return t.changeColumn(ctx, d, nil, column) })
}

// ModifyColumn implements sql.AlterableTable, for a column that keeps its place and its values.
func (t *Table) ModifyColumn(ctx *sql.Context, name string, column *sql.Column, _ *sql.ColumnOrder) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		position := d.ColumnByName(name)
		if position < 0 {
			return sql.ErrTableColumnNotFound.New(t.name, name)
		}
		if !keepsValues(t.CurrentLayout().Columns[position], column) {
			return errNeedsRewrite
		}
		if err := keepCheckedColumn(t.CurrentLayout(), name, column); err != nil {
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

// changeColumn adds, drops or redefines one column. With neither an old nor a new one, it does nothing.
func (t *Table) changeColumn(ctx *sql.Context, d *layout.Definition, oldColumn, newColumn *sql.Column) error {
	if oldColumn == nil {
		if newColumn == nil {
			return nil
		}
		tag, err := t.tagOfAdded(ctx, d, newColumn)
		if err != nil {
			return err
		}
		added, err := layout.NewColumn(ctx, newColumn, tag)
		d.Columns = append(d.Columns, added)
		return err
	}
	position := d.ColumnByName(oldColumn.Name)
	if position < 0 {
		return sql.ErrTableColumnNotFound.New(t.name, oldColumn.Name)
	}
	err := cmp.Or(keepCheckedColumn(t.CurrentLayout(), oldColumn.Name, newColumn),
		t.keepLinkedValues(ctx, position, newColumn))
	switch {
	case err != nil:
		return err
	case newColumn == nil:
		return t.dropColumn(ctx, d, position)
	case types.IsGeometry(newColumn.Type) && geometry.MayBeBytes(oldColumn.Type):
		return geometry.ErrNotShape
	case d.Columns[position].Virtual != newColumn.Virtual:
		const erUnsupportedOnGeneratedColumn = 3106
		return mysql.NewSQLError(erUnsupportedOnGeneratedColumn, mysql.SSUnknownSQLState,
			"column %s cannot change between virtual and stored; add another column, and drop this one", oldColumn.Name)
	}
	d.FitPrefixes(d.Columns[position].Tag, newColumn.Type)
	d.Columns[position], err = layout.NewColumn(ctx, newColumn, d.Columns[position].Tag)
	return err
}

// tagOfAdded passes over the tags that the table had in the last commit. A column that was dropped since then would
// otherwise leave no trace in history.
func (t *Table) tagOfAdded(ctx *sql.Context, d *layout.Definition, column *sql.Column) (uint64, error) {
	committed, err := t.Root.GetFrom(ctx, t.Root.Base, t.name)
	if err != nil && !IsBadDefinition(err) {
		return 0, err
	}
	taken := layout.Definition{Columns: d.Columns}
	if committed != nil {
		taken.Columns = slices.Concat(d.Columns, committed.Layout.Definition().Columns)
	}
	return taken.NewTag(t.name, column), nil
}

func (t *Table) dropColumn(ctx *sql.Context, d *layout.Definition, position int) error {
	column, added := d.Columns[position], tabledef.AddedColumns(ctx)
	hasColumn := func(index layout.IndexDefinition) bool { return slices.Contains(index.Tags, column.Tag) }
	if slices.Contains(added, strings.ToLower(column.Name)) &&
		(slices.ContainsFunc(d.Indexes, hasColumn) || slices.Contains(d.PrimaryKey, column.Tag)) {
		// MySQL would keep the index, on the new column.
		return hook.Unsupported("an ALTER TABLE cannot drop the indexed column %s and add it again; "+
			"use two statements", column.Name)
	}
	d.DropColumn(position)
	if added == nil && !slices.ContainsFunc(d.Columns, func(c serial.Column) bool { return !c.SystemHidden }) {
		return mysql.NewSQLError(mysql.ERCantRemoveAllFields, "42000",
			"the only column of %s cannot be dropped; use DROP TABLE", t.name)
	}
	return nil
}

// followRename takes from the engine's schema the expressions that read a column under its former name.
func followRename(ctx *sql.Context, d *layout.Definition, schema sql.Schema, former string) error {
	for i, column := range d.Columns {
		if at := schema.IndexOfColName(column.Name); at >= 0 && layout.Mentions(column.Default, former) {
			renamed, err := layout.NewColumn(ctx, schema[at], column.Tag)
			if err != nil {
				return err
			}
			d.Columns[i].Default = renamed.Default
		}
	}
	return nil
}
