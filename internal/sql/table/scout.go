package table

import (
	"bytes"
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
func (r *Rows) readAhead(s *span) *tree.Ahead {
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

// scout sends for what the next count entries lead to.
func (r *Rows) scout(ctx *sql.Context, count int) error {
	listsKeys := r.position == 0 && len(r.spans) > 1
	if !r.findsRows() && !listsKeys && !r.mayHaveBlobs() {
		return nil
	}
	scout := *r
	scout.spans, scout.rowKey = slices.Clone(r.spans[:min(count, len(r.spans))]), nil
	if r.cursor != nil {
		scout.cursor = r.cursor.Clone()
	}
	if listsKeys {
		if err := r.prefetchRows(ctx, scout.listedKeys()); err != nil {
			return err
		}
	}
	var entries []layout.Row
	var keys [][]byte
	for (r.findsRows() || r.mayHaveBlobs()) && len(entries) < count && len(scout.spans) > 0 {
		entry, err := scout.nextEntry(ctx, &scout.spans[0])
		if err != nil {
			return err
		}
		if !entry.Exists() || entry.Key.Check() != nil {
			continue
		}
		if entries = append(entries, entry); r.findsRows() {
			keys = append(keys, r.index.AppendRowKey(nil, entry.Key))
		}
	}
	if err := r.prefetchRows(ctx, keys); err != nil || !r.mayHaveBlobs() {
		return err
	}
	return scout.prefetchBlobs(ctx, entries)
}

// listedKeys has the keys of the spans that are a single row.
func (r *Rows) listedKeys() (keys [][]byte) {
	for i := range r.spans {
		if key := r.spans[i].onlyKey(len(r.index.Fields)); key != nil {
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys
}

func (r *Rows) prefetchRows(ctx *sql.Context, keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	rows, err := r.table.maps[0].Tree(ctx, r.storage, r.table.layout.Primary)
	if err != nil {
		return err
	}
	return rows.Prefetch(ctx, keys)
}

func (r *Rows) mayHaveBlobs() bool {
	return slices.ContainsFunc(r.outputs, func(o output) bool { return o.mayBeBlob() })
}

func (o *output) mayBeBlob() bool { return o.codec.Encoding.IsAddr() || o.codec.Encoding.IsAdaptive() }

func (r *Rows) prefetchBlobs(ctx *sql.Context, entries []layout.Row) (err error) {
	var blobs []chunk.Addr
	for _, entry := range entries {
		if r.row, err = r.rowOf(ctx, entry); err != nil {
			return err
		}
		if !r.row.Exists() || !r.passesSieve() {
			continue
		}
		for i := range r.outputs {
			if field := r.Field(i); field != nil && r.outputs[i].mayBeBlob() {
				if _, blob, err := tuple.Content(r.outputs[i].codec.Encoding, field); err == nil && !blob.IsZero() {
					blobs = append(blobs, blob)
				}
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
	scout.spans, scout.cursor = []span{p.span}, cursor
	p.read.scouting = min(max(4*p.read.scouting, firstScouting), maxScouting)
	p.scouted = first + uint64(p.read.scouting)
	return scout.scout(ctx, p.read.scouting)
}

// sentFor is how many pieces of a size lie within what was sent for. A round that went further would wait for each leaf.
func (p *pieces) sentFor(entries uint64) int {
	stride := p.ahead.Stride(p.next)
	if p.scouted > p.next {
		stride = min(stride, p.scouted-p.next)
	}
	return int(min(max(stride/entries, uint64(parallel.Ways())), maxRound))
}
