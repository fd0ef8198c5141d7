package table

import (
	"context"
	"iter"
	"slices"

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

// link is a foreign key, with the places of its columns in the present versions of its tables.
// Both ends encode and order their values alike, so a reference from one is a search key for the other.
type link struct {
	key           serial.ForeignKey
	child, parent end
}

// end is the child's or the parent's side of a link.
type end struct {
	name string
	// table is nil if it does not exist.
	table *contents
	// columns are the leading fields of the table's maps[position].
	columns  []int
	position int
}

// link fails if the key cannot be enforced. Only the parent table may be missing, and only if the key is unresolved.
func (r *Root) link(ctx *sql.Context, key serial.ForeignKey) (*link, error) {
	return r.linkIf(ctx, key, areComparable)
}

// linkIf is link with another test of the columns' types.
func (r *Root) linkIf(
	ctx *sql.Context,
	key serial.ForeignKey,
	match func(a, b layout.Codec) bool,
) (_ *link, err error) {
	l := &link{key: key}
	if l.child, err = r.end(ctx, key.Name, key.Child); err != nil {
		return nil, err
	}
	if l.parent, err = r.end(ctx, key.Name, key.Parent); err != nil {
		return nil, err
	}
	switch {
	case l.child.table == nil:
		return nil, sql.ErrTableNotFound.New(key.Child.Table)
	case l.parent.table == nil && isResolved(key):
		return nil, sql.ErrTableNotFound.New(key.Parent.Table)
	case l.parent.table == nil:
		return l, nil
	case len(l.child.columns) != len(l.parent.columns):
		return nil, sql.ErrForeignKeyColumnCountMismatch.New()
	}
	for i := range l.child.columns {
		child, parent := l.child.column(i), l.parent.column(i)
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

func (r *Root) end(ctx *sql.Context, key string, stored serial.ForeignKeyEnd) (e end, err error) {
	if e.name, e.table, err = r.find(ctx, stored.Table); e.table == nil {
		return e, err
	}
	l := e.table.layout
	for _, tag := range stored.Tags {
		e.columns = append(e.columns, l.ColumnByTag(tag))
	}
	if len(stored.Tags) == 0 {
		for _, name := range stored.Columns {
			e.columns = append(e.columns, l.ColumnByName(name))
		}
	}
	if len(e.columns) == 0 || slices.Contains(e.columns, -1) {
		return e, mysql.NewSQLError(numberColumnNeeded, "",
			"foreign key %s needs the columns %v of table %s", key, stored.Columns, e.name)
	}
	if slices.ContainsFunc(e.columns, func(i int) bool { return l.Columns[i].Virtual || l.Columns[i].MayBeLarge() }) {
		return e, hook.Unsupported("foreign key %s cannot have a virtual, TEXT, BLOB, JSON or spatial column", key)
	}
	if e.position = e.chooseIndex(stored.Index); e.position < 0 {
		return e, mysql.NewSQLError(numberIndexNeeded, "",
			"foreign key %s needs an index of table %s that starts with the columns %v", key, e.name, stored.Columns)
	}
	return e, nil
}

// chooseIndex keeps to the stored index while that serves. Otherwise it prefers one that is unique on the columns.
func (e *end) chooseIndex(stored string) int {
	best := -1
	for i := range e.table.maps {
		index := e.table.index(i)
		startsWithColumns := len(index.Fields) >= len(e.columns) && slices.EqualFunc(
			index.Fields[:len(e.columns)], e.columns,
			func(field layout.KeyField, column int) bool { return field.Column == column && field.IsWhole() })
		switch {
		case !startsWithColumns || !index.Searchable:
		case index.Name == stored:
			return i
		case best < 0 || e.isUniqueIn(index) && !e.isUniqueIn(e.table.index(best)):
			best = i
		}
	}
	return best
}

func (e *end) isUniqueIn(index *layout.Index) bool {
	return index.Unique && len(index.Declared) == len(e.columns)
}

func (e *end) index() *layout.Index        { return e.table.index(e.position) }
func (e *end) order() tuple.Order          { return e.index().Order[:len(e.columns)] }
func (e *end) column(i int) *layout.Column { return &e.table.layout.Columns[e.columns[i]] }

// resolved returns the key as it should now be stored.
func (l *link) resolved() serial.ForeignKey {
	key := l.key
	if l.parent.table != nil {
		key.Child, key.Parent = l.child.stored(), l.parent.stored()
	}
	return key
}

func (e *end) stored() serial.ForeignKeyEnd {
	stored := serial.ForeignKeyEnd{Table: e.name}
	if e.position > 0 { // Dolt gives the primary key no name
		stored.Index = e.index().Name
	}
	for i := range e.columns {
		stored.Tags, stored.Columns = append(stored.Tags, e.column(i).Tag), append(stored.Columns, e.column(i).Name)
	}
	return stored
}

// reference returns a row's values in the key's columns, with each text in its plain spelling.
// It is nil if there is no row, or one of them is NULL.
func (e *end) reference(row layout.Row) tuple.Tuple {
	if spelt := e.spelling(row); spelt != nil {
		return e.referenceOf(spelt)
	}
	return nil
}

// spelling is reference with each text as the row has it.
func (e *end) spelling(row layout.Row) tuple.Tuple {
	if !row.Exists() {
		return nil
	}
	fields := make([][]byte, len(e.columns))
	for i := range fields {
		if fields[i] = row.At(e.column(i).Place); fields[i] == nil {
			return nil
		}
	}
	return tuple.Append(nil, fields...)
}

func (e *end) referenceOf(spelt tuple.Tuple) tuple.Tuple {
	return edits.Plain(e.index(), len(e.columns), spelt)
}

// rowKey returns the key of the row that an entry of the end's index stands for.
func (e *end) rowKey(entry tuple.Tuple) tuple.Tuple {
	if e.position == 0 {
		return entry
	}
	return e.index().AppendRowKey(nil, entry)
}

// mayHaveLeftovers reports whether Dolt may have left entries without a row, which no agreement has ruled out.
func (e *end) mayHaveLeftovers() bool { return e.table.layout.Keyless }

// search lists the entries that start with a reference, in a settled version of the end's index.
func (e *end) search(
	ctx context.Context, storage *edits.Storage, entries edits.Map, reference tuple.Tuple,
) iter.Seq2[tuple.Tuple, error] {
	return func(yield func(tuple.Tuple, error) bool) {
		fields := make([][]byte, len(e.columns))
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
