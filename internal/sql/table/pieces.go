package table

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

// Most of a long read goes to loading leaves. So once a span has proved long, the rest of it is cut into pieces by the
// entries' numbers, and those are read on spare cores, in memory that is used again. Each round of pieces is larger
// than the last, so that a LIMIT wastes little.
const (
	// Entries in a piece: some leaves' worth, or fewer if each has its row in a leaf of its own.
	pieceEntries = 128
	pieceLookups = 8
	// With a shortcut few entries become rows, and starting a piece would be much of the work.
	shortcutEntries = 512
	// A span is long after so many entries, or after a piece of lookups.
	longAfterEntries = 32
	// Pieces in a round.
	firstRound       = 8
	firstLookupRound = 32
	maxRound         = 128
	// pieceBytes is how much text a piece takes before it pauses.
	pieceBytes = 128 << 10
)

// pieces is the rest of a span: its entries from next to end.
type pieces struct {
	read      *Rows
	span      Span
	tree      tree.Tree
	next, end uint64
	// size is how many pieces the next round has. round is those of the last that are not used up.
	size  int
	round []piece
	// ahead may be nil. scouted is the entry up to which a scout has been.
	ahead   *tree.Ahead
	scouted uint64
}

// piece has the rows that it has read, and after them either an error or the entries from next to end.
type piece struct {
	rows      []sql.Row
	err       error
	next, end uint64
}

// findsRows reports that each entry leads to a row elsewhere.
func (r *Rows) findsRows() bool { return r.position > 0 && !r.covering }

// isLong reports whether to read the rest of the present span in pieces.
func (r *Rows) isLong() bool {
	return r.cursor != nil && (r.seen >= longAfterEntries || r.seen >= pieceLookups && r.findsRows()) &&
		!r.reverse && !r.table.Layout.Keyless && r.Spans[0].box == nil && r.Spans[0].recheck == nil
}

// cut takes the rest of the present span away from r.
func (r *Rows) cut(ctx *sql.Context) (_ *pieces, err error) {
	p := &pieces{read: r, span: r.Spans[0], next: r.cursor.Ordinal() + 1, size: firstRound}
	if r.findsRows() {
		p.size = firstLookupRound
	}
	if p.ahead = r.readAhead(&p.span); p.ahead != nil && ctx.Value(underLimit{}) == nil {
		p.ahead.Least = tree.LongWindow
	}
	p.span.spellings, r.scouted = nil, 0
	r.finishSpan()
	if p.tree, err = r.treeOf(ctx, &p.span); err != nil {
		return nil, err
	}
	if err := p.ahead.Reach(ctx, p.next); err != nil {
		return nil, err
	}
	p.end, err = p.tree.Rank(ctx, func(key []byte) (bool, error) { return p.span.locate(key) == above, nil })
	if err != nil {
		return nil, err
	}
	return p, nil
}

// nextRow gives the rows in order, and then io.EOF.
func (p *pieces) nextRow(ctx *sql.Context) (row sql.Row, err error) {
	for {
		if len(p.round) == 0 {
			if p.next >= p.end {
				return nil, io.EOF
			}
			if err := p.readRound(ctx); err != nil {
				return nil, err
			}
		}
		switch first := &p.round[0]; {
		case len(first.rows) > 0:
			row, first.rows = first.rows[0], first.rows[1:]
			return row, nil
		case first.err != nil:
			return nil, first.err
		case first.next < first.end:
			first.err = p.fill(ctx, first, true)
		default:
			p.round = p.round[1:]
		}
	}
}

func (p *pieces) readRound(ctx *sql.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	entries := uint64(pieceEntries)
	if p.read.findsRows() {
		entries = pieceLookups
	} else if p.read.shortcut != nil && !p.read.isCold() {
		entries = shortcutEntries
	}
	if err := p.readAhead(ctx, p.next); err != nil {
		return err
	}
	size := p.size
	if p.read.isCold() {
		size = min(size, p.sentFor(entries))
	}
	for ; len(p.round) < size && p.next < p.end; p.next += entries {
		p.round = append(p.round, piece{next: p.next, end: min(p.next+entries, p.end)})
	}
	p.size = min(2*p.size, maxRound)
	return parallel.Each(len(p.round), func(i int) error {
		p.round[i].err = p.fill(ctx, &p.round[i], false)
		return nil
	})
}

// fill reads on in a piece. Unless its rows are due, it pauses before one that has a value in a blob, of any size.
func (p *pieces) fill(ctx *sql.Context, piece *piece, due bool) error {
	r, scratch := p.read.inScratch()
	defer scratch.Reset()
	if r.shortcut != nil {
		var join func()
		r.shortcut, join = r.shortcut.Fork()
		defer join()
	}
	t := p.tree
	t.Source.Scratch = scratch
	cursor, err := t.SeekOrdinal(ctx, piece.next)
	if err != nil {
		return err
	}
	cursor.Unaided()
	var kept Keeper
	for size := 0; err == nil && size < pieceBytes; err = cursor.Next(ctx) {
		if key := cursor.Key(); p.span.admits(key) {
			if err = r.moveTo(ctx, key, cursor.Value()); err != nil {
				return err
			}
			if r.Filter.Passes(r) && !r.takesShortcut() {
				if !due && r.hasBlob() {
					return nil
				}
				row, err := r.decode(ctx, &kept)
				if err != nil {
					return err
				}
				piece.rows, size = append(withRoomFor(piece.rows, piece.end-piece.next), row), size+limits.RoughSize(row)
			}
		}
		if piece.next++; piece.next == piece.end {
			break
		}
	}
	return err
}

// moveTo is rowOf, but spares a scan the copies of its row.
func (r *Rows) moveTo(ctx *sql.Context, key, value tuple.Tuple) (err error) {
	if r.Stored.Key, r.Stored.Value = key, value; r.position > 0 {
		r.Stored, err = r.rowOf(ctx, r.Stored)
	} else if err = key.Check(); err == nil {
		err = value.Check()
	}
	return err
}

func withRoomFor(rows []sql.Row, most uint64) []sql.Row {
	if rows == nil {
		return make([]sql.Row, 0, most)
	}
	return rows
}

// inScratch returns a copy of r for another goroutine. What that reads is valid only until the scratch is reset.
func (r *Rows) inScratch() (*Rows, *tree.Scratch) {
	own := &struct {
		rows    Rows
		storage edits.Storage
		scratch tree.Scratch
	}{rows: *r, storage: *r.storage}
	own.storage.Source.Scratch = &own.scratch
	own.rows.storage, own.rows.rowKey, own.rows.slab = &own.storage, nil, nil
	return &own.rows, &own.scratch
}

func (r *Rows) hasBlob() bool {
	for i := range r.outputs {
		if e := r.outputs[i].codec.Encoding; e.IsAddr() || e.IsAdaptive() {
			if field := r.Field(i); field != nil && (e.IsAddr() || field[0] != tuple.InlineMarker) {
				return true
			}
		}
	}
	return false
}

// Keeper copies fields out of scratch memory, into blocks of rising size.
type Keeper struct{ Block []byte }

// Keep gives a copy that stays valid.
func (k *Keeper) Keep(field []byte) []byte {
	const firstBlock, maxBlock = 256, 8 << 10
	if len(field) > cap(k.Block)-len(k.Block) {
		k.Block = make([]byte, 0, max(len(field), min(max(2*cap(k.Block), firstBlock), maxBlock)))
	}
	start := len(k.Block)
	k.Block = append(k.Block, field...)
	return k.Block[start:len(k.Block):len(k.Block)]
}
