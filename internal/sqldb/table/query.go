package table

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Bound is one end of a range. A nil Value leaves that end open; NULLs are never in a bounded range.
type Bound struct {
	Value     any
	Inclusive bool
}

// Query is a direct read, in the order of an index.
type Query struct {
	// Index is a secondary index's name, or empty for the primary key.
	Index string
	// Equal fixes the leading key columns. Values have the Go type that the column's sql.Type converts to.
	Equal []any
	// Lower and Upper limit the key column after those.
	Lower, Upper Bound
	Reverse      bool
	// Columns are the positions in the schema to return.
	Columns []int
}

// Key describes an index that Select can use.
type Key struct {
	// Name is empty for the primary key.
	Name string
	// Columns are positions in the schema. Callers must not change them.
	Columns []int
	Unique  bool
}

// Keys lists the indexes that Select can use, the primary key first. It is empty if the table needs the engine.
func (t *Table) Keys() []Key {
	l := t.currentLayout()
	if l.Keyless || l.HasVirtual || !isOrdered(l.Primary) {
		return nil
	}
	keys := []Key{{Columns: l.Primary.Declared, Unique: true}}
	for _, index := range l.Indexes {
		if isOrdered(index) {
			keys = append(keys, Key{Name: index.Name, Columns: index.Declared, Unique: index.Unique})
		}
	}
	return keys
}

// SchemaAddr identifies the table's schema, so that a plan can be cached by it.
func (t *Table) SchemaAddr() chunk.Addr { return t.currentLayout().Addr }

// Select reads rows without the engine.
func (t *Table) Select(ctx *sql.Context, q Query) (*Rows, error) {
	table, err := t.current(ctx)
	if err != nil {
		return nil, err
	}
	position := table.indexNamed(cmp.Or(q.Index, layout.PrimaryName))
	if position < 0 {
		return nil, sql.ErrIndexNotFound.New(q.Index)
	}
	index := table.index(position)
	count := len(q.Equal)
	if q.Lower.Value != nil || q.Upper.Value != nil {
		count++
	}
	if count > len(index.Declared) || !isOrdered(index) {
		return nil, fmt.Errorf("index %s of %s cannot serve this query", index.Name, t.name)
	}
	fields := make([]interval, count)
	for i := range fields {
		field, codec := &fields[i], index.Fields[i].Codec
		field.order, field.runes = index.Order[i], -1
		if i < len(q.Equal) {
			field.low, err = edgeAt(ctx, codec, q.Equal[i], q.Equal[i] != nil)
			field.high = field.low
		} else if field.low, err = edgeAt(ctx, codec, q.Lower.Value, q.Lower.Inclusive && q.Lower.Value != nil); err == nil && q.Upper.Value != nil {
			field.high, err = edgeAt(ctx, codec, q.Upper.Value, q.Upper.Inclusive)
		}
		if err != nil {
			return nil, err
		}
	}
	rows := &Rows{spans: []span{newSpan(fields)}, reverse: q.Reverse}
	return rows, t.start(ctx, rows, table, position, q.Columns)
}

// eachRow visits the stored rows in order: in a keyless table, equal ones once.
func (t *Table) eachRow(ctx *sql.Context, visit func(layout.Row) error) error {
	rows, err := t.Select(ctx, Query{})
	if err != nil {
		return err
	}
	for {
		if more, err := rows.Advance(ctx); !more {
			return err
		}
		if err := visit(rows.row); err != nil {
			return err
		}
		rows.repeats = 0
	}
}
