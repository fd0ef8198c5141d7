package table

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// RewriteInserter implements sql.RewritableTable. It does all the work, and the table then shows the engine no row to
// copy. Of the engine's schema it takes only the changed column, the order and the key: the rest may be out of date,
// and its expressions are reprinted.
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
	definition := table.Layout.Definition()
	formerKey := slices.Clone(definition.PrimaryKey)
	if err := t.changeColumn(ctx, definition, oldColumn, newColumn); err != nil {
		return nil, err
	}
	if oldColumn != nil && newColumn != nil && oldColumn.Name != newColumn.Name {
		if err := followRename(ctx, definition, after.Schema, oldColumn.Name); err != nil {
			return nil, err
		}
	}
	if err := arrange(definition, formerKey, after, newColumn != nil); err != nil {
		return nil, err
	}
	if err := t.rewrite(ctx, table, definition); err != nil {
		return nil, err
	}
	t.rewritten = true
	return ignoreRows{&Editor{Table: t}}, nil
}

// arrange takes the primary key from the engine's schema, and the order of the columns if that may have changed.
func arrange(d *layout.Definition, formerKey []uint64, schema sql.PrimaryKeySchema, reorders bool) error {
	if reorders {
		place := func(c serial.Column) int { return schema.IndexOfColName(c.Name) }
		if slices.ContainsFunc(d.Columns, func(c serial.Column) bool { return place(c) < 0 }) {
			return hook.Unsupported("these clauses cannot be in one ALTER TABLE; use several statements")
		}
		slices.SortFunc(d.Columns, func(a, b serial.Column) int { return place(a) - place(b) })
	}
	d.PrimaryKey = nil
	for i, ordinal := range schema.PkOrdinals {
		if ordinal < 0 { // the column has been dropped, or the engine has missed it for the İ in its name
			if slices.ContainsFunc(d.Columns, func(c serial.Column) bool { return c.Tag == formerKey[i] }) {
				d.PrimaryKey = append(d.PrimaryKey, formerKey[i])
			}
			continue
		}
		position := d.ColumnByName(schema.Schema[ordinal].Name)
		if position < 0 {
			return sql.ErrKeyColumnDoesNotExist.New(schema.Schema[ordinal].Name)
		}
		d.PrimaryKey = append(d.PrimaryKey, d.Columns[position].Tag)
	}
	return nil
}

// rewrite gives the table another definition, and makes each row anew. Columns are matched by their tags.
func (t *Table) rewrite(ctx *sql.Context, table *Contents, definition *layout.Definition) error {
	definition.UseTodaysEncodings()
	l, err := definition.Build()
	if err == nil {
		err = t.checkAltered(ctx, table.Layout, l)
	}
	if err != nil {
		return err
	}
	empty := EmptyContents(l)
	if l.AutoIncrement >= 0 {
		empty.AutoIncrement = max(table.AutoIncrement, tabledef.FirstKey(ctx))
	}
	r := &rewriter{table: t, old: coding.NewCoder(table.Layout, t.name, &t.Root.Storage),
		writer: t.Root.NewWriter(t.name, empty)}
	defer r.writer.Abandon()
	defer t.Root.giveBack()
	if err := r.plan(ctx); err != nil {
		return err
	}
	if err := t.eachRow(ctx, func(row layout.Row) error { return r.copyRow(ctx, row) }); err != nil {
		return err
	}
	if table, err = r.writer.Finish(); err != nil {
		return err
	}
	if err := t.Root.redefine(ctx, t.name, table); err != nil {
		return err
	}
	t.layout = table.Layout
	return t.Root.LimitPending(ctx)
}

// rewriter fills a table's replacement.
type rewriter struct {
	table  *Table
	old    *coding.Coder
	writer *Writer
	// sources has each column's position in an old row, or -1 for a new column.
	sources []int
	// computed are the columns whose values come from their defaults or formulas.
	computed []int
	// changesValues is set if a row that has passed the checks may fail them now.
	changesValues bool
	// numbers is set if a column becomes AUTO_INCREMENT.
	numbers bool
	// oldPlace and newPlace are the positions of tabledef.PlaceColumn, or -1.
	oldPlace, newPlace int
	copied             uint64
}

func (r *rewriter) plan(ctx *sql.Context) (err error) {
	r.oldPlace = r.old.Layout.ColumnByName(tabledef.PlaceColumn)
	r.newPlace = r.writer.Coder.Layout.ColumnByName(tabledef.PlaceColumn)
	var fresh, retyped []int
	for i, column := range r.writer.Coder.Layout.Columns {
		source := r.old.Layout.ColumnByTag(column.Tag)
		r.sources = append(r.sources, source)
		switch {
		case column.AutoIncrement && (source < 0 || !r.old.Layout.Columns[source].AutoIncrement):
			r.numbers, retyped = true, append(retyped, i)
		case source < 0:
			fresh = append(fresh, i)
		case column.Generated && !HasSameFormula(column, r.old.Layout.Columns[source]):
			r.changesValues, fresh = true, append(fresh, i)
		case column.SQLType != r.old.Layout.Columns[source].SQLType:
			r.changesValues, retyped = true, append(retyped, i)
		}
	}
	if r.computed, err = r.writer.Coder.Outdated(ctx, fresh, retyped); err != nil {
		return err
	}
	changed := slices.Concat(r.computed, retyped)
	r.writer.takesTwins = r.keepsKey(r.writer.Table.Layout.Primary, changed)
	for _, ix := range r.writer.Indexes {
		ix.takesTwins = r.keepsKey(ix.Index, changed)
	}
	return nil
}

