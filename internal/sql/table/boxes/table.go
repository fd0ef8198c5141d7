package boxes

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"iter"
	"math"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/spatial"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Table is a stored version of a table, with one of its spatial indexes.
type Table struct {
	Addr          chunk.Addr
	Layout        *layout.Layout
	Index         *layout.Index
	Storage       *edits.Storage
	Rows, Entries *edits.Map
}

// Hit is an entry of the index. Its Row is zero if that has yet to be read, and otherwise has been checked.
type Hit struct {
	Entry tuple.Tuple
	Row   layout.Row
	// IsInside is set only if the shape lies within a box of the area, clear of its edges.
	IsInside bool
}

var errNoCell = errors.New("an entry of a spatial index is not in the cell of its shape")

// isServed is false if a row alone does not tell its entry.
func (t *Table) isServed() bool {
	return t.Index.Predicate == "" && !t.Layout.Columns[t.Index.Declared[0]].Virtual && t.Rows.StoredRoot() != nil
}

// lineageName is the same for all versions whose rows and index have one form.
func (t *Table) lineageName() chunk.Addr {
	hash := sha256.Sum256(append(append(make([]byte, 0, 64), t.Layout.Addr[:]...), t.Index.Name...))
	return chunk.Addr(hash[:])
}

// reader tells where rows lie, from the chunks that the node has.
type reader struct {
	*Table
	ctx   *sql.Context
	coder *layout.Coder
}

func (t *Table) newReader(ctx *sql.Context) *reader {
	return &reader{t, ctx.WithContext(chunk.OnlyNear(ctx)), t.Layout.NewCoder("", t.Storage)}
}

// entryOf gives what the index has for a row, in the memory of reuse.
func (r *reader) entryOf(row layout.Row, reuse tuple.Tuple) (tuple.Tuple, error) {
	if err := row.Check(); err != nil {
		return nil, err
	}
	entry, err := r.coder.EncodeIndexKey(r.ctx, r.Index, row, nil, reuse)
	if err == nil && !hasCell(entry) {
		err = errNoCell
	}
	return entry, err
}

func (r *reader) extentOf(row layout.Row) (geometry.Extent, error) {
	column := &r.Layout.Columns[r.Index.Declared[0]]
	shape, err := column.Codec.Decode(r.ctx, r.Storage, row.At(column.Place))
	return spatial.ExtentOf(r.ctx, shape), err
}

func hasCell(entry tuple.Tuple) bool {
	return len(entry.Field(0)) == len(tuple.Cell{}) && entry[0] <= tuple.TopLevel
}

func squareOf(entry tuple.Tuple) tuple.Square { return tuple.Cell(entry).Square() }

func compareCells(entry tuple.Tuple, cell *tuple.Cell) int {
	return bytes.Compare(entry.Field(0), cell[:])
}

// Rectangles yields what the cells of a level must touch if their shapes may meet an area. On the globe an edge may
// leave the cell of its vertices, by an amount that the cell's size bounds, so the rectangles grow with the level.
func Rectangles(area *geometry.Area, level int) iter.Seq[tuple.Box] {
	return func(yield func(tuple.Box) bool) {
		for _, box := range area.Boxes {
			// Adjacent longitudes are at most 2^-45 degrees apart, and a cell is 2^level of them wide.
			parts, count := box.VertexBoxes(math.Ldexp(1, level-45))
			for _, part := range parts[:count] {
				part = part.AsStored()
				if !yield(tuple.Box{MinX: part.West, MinY: part.South, MaxX: part.East, MaxY: part.North}) {
					return
				}
			}
		}
	}
}
