package table

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// alter changes the schema in a way that leaves the rows as they are. It builds the indexes that are new.
func (t *Table) alter(ctx *sql.Context, change func(*layout.Definition) error) error {
	table, err := t.writable(ctx)
	if err != nil {
		return err
	}
	definition := table.Layout.Definition()
	if err := change(definition); err != nil {
		return err
	}
	l, err := definition.Build()
	if err != nil {
		return err
	}
	if err := t.checkAltered(ctx, table.Layout, l); err != nil {
		return err
	}
	next, err := t.reindexed(ctx, table, l)
	if err != nil {
		return err
	}
	if err := t.testNewChecks(ctx, table.Layout, next.Layout); err != nil {
		return err
	}
	if err := t.Root.redefine(ctx, t.name, next); err != nil {
		return err
	}
	t.layout = next.Layout
	return nil
}

// reindexed gives a version of the table another layout for the same rows.
func (t *Table) reindexed(ctx *sql.Context, table *Contents, l *layout.Layout) (_ *Contents, err error) {
	next := table.Copy()
	next.Layout = l
	next.Maps = next.Maps[:1]
	var prefixed []int
	for _, index := range next.Layout.Indexes {
		same := slices.IndexFunc(table.Layout.Indexes, func(old *layout.Index) bool {
			return sameEntries(table.Layout, old, next.Layout, index)
		})
		var entries edits.Map
		// An index that comes into doubt has never been compared with the rows, and would be sealed with its next edit.
		if same >= 0 && !table.Layout.Indexes[same].NeedsBuilding &&
			(table.Layout.MayDisagree(table.Layout.Indexes[same]) || !next.Layout.MayDisagree(index)) {
			entries, err = t.keepIndex(ctx, table.Maps[1+same], next.Layout, index)
		} else {
			entries, err = t.buildIndex(ctx, next, index)
		}
		if err != nil {
			return nil, err
		}
		next.Maps = append(next.Maps, entries)
		if same < 0 && index.Unique && index.HasPrefix {
			prefixed = append(prefixed, len(next.Maps)-2)
		}
	}
	return next, t.checkPrefixes(ctx, next, prefixed)
}

// Reindexed gives a version of the named table a layout that stores rows alike, and builds the indexes that are new.
func (r *Root) Reindexed(ctx *sql.Context, name string, table *Contents, l *layout.Layout) (*Contents, error) {
	return (&Table{Root: r, name: name}).reindexed(ctx, table, l)
}

// keepIndex takes entries over into a layout. If that leaves no sign that they may disagree with the rows, this is the
// last chance to compare them.
func (t *Table) keepIndex(ctx *sql.Context, entries edits.Map, l *layout.Layout, index *layout.Index) (_ edits.Map, err error) {
	if entries.AwaitsAudit() && !l.MayDisagree(index) {
		_, err = entries.Tree(ctx, &t.Root.Storage, index)
	}
	return entries, err
}

// testNewChecks judges the rows as a write would, by the checks that have been appended.
func (t *Table) testNewChecks(ctx *sql.Context, old, next *layout.Layout) error {
	known := len(old.Message.Checks)
	if len(next.Message.Checks) <= known {
		return nil
	}
	c := coding.NewCoder(next, t.name, &t.Root.Storage)
	return t.eachRow(ctx, func(row layout.Row) error {
		values, err := c.Decode(ctx, row)
		if err != nil {
			return err
		}
		return c.TestChecksFrom(ctx, known, values)
	})
}

// sameEntries reports whether the entries of an index, and the proof of their uniqueness, serve another.
func sameEntries(oldLayout *layout.Layout, old *layout.Index, l *layout.Layout, index *layout.Index) bool {
	if index.Unique && (!old.Unique || len(old.Declared) != len(index.Declared)) {
		return false
	}
	return slices.Equal(old.Directions, index.Directions) && slices.EqualFunc(old.Fields, index.Fields, func(a, b layout.KeyField) bool {
		return a.Prefix == b.Prefix && a.Codec.Encoding == b.Codec.Encoding &&
			(a.Column < 0 && b.Column < 0 ||
				a.Column >= 0 && b.Column >= 0 && oldLayout.Columns[a.Column].Tag == l.Columns[b.Column].Tag)
	})
}

