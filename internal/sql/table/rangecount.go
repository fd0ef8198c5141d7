package table

import (
	"github.com/dolthub/go-mysql-server/sql"
)

// countedSpans bounds the spans of a lookup that are counted. They stand for the others.
const countedSpans = 8

// RowsIn tells a planner about how many entries a lookup passes, from the counts in the tree's nodes. It does not see
// edits that are pending, and adds nothing to what a transaction has read.
func (t *Table) RowsIn(ctx *sql.Context, lookup sql.IndexLookup) (rows float64, known bool) {
	table, err := t.Current(ctx) // any error comes again when the table is read
	ranges, ok := lookup.Ranges.(sql.MySQLRangeCollection)
	if err != nil || !ok {
		return 0, false
	}
	position := table.IndexNamed(storedName(lookup.Index))
	if position < 0 || !table.Index(position).Searchable {
		return 0, false
	}
	index := table.Index(position)
	if area, ok := areaOf(ranges); ok {
		return t.entriesOver(ctx, table, position, area)
	} else if index.Spatial {
		return 0, false
	}
	spans, err := spansOf(ctx, index, ranges)
	if err != nil {
		return 0, false
	}
	entries, err := table.Maps[position].Tree(ctx, &t.Root.Storage, index)
	if err != nil {
		return 0, false
	}
	counted := min(len(spans), countedSpans)
	for i := range counted {
		s := &spans[i*len(spans)/counted]
		first, err := entries.Rank(ctx, func(key []byte) (bool, error) { return s.locate(key) != below, nil })
		if err != nil {
			return 0, false
		}
		end, err := entries.Rank(ctx, func(key []byte) (bool, error) { return s.locate(key) == above, nil })
		if err != nil {
			return 0, false
		}
		rows += float64(max(end, first) - first)
	}
	return rows * float64(len(spans)) / float64(max(counted, 1)), true
}
