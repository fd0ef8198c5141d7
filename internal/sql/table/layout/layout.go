// Package layout gives meaning to a Dolt schema: which field of which tuple holds each column, how the engine's values
// are encoded there, and what each index's keys are.
package layout

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// The hidden columns that end the schema of a table without a primary key.
const (
	keylessID     = "keyless_hash_id"
	keylessCopies = "keyless_cardinality"
)

// Layout is a decoded schema. It is immutable, and shared by all tables and transactions with that schema.
type Layout struct {
	// Addr is the address of Bytes, which are the schema as it is stored.
	Addr  chunk.Addr
	Bytes []byte
	// ID is the same for schemas that differ only in how they store the types that Dolt cannot print, or name their own columns.
	ID      chunk.Addr
	Message *serial.Schema

	Columns []Column
	Keyless bool
	// Primary orders the rows. In a keyless table it has no declared columns.
	Primary *Index
	Indexes []*Index
	// AutoIncrement is a column's position, or -1.
	AutoIncrement int
	// MaxAutoIncrement is the largest value that that column holds.
	MaxAutoIncrement uint64
	HasVirtual       bool
	// Whole is nil, unless this is the layout of a version whose indexes are not all whole: see WithIndexesToBuild.
	Whole *Layout
	// HasFormula says that a column is generated, or has an expression for its default.
	HasFormula bool

	valueEncodings []tuple.Encoding
	// byTag has the positions of the columns, in the order of their tags.
	byTag []int32
}

// Column is one of the user's columns.
type Column struct {
	*serial.Column
	Codec  Codec
	Bounds coerce.Bounds
	Order  tuple.FieldOrder
	Place  Place
}

// Place is where a row keeps a column.
type Place struct {
	InKey bool
	// Field is -1 for a virtual column.
	Field int
}

// Row is an entry of a table's tree. The zero Row is no row.
type Row struct{ Key, Value tuple.Tuple }

// Exists reports whether r is a row.
func (r Row) Exists() bool { return r.Key != nil }

// At returns the field at p, or nil for NULL.
func (r Row) At(p Place) []byte {
	switch {
	case p.Field < 0:
		return nil
	case p.InKey:
		return r.Key.Field(p.Field)
	default:
		return r.Value.Field(p.Field)
	}
}

// Check refuses a row whose tuples are malformed.
func (r Row) Check() error {
	if err := r.Key.Check(); err != nil {
		return err
	}
	return r.Value.Check()
}

// Parse decodes a DSCH message, and refuses one with a column that it could not read.
func Parse(data []byte) (*Layout, error) {
	message, err := serial.DecodeSchema(data)
	if err != nil {
		return nil, err
	}
	l := &Layout{Addr: serial.Format{}.Hash(data), Bytes: data, Message: message, AutoIncrement: -1}
	l.ID = l.Addr
	if hadNotes, hadQualifiers := removeNotes(message), removeQualifiers(message); hadNotes || hadQualifiers {
		l.ID = serial.Format{}.Hash(message.Encode())
	}
	count := len(message.Columns)
	if count >= 2 && message.Columns[count-2].Hidden && message.Columns[count-2].Name == keylessID {
		l.Keyless, count = true, count-2
	}
	for i := range count {
		column := &message.Columns[i]
		codec, err := parseCodec(column)
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", column.Name, err)
		}
		order, err := codec.order()
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", column.Name, err)
		}
		l.Columns = append(l.Columns, Column{
			Column: column, Codec: codec, Bounds: coerce.BoundsIn(column.SQLType, codec.Type), Order: order,
			Place: Place{Field: -1},
		})
		if column.AutoIncrement {
			l.AutoIncrement, l.MaxAutoIncrement = i, codec.maxInteger()
		}
		l.HasVirtual = l.HasVirtual || column.Virtual
		l.HasFormula = l.HasFormula || column.Generated || strings.HasPrefix(column.Default, "(")
		l.byTag = append(l.byTag, int32(i)) //nolint:gosec // a schema has positions of 16 bits
	}
	slices.SortStableFunc(l.byTag, func(a, b int32) int { return cmp.Compare(l.Columns[a].Tag, l.Columns[b].Tag) })
	if err := l.placeColumns(); err != nil {
		return nil, err
	}
	if l.Primary, err = l.newPrimary(); err != nil {
		return nil, err
	}
	for i := range message.Indexes {
		index, err := l.newSecondary(&message.Indexes[i])
		if err != nil {
			return nil, fmt.Errorf("index %s: %w", message.Indexes[i].Name, err)
		}
		if index.Spatial && slices.ContainsFunc(index.Declared, func(at int) bool { return l.Columns[at].Nullable }) {
			index.Searchable = false // earlier releases let a MODIFY allow NULL, whose entries have no cell
		}
		l.Indexes = append(l.Indexes, index)
	}
	return l, nil
}