// AsAltered describes the table for the planning of an ALTER TABLE.
func (t *Table) AsAltered(ctx *sql.Context) (tabledef.Altered, error) {
	l, altered := t.CurrentLayout(), tabledef.Altered{Columns: t.Schema(ctx)}
	for _, index := range append([]*layout.Index{l.Primary}, l.Indexes...) {
		key := tabledef.TableKey{Name: index.Name, Primary: index == l.Primary, Unique: index.Unique}
		for _, column := range index.Declared {
			key.Columns = append(key.Columns, l.Columns[column].Name)
		}
		if key.Columns != nil {
			altered.Keys = append(altered.Keys, key)
		}
	}
	for _, check := range l.Message.Checks {
		altered.Checks = append(altered.Checks, check.Name)
	}
	keys, err := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys)
	for _, key := range keys {
		for _, end := range []serial.ForeignKeyEnd{key.Child, key.Parent} {
			if !strings.EqualFold(end.Table, t.name) {
				continue
			}
			if e, err := t.Root.end(
				ctx,
				key.Name,
				end,
			); err == nil &&
				e.Table != nil { // or else it has no index to lose
				altered.Links = append(altered.Links, tabledef.TableKey{Name: key.Name, Columns: e.stored().Columns})
			}
		}
	}
	return altered, err
}

// EndCounter makes the AUTO_INCREMENT column a plain one. It returns a value above all that the column has had.
func (t *Table) EndCounter(ctx *sql.Context) (next uint64, _ error) {
	table, err := t.writable(ctx)
	if err != nil {
		return 0, err
	}
	return table.AutoIncrement, t.alter(ctx, func(d *layout.Definition) error {
		for i := range d.Columns {
			d.Columns[i].AutoIncrement = false
		}
		return nil
	})
}

// IndexesCounter reports whether a key starts with an AUTO_INCREMENT column.
func IndexesCounter(d *layout.Definition) bool {
	at := slices.IndexFunc(d.Columns, func(c serial.Column) bool { return c.AutoIncrement })
	leads := func(tags []uint64) bool { return at >= 0 && len(tags) > 0 && tags[0] == d.Columns[at].Tag }
	return leads(d.PrimaryKey) ||
		slices.ContainsFunc(d.Indexes, func(index layout.IndexDefinition) bool { return leads(index.Tags) })
}

// CreateIndex implements sql.IndexAlterableTable.
func (t *Table) CreateIndex(ctx *sql.Context, wanted sql.IndexDef) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		if err := checkIndexName(d, wanted.Name); err != nil {
			return err
		}
		index := layout.IndexDefinition{Index: serial.Index{
			Name: wanted.Name, Comment: wanted.Comment,
			Unique: wanted.IsUnique(), Spatial: wanted.IsSpatial(), FullText: wanted.IsFullText(),
			Vector: wanted.IsVector(),
		}}
		if wanted.Predicate != nil {
			index.Predicate = wanted.Predicate.String()
		}
		for _, column := range wanted.Columns {
			position := d.ColumnByName(column.Name)
			if position < 0 {
				return sql.ErrKeyColumnDoesNotExist.New(column.Name)
			}
			index.Tags = append(index.Tags, d.Columns[position].Tag)
			index.PrefixLengths = append(index.PrefixLengths, uint16(column.Length))
		}
		if twin := slices.IndexFunc(d.Indexes, func(other layout.IndexDefinition) bool {
			return slices.Equal(other.Tags, index.Tags) && other.Unique == index.Unique && other.Spatial == index.Spatial
		}); twin >= 0 {
			ctx.Warn(ErDuplicateIndex, "index %s of %s has the same columns as %s", index.Name, t.name, d.Indexes[twin].Name)
		}
		d.Indexes = append(d.Indexes, index)
		return nil
	})
}

// ErDuplicateIndex is the number of a warning.
const ErDuplicateIndex = 1831

func checkIndexName(d *layout.Definition, name string) error {
	if strings.EqualFold(name, layout.PrimaryName) {
		return sql.ErrInvalidIndexName.New(name)
	}
	if d.IndexByName(name) >= 0 {
		return sql.ErrDuplicateKey.New(name)
	}
	return nil
}

// ShouldBuildIndex implements sql.IndexBuildingTable. CreateIndex has done the work.
func (t *Table) ShouldBuildIndex(*sql.Context, sql.IndexDef) (bool, error) { return false, nil }

// BuildIndex implements sql.IndexBuildingTable. The engine insists on it for a unique index, and would otherwise
// rewrite the table. It is shown no rows, since it cannot compute the virtual columns beside a new expression.
func (t *Table) BuildIndex(*sql.Context, sql.IndexDef) (sql.RowInserter, error) {
	t.rewritten = true
	return ignoreRows{&Editor{Table: t}}, nil
}

type ignoreRows struct{ sql.RowInserter }

func (ignoreRows) Insert(*sql.Context, sql.Row) error { return nil }

