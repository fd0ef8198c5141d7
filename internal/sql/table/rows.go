package table

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// Rows reads some spans of one index, in one version of a table.
type Rows struct {
	storage *edits.Storage
	name    string
	table   *contents
	// position says which of the table's maps is read.
	position int
	index    *layout.Index
	// spans are those not yet finished.
	spans   []span
	reverse bool
	filter  pushdown.Filter
	// shortcut may be nil. Only Next heeds it.
	shortcut pushdown.Shortcut
	// rechecked are the columns that the spans' recheck ranges are about.
	rechecked []int
	coder     *coder

	outputs []output
	// covering reports that a secondary index has all the outputs, so that its entry stands in for the row.
	covering bool

	// cursor is on the entry last read, or nil before a span.
	cursor *tree.Cursor
	// seen counts the entries that the cursor has been on. Next hands the rest of a long span to pieces.
	seen     int
	pieces   *pieces
	foreread *foreread
	// partial, unless it is nil, will put what the cursor has passed into the footprint.
	partial *partialRead
	// scouted is how many of the coming entries a scout has seen, and scouting how far it last went.
	scouted, scouting int
	row               layout.Row
	isInside          bool
	// repeats is how many more copies of a keyless row are due.
	repeats uint64
	rowKey  tuple.Tuple

	// slab is room for the engine's rows, which a long read allocates several at a time.
	slab     sql.Row
	slabRows int
}

const maxSlabRows = 16

type output struct {
	codec layout.Codec
	place layout.Place
}

// start completes rows, whose spans are set, for a read of the map at position.
func (t *Table) start(ctx *sql.Context, rows *Rows, table *contents, position int, columns []int) error {
	index := table.index(position)
	t.root.protectRows(t.name, table.layout, index, rows)
	// Only a lookup by primary key sees pending edits. Any other read has them put into its tree first.
	if table.maps[position].Pending() > 0 && (position > 0 || slices.ContainsFunc(rows.spans, func(s span) bool {
		return s.onlyKey(len(index.Fields)) == nil
	})) {
		settled, err := table.maps[position].Settle(ctx, &t.root.storage, index)
		if err != nil {
			return err
		}
		table = table.copy()
		table.maps[position] = settled
		t.root.set(t.name, table)
	}
	rows.storage, rows.name, rows.table, rows.position, rows.index = &t.root.storage, t.name, table, position, index
	rows.covering = position > 0 && !table.layout.Keyless && !index.HasPrefix &&
		!slices.ContainsFunc(columns, func(column int) bool { return index.FieldOf(column) < 0 })
	rows.outputs = slices.Grow(rows.outputs[:0], len(columns))[:len(columns)]
	for i, column := range columns {
		rows.outputs[i] = output{table.layout.Columns[column].Codec, table.layout.Columns[column].Place}
		if rows.covering {
			rows.outputs[i].place = layout.Place{InKey: true, Field: index.FieldOf(column)}
		}
	}
	return nil
}

// Advance moves to the next row, and reports whether there is one.
func (r *Rows) Advance(ctx *sql.Context) (found bool, err error) {
	for !found && err == nil && r.hasMore() {
		found, err = r.try(ctx)
	}
	return found, err
}

func (r *Rows) hasMore() bool { return r.repeats > 0 || len(r.spans) > 0 }

// try moves on by one entry, and reports whether that gave a row.
func (r *Rows) try(ctx *sql.Context) (bool, error) {
	if r.repeats > 0 {
		r.repeats--
		return true, nil
	}
	r.partial.noteReader(r)
	if err := r.scoutIfDue(ctx); err != nil {
		return false, err
	}
	current := &r.spans[0]
	var err error
	if r.row, err = r.nextRow(ctx); err != nil || !r.row.Exists() || !r.filter.Passes(r) {
		return false, err
	}
	if current.recheck != nil {
		if holds, err := r.recheck(ctx, current.recheck); err != nil || !holds {
			return false, err
		}
	}
	if r.table.layout.Keyless {
		r.repeats = max(tuple.Copies(r.row.Value), 1) - 1
	}
	return true, nil
}

// nextEntry returns the next entry of the first span, or the zero Row. It drops the span once that is finished.
func (r *Rows) nextEntry(ctx *sql.Context, s *span) (entry layout.Row, err error) {
	if r.cursor == nil && r.needsPreparing() {
		if err := r.prepare(ctx); err != nil {
			return layout.Row{}, err
		}
	}
	if r.cursor != nil {
		err = r.step(ctx)
	} else if key := s.onlyKey(len(r.index.Fields)); key != nil && r.position == 0 {
		if entry, err = r.table.maps[0].Find(ctx, r.storage, r.index, key); entry.Exists() && !s.admits(entry.Key) {
			entry = layout.Row{}
		}
		r.finishSpan()
		return entry, err
	} else {
		if r.seen, err = 0, r.seek(ctx, s.locate); err == nil {
			r.readAhead(s)
		}
	}
	if err == nil && s.box != nil {
		err = r.skipToBox(ctx, s.box)
	}
	for ; err == nil && r.cursor != nil && r.cursor.Valid(); err = r.step(ctx) {
		r.seen++
		key := r.cursor.Key()
		if s.locate(key) != inside {
			break
		} else if s.admits(key) {
			return layout.Row{Key: key, Value: r.cursor.Value()}, nil
		}
	}
	r.finishSpan()
	return layout.Row{}, err
}

