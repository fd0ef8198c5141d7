package table

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// MySQL's numbers for the faults of foreign keys.
const (
	numberIndexNeeded       = 1553
	numberCascadeDuplicate  = 1761
	numberColumnNeeded      = 1828
	numberSetNullOnNotNull  = 1830
	numberCascadeTooDeep    = 3008
	numberActionOnGenerated = 3104
	numberIncompatibleTypes = 3780
)

// Link is a foreign key, with the places of its columns in the present versions of its tables.
// Both ends encode and order their values alike, so a reference from one is a search key for the other.
type Link struct {
	Key           serial.ForeignKey
	Child, Parent LinkEnd
}

// LinkEnd is the child's or the parent's side of a link.
type LinkEnd struct {
	Name string
	// Table is nil if it does not exist.
	Table *Contents
	// Columns are the leading fields of the table's maps[position].
	Columns  []int
	position int
}

// LinkOf fails if the key cannot be enforced. Only the parent table may be missing, and only if the key is unresolved.
func (r *Root) LinkOf(ctx *sql.Context, key serial.ForeignKey) (*Link, error) {
	return r.linkIf(ctx, key, areComparable)
}

// linkIf is link with another test of the columns' types.
func (r *Root) linkIf(
	ctx *sql.Context,
	key serial.ForeignKey,
	match func(a, b layout.Codec) bool,
) (_ *Link, err error) {
	l := &Link{Key: key}
	if l.Child, err = r.end(ctx, key.Name, key.Child); err != nil {
		return nil, err
	}
	if l.Parent, err = r.end(ctx, key.Name, key.Parent); err != nil {
		return nil, err
	}
	switch {
	case l.Child.Table == nil:
		return nil, sql.ErrTableNotFound.New(key.Child.Table)
	case l.Parent.Table == nil && IsResolved(key):
		return nil, sql.ErrTableNotFound.New(key.Parent.Table)
	case l.Parent.Table == nil:
		return l, nil
	case len(l.Child.Columns) != len(l.Parent.Columns):
		return nil, sql.ErrForeignKeyColumnCountMismatch.New()
	}
	for i := range l.Child.Columns {
		child, parent := l.Child.column(i), l.Parent.column(i)
		if !match(child.Codec, parent.Codec) {
			return nil, mysql.NewSQLError(numberIncompatibleTypes, "",
				"columns %s and %s of foreign key %s differ in type or collation", child.Name, parent.Name, key.Name)
		}
		if !child.Nullable && (key.OnUpdate == serial.ActionSetNull || key.OnDelete == serial.ActionSetNull) {
			return nil, mysql.NewSQLError(numberSetNullOnNotNull, "",
				"column %s cannot be NOT NULL, since foreign key %s sets it to NULL", child.Name, key.Name)
		}
	}
	return l, nil
}

// areComparable holds if every value means the same in both columns. Only their greatest lengths may differ.
func areComparable(a, b layout.Codec) bool {
	if a.Encoding != b.Encoding {
		return false
	}
	if types.IsTextOnly(a.Type) && types.IsTextOnly(b.Type) {
		return a.Type.(sql.StringType).Collation() == b.Type.(sql.StringType).Collation()
	}
	return a.Type.Equals(b.Type) || types.IsInteger(a.Type) && types.IsInteger(b.Type) || a.Encoding == tuple.Time ||
		a.Type.Type() == sqltypes.VarBinary && b.Type.Type() == sqltypes.VarBinary
}

// areComparableOrTexts lets the collations differ, as they do while two tables are converted one after the other.
// The key cannot be enforced meanwhile.
func areComparableOrTexts(a, b layout.Codec) bool {
	return areComparable(a, b) || a.Encoding == b.Encoding && types.IsTextOnly(a.Type) && types.IsTextOnly(b.Type)
}