// DropIndex implements sql.IndexAlterableTable.
func (t *Table) DropIndex(ctx *sql.Context, name string) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		i := d.IndexByName(name)
		if i < 0 {
			return sql.ErrIndexNotFound.New(name)
		}
		nameHiddenColumns(d)
		wasIndexed := IndexesCounter(d)
		if d.Indexes = slices.Delete(d.Indexes, i, i+1); wasIndexed && !IndexesCounter(d) {
			return sql.ErrWrongAutoKey.New()
		}
		return nil
	})
}

// RenameIndex implements sql.IndexAlterableTable.
func (t *Table) RenameIndex(ctx *sql.Context, from, to string) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		i := d.IndexByName(from)
		if i < 0 {
			return sql.ErrIndexNotFound.New(from)
		}
		d.Indexes[i].Name = ""
		err := checkIndexName(d, to)
		d.Indexes[i].Name = to
		nameHiddenColumns(d)
		return err
	})
}

// nameHiddenColumns names the column behind each expression of an index after that index, since the engine drops it by
// that name. Dolt and earlier releases let it keep the name that a renamed index had.
func nameHiddenColumns(d *layout.Definition) {
	names := make([]string, len(d.Columns))
	for i, column := range d.Columns {
		names[i] = column.Name
		for _, index := range d.Indexes {
			if part := slices.Index(index.Tags, column.Tag); part >= 0 && column.SystemHidden {
				names[i] = sql.HiddenSystemColumnName(index.Name, part)
			}
		}
	}
	if len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names) {
		return // a column that no index uses any more is in the way
	}
	for i, name := range names {
		d.Columns[i].Name = name
	}
}

// CreateCheck implements sql.CheckAlterableTable.
func (t *Table) CreateCheck(ctx *sql.Context, check *sql.CheckDefinition) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		name := check.Name
		if name == "" {
			name = unusedCheckName(d, t.name, check.CheckExpression)
		} else if checkNamed(d, name) >= 0 {
			return fmt.Errorf("duplicate check constraint name '%s'", name)
		}
		d.Checks = append(
			d.Checks,
			serial.Check{Name: name, Expression: check.CheckExpression, Enforced: check.Enforced},
		)
		return nil
	})
}

// unusedCheckName names a check as Dolt does.
func unusedCheckName(d *layout.Definition, table, expression string) string {
	stem := fmt.Sprintf("%s_chk_%.8s", table, serial.Format{}.Hash([]byte(expression)))
	name := stem
	for i := 0; checkNamed(d, name) >= 0; i++ {
		name = fmt.Sprintf("%s_%d", stem, i)
	}
	return name
}

func checkNamed(d *layout.Definition, name string) int {
	return slices.IndexFunc(d.Checks, func(c serial.Check) bool { return strings.EqualFold(c.Name, name) })
}

// DropCheck implements sql.CheckAlterableTable.
func (t *Table) DropCheck(ctx *sql.Context, name string) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		i := checkNamed(d, name)
		if i < 0 {
			return sql.ErrUnknownConstraint.New(name)
		}
		d.Checks = slices.Delete(d.Checks, i, i+1)
		return nil
	})
}

// ModifyComment implements sql.CommentAlterableTable.
func (t *Table) ModifyComment(ctx *sql.Context, comment string) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		d.Comment = comment
		return nil
	})
}

// ModifyDefaultCollation implements sql.CollationAlterableTable.
func (t *Table) ModifyDefaultCollation(ctx *sql.Context, collation sql.CollationID) error {
	return t.alter(ctx, func(d *layout.Definition) error {
		d.Collation = collation
		return nil
	})
}

// HasTargetRowSize implements sql.TargetRowSizeTable.
func (t *Table) HasTargetRowSize() bool { return t.GetTargetRowSize() != serial.DefaultTargetRowSize }

// GetTargetRowSize implements sql.TargetRowSizeTable.
func (t *Table) GetTargetRowSize() uint64 { return uint64(t.CurrentLayout().TargetRowSize()) }

// ModifyTargetRowSize implements sql.TargetRowSizeAlterableTable.
func (t *Table) ModifyTargetRowSize(ctx *sql.Context, size uint64) error {
	if size == 0 || size > math.MaxUint16 {
		return fmt.Errorf("target_row_size %d is not between 1 and %d", size, math.MaxUint16)
	}
	if count, exact, err := t.RowCount(ctx); err != nil {
		return err
	} else if !exact && count > 0 {
		return errors.New(
			"target_row_size cannot change once a table without a primary key has rows, since it decides their " +
				"identity")
	}
	return t.alter(ctx, func(d *layout.Definition) error {
		d.TargetRowSize = uint16(min(size, tuple.MaxSize))
		return nil
	})
}
