package table

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Where chunks come from upstream, a read would wait a round trip for each row that an entry or a listed key leads to,
// and for each value in a blob. So a scout goes over the coming entries first, and sends for all of those together.
// It goes further each time, so that a LIMIT wastes little.
const (
	firstScouting = 16
	maxScouting   = 2048
)

// isCold reports whether the read is one that has had to wait for another node.
func (r *Rows) isCold() bool { return chunk.Cold(r.storage.Source.Chunks) != nil }

// readAhead tells the cursor where its span ends, so that it sends for nothing past that.
func (r *Rows) readAhead(s *Span) *tree.Ahead {
	ahead := r.cursor.ReadAhead(r.reverse)
	if ahead != nil && s.box == nil {
		s, past := *s, above
		if r.reverse {
			past = below
		}
		ahead.Outside = func(key []byte) bool { return s.locate(key) == past }
	}
	return ahead
}

// scoutIfDue is called before each entry.
func (r *Rows) scoutIfDue(ctx *sql.Context) error {
	if r.scouted > 0 {
		r.scouted--
		return nil
	}
	if !r.isCold() {
		return nil
	}
	r.scouting = min(max(4*r.scouting, firstScouting), maxScouting)
	r.scouted = r.scouting - 1
	return r.scout(ctx, r.scouting)
}

// scout prefetches what the next count entries lead to.
func (r *Rows) scout(ctx *sql.Context, count int) error {
	spans := r.Spans[:min(count, len(r.Spans))]
	if len(spans) > 1 {
		if err := prefetch(ctx, r.storage.Source.Chunks, spans, r.readFirst); err != nil {
			return err
		}
	}
	if !r.findsRows() && !r.mayHaveBlobs() {
		return nil
	}
	scout := *r
	scout.Spans, scout.rowKey = slices.Clone(spans), nil
	if r.cursor != nil {
		scout.cursor = r.cursor.Clone()
	}
	var entries []layout.Row
	if box := spans[0].box; box != nil {
		for _, c := range box.candidates[:min(count, len(box.candidates))] {
			entries = append(entries, layout.Row{Key: c.Entry})
		}
		if box.ended {
			scout.finishSpan()
		}
	}
	for len(entries) < count && len(scout.Spans) > 0 {
		entry, err := scout.nextEntry(ctx, &scout.Spans[0])
		if err != nil {
			return err
		}
		if entry.Exists() {
			entries = append(entries, entry)
		}
	}
	return prefetch(ctx, r.storage.Source.Chunks, entries, scout.readRow)
}

// prefetch is chunk.Prefetch for reads that need the engine's context.
func prefetch[T any](ctx *sql.Context, chunks chunk.Getter, items []T, reads func(*sql.Context, T) error) error {
	_, err := chunk.Prefetch(ctx, chunks, items, InContext(ctx, reads))
	return err
}

// InContext adapts reads that need the engine's context to package chunk.
func InContext[T any](ctx *sql.Context, reads func(*sql.Context, T) error) chunk.Reads[T] {
	return func(dry context.Context, item T) error { return reads(ctx.WithContext(dry), item) }
}

// readFirst reads the first entry of a span, and leaves r as it is.
func (r *Rows) readFirst(ctx *sql.Context, s Span) error {
	scout := *r
	scout.Spans, scout.cursor = []Span{s}, nil
	_, err := scout.nextEntry(ctx, &scout.Spans[0])
	return err
}

func (r *Rows) mayHaveBlobs() bool {
	return slices.ContainsFunc(r.outputs, func(o output) bool { return o.mayBeBlob() })
}

func (o *output) mayBeBlob() bool { return o.codec.Encoding.IsAddr() || o.codec.Encoding.IsAdaptive() }

// readRow moves a scout to the row of an entry, and prefetches the large values that are wanted of it.
func (r *Rows) readRow(ctx *sql.Context, entry layout.Row) (err error) {
	if r.Stored, err = r.rowOf(ctx, entry); err != nil || !r.Stored.Exists() || !r.Filter.Passes(r) {
		return err
	}
	var blobs []chunk.Addr
	for i := range r.outputs {
		if field := r.Field(i); field != nil && r.outputs[i].mayBeBlob() {
			if _, blob, err := tuple.Content(r.outputs[i].codec.Encoding, field); err == nil && !blob.IsZero() {
				blobs = append(blobs, blob)
			}
		}
	}
	return tree.PrefetchBlobs(ctx, r.storage.Source.Chunks, blobs)
}

// readAhead sends for what a round of pieces will read, from the entry at first on.
func (p *pieces) readAhead(ctx *sql.Context, first uint64) error {
	if !p.read.isCold() {
		return nil
	}
	if err := p.ahead.Reach(ctx, first); err != nil || !p.read.findsRows() && !p.read.mayHaveBlobs() {
		return err
	}
	if first < p.scouted {
		return nil
	}
	cursor, err := p.tree.SeekOrdinal(ctx, first-1)
	if err != nil {
		return err
	}
	cursor.Unaided()
	scout := *p.read
	scout.Spans, scout.cursor = []Span{p.span}, cursor
	p.read.scouting = min(max(4*p.read.scouting, firstScouting), maxScouting)
	p.scouted = first + uint64(p.read.scouting)
	return scout.scout(ctx, p.read.scouting)
}

// sentFor is how many pieces of a size lie within what was sent for. A round that went further would wait for each
// leaf.
func (p *pieces) sentFor(entries uint64) int {
	stride := p.ahead.Stride(p.next)
	if p.scouted > p.next {
		stride = min(stride, p.scouted-p.next)
	}
	return int(min(max(stride/entries, uint64(parallel.Ways())), maxRound))
}
