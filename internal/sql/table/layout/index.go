package layout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unique"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// PrimaryName is what the engine calls the primary key.
const PrimaryName = "PRIMARY"

// Index describes the keys of one tree: the table's rows, or a secondary index.
type Index struct {
	*serial.Index
	// Declared are the positions of the columns that the user named. They are the leading Fields.
	Declared []int
	Fields   []KeyField
	Order    tuple.Order
	// Searchable is false if lookups must scan the table instead: the tree lacks rows, its keys may be unreadable,
	// or Dolt may have computed them otherwise than we do.
	Searchable bool
	// MayBeMistyped reports that a range of its keys need not mean what a condition on their expression does. It is then
	// not Searchable.
	MayBeMistyped bool
	// HasJSONText reports that a field is the text of a part of a document. Dolt spells very large and very small
	// numbers otherwise there, so the entries of those are out of place.
	HasJSONText bool
	// mayBeMiscomputed reports that it is searched, though for a rare row Dolt stores another key than we compute.
	mayBeMiscomputed bool
	// HasPrefix reports that some field holds only the start of its column.
	HasPrefix bool
	// HasLargeField reports that a stored key may keep part of itself in a blob, where Order cannot see it.
	HasLargeField bool
	// HasUnmarked reports that some field IsUnmarked. A stored tree may have it in another spelling: see HasEarlierSpelling.
	HasUnmarked bool
	// NeedsBuilding reports that the tree is known not to have just the entries of the rows. It is then not Searchable.
	NeedsBuilding bool
	// LacksOnlyNulls is for such a tree that would be Searchable, and has the entry of each row without a NULL in it.
	LacksOnlyNulls bool
	// ScattersEquals reports that the order of a unique index does not lead to the keys that SQL calls equal to a given one.
	ScattersEquals bool
	// ConflatesUnequals reports that it is in the order of a collation which takes for equal some keys that SQL does not.
	ConflatesUnequals bool
	// AgreedFields is how many leading fields all releases of Dolt order alike. A search or an edit that goes by more must
	// use tree.Tree.Sorted.
	AgreedFields int

	// primaryFields are where this index's keys have the fields of the row's key.
	primaryFields []int
	unwritable    string
	valueAddrs    tree.ValueAddrs
	tree          tree.Layout
	doubt         *tree.Doubt
}

// MayBeMisordered reports whether a Dolt may have stored the index in another order than ours.
func (ix *Index) MayBeMisordered() bool { return ix.doubt != nil }

// IsOrdered reports whether the index's entries come in the order of its columns' values.
func (ix *Index) IsOrdered() bool {
	return ix.Searchable && !ix.HasPrefix && !ix.Spatial && !ix.HasJSONText && ix.Directions == nil
}

// KeyField is one field of an index's keys.
type KeyField struct {
	// Column is a position, or -1 for the hash that identifies a keyless row.
	Column int
	// Prefix, if not zero, is how many bytes of the column the field keeps.
	Prefix int
	// IsUnmarked says that the field has all of a TEXT or a BLOB, spelt as a VARCHAR is. Dolt does so unless the index is unique.
	IsUnmarked bool
	Codec      Codec
	// Compared is the type by which a query compares the values. Only for an expression may it differ from the Codec's.
	Compared sql.Type
}

// IsWhole reports whether the field is its column's value as a row has that, rather than something derived from it.
func (f KeyField) IsWhole() bool {
	return f.Column >= 0 && f.Prefix == 0 && !f.IsUnmarked && f.Codec.Encoding != tuple.ZCell
}

// Inline gives a stored field as EncodeIndexKey does.
func (f KeyField) Inline(ctx context.Context, blobs Blobs, stored []byte) ([]byte, error) {
	return f.Codec.inline(ctx, blobs, stored)
}

func (l *Layout) newPrimary() (*Index, error) {
	index := &Index{Index: &serial.Index{Name: PrimaryName, Primary: true, Unique: true}}
	if !l.Keyless {
		index.Columns = l.Message.Clustered.KeyColumns
	}
	if slices.ContainsFunc(l.valueEncodings, isLarge) {
		index.valueAddrs = func(dst []int, value []byte) []int {
			return tuple.AppendAddrOffsets(dst, value, l.valueEncodings)
		}
	}
	return index, l.describeKeys(index, index.Columns)
}

