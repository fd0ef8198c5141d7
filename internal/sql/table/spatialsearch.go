package table

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// spatialLookup picks a spatial index for the first filter that one can serve. The engine's planner is not asked,
// because it joins and intersects boxes as if they were ranges of numbers, which loses rows.
func (t *Table) spatialLookup(ctx *sql.Context, l *layout.Layout, filters []sql.Expression) (sql.IndexLookup, bool) {
	for _, index := range l.Indexes {
		if !index.Spatial || !index.Searchable || index.Predicate != "" {
			continue
		}
		isColumn := func(field *expression.GetField) bool { return l.ColumnByName(field.Name()) == index.Declared[0] }
		if area := spatial.FixedArea(ctx, isColumn, filters...); !area.Everywhere && !listsKeys(l, filters) {
			key := sql.MySQLRangeCollection{{sql.ClosedRangeColumnExpr(area, area, spatial.AreaType)}}
			return sql.IndexLookup{Index: t.newIndex(l, index), Ranges: key, IsSpatialLookup: true}, true
		}
	}
	return sql.IndexLookup{}, false
}

// listsKeys reports whether a filter names the rows by a unique column, which beats any search by place.
func listsKeys(l *layout.Layout, filters []sql.Expression) bool {
	return slices.ContainsFunc(filters, func(filter sql.Expression) bool {
		op, left, _, _ := analyzer.IndexLeafChildren(filter)
		column, ok := left.(*expression.GetField)
		if !ok || op != sql.IndexScanOpEq && op != sql.IndexScanOpInSet {
			return false
		}
		isKey := func(index *layout.Index) bool {
			return (index.Unique || index == l.Primary) &&
				slices.Equal(index.Declared, []int{l.ColumnByName(column.Name())})
		}
		return isKey(l.Primary) || slices.ContainsFunc(l.Indexes, isKey)
	})
}

// areaOf recognises a search for the shapes that may touch an area. The engine tests each of them itself.
func areaOf(ranges []sql.MySQLRange) (area geometry.Area, ok bool) {
	if len(ranges) == 1 && len(ranges[0]) == 1 {
		from, _ := ranges[0][0].LowerBound.(sql.Below)
		area, ok = from.Key.(geometry.Area)
	}
	return area, ok
}

// spansOver returns the spans that have an area's shapes, and their map: the spatial index at position, or the rows.
func (t *Table) spansOver(ctx *sql.Context, table *Contents, position int, area geometry.Area, search *cellSearch) (int, []Span, error) {
	index := table.Index(position)
	switch {
	case area.Everywhere || !index.Searchable:
		return 0, []Span{{}}, nil
	case area.Boxes == nil:
		return position, nil, nil
	}
	if other, err := t.isInOtherSystem(ctx, table, index.Declared[0], area.SRID); other || err != nil {
		return 0, []Span{{}}, err
	}
	search.reset()
	search.area, search.boxes = area, t.Root.Store.Cache.boxes
	return position, []Span{{box: search}}, nil
}

// isInOtherSystem lets the first row stand for a column that declares no SRID. A search in the wrong system must fail
// as a scan does, rather than find nothing.
func (t *Table) isInOtherSystem(ctx *sql.Context, table *Contents, position int, srid uint32) (bool, error) {
	column := &table.Layout.Columns[position]
	if typed, ok := column.Codec.Type.(sql.SpatialColumnType); !ok || column.Virtual {
		return false, nil
	} else if _, declared := typed.GetSpatialTypeSRID(); declared {
		return false, nil
	}
	rows := t.glance(table, 0, Span{})
	if found, err := rows.Advance(ctx); !found {
		return true, err // any rows are pending, and so few
	}
	value, err := column.Codec.Decode(ctx, rows.storage, rows.Stored.At(column.Place))
	shape, ok := value.(types.GeometryValue)
	return ok && shape.GetSRID() != srid, err
}

// skipToBox moves the cursor on until its cell is selected, jumping over the stretches of the curve that lie outside.
func (r *Rows) skipToBox(ctx *sql.Context, box *cellSearch) error {
	for r.cursor.Valid() {
		field := tuple.Tuple(r.cursor.Key()).Field(0)
		if len(field) != len(tuple.Cell{}) || field[0] > tuple.TopLevel {
			return fmt.Errorf("%w: index %s has an entry without a cell", tuple.ErrMalformed, r.Index.Name)
		}
		next := box.next(tuple.Cell(field))
		if next == tuple.Cell(field) {
			return nil
		}
		reached := func(key []byte) (bool, error) { return bytes.Compare(tuple.Tuple(key).Field(0), next[:]) >= 0, nil }
		if err := r.cursor.SkipTo(ctx, reached); err != nil {
			return err
		}
	}
	return nil
}

// entriesOver is RowsIn for a spatial index. It has to pass each entry, so it gives up where a scan would be as good.
func (t *Table) entriesOver(ctx *sql.Context, table *Contents, position int, area geometry.Area) (float64, bool) {
	const fewEntries, rowsPerLookup = 32, 16
	if area.Everywhere {
		return 0, false
	}
	rows := t.glance(table, position, Span{box: &cellSearch{area: area}})
	for count := range max(fewEntries, table.Count/rowsPerLookup) {
		if entry, err := rows.nextEntry(ctx, &rows.Spans[0]); !entry.Exists() {
			return float64(count), err == nil
		}
	}
	return 0, false
}

// glance is a read that only helps to choose another. It sees no pending edits, and no transaction protects it.
func (t *Table) glance(table *Contents, position int, s Span) *Rows {
	return &Rows{
		storage: &t.Root.Storage, table: table, position: position, Index: table.Index(position), Spans: []Span{s},
	}
}