// finishSpan goes on to the next spelling of the first span, or else to the next span.
func (r *Rows) finishSpan() {
	if r.cursor = nil; len(r.spans[0].spellings) > 0 {
		r.spans[0].nextSpelling()
	} else {
		r.spans = r.spans[1:]
	}
}

func (r *Rows) step(ctx *sql.Context) error {
	if r.reverse {
		return r.cursor.Prev(ctx)
	}
	return r.cursor.Next(ctx)
}

func (r *Rows) seek(ctx *sql.Context, locate func(tuple.Tuple) int) error {
	t, err := r.treeOf(ctx, &r.spans[0])
	if err != nil {
		return err
	}
	if r.reverse {
		r.cursor, err = t.SeekBefore(ctx, func(key []byte) (bool, error) { return locate(key) == above, nil })
		return err
	}
	reached := func(key []byte) (bool, error) { return locate(key) != below, nil }
	if fields := r.spans[0].fields; len(fields) > 0 && fields[0].order.IsInteger() {
		r.cursor, err = t.SeekNear(ctx, fields[0].order.Number(fields[0].low.field), reached)
	} else {
		r.cursor, err = t.Seek(ctx, reached)
	}
	return err
}

func (r *Rows) rowOf(ctx *sql.Context, entry layout.Row) (layout.Row, error) {
	if r.position == 0 {
		return entry, entry.Check()
	}
	if err := entry.Key.Check(); err != nil || r.covering {
		return entry, err
	}
	r.rowKey = r.index.AppendRowKey(r.rowKey[:0], entry.Key)
	row, err := r.table.maps[0].Find(ctx, r.storage, r.table.layout.Primary, r.rowKey)
	switch {
	case err != nil:
		return row, err
	case row.Exists():
		return row, row.Check()
	case r.table.layout.Keyless: // Dolt leaves entries behind for the rows that INSERT IGNORE skipped
		return row, nil
	default:
		return row, errDanglingEntry(r.name, r.index)
	}
}

func errDanglingEntry(table string, index *layout.Index) error {
	return fmt.Errorf("%w: index %s of %s has an entry for a row that is not there", tuple.ErrMalformed,
		index.Name, table)
}

func (r *Rows) recheck(ctx *sql.Context, ranges []sql.MySQLRange) (bool, error) {
	if r.coder == nil {
		r.coder = newCoder(r.table.layout, r.name, r.storage)
	}
	values, err := r.coder.Decode(ctx, r.row)
	if err != nil {
		return false, err
	}
	for _, candidate := range ranges {
		if holds, err := rangeHolds(ctx, candidate, r.rechecked, values); holds || err != nil {
			return holds, err
		}
	}
	return false, nil
}

// Field gives the i-th selected column of the current row as it is stored, or nil for NULL.
func (r *Rows) Field(i int) []byte { return r.row.At(r.outputs[i].place) }

// Next implements sql.RowIter. It leaves virtual columns to the engine.
func (r *Rows) Next(ctx *sql.Context) (_ sql.Row, err error) {
	err = turns.SmallStep(ctx)
	for found := false; err == nil; {
		switch {
		case found && r.takesShortcut():
			found, err = false, turns.SmallStep(ctx)
		case found:
			return r.decode(ctx, nil)
		case r.pieces != nil:
			if row, err := r.pieces.nextRow(ctx); !errors.Is(err, io.EOF) {
				return row, err
			}
			r.pieces = nil
		case !r.hasMore():
			return nil, io.EOF
		case r.isLong():
			r.pieces, err = r.cut(ctx)
		default:
			found, err = r.try(ctx)
		}
	}
	return nil, err
}

func (r *Rows) takesShortcut() bool { return r.shortcut != nil && r.shortcut.Takes(r) }

// decode gives the current row. Without a keeper, its texts share the memory of its leaf.
func (r *Rows) decode(ctx *sql.Context, kept *keeper) (row sql.Row, err error) {
	width := len(r.outputs)
	if len(r.slab) < width || r.slab == nil {
		r.slabRows = min(2*r.slabRows+1, maxSlabRows)
		r.slab = make(sql.Row, r.slabRows*width)
	}
	row, r.slab = r.slab[:width:width], r.slab[width:]
	for i := range row {
		codec, field := &r.outputs[i].codec, r.Field(i)
		if kept != nil && codec.Encoding.Width() == 0 {
			field = kept.keep(field)
		}
		if row[i], err = codec.Decode(ctx, r.storage, field); err != nil {
			return nil, err
		}
	}
	return row, nil
}

// Close implements sql.RowIter.
func (r *Rows) Close(*sql.Context) error { return nil }