// deriveKeyColumns makes the keys of a secondary index its declared columns, and then the rest of the primary key, as they
// are in Dolt's trees. Dolt never reads the list that it stores, and some of its ALTERs store that rest in another order.
func (l *Layout) deriveKeyColumns(message *serial.Index) {
	isDeclared := func(column uint16) bool { return slices.Contains(message.Columns, column) }
	derived := slices.Concat(message.Columns, slices.DeleteFunc(slices.Clone(l.Primary.Columns), isDeclared))
	if !slices.Equal(derived, message.KeyColumns) {
		message.KeyColumns = derived
		l.ID = serial.Format{}.Hash(l.Message.Encode())
	}
}

func (l *Layout) newSecondary(message *serial.Index) (*Index, error) {
	l.deriveKeyColumns(message)
	index := &Index{Index: message}
	if err := l.describeKeys(index, message.KeyColumns); err != nil {
		return nil, err
	}
	for _, part := range l.Primary.Fields {
		index.primaryFields = append(index.primaryFields, slices.IndexFunc(index.Fields, func(f KeyField) bool {
			return f.Column == part.Column && (f.IsWhole() || l.Keyless)
		}))
	}
	switch {
	case message.FullText:
		index.unwritable = "a full-text index"
	case message.Vector:
		index.unwritable = "a vector index"
	case message.Predicate != "":
		index.unwritable = "a partial index"
	case slices.Contains(index.primaryFields, -1):
		index.unwritable = "an index on a prefix of a primary key column"
	case index.Unique && index.descendsByText():
		index.unwritable = "a unique index that descends by a prefix, or by a text that has several spellings"
	}
	// Without a primary key, Dolt forgets to cut a value that is in a blob, so such an entry is not where it belongs.
	misplaced := l.Keyless && slices.ContainsFunc(index.Fields, func(f KeyField) bool {
		return f.Prefix > 0 && isLarge(l.Columns[f.Column].Codec.Encoding)
	})
	computed := l.VirtualInputs(index)
	index.MayBeMistyped = slices.ContainsFunc(computed, l.mayBeMistyped)
	index.Searchable = index.Searchable && index.unwritable == "" && !misplaced && !index.MayBeMistyped &&
		!slices.ContainsFunc(computed, l.mayDifferInDolt) && !index.descendsByText() &&
		!slices.ContainsFunc(index.Directions, func(d serial.Direction) bool { return d.Descending != d.NullsLast })
	index.HasJSONText = slices.ContainsFunc(computed, l.unquotesJSON)
	if index.Unique {
		l.describeEquality(index)
	}
	index.mayBeMiscomputed = index.Searchable && (index.HasJSONText || slices.ContainsFunc(computed, l.dropsSpaces))
	return index, nil
}

// descendsByText reports whether a descending field may hold equal values in several places, which searches find only
// by going up.
func (ix *Index) descendsByText() bool {
	for i, direction := range ix.Directions {
		text, isText := ix.Fields[i].Codec.Type.(sql.StringType)
		if direction.Descending && isText && (ix.Fields[i].Prefix > 0 || textorder.Differs(text.Collation())) {
			return true
		}
	}
	return false
}

func isLarge(e tuple.Encoding) bool { return e.IsAdaptive() || e.IsAddr() }

func (l *Layout) describeKeys(index *Index, columns []uint16) error {
	for i, position := range columns {
		if int(position) >= len(l.Columns) {
			return fmt.Errorf("%w: a hidden column is in the key", serial.ErrMalformed)
		}
		if i < len(index.Columns) {
			index.Declared = append(index.Declared, int(position))
		}
		index.Fields = append(index.Fields, l.keyField(index, i, int(position)))
	}
	if l.Keyless {
		index.Fields = append(index.Fields, KeyField{Column: -1, Codec: Codec{Encoding: tuple.Hash128}})
	}
	for i, field := range index.Fields {
		order, err := field.Codec.order()
		if err != nil {
			return err
		}
		if i < len(index.Directions) {
			order.Descending, order.NullsLast = index.Directions[i].Descending, index.Directions[i].NullsLast
		}
		index.Order = append(index.Order, order)
		index.HasPrefix = index.HasPrefix || field.Prefix > 0
		index.HasLargeField = index.HasLargeField || isLarge(field.Codec.Encoding)
		index.HasUnmarked = index.HasUnmarked || field.IsUnmarked
	}
	index.Searchable = !index.HasLargeField && !index.HasUnmarked
	if index.AgreedFields = slices.IndexFunc(index.Order, tuple.FieldOrder.MayBeOdd); index.AgreedFields < 0 {
		index.AgreedFields = len(index.Order)
	} else {
		index.doubt = l.doubtOf(index)
	}
	index.tree = tree.Tuples(func(_ context.Context, a, b []byte) (int, error) {
		return index.Order.Compare(a, b), nil
	}, index.valueAddrs).Doubting(index.doubt)
	if len(index.Order) > 0 && index.Order[0].IsInteger() {
		index.tree = index.tree.Numbered(func(key []byte) int64 {
			return index.Order[0].Number(tuple.Tuple(key).Field(0))
		})
	}
	return nil
}