func parseCodec(column *serial.Column) (Codec, error) {
	typ, err := parseType(column.SQLType)
	if err != nil {
		return Codec{}, fmt.Errorf("%w: type %q: %w", serial.ErrUnsupported, column.SQLType, err)
	}
	if collated, ok := typ.(sql.TypeWithCollation); ok && collated.Collation() == sql.Collation_Unspecified {
		if typ, err = collated.WithNewCollation(sql.Collation_Default); err != nil {
			return Codec{}, err
		}
	}
	stored := tuple.Encoding(column.Encoding)
	if usual, ok := encodings[typ.Type()]; !ok || modern(usual) != modern(stored) {
		return Codec{}, fmt.Errorf("%w: type %s in encoding %d", serial.ErrUnsupported, typ, stored)
	}
	return Codec{Type: coerce.CountingCharacters(typ), Encoding: stored}, nil
}

// parseType undoes typeString.
func parseType(text string) (sql.Type, error) {
	statement, err := limits.Parse("CREATE TABLE t (c " + text + ")")
	if err != nil {
		return nil, err
	}
	declared := statement.(*sqlparser.DDL).TableSpec.Columns[0].Type
	if typ := coerce.DeclaredTime(&declared); typ != nil {
		return typ, nil
	}
	typ, err := types.ColumnTypeToType(&declared)
	if shape, isSpatial := typ.(sql.SpatialColumnType); isSpatial && declared.SRID != nil {
		srid, err := strconv.ParseUint(string(declared.SRID.Val), 10, 32)
		return shape.SetSRID(uint32(srid)), err
	}
	return typ, err
}

func (l *Layout) placeColumns() error {
	if l.Keyless {
		l.valueEncodings = []tuple.Encoding{tuple.Uint64}
	} else {
		for field, position := range l.Message.Clustered.KeyColumns {
			l.Columns[position].Place = Place{InKey: true, Field: field}
		}
	}
	for _, position := range l.Message.Clustered.ValueColumns {
		if int(position) < len(l.Columns) && !l.Columns[position].Virtual {
			l.Columns[position].Place = Place{Field: len(l.valueEncodings)}
			l.valueEncodings = append(l.valueEncodings, l.Columns[position].Codec.Encoding)
		}
	}
	for _, column := range l.Columns {
		if column.Place.Field < 0 && !column.Virtual {
			return fmt.Errorf("%w: column %s is in neither the key nor the value", serial.ErrMalformed, column.Name)
		}
	}
	return nil
}

// Collation is the default for the table's new columns.
func (l *Layout) Collation() sql.CollationID {
	if l.Message.Collation == 0 {
		return sql.Collation_Default
	}
	return sql.CollationID(l.Message.Collation)
}

// TargetRowSize is the length past which large values move out of a row.
func (l *Layout) TargetRowSize() int {
	if l.Message.TargetRowSize == 0 {
		return serial.DefaultTargetRowSize
	}
	return int(l.Message.TargetRowSize)
}

// ColumnByName returns the position of a column, or -1.
func (l *Layout) ColumnByName(name string) int {
	return reflog.IndexOfName(l.Columns, name, func(c Column) string { return c.Name })
}

// ColumnByTag returns the position of a column, or -1.
func (l *Layout) ColumnByTag(tag uint64) int {
	i, found := slices.BinarySearchFunc(l.byTag, tag, func(at int32, tag uint64) int { return cmp.Compare(l.Columns[at].Tag, tag) })
	if !found {
		return -1
	}
	return int(l.byTag[i])
}

// Schema describes the columns to the engine. Each call makes a new copy, since the engine changes what it is given.
func (l *Layout) Schema(database, table string) sql.Schema {
	columns := make([]sql.Column, len(l.Columns))
	schema := make(sql.Schema, len(l.Columns))
	for i, c := range l.Columns {
		columns[i] = sql.Column{
			Name: c.Name, Type: c.Codec.Type, Source: table, DatabaseSource: database, Comment: c.Comment,
			PrimaryKey: c.Place.InKey, Nullable: c.Nullable && !c.Place.InKey, AutoIncrement: c.AutoIncrement,
			Virtual: c.Virtual, Hidden: c.Hidden, HiddenSystem: c.SystemHidden, OnUpdate: unresolved(c.OnUpdate),
			Extra: string(c.Bounds),
		}
		if c.Generated {
			columns[i].Generated = unresolved(c.Default)
		} else {
			columns[i].Default = unresolved(coerce.DeclaredDefault(c.Default, c.Codec.Type))
		}
		if c.AutoIncrement {
			columns[i].Extra = "auto_increment"
		}
		schema[i] = &columns[i]
	}
	return schema
}

func unresolved(expression string) *sql.ColumnDefaultValue {
	if expression == "" {
		return nil
	}
	return sql.NewUnresolvedColumnDefaultValue(expression)
}

// Unwritable says why the table's rows cannot be changed and kept correct, or returns "".
func (l *Layout) Unwritable() string {
	if l.Primary.HasLargeField {
		return "a TEXT, BLOB, JSON or spatial column in its primary key"
	}
	for _, index := range l.Indexes {
		if index.unwritable != "" {
			return fmt.Sprintf("%s (%s)", index.unwritable, index.Name)
		}
	}
	// A keyless row is found by the hash of its bytes, and the address of such a document cannot be made again.
	if l.Keyless && slices.Contains(l.valueEncodings, tuple.JSONAddr) {
		return "a JSON column in Dolt's older encoding, and no primary key"
	}
	return ""
}
