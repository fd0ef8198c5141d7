package table

import (
	"bytes"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// maxRanges bounds a footprint. Past it neighbours are joined, which may cause a clash but cannot hide one.
const maxRanges = 16384

// usualSortKey is room that spares most sort keys their growing.
const usualSortKey = 32

// rangeSet is a Footprint that is being gathered, in bounded memory.
type rangeSet struct {
	ranges Footprint
	// count is the number of ranges, and kept what it was after they were last thinned.
	count, kept int
}

// ReadRangeBytes is about the most memory that the record of the root's reads takes.
func (r *Root) ReadRangeBytes() int {
	const rangeBytes = 3 * MaxEdgeBytes
	p := &r.Protection
	return rangeBytes * (p.count + p.undoable.count + p.marks.readsAfter.count)
}

func (p *rangeSet) add(table, index string, keys KeyRange) {
	if p.ranges == nil {
		p.ranges = Footprint{}
	}
	indexes := p.ranges[table]
	if indexes == nil {
		indexes = map[string]KeyRanges{}
		p.ranges[table] = indexes
	}
	indexes[index] = append(indexes[index], keys)
	if p.count++; p.count > max(maxRanges, 2*p.kept) {
		p.thin()
	}
}

// thin makes room for as many ranges again, as far as it can: each index keeps at least one.
func (p *rangeSet) thin() {
	p.replaceAll(KeyRanges.tidied)
	for p.kept = 0; p.count > maxRanges/2 && p.count != p.kept; {
		p.kept = p.count
		p.replaceAll(KeyRanges.halved)
	}
	p.kept = p.count
}

func (p *rangeSet) replaceAll(replace func(KeyRanges) KeyRanges) {
	p.count = 0
	for _, indexes := range p.ranges {
		for name, ranges := range indexes {
			indexes[name] = replace(ranges)
			p.count += len(indexes[name])
		}
	}
}

func (p *rangeSet) addTable(table string) { p.add(table, layout.PrimaryName, KeyRange{}) }

func (p *rangeSet) addRow(table string, primary *layout.Index, key tuple.Tuple) {
	if primary.HasLargeField {
		p.addTable(table)
		return
	}
	sortKey := primary.Order.AppendSortKey(make([]byte, 0, usualSortKey), edits.Plain(primary, len(primary.Fields), key))
	p.add(table, layout.PrimaryName, keysBetween(sortKey, sortKey))
}

// addValueOf takes one of the two rows of a change that the writer has prepared, with its entry. It adds that row's value,
// unless the change surely keeps it.
func (p *rangeSet) addValueOf(ctx *sql.Context, w *Writer, ix *IndexWriter, row layout.Row, entry tuple.Tuple) error {
	uncut, err := UncutEntry(ctx, w.Coder, ix.Index, row, entry)
	if uncut != nil {
		err = p.addValue(ctx, w, ix.Index, uncut)
	}
	if err != nil || bytes.Equal(ix.Before, ix.After) {
		return err
	}
	return p.addValue(ctx, w, ix.Index, entry)
}

// addValue adds the rows that have the value of an entry in a unique index, unless that has a NULL.
func (p *rangeSet) addValue(ctx context.Context, w *Writer, index *layout.Index, entry tuple.Tuple) error {
	var value []byte
	switch count := len(index.Declared); {
	case index.HasNull(entry):
		return nil
	case GoesByDigest(index):
		var err error
		if value, err = edits.OrderedDigestOf(ctx, w.Storage, index, entry); err != nil {
			return err
		}
	default:
		value = index.Order[:count].AppendSortKey(nil, edits.Plain(index, count, entry))
	}
	p.add(w.Name, index.Name, keysBetween(value, value))
	return nil
}

// SpansSortKeys reports whether the spans of an index are ranges of its sort keys.
func SpansSortKeys(index *layout.Index) bool {
	return !index.HasPrefix && !index.HasLargeField && !index.Spatial
}

func (p *rangeSet) addSpans(table string, index *layout.Index, spans []Span) {
	if !SpansSortKeys(index) {
		p.addTable(table)
		return
	}
	for i := range spans {
		p.add(table, index.Name, spans[i].keys())
	}
}

// AddPrefix adds the entries of an index whose first count fields equal those of key.
func (p *rangeSet) AddPrefix(table string, index *layout.Index, count int, key tuple.Tuple) {
	if SpansSortKeys(index) {
		prefix := index.Order[:count].AppendSortKey(nil, edits.Plain(index, count, key))
		p.add(table, index.Name, keysBetween(prefix, prefix))
	} else {
		p.addTable(table)
	}
}

// IdentifiesRows picks the indexes in which two changes of one key clash.
func IdentifiesRows(index *layout.Index) bool { return index.Primary || index.Unique }

// GoesByDigest picks the unique indexes whose sort keys do not show which values are equal. A Touched has the digests
// of their values in place of sort keys, and a Footprint may have both.
func GoesByDigest(index *layout.Index) bool {
	return index.Unique && !index.Primary && (index.HasLargeField || index.ScattersEquals)
}
