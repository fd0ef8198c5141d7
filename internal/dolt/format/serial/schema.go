package serial

import (
	"cmp"
	"fmt"
	"slices"
)

// DefaultTargetRowSize is the tuple length past which adaptive values move out of a row.
const DefaultTargetRowSize = 2048

const (
	columnSlots   = 18
	indexSlots    = 19
	fullTextSlots = 8
	vectorSlots   = 1
	checkSlots    = 4
)

// Schema is a DSCH message. Lists of columns are positions in Columns, and DecodeSchema checks their range.
type Schema struct {
	// Columns ends with two hidden ones in a keyless table.
	Columns   []Column
	Clustered Index
	Indexes   []Index
	Checks    []Check
	Collation uint16
	Comment   string
	// TargetRowSize is written as DefaultTargetRowSize if it is zero.
	TargetRowSize uint16
}

// Column is a column of a Schema.
type Column struct {
	Name string
	// SQLType is empty for the hidden columns of a keyless table.
	SQLType string
	// Default is the default expression, or the generating one if Generated.
	Default      string
	OnUpdate     string
	Comment      string
	DisplayOrder int16
	Tag          uint64
	Encoding     uint8

	PrimaryKey, Nullable, AutoIncrement, Hidden, Generated, Virtual, Adaptive, SystemHidden bool
}

// Index is the clustered index of a Schema or a secondary one.
type Index struct {
	Name, Comment string
	// Columns are the declared ones. Of a clustered index, only KeyColumns and ValueColumns are written.
	Columns, KeyColumns, ValueColumns []uint16
	PrefixLengths                     []uint16
	// Directions has one for each declared column, or none if all are zero.
	Directions []Direction

	Primary, Unique, SystemDefined, Spatial, FullText, Vector bool

	FullTextInfo   FullTextInfo
	VectorDistance uint8
	// Predicate is not empty for a partial index.
	Predicate string
}

// Direction is how an index orders a column. The zero Direction ascends from NULL.
type Direction struct{ Descending, NullsLast bool }

// FullTextInfo names the ordinary tables that hold a full-text index.
type FullTextInfo struct {
	// Tables are those for the configuration, positions, document counts, global counts and row counts.
	Tables       [5]string
	KeyType      uint8
	KeyName      string
	KeyPositions []uint16
}

// Check is a check constraint.
type Check struct {
	Name, Expression   string
	Enforced, NotValid bool
}

// DecodeSchema reads a DSCH message.
func DecodeSchema(data []byte) (*Schema, error) {
	r := new(reader)
	o := r.openAs(KindSchema, data)
	s := &Schema{
		Columns:   readList(r, o, 0, columnSlots, readColumn),
		Clustered: readIndex(r, r.object(o, 1, indexSlots)),
		Indexes:   readList(r, o, 2, indexSlots, readIndex),
		Checks:    readList(r, o, 3, checkSlots, readCheck),
		Collation: r.uint16(o, 4), Comment: r.string(o, 6), TargetRowSize: DefaultTargetRowSize,
	}
	if o.has(7) {
		s.TargetRowSize = r.uint16(o, 7)
	}
	for _, index := range append([]Index{s.Clustered}, s.Indexes...) {
		for _, position := range slices.Concat(index.Columns, index.KeyColumns, index.ValueColumns) {
			if int(position) >= len(s.Columns) {
				r.fail("an index names a column that is not there")
			}
		}
	}
	if r.err != nil {
		return nil, r.err
	}
	return s, nil
}

func readColumn(r *reader, o object) Column {
	return Column{
		Name: r.string(o, 0), SQLType: r.string(o, 1), Default: r.string(o, 2), Comment: r.string(o, 3),
		DisplayOrder: int16(r.uint16(o, 4)), Tag: r.uint64(o, 5), Encoding: r.uint8(o, 6),
		PrimaryKey: r.flag(o, 7), Nullable: r.flag(o, 8), AutoIncrement: r.flag(o, 9), Hidden: r.flag(o, 10),
		Generated: r.flag(o, 11), Virtual: r.flag(o, 12), OnUpdate: r.string(o, 13),
		Adaptive: r.flag(o, 14), SystemHidden: r.flag(o, 15),
	}
}

