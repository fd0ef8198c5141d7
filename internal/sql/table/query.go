package table

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Bound is one end of a range. A nil Field leaves that end open; NULLs are never in a bounded range.
type Bound struct {
	Field     []byte
	Inclusive bool
}

// Query is a direct read, in the order of an index. Its values are fields, encoded as their columns' are.
type Query struct {
	// Index may be empty for the primary key.
	Index string
	// Equal fixes the leading key columns.
	Equal [][]byte
	// Lower and Upper limit the key column after those.
	Lower, Upper Bound
	// Area, if not nil, takes the place of those in a spatial index. It selects the shapes that may touch it.
	Area    *geometry.Area
	Reverse bool
	// Columns are the positions in the schema to return.
	Columns []int
}

// Select reads rows without the engine.
func (t *Table) Select(ctx *sql.Context, q Query) (*Rows, error) {
	table, err := t.Current(ctx)
	if err != nil {
		return nil, err
	}
	return new(selection).start(ctx, t, table, &q)
}

// selection is the memory of one Select, which the next may use again.
type selection struct {
	rows  Rows
	spans [1]Span
	// search is memory for one by place.
	search cellSearch
}

func (s *selection) start(ctx *sql.Context, t *Table, table *Contents, q *Query) (*Rows, error) {
	position := table.IndexNamed(cmp.Or(q.Index, layout.PrimaryName))
	if position < 0 {
		return nil, sql.ErrIndexNotFound.New(q.Index)
	}
	index, fields := table.Index(position), s.spans[0].fields[:0]
	bounded := q.Lower.Field != nil || q.Upper.Field != nil
	serves := index.IsOrdered() &&
		(len(q.Equal) < len(index.Declared) || len(q.Equal) == len(index.Declared) && !bounded)
	if q.Area != nil {
		serves = index.Spatial && index.Searchable
	}
	if !serves {
		return nil, fmt.Errorf("index %s of %s cannot serve this query", index.Name, t.name)
	}
	for i, field := range q.Equal {
		at := Edge{Field: field, Set: true, Inclusive: field != nil}
		fields = append(fields, Interval{Order: index.Order[i], Low: at, High: at, Runes: -1})
	}
	if bounded {
		fields = append(fields, Interval{
			Order: index.Order[len(fields)], Runes: -1,
			Low:  Edge{Field: q.Lower.Field, Set: true, Inclusive: q.Lower.Inclusive && q.Lower.Field != nil},
			High: Edge{Field: q.Upper.Field, Set: q.Upper.Field != nil, Inclusive: q.Upper.Inclusive},
		})
	}
	key := s.spans[0].key
	s.spans[0] = NewSpan(fields)
	s.spans[0].key = key
	s.rows = Rows{Spans: s.spans[:], reverse: q.Reverse, rowKey: s.rows.rowKey, outputs: s.rows.outputs}
	if q.Area != nil {
		var err error
		if position, s.rows.Spans, err = t.spansOver(ctx, table, position, *q.Area, &s.search); err != nil {
			return nil, err
		}
	}
	return &s.rows, t.StartRead(ctx, &s.rows, table, position, q.Columns)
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
		if err := visit(rows.Stored); err != nil {
			return err
		}
		rows.repeats = 0
	}
}