// keepsKey reports whether an index gets the very values that a unique one had. Twins that Dolt stored there may stay.
func (r *rewriter) keepsKey(index *layout.Index, changed []int) bool {
	old, l := r.old.Layout, r.writer.Table.Layout
	isChanged := func(column int) bool {
		source := r.sources[column]
		return source < 0 || slices.Contains(changed, column) ||
			!old.Columns[source].Codec.Type.Equals(l.Columns[column].Codec.Type)
	}
	isSame := func(was *layout.Index) bool { return was.Unique && slices.Equal(TagsOf(old, was), TagsOf(l, index)) }
	return !slices.ContainsFunc(index.Declared, isChanged) &&
		(isSame(old.Primary) || slices.ContainsFunc(old.Indexes, isSame))
}

// HasSameFormula compares the default or formula of two columns, and their types.
func HasSameFormula(a, b layout.Column) bool {
	return a.Generated == b.Generated && a.Default == b.Default && a.SQLType == b.SQLType
}

func (r *rewriter) copyRow(ctx *sql.Context, row layout.Row) error {
	old, err := r.old.DecodeStored(ctx, row)
	if err != nil {
		return err
	}
	copies := uint64(1)
	if r.old.Layout.Keyless {
		copies = tuple.Copies(row.Value)
	}
	for ; copies > 0 && err == nil; copies-- {
		err = r.insert(ctx, old)
	}
	return err
}

func (r *rewriter) insert(ctx *sql.Context, old sql.Row) (err error) {
	c, values := r.writer.Coder, make(sql.Row, len(r.sources))
	r.copied++
	for i, source := range r.sources {
		if source < 0 || slices.Contains(r.computed, i) {
			continue
		}
		from, to := &r.old.Layout.Columns[source], &c.Layout.Columns[i]
		if values[i] = old[source]; from.SQLType == to.SQLType {
			continue
		}
		if values[i], err = ModifiedValue(ctx, values[i], from, to); err != nil {
			return err
		}
	}
	if r.numbers {
		if err := r.number(ctx, values, r.place(old)); err != nil {
			return err
		}
	}
	if err := c.Compute(ctx, values, r.computed); err != nil {
		return err
	}
	if r.newPlace >= 0 && r.oldPlace < 0 {
		values[r.newPlace] = r.copied
	}
	if r.changesValues {
		if err := c.TestChecks(ctx, values); err != nil {
			return err
		}
	}
	return r.writer.insert(ctx, values)
}

// ModifiedValue is a value after its column has got another type.
func ModifiedValue(ctx *sql.Context, value any, from, to *layout.Column) (_ any, err error) {
	typ := from.Codec.Type
	if text, declared := from.Bounds.Text(value); declared && types.IsText(to.Codec.Type) {
		value, typ = text, types.LongText
	}
	if value, err = tabledef.Modified(ctx, value, typ, to.Name, to.Codec.Type); err != nil {
		return nil, err
	}
	return to.Bounds.Fit(value, to.Codec.Type)
}

// place counts from 1 in the order that the rows had before the statement.
func (r *rewriter) place(old sql.Row) uint64 {
	if r.oldPlace < 0 {
		return r.copied
	}
	place, _ := CounterBits(old[r.oldPlace])
	return place
}

// number gives a value to a column that becomes AUTO_INCREMENT, unless it has one. A new column counts from 1, or
// from where the statement says.
func (r *rewriter) number(ctx *sql.Context, values sql.Row, place uint64) (err error) {
	t, column := r.table, r.writer.Coder.Layout.AutoIncrement
	key, isNegative := CounterBits(values[column])
	switch {
	case r.sources[column] < 0:
		key = tabledef.FirstKey(ctx) + place - 1
	case isNegative:
		return nil
	case values[column] == nil || key == 0 && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero):
		if key, err = t.nextValue(ctx, r.writer.Table); err != nil {
			return err
		}
	}
	t.Root.Store.Counters.Skip(t.name, successor(key))
	values[column], err = r.writer.Coder.Fit(ctx, column, key, types.Uint64)
	return err
}

// ModifyStoredCollation is CONVERT TO CHARACTER SET. It gives the collation to the table and to all its texts.
func (t *Table) ModifyStoredCollation(ctx *sql.Context, collation sql.CollationID) error {
	if collation == sql.Collation_binary {
		return hook.Unsupported("a table cannot be converted to binary; MODIFY each column instead")
	}
	table, err := t.writable(ctx)
	if err != nil {
		return err
	}
	definition := table.Layout.Definition()
	definition.Collation = collation
	for i, column := range table.Layout.Columns {
		if !types.IsTextOnly(column.Codec.Type) && !coerce.IsMember(column.Codec.Type) {
			continue
		}
		typ, err := coerce.WithCollation(column.Codec.Type, collation)
		if err != nil {
			return fmt.Errorf("column %s: %w", column.Name, err)
		}
		definition.SetType(i, typ)
	}
	return t.rewrite(ctx, table, definition)
}