func readIndex(r *reader, o object) Index {
	index := Index{
		Name: r.string(o, 0), Comment: r.string(o, 1),
		Columns: r.uint16s(o, 2), KeyColumns: r.uint16s(o, 3), ValueColumns: r.uint16s(o, 4),
		Primary: r.flag(o, 5), Unique: r.flag(o, 6), SystemDefined: r.flag(o, 7), PrefixLengths: r.uint16s(o, 8),
		Spatial: r.flag(o, 9), FullText: r.flag(o, 10), Vector: r.flag(o, 12),
		VectorDistance: r.uint8(r.object(o, 13, vectorSlots), 0), Predicate: r.string(o, 14),
	}
	descending, nullsLast := r.charge(r.bytes(o, 15)), r.bytes(o, 16)
	if len(descending) != len(nullsLast) || len(descending) > len(index.Columns) {
		r.fail("the directions of an index do not fit its columns")
	}
	for i := 0; i < len(descending) && r.err == nil; i++ {
		index.Directions = append(index.Directions, Direction{descending[i] != 0, nullsLast[i] != 0})
	}
	if (o.has(17) || r.flag(o, 18)) && r.err == nil { // which only Doltgres writes
		r.err = fmt.Errorf("%w: index %s has an operator class, or NULLS NOT DISTINCT", ErrUnsupported, index.Name)
	}
	info := r.object(o, 11, fullTextSlots)
	index.FullTextInfo = FullTextInfo{
		KeyType: r.uint8(info, 5), KeyName: r.string(info, 6), KeyPositions: r.uint16s(info, 7),
	}
	for slot := range index.FullTextInfo.Tables {
		index.FullTextInfo.Tables[slot] = r.string(info, slot)
	}
	return index
}

func readCheck(r *reader, o object) Check {
	return Check{Name: r.string(o, 0), Expression: r.string(o, 1), Enforced: r.flag(o, 2), NotValid: r.flag(o, 3)}
}

// Encode writes a DSCH message.
func (s *Schema) Encode() []byte {
	b := newBuilder(1024)
	columns := b.list(len(s.Columns), func(i int) offset { return b.column(&s.Columns[i]) })
	clustered := b.clusteredIndex(&s.Clustered)
	indexes := b.list(len(s.Indexes), func(i int) offset { return b.secondaryIndex(&s.Indexes[i]) })
	checks := b.list(len(s.Checks), func(i int) offset { return b.check(&s.Checks[i]) })
	comment := b.CreateString(s.Comment)
	target := cmp.Or(s.TargetRowSize, DefaultTargetRowSize)
	b.StartObject(KindSchema.slots())
	b.set(1, clustered)
	b.set(0, columns)
	b.set(2, indexes)
	b.set(3, checks)
	b.PrependUint16Slot(4, s.Collation, 0)
	if s.Comment != "" {
		b.set(6, comment)
	}
	b.PrependUint16Slot(7, target, DefaultTargetRowSize)
	// This flag locks out versions of Dolt that would ignore these features.
	b.flag(5, s.Comment != "" || target != DefaultTargetRowSize ||
		slices.ContainsFunc(s.Columns, func(c Column) bool { return c.OnUpdate != "" }))
	return b.finish(KindSchema)
}