func (l *Layout) doubtOf(index *Index) *tree.Doubt {
	var order []string
	for i, field := range index.Fields {
		var collation sql.CollationID
		f := index.Order[i]
		if f.Collation != nil {
			collation = field.Codec.Type.(sql.TypeWithCollation).Collation()
		}
		order = append(order, fmt.Sprint(field.Codec.Encoding, uint16(collation), f.Descending, f.NullsLast))
	}
	return &tree.Doubt{Order: unique.Make(strings.Join(order, ",")), Name: l.DescribeIndex(index)}
}

// DescribeIndex names an index and its columns, for an error.
func (l *Layout) DescribeIndex(index *Index) string {
	var columns []string
	for _, field := range index.Fields {
		if field.Column >= 0 {
			columns = append(columns, l.Columns[field.Column].Name)
		}
	}
	return fmt.Sprintf("index %s (%s)", index.Name, strings.Join(columns, ", "))
}

// DoubtedOrder is the same for indexes that sort keys alike, and for all whose order is beyond doubt.
func (ix *Index) DoubtedOrder() (order unique.Handle[string]) {
	if ix.doubt != nil {
		order = ix.doubt.Order
	}
	return order
}

// InDoubt reports whether a tree from elsewhere must be checked, for its order or against the rows.
func (l *Layout) InDoubt(index *Index) bool {
	return index.doubt != nil || !index.Primary && l.MayDisagree(index)
}

// MayDisagree reports whether a stored secondary index may have other entries than its rows call for:
//   - A Dolt of another order may have lost some, or left some behind. Any tree of the table can be the cause, since Dolt
//     edits all of them by the row that it read from one. Without a primary key it finds each row by its hash, and so
//     only leaves entries, which reads pass over.
//   - Releases up to 49fb151c may have written the row's key in the order of the columns: see deriveKeyColumns.
//   - Dolt keeps the trailing spaces of a virtual CHAR, and indexes a date in a document as it was before it was stored.
func (l *Layout) MayDisagree(index *Index) bool {
	inDoubt := func(ix *Index) bool { return ix.doubt != nil && !ix.FullText }
	return !l.Keyless && index.unwritable == "" && (inDoubt(l.Primary) || slices.ContainsFunc(l.Indexes, inDoubt) ||
		!slices.IsSorted(index.KeyColumns[len(index.Columns):]) || index.mayBeMiscomputed)
}

func (l *Layout) keyField(index *Index, i, position int) KeyField {
	field := KeyField{Column: position, Codec: l.Columns[position].Codec, Compared: l.Columns[position].Codec.Type}
	prefix := 0
	if i < len(index.PrefixLengths) {
		prefix = int(index.PrefixLengths[i])
	}
	switch kind := modern(field.Codec.Encoding); {
	case index.Spatial && i == 0:
		field.Codec.Encoding = tuple.ZCell
	case prefix == 0 && (!isLarge(field.Codec.Encoding) || index.Unique || i >= len(index.Columns) || index.FullText || index.Vector):
	case kind == tuple.AdaptiveText:
		field.Prefix, field.IsUnmarked, field.Codec.Encoding = prefix, prefix == 0, tuple.Text
	case kind == tuple.AdaptiveBytes:
		field.Prefix, field.IsUnmarked, field.Codec.Encoding = prefix, prefix == 0, tuple.Bytes
	}
	return field
}