func (r *Root) end(ctx *sql.Context, key string, stored serial.ForeignKeyEnd) (e LinkEnd, err error) {
	if e.Name, e.Table, err = r.Find(ctx, stored.Table); e.Table == nil {
		return e, err
	}
	l := e.Table.Layout
	for _, tag := range stored.Tags {
		e.Columns = append(e.Columns, l.ColumnByTag(tag))
	}
	if len(stored.Tags) == 0 {
		for _, name := range stored.Columns {
			e.Columns = append(e.Columns, l.ColumnByName(name))
		}
	}
	if len(e.Columns) == 0 || slices.Contains(e.Columns, -1) {
		return e, mysql.NewSQLError(numberColumnNeeded, "",
			"foreign key %s needs the columns %v of table %s", key, stored.Columns, e.Name)
	}
	if slices.ContainsFunc(e.Columns, func(i int) bool { return l.Columns[i].Virtual || l.Columns[i].MayBeLarge() }) {
		return e, hook.Unsupported("foreign key %s cannot have a virtual, TEXT, BLOB, JSON or spatial column", key)
	}
	if e.position = e.chooseIndex(stored.Index); e.position < 0 {
		return e, mysql.NewSQLError(numberIndexNeeded, "",
			"foreign key %s needs an index of table %s that starts with the columns %v", key, e.Name, stored.Columns)
	}
	return e, nil
}

// chooseIndex keeps to the stored index while that serves. Otherwise it prefers one that is unique on the columns.
func (e *LinkEnd) chooseIndex(stored string) int {
	best := -1
	for i := range e.Table.Maps {
		index := e.Table.Index(i)
		startsWithColumns := len(index.Fields) >= len(e.Columns) && slices.EqualFunc(
			index.Fields[:len(e.Columns)], e.Columns,
			func(field layout.KeyField, column int) bool { return field.Column == column && field.IsWhole() })
		switch {
		case !startsWithColumns || !index.Searchable && !e.missesNoRowIn(index):
		case index.Name == stored:
			return i
		case best < 0 || e.isUniqueIn(index) && !e.isUniqueIn(e.Table.Index(best)):
			best = i
		}
	}
	return best
}

// missesNoRowIn is for an index that starts with the columns. A foreign key never seeks a NULL in them.
func (e *LinkEnd) missesNoRowIn(index *layout.Index) bool {
	isNullable := func(position int) bool { return e.Table.Layout.Columns[position].Nullable }
	return index.LacksOnlyNulls && !slices.ContainsFunc(index.Declared[min(len(e.Columns), len(index.Declared)):], isNullable)
}

func (e *LinkEnd) isUniqueIn(index *layout.Index) bool {
	return index.Unique && len(index.Declared) == len(e.Columns)
}

func (e *LinkEnd) index() *layout.Index        { return e.Table.Index(e.position) }
func (e *LinkEnd) order() tuple.Order          { return e.index().Order[:len(e.Columns)] }
func (e *LinkEnd) column(i int) *layout.Column { return &e.Table.Layout.Columns[e.Columns[i]] }

// Resolved returns the key as it should now be stored.
func (l *Link) Resolved() serial.ForeignKey {
	key := l.Key
	if l.Parent.Table != nil {
		key.Child, key.Parent = l.Child.stored(), l.Parent.stored()
	}
	return key
}

func (e *LinkEnd) stored() serial.ForeignKeyEnd {
	stored := serial.ForeignKeyEnd{Table: e.Name}
	if e.position > 0 { // Dolt gives the primary key no name
		stored.Index = e.index().Name
	}
	for i := range e.Columns {
		stored.Tags, stored.Columns = append(stored.Tags, e.column(i).Tag), append(stored.Columns, e.column(i).Name)
	}
	return stored
}

// Reference returns a row's values in the key's columns, with each text in its plain spelling.
// It is nil if there is no row, or one of them is NULL.
func (e *LinkEnd) Reference(row layout.Row) tuple.Tuple {
	if spelt := e.spelling(row); spelt != nil {
		return e.referenceOf(spelt)
	}
	return nil
}

// spelling is reference with each text as the row has it.
func (e *LinkEnd) spelling(row layout.Row) tuple.Tuple {
	if !row.Exists() {
		return nil
	}
	fields := make([][]byte, len(e.Columns))
	for i := range fields {
		if fields[i] = row.At(e.column(i).Place); fields[i] == nil {
			return nil
		}
	}
	return tuple.Append(nil, fields...)
}

func (e *LinkEnd) referenceOf(spelt tuple.Tuple) tuple.Tuple {
	return edits.Plain(e.index(), len(e.Columns), spelt)
}

