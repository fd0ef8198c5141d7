package table

import (
	"bytes"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// spatialLookup picks a spatial index for the first filter that one can serve. The engine's planner is not asked,
// because it joins and intersects boxes as if they were ranges of numbers, which loses rows.
func (t *Table) spatialLookup(ctx *sql.Context, l *layout.Layout, filters []sql.Expression) (sql.IndexLookup, bool) {
	for _, index := range l.Indexes {
		if !index.Spatial || !index.Searchable || index.Predicate != "" {
			continue
		}
		for _, filter := range filters {
			search, ok := spatial.SearchFor(ctx, filter)
			if !ok || l.ColumnByName(search.Column.Name()) != index.Declared[0] || listsKeys(l, filters) {
				continue
			}
			corners := rangeOf(search.Box, l.Columns[index.Declared[0]].Codec.Type)
			return sql.IndexLookup{Index: t.newIndex(l, index), Ranges: corners, IsSpatialLookup: true}, true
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

// rangeOf carries a box through the engine's plan to boxOf.
func rangeOf(box geometry.Box, column sql.Type) sql.MySQLRangeCollection {
	low, high := types.Point{X: box.West, Y: box.South}, types.Point{X: box.East, Y: box.North}
	if box.Globe != nil {
		low.SRID, high.SRID = box.Globe.SRID, box.Globe.SRID
	}
	return sql.MySQLRangeCollection{{{
		LowerBound: sql.Below{Key: low, Typ: column}, UpperBound: sql.Above{Key: high, Typ: column}, Typ: column,
	}}}
}

// boxOf recognises a search for the shapes that may touch a box. The engine tests each of them itself.
func boxOf(lookup sql.IndexLookup, ranges []sql.MySQLRange) (box geometry.Box, ok bool) {
	if !lookup.IsSpatialLookup || len(ranges) != 1 {
		return box, false
	}
	from, _ := ranges[0][0].LowerBound.(sql.Below)
	to, _ := ranges[0][0].UpperBound.(sql.Above)
	low, hasLow := from.Key.(types.Point)
	high, hasHigh := to.Key.(types.Point)
	box = geometry.Box{West: low.X, South: low.Y, East: high.X, North: high.Y, Globe: srs.GlobeOf(low.SRID)}
	return box, hasLow && hasHigh
}

// cellSearch selects the cells of a spatial index that may hold shapes which meet a box.
//
// As in Dolt, a shape's cell holds its vertices. On the globe its edges may leave the cell, by an amount that the
// cell's size bounds, so each level is searched with its own margin. A shape that crosses the date line or goes around
// a pole has longitudes of both signs. That puts it in the one cell of the top level, which every search reads.
type cellSearch struct {
	box geometry.Box
	// The first count of the rectangles serve the cells of one level.
	level      byte
	rectangles [2]geometry.Box
	count      int
}

// next returns the first selected cell, from the given one on.
func (s *cellSearch) next(from tuple.Cell) (next tuple.Cell, found bool) {
	for ; from[0] <= tuple.TopLevel; from = (tuple.Cell{from[0] + 1}) {
		if s.count == 0 || s.level != from[0] {
			// Adjacent longitudes are at most 2^-45 degrees apart, and a cell is 2^level of them wide.
			s.level = from[0]
			s.rectangles, s.count = s.box.VertexBoxes(math.Ldexp(1, int(s.level)-45))
		}
		for _, r := range s.rectangles[:s.count] {
			if s.box.Globe.IsStoredSwapped() {
				r.West, r.South, r.East, r.North = r.South, r.West, r.North, r.East
			}
			cell, ok := tuple.Box{MinX: r.West, MinY: r.South, MaxX: r.East, MaxY: r.North}.NextCell(from)
			if ok && cell[0] == s.level && (!found || bytes.Compare(cell[:], next[:]) < 0) {
				next, found = cell, true
			}
		}
		if found {
			break
		}
	}
	return next, found
}
