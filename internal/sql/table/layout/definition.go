package layout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer/analyzererrors"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

const (
	// SystemTags is where the tags of Dolt's own columns start.
	SystemTags = 1 << 51
	userTags   = 1 << 32
)

// Definition is a schema in a form that is easy to change: it refers to columns by tag, and has no derived parts.
type Definition struct {
	Columns       []serial.Column
	PrimaryKey    []uint64
	Indexes       []IndexDefinition
	Checks        []serial.Check
	Collation     sql.CollationID
	Comment       string
	TargetRowSize uint16
}

// IndexDefinition is a secondary index. Build fills in its lists of positions.
type IndexDefinition struct {
	serial.Index
	Tags []uint64
}

// Definition returns a copy of the schema to change.
func (l *Layout) Definition() *Definition {
	tags := func(positions []int) (tags []uint64) {
		for _, position := range positions {
			tags = append(tags, l.Columns[position].Tag)
		}
		return tags
	}
	d := &Definition{
		Columns: slices.Clone(l.Message.Columns[:len(l.Columns)]), PrimaryKey: tags(l.Primary.Declared),
		Checks: slices.Clone(l.Message.Checks), Collation: l.Collation(),
		Comment: l.Message.Comment, TargetRowSize: l.Message.TargetRowSize,
	}
	for _, index := range l.Indexes {
		definition := IndexDefinition{Index: *index.Index, Tags: tags(index.Declared)}
		definition.PrefixLengths = slices.Clone(index.PrefixLengths)
		d.Indexes = append(d.Indexes, definition)
	}
	return d
}

// ColumnByName returns a column's position, or -1.
func (d *Definition) ColumnByName(name string) int {
	return reflog.IndexOfName(d.Columns, name, func(c serial.Column) string { return c.Name })
}

// IndexByName returns a secondary index's position, or -1.
func (d *Definition) IndexByName(name string) int {
	return reflog.IndexOfName(d.Indexes, name, func(ix IndexDefinition) string { return ix.Name })
}

func (d *Definition) columnByTag(tag uint64) int {
	return slices.IndexFunc(d.Columns, func(c serial.Column) bool { return c.Tag == tag })
}

// NewTag picks a tag for a new column. Two branches that add the same column pick the same one, and so can merge.
func (d *Definition) NewTag(table string, column *sql.Column) uint64 {
	tag := xxh3.HashString(strings.ToLower(table+"\x00"+column.Name)) % userTags
	for d.columnByTag(tag) >= 0 {
		tag++
	}
	return tag
}

// NewColumn describes one of the engine's columns, in today's encoding for its type.
func NewColumn(ctx context.Context, column *sql.Column, tag uint64) (serial.Column, error) {
	encoding, ok := encodings[column.Type.Type()]
	if !ok {
		return serial.Column{}, fmt.Errorf("column %s: type %s cannot be stored", column.Name, column.Type)
	}
	expression := column.Default
	if column.Generated != nil {
		expression = column.Generated
	}
	if types.IsGeometry(column.Type) && expression != nil && expression.Resolved() &&
		geometry.MayBeBytes(expression.Expr.Type(sql.NewEmptyContext())) {
		return serial.Column{}, fmt.Errorf("column %s: %w", column.Name, geometry.ErrNotShape)
	}
	return serial.Column{
		Name: column.Name, SQLType: typeString(column.Type) + string(coerce.BoundsOf(column)), Tag: tag,
		Encoding: uint8(encoding), Comment: column.Comment,
		Default: storedDefault(ctx, column), Generated: column.Generated != nil, OnUpdate: textOf(column.OnUpdate),
		Nullable: column.Nullable, AutoIncrement: column.AutoIncrement,
		Virtual: column.Virtual, Hidden: column.Hidden, SystemHidden: column.HiddenSystem,
	}, nil
}

// typeString spells out what the engine's own rendering leaves to defaults.
func typeString(typ sql.Type) string {
	if spatial, ok := typ.(sql.SpatialColumnType); ok {
		if srid, defined := spatial.GetSpatialTypeSRID(); defined {
			return fmt.Sprintf("%s SRID %d", typ, srid)
		}
	}
	if datetime, ok := typ.(sql.DatetimeType); ok && typ.Type() != sqltypes.Date && datetime.Precision() == 0 {
		return typ.String() + "(0)"
	}
	return typ.String()
}

// Widens reports whether every stored value of type from is, unchanged, the same value of type to.
func Widens(from, to sql.Type) bool {
	if typeString(from) == typeString(to) {
		return true
	}
	short, isString := from.(sql.StringType)
	long, staysString := to.(sql.StringType)
	return isString && staysString && from.Type() == to.Type() && from.Type() != sqltypes.Binary &&
		short.Collation() == long.Collation() && short.MaxByteLength() <= long.MaxByteLength()
}