// rowKey returns the key of the row that an entry of the end's index stands for.
func (e *LinkEnd) rowKey(entry tuple.Tuple) tuple.Tuple {
	if e.position == 0 {
		return entry
	}
	return e.index().AppendRowKey(nil, entry)
}

// mayHaveLeftovers reports whether Dolt may have left entries without a row, which no agreement has ruled out.
func (e *LinkEnd) mayHaveLeftovers() bool { return e.Table.Layout.Keyless }

// search lists the entries that start with a reference, in a settled version of the end's index.
func (e *LinkEnd) search(
	ctx context.Context, storage *edits.Storage, entries edits.Map, reference tuple.Tuple,
) iter.Seq2[tuple.Tuple, error] {
	return func(yield func(tuple.Tuple, error) bool) {
		fields := make([][]byte, len(e.Columns))
		for i := range fields {
			fields[i] = reference.Field(i)
		}
		var twins [][][]byte
		t, err := entries.Sorted(ctx, storage, e.index())
		if err == nil {
			twins, err = edits.Twins(ctx, t, e.index(), fields)
		}
		for i := 0; i < len(twins) && err == nil; i++ {
			place := func(key []byte) int { return edits.CompareStart(e.index(), key, twins[i]) }
			var cursor *tree.Cursor
			cursor, err = t.Seek(ctx, func(key []byte) (bool, error) { return place(key) >= 0, nil })
			for ; err == nil && cursor.Valid() && place(cursor.Key()) == 0; err = cursor.Next(ctx) {
				plain := edits.Plain(e.index(), len(fields), cursor.Key())
				if e.order().Compare(plain, reference) == 0 && !yield(cursor.Key(), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// IsLike reports whether both name one table, and columns with the same tags and comparable types.
func (e *LinkEnd) IsLike(other LinkEnd) bool {
	if !strings.EqualFold(e.Name, other.Name) || len(e.Columns) != len(other.Columns) {
		return false
	}
	for i := range e.Columns {
		if e.column(i).Tag != other.column(i).Tag || !areComparable(e.column(i).Codec, other.column(i).Codec) {
			return false
		}
	}
	return true
}

// HasTypesOf reports whether a reference of one is a search key for the other, which has as many columns.
func (e *LinkEnd) HasTypesOf(other LinkEnd) bool {
	for i := range e.Columns {
		if !areComparable(e.column(i).Codec, other.column(i).Codec) {
			return false
		}
	}
	return e.Table != nil
}

// HasLayoutOf reports whether both tables exist, and are stored alike.
func (e *LinkEnd) HasLayoutOf(other LinkEnd) bool {
	return e.Table != nil && other.Table != nil && e.Table.Layout.ID == other.Table.Layout.ID
}

// IsOrphan reports whether a child has a reference that no parent has. Both tables must be settled.
func (l *Link) IsOrphan(ctx *sql.Context, storage *edits.Storage, reference tuple.Tuple) (bool, error) {
	if hasParent, err := l.Parent.has(ctx, storage, reference); hasParent || err != nil {
		return false, err
	}
	return l.Child.has(ctx, storage, reference)
}

// Find gives a row that has a reference, if there is one. The table must be settled.
func (e *LinkEnd) Find(ctx *sql.Context, storage *edits.Storage, reference tuple.Tuple) (row layout.Row, _ error) {
	for entry, err := range e.search(ctx, storage, e.Table.Maps[e.position], reference) {
		if err == nil {
			row, err = e.Table.Maps[0].Find(ctx, storage, e.Table.Layout.Primary, e.rowKey(entry))
		}
		if row.Exists() || err != nil {
			return row, err
		}
	}
	return row, nil
}

func (e *LinkEnd) has(ctx *sql.Context, storage *edits.Storage, reference tuple.Tuple) (bool, error) {
	if e.Table == nil {
		return false, nil
	}
	for entry, err := range e.search(ctx, storage, e.Table.Maps[e.position], reference) {
		if err != nil || !e.mayHaveLeftovers() {
			return err == nil, err
		}
		if row, err := e.Table.Maps[0].Find(ctx, storage, e.Table.Layout.Primary, e.rowKey(entry)); row.Exists() || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
