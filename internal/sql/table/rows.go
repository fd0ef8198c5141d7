package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// Rows reads some spans of one index, in one version of a table.
type Rows struct {
	storage *edits.Storage
	name    string
	table   *Contents
	// position says which of the table's maps is read.
	position int
	Index    *layout.Index
	// Spans are those not yet finished.
	Spans   []Span
	reverse bool
	Filter  pushdown.Filter
	// shortcut may be nil. Only Next heeds it.
	shortcut pushdown.Shortcut
	// rechecked are the columns that the spans' recheck ranges are about.
	rechecked []int
	coder     *coding.Coder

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
	Stored            layout.Row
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

// StartRead completes rows, whose spans are set, for a read of the map at position.
func (t *Table) StartRead(ctx *sql.Context, rows *Rows, table *Contents, position int, columns []int) error {
	index := table.Index(position)
	t.Root.protectRows(t.name, table.Layout, index, rows)
	// Only a lookup by primary key sees pending edits. Any other read has them put into its tree first.
	if table.Maps[position].Pending() > 0 && (position > 0 || slices.ContainsFunc(rows.Spans, func(s Span) bool {
		return s.OnlyKey(len(index.Fields)) == nil
	})) {
		settled, err := table.Maps[position].Settle(ctx, &t.Root.Storage, index)
		if err != nil {
			return err
		}
		table = table.Copy()
		table.Maps[position] = settled
		t.Root.Set(t.name, table)
	}
	rows.storage, rows.name, rows.table, rows.position, rows.Index = &t.Root.Storage, t.name, table, position, index
	rows.covering = position > 0 && !table.Layout.Keyless && !index.HasPrefix &&
		!slices.ContainsFunc(columns, func(column int) bool { return index.FieldOf(column) < 0 })
	rows.outputs = slices.Grow(rows.outputs[:0], len(columns))[:len(columns)]
	for i, column := range columns {
		rows.outputs[i] = output{table.Layout.Columns[column].Codec, table.Layout.Columns[column].Place}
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

func (r *Rows) hasMore() bool { return r.repeats > 0 || len(r.Spans) > 0 }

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
	current := &r.Spans[0]
	var err error
	if r.Stored, err = r.nextRow(ctx); err != nil || !r.Stored.Exists() || !r.Filter.Passes(r) {
		return false, err
	}
	if current.recheck != nil {
		if holds, err := r.recheck(ctx, current.recheck); err != nil || !holds {
			return false, err
		}
	}
	if r.table.Layout.Keyless {
		r.repeats = max(tuple.Copies(r.Stored.Value), 1) - 1
	}
	return true, nil
}

// nextEntry returns the next entry of the first span, or the zero Row. It drops the span once that is finished.
func (r *Rows) nextEntry(ctx *sql.Context, s *Span) (entry layout.Row, err error) {
	if r.cursor == nil && r.needsPreparing() {
		if err := r.prepare(ctx); err != nil {
			return layout.Row{}, err
		}
	}
	if r.cursor != nil {
		err = r.step(ctx)
	} else if key := s.OnlyKey(len(r.Index.Fields)); key != nil && r.position == 0 {
		if entry, err = r.table.Maps[0].Find(ctx, r.storage, r.Index, key); entry.Exists() && !s.admits(entry.Key) {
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
	if r.cursor = nil; len(r.Spans[0].spellings) > 0 {
		r.Spans[0].nextSpelling()
	} else {
		r.Spans = r.Spans[1:]
	}
}

func (r *Rows) step(ctx *sql.Context) error {
	if r.reverse {
		return r.cursor.Prev(ctx)
	}
	return r.cursor.Next(ctx)
}

func (r *Rows) seek(ctx *sql.Context, locate func(tuple.Tuple) int) error {
	t, err := r.treeOf(ctx, &r.Spans[0])
	if err != nil {
		return err
	}
	if r.reverse {
		r.cursor, err = t.SeekBefore(ctx, func(key []byte) (bool, error) { return locate(key) == above, nil })
		return err
	}
	reached := func(key []byte) (bool, error) { return locate(key) != below, nil }
	if fields := r.Spans[0].fields; len(fields) > 0 && fields[0].Order.IsInteger() {
		r.cursor, err = t.SeekNear(ctx, fields[0].Order.Number(fields[0].Low.Field), reached)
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
	r.rowKey = r.Index.AppendRowKey(r.rowKey[:0], entry.Key)
	row, err := r.table.Maps[0].Find(ctx, r.storage, r.table.Layout.Primary, r.rowKey)
	switch {
	case err != nil:
		return row, err
	case row.Exists():
		return row, row.Check()
	case r.table.Layout.Keyless: // Dolt leaves entries behind for the rows that INSERT IGNORE skipped
		return row, nil
	default:
		return row, DanglingEntryError(r.name, r.Index)
	}
}

// DanglingEntryError is for an entry of an index that has no row.
func DanglingEntryError(table string, index *layout.Index) error {
	return fmt.Errorf("%w: index %s of %s has an entry for a row that is not there", tuple.ErrMalformed,
		index.Name, table)
}

func (r *Rows) recheck(ctx *sql.Context, ranges []sql.MySQLRange) (bool, error) {
	if r.coder == nil {
		r.coder = coding.NewCoder(r.table.Layout, r.name, r.storage)
	}
	values, err := r.coder.Decode(ctx, r.Stored)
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
func (r *Rows) Field(i int) []byte { return r.Stored.At(r.outputs[i].place) }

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
func (r *Rows) decode(ctx *sql.Context, kept *Keeper) (row sql.Row, err error) {
	width := len(r.outputs)
	if len(r.slab) < width || r.slab == nil {
		r.slabRows = min(2*r.slabRows+1, maxSlabRows)
		r.slab = make(sql.Row, r.slabRows*width)
	}
	row, r.slab = r.slab[:width:width], r.slab[width:]
	for i := range row {
		codec, field := &r.outputs[i].codec, r.Field(i)
		if kept != nil && codec.Encoding.Width() == 0 {
			field = kept.Keep(field)
		}
		if row[i], err = codec.Decode(ctx, r.storage, field); err != nil {
			return nil, err
		}
	}
	return row, nil
}

// Close implements sql.RowIter.
func (r *Rows) Close(*sql.Context) error { return nil }

// DrainRows visits all rows, and closes them.
func DrainRows(ctx *sql.Context, rows sql.RowIter, visit func(sql.Row) error) (err error) {
	defer func() { err = cmp.Or(err, rows.Close(ctx)) }()
	for {
		row, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}