func (b builder) column(c *Column) offset {
	if c.SQLType == "" {
		return b.keylessColumn(c)
	}
	comment, expression, onUpdate := b.CreateString(c.Comment), b.CreateString(c.Default), b.CreateString(c.OnUpdate)
	sqlType, name := b.CreateString(c.SQLType), b.CreateString(c.Name)
	b.StartObject(columnSlots)
	b.set(0, name)
	b.set(1, sqlType)
	b.set(2, expression)
	b.set(3, comment)
	b.columnIdentity(c)
	b.flag(7, c.PrimaryKey)
	b.flag(9, c.AutoIncrement)
	b.flag(8, c.Nullable)
	b.flag(11, c.Generated)
	b.flag(12, c.Virtual)
	if c.OnUpdate != "" {
		b.set(13, onUpdate)
	}
	b.flag(14, c.Adaptive)
	b.flag(16, c.Adaptive)
	b.flag(10, c.Hidden)
	b.flag(15, c.SystemHidden)
	return b.EndObject()
}

func (b builder) keylessColumn(c *Column) offset {
	name := b.CreateString(c.Name)
	b.StartObject(columnSlots)
	b.set(0, name)
	b.columnIdentity(c)
	b.flag(11, c.Generated)
	b.flag(10, c.Hidden)
	return b.EndObject()
}

func (b builder) columnIdentity(c *Column) {
	b.PrependInt16Slot(4, c.DisplayOrder, 0)
	b.PrependUint64Slot(5, c.Tag, 0)
	b.PrependUint8Slot(6, c.Encoding, 0)
}

func (b builder) clusteredIndex(index *Index) offset {
	keys, values := b.uint16s(index.KeyColumns), b.uint16s(index.ValueColumns)
	b.StartObject(indexSlots)
	b.set(2, keys)
	b.set(3, keys)
	b.set(4, values)
	b.flag(5, true)
	b.flag(6, true)
	return b.EndObject()
}

func (b builder) secondaryIndex(index *Index) offset {
	name, comment, predicate := b.CreateString(index.Name), b.CreateString(index.Comment), b.optional(index.Predicate)
	columns, keys, prefixes := b.uint16s(index.Columns), b.uint16s(index.KeyColumns), b.uint16s(index.PrefixLengths)
	var descending, nullsLast, fullText, vector offset
	if slices.ContainsFunc(index.Directions, func(d Direction) bool { return d != Direction{} }) {
		descending = b.flags(len(index.Directions), func(i int) bool { return index.Directions[i].Descending })
		nullsLast = b.flags(len(index.Directions), func(i int) bool { return index.Directions[i].NullsLast })
	}
	if index.FullText {
		fullText = b.fullText(&index.FullTextInfo)
	}
	if index.Vector {
		b.StartObject(vectorSlots)
		b.PrependUint8Slot(0, index.VectorDistance, 0)
		vector = b.EndObject()
	}
	b.StartObject(indexSlots)
	b.set(0, name)
	b.set(1, comment)
	b.set(2, columns)
	b.set(3, keys)
	b.flag(6, index.Unique)
	b.flag(7, index.SystemDefined)
	b.set(8, prefixes)
	b.flag(9, index.Spatial)
	b.flag(10, index.FullText)
	b.set(11, fullText)
	b.flag(12, index.Vector)
	b.set(13, vector)
	b.set(14, predicate)
	b.set(15, descending)
	b.set(16, nullsLast)
	return b.EndObject()
}

func (b builder) fullText(info *FullTextInfo) offset {
	var tables [len(info.Tables)]offset
	for slot, table := range info.Tables {
		tables[slot] = b.CreateString(table)
	}
	keyName, keyPositions := b.CreateString(info.KeyName), b.uint16s(info.KeyPositions)
	b.StartObject(fullTextSlots)
	for slot, table := range tables {
		b.set(slot, table)
	}
	b.PrependUint8Slot(5, info.KeyType, 0)
	b.set(6, keyName)
	b.set(7, keyPositions)
	return b.EndObject()
}

func (b builder) check(c *Check) offset {
	expression, name := b.CreateString(c.Expression), b.CreateString(c.Name)
	b.StartObject(checkSlots)
	b.flag(2, c.Enforced)
	b.set(1, expression)
	b.set(0, name)
	b.flag(3, c.NotValid)
	return b.EndObject()
}
