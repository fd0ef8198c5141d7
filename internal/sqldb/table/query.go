package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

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

func keysOf(l *layout.Layout) []Key {
	if l.Keyless || l.HasVirtual || !isOrdered(l.Primary) || hasPadding(l.Primary) {
		return nil
	}
	keys := []Key{{Columns: l.Primary.Declared, Unique: true}}
	for _, index := range l.Indexes {
		if isOrdered(index) && !hasPadding(index) {
			keys = append(keys, Key{Name: index.Name, Columns: index.Declared, Unique: index.Unique})
		}
	}
	return keys
}

// Select reads rows without the engine.
func (t *Table) Select(ctx *sql.Context, q Query) (*Rows, error) {
	table, err := t.current(ctx)
	if err != nil {
		return nil, err
	}
	return new(selection).start(ctx, t, table, q)
}

// selection is the memory of one Select, which the next may use again.
type selection struct {
	rows  Rows
	spans [1]span
	// edges has the fields that the span's intervals end at.
	edges []byte
}

func (s *selection) start(ctx *sql.Context, t *Table, table *contents, q Query) (*Rows, error) {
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
	var failure error
	edgeAt := func(i int, value any, inclusive bool) edge {
		if value == nil {
			return edge{set: true}
		}
		start := len(s.edges)
		edges, err := index.Fields[i].Codec.Append(ctx, nil, s.edges, value)
		if err != nil {
			failure = err
			return edge{}
		}
		s.edges = edges
		return edge{field: edges[start:], set: true, inclusive: inclusive}
	}
	s.edges = s.edges[:0]
	fields := slices.Grow(s.spans[0].fields[:0], count)[:count]
	for i := range fields {
		field := interval{order: index.Order[i], runes: -1}
		if i < len(q.Equal) {
			field.low = edgeAt(i, q.Equal[i], true)
			field.high = field.low
		} else if field.low = edgeAt(i, q.Lower.Value, q.Lower.Inclusive); q.Upper.Value != nil {
			field.high = edgeAt(i, q.Upper.Value, q.Upper.Inclusive)
		}
		fields[i] = field
	}
	if failure != nil {
		return nil, failure
	}
	key := s.spans[0].key
	s.spans[0] = newSpan(fields)
	s.spans[0].key = key
	s.rows = Rows{spans: s.spans[:], reverse: q.Reverse, rowKey: s.rows.rowKey}
	return &s.rows, t.start(ctx, &s.rows, table, position, q.Columns)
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