func (c Codec) order() (tuple.FieldOrder, error) {
	order := tuple.FieldOrder{Encoding: c.Encoding}
	if collated, ok := c.Type.(sql.TypeWithCollation); ok &&
		(c.Encoding == tuple.Text || c.Encoding == tuple.AdaptiveText) {
		weight := collated.Collation().Sorter()
		if weight == nil {
			return order, fmt.Errorf("%w: collation %s", serial.ErrUnsupported, collated.Collation())
		}
		order.Collation = tuple.NewCollation(weight)
	}
	return order, nil
}

// TreeLayout describes the index's tree.
func (ix *Index) TreeLayout(blobs Blobs) tree.Layout {
	if !ix.HasLargeField {
		return ix.tree
	}
	return tree.Tuples(func(ctx context.Context, a, b []byte) (int, error) {
		return ix.CompareLeading(ctx, blobs, len(ix.Fields), a, b)
	}, ix.valueAddrs).Doubting(ix.doubt)
}

// CompareLeading orders two keys by their first n fields, and reads blobs where it has to.
func (ix *Index) CompareLeading(ctx context.Context, blobs Blobs, n int, a, b tuple.Tuple) (int, error) {
	for i, order := range ix.Order[:n] {
		left, err := ix.Fields[i].Codec.inline(ctx, blobs, a.Field(i))
		if err != nil {
			return 0, err
		}
		right, err := ix.Fields[i].Codec.inline(ctx, blobs, b.Field(i))
		if err != nil {
			return 0, err
		}
		if c := order.Compare(left, right); c != 0 {
			return c, nil
		}
	}
	return 0, nil
}

// inline brings an adaptive field back from its blob, and leaves any other as it is.
func (c Codec) inline(ctx context.Context, blobs Blobs, field []byte) ([]byte, error) {
	if !c.Encoding.IsAdaptive() || len(field) == 0 || field[0] == tuple.InlineMarker {
		return field, nil
	}
	content, err := c.Content(ctx, blobs, field)
	return append([]byte{tuple.InlineMarker}, content...), err
}

// AppendRowKey appends the key of the row that an entry of this secondary index stands for.
func (ix *Index) AppendRowKey(dst []byte, entry tuple.Tuple) tuple.Tuple {
	fields := make([][]byte, 0, 4)
	for _, i := range ix.primaryFields {
		fields = append(fields, entry.Field(i))
	}
	return tuple.Append(dst, fields...)
}

// HasNull reports whether a declared column is NULL in key, which exempts it from uniqueness.
func (ix *Index) HasNull(key tuple.Tuple) bool {
	for i := range ix.Declared {
		if key.Field(i) == nil {
			return true
		}
	}
	return false
}

// FieldOf returns the field that holds the whole of a column, or -1.
func (ix *Index) FieldOf(column int) int {
	return slices.IndexFunc(ix.Fields, func(f KeyField) bool { return f.Column == column && f.IsWhole() })
}

// HasEarlierSpelling reports whether a release up to 10173b19 has stored a key. Those spelt an unmarked field as a row does,
// with a zero before its content instead of after it.
func (ix *Index) HasEarlierSpelling(key tuple.Tuple) bool {
	for i, part := range ix.Fields {
		if field := key.Field(i); part.IsUnmarked && len(field) > 1 && field[0] == tuple.InlineMarker && field[len(field)-1] != 0 {
			return true
		}
	}
	return false
}

// MayBeShort picks an index from which Dolt's merge leaves out the rows with a NULL, if only one side had that index.
func (l *Layout) MayBeShort(index *Index) bool {
	return index.Unique && !index.Primary && !l.Keyless && index.Searchable &&
		slices.ContainsFunc(index.Declared, func(position int) bool { return l.Columns[position].Nullable })
}

// WithIndexesToBuild gives the same schema for a version in which the indexes at some positions NeedsBuilding.
func (l *Layout) WithIndexesToBuild(positions []int) *Layout {
	unfinished := *l
	unfinished.Whole, unfinished.Indexes = cmp.Or(l.Whole, l), slices.Clone(l.Indexes)
	for _, i := range positions {
		index := *l.Indexes[i]
		index.NeedsBuilding, index.LacksOnlyNulls, index.Searchable = true, index.Searchable || index.LacksOnlyNulls, false
		unfinished.Indexes[i] = &index
	}
	return &unfinished
}