// Build turns the definition into a layout, and refuses one whose rows could not be written.
func (d *Definition) Build() (*Layout, error) {
	for i, column := range d.Columns {
		if d.ColumnByName(column.Name) != i {
			return nil, sql.ErrColumnExists.New(column.Name)
		}
	}
	message := &serial.Schema{
		Columns: slices.Clone(d.Columns), Checks: d.Checks, Collation: uint16(d.Collation),
		Comment: d.Comment, TargetRowSize: d.TargetRowSize,
		Clustered: serial.Index{Primary: true, Unique: true, KeyColumns: d.positions(d.PrimaryKey)},
	}
	if len(d.PrimaryKey) == 0 {
		addKeylessColumns(message)
	}
	message.Clustered.Columns = message.Clustered.KeyColumns
	for i := range d.Columns {
		column := &message.Columns[i]
		column.DisplayOrder, column.Adaptive = int16(i), tuple.Encoding(column.Encoding).IsAdaptive()
		if column.PrimaryKey = slices.Contains(d.PrimaryKey, column.Tag); column.PrimaryKey {
			column.Nullable = false
		} else {
			message.Clustered.ValueColumns = append(message.Clustered.ValueColumns, uint16(i))
		}
	}
	for _, index := range d.Indexes {
		rest := slices.DeleteFunc(slices.Clone(d.PrimaryKey),
			func(tag uint64) bool { return slices.Contains(index.Tags, tag) })
		index.Columns, index.KeyColumns = d.positions(index.Tags), d.positions(slices.Concat(index.Tags, rest))
		if !slices.ContainsFunc(index.PrefixLengths, func(length uint16) bool { return length > 0 }) {
			index.PrefixLengths = nil
		}
		message.Indexes = append(message.Indexes, index.Index)
	}
	slices.SortFunc(message.Indexes, func(a, b serial.Index) int { return strings.Compare(a.Name, b.Name) })

	l, err := FromMessage(*message)
	if err != nil {
		return nil, err
	}
	if reason := l.Unwritable(); reason != "" {
		return nil, fmt.Errorf("a table with %s is not supported", reason)
	}
	if size := l.declaredRowSize(); size > tuple.MaxSize {
		return nil, analyzererrors.ErrInvalidRowLength.New(tuple.MaxSize, size)
	}
	return l, nil
}

// declaredRowSize is how long a row could be once its large values have moved out, less its offsets.
func (l *Layout) declaredRowSize() (size int64) {
	for _, column := range l.Columns {
		if e := column.Codec.Encoding; e == tuple.Text || e == tuple.Bytes {
			size += column.Codec.Type.(sql.StringType).MaxByteLength()
		} else {
			size += int64(cmp.Or(e.Width(), chunk.AddrSize))
		}
	}
	return size
}

func (d *Definition) positions(tags []uint64) (positions []uint16) {
	for _, tag := range tags {
		positions = append(positions, uint16(d.columnByTag(tag)))
	}
	return positions
}

func addKeylessColumns(message *serial.Schema) {
	hidden := func(name string, tag uint64, encoding tuple.Encoding) []uint16 {
		message.Columns = append(message.Columns, serial.Column{
			Name: name, Tag: tag, Encoding: uint8(encoding), DisplayOrder: -1, Generated: true, Hidden: true,
		})
		return []uint16{uint16(len(message.Columns) - 1)}
	}
	message.Clustered.KeyColumns = hidden(keylessID, SystemTags+5000, tuple.Hash128)
	message.Clustered.ValueColumns = hidden(keylessCopies, SystemTags+5001, tuple.Uint64)
}

// DropColumn removes a column, also from each index that has it. An index goes with its last column.
func (d *Definition) DropColumn(position int) {
	tag := d.Columns[position].Tag
	d.Columns = slices.Delete(d.Columns, position, position+1)
	for i := range d.Indexes {
		index := &d.Indexes[i]
		if at := slices.Index(index.Tags, tag); at >= 0 {
			index.Tags = slices.Delete(slices.Clone(index.Tags), at, at+1)
			if at < len(index.PrefixLengths) {
				index.PrefixLengths = slices.Delete(slices.Clone(index.PrefixLengths), at, at+1)
			}
			if at < len(index.Directions) {
				index.Directions = slices.Delete(slices.Clone(index.Directions), at, at+1)
			}
		}
	}
	d.Indexes = slices.DeleteFunc(d.Indexes, func(index IndexDefinition) bool { return len(index.Tags) == 0 })
}

// FitPrefixes drops the prefix lengths that no longer shorten a column whose type has changed.
func (d *Definition) FitPrefixes(tag uint64, typ sql.Type) {
	text, isString := typ.(sql.StringType)
	for _, index := range d.Indexes {
		i := slices.Index(index.Tags, tag)
		if i < 0 || i >= len(index.PrefixLengths) {
			continue
		}
		if !isString || !types.IsTextBlob(typ) && text.MaxCharacterLength() < int64(index.PrefixLengths[i]) {
			index.PrefixLengths[i] = 0
		}
	}
}

// SetType changes a column's type to another of the same encoding.
func (d *Definition) SetType(position int, typ sql.Type) {
	d.Columns[position].SQLType = typeString(typ)
}

// UseTodaysEncodings is for a table whose rows are all written anew.
func (d *Definition) UseTodaysEncodings() {
	for i, column := range d.Columns {
		if typ, err := parseType(column.SQLType); err == nil { // Build refuses any other
			d.Columns[i].Encoding = uint8(encodings[typ.Type()])
		}
	}
}
