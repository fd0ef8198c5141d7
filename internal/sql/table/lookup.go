package table

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// LookupPartitions implements sql.IndexedTable. An empty lookup reads every row.
func (t *Table) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	return t.read(ctx, lookup)
}

func (t *Table) read(ctx *sql.Context, lookup sql.IndexLookup) (*partition, error) {
	table, err := t.Current(ctx)
	if err != nil {
		return nil, err
	}
	columns, err := t.columns(table.Layout)
	if err != nil {
		return nil, err
	}
	read := &partition{rows: Rows{reverse: lookup.IsReverse, Filter: t.Filter, shortcut: t.Shortcut}}
	position := 0
	if lookup.IsEmpty() {
		read.rows.Spans = []Span{{}}
	} else {
		if position = table.IndexNamed(storedName(lookup.Index)); position < 0 {
			return nil, sql.ErrIndexNotFound.New(lookup.Index.ID())
		}
		wanted := table.Index(position)
		ranges, ok := lookup.Ranges.(sql.MySQLRangeCollection)
		if !ok {
			return nil, fmt.Errorf("index %s cannot serve this lookup", wanted.Name)
		}
		read.rows.rechecked = wanted.Declared
		if area, ok := areaOf(ranges); ok {
			if position, read.rows.Spans, err = t.spansOver(ctx, table, position, area, new(cellSearch)); err != nil {
				return nil, err
			}
		} else if !wanted.Searchable || wanted.Spatial || wanted.HasJSONText && coding.MayMissNumbers(ranges) {
			position, read.rows.Spans = 0, scanFor(lookup, ranges)
		} else if read.rows.Spans, err = spansOf(ctx, wanted, ranges); err != nil {
			return nil, err
		}
	}
	if t.Backwards {
		read.rows.reverse = !read.rows.reverse
		slices.Reverse(read.rows.Spans)
	}
	if err := t.StartRead(ctx, &read.rows, table, position, columns); err != nil {
		return nil, err
	}
	read.rows.LeaveUnread(t.Unread)
	return read, nil
}

// scanFor answers a lookup from the rows alone.
func scanFor(lookup sql.IndexLookup, ranges []sql.MySQLRange) []Span {
	if lookup.IsSpatialLookup {
		return []Span{{}}
	}
	var all Span
	for _, r := range ranges {
		if !isEmptyRange(r) {
			all.recheck = append(all.recheck, r.Copy()) // the engine reuses its ranges
		}
	}
	if all.recheck == nil {
		return nil
	}
	return []Span{all}
}

func isEmptyRange(r sql.MySQLRange) bool {
	for _, column := range r {
		from, hasKey := column.LowerBound.(sql.Below)
		_, startsAtEnd := column.LowerBound.(sql.AboveAll)
		_, endsAtStart := column.UpperBound.(sql.BelowNull)
		if startsAtEnd || endsAtStart || hasKey && from.Key == nil {
			return true
		}
	}
	return false
}

func spansOf(ctx *sql.Context, index *layout.Index, ranges []sql.MySQLRange) ([]Span, error) {
	if len(ranges) > 1 && edits.MayHaveTwins(index) { // the engine takes 'a' and 'a ' in a list for different points
		ranges = withoutRepeats(ctx, ranges)
	}
	spans := make([]Span, 0, len(ranges))
	for _, r := range ranges {
		if isEmptyRange(r) {
			continue
		}
		fields := make([]Interval, len(r))
		for i, column := range r {
			low, err := edgeOf(ctx, index.Fields[i].Codec, column.LowerBound, true)
			if err != nil {
				return nil, err
			}
			high, err := edgeOf(ctx, index.Fields[i].Codec, column.UpperBound, false)
			if err != nil {
				return nil, err
			}
			if index.Order[i].Descending { // NULL then comes last, or the index is not searched
				low, high = high, low
			}
			fields[i] = Interval{Order: index.Order[i], Low: low, High: high, Runes: -1}
		}
		if !index.HasPrefix && !edits.MayHaveTwins(index) {
			spans = append(spans, NewSpan(fields))
			continue
		}
		for _, s := range widenedSpans(index, fields) {
			if index.HasPrefix {
				s.recheck = []sql.MySQLRange{r.Copy()}
			}
			spans = append(spans, s)
		}
	}
	return spans, nil
}

func withoutRepeats(ctx *sql.Context, ranges []sql.MySQLRange) []sql.MySQLRange {
	compare := func(a, b sql.MySQLRange) int {
		order, _ := a.Compare(ctx, b) // an end that is no value of its column fails again as an edge
		return order
	}
	sorted := slices.SortedFunc(slices.Values(ranges), compare)
	return slices.CompactFunc(sorted, func(a, b sql.MySQLRange) bool { return compare(a, b) == 0 })
}

func edgeOf(ctx *sql.Context, codec layout.Codec, cut sql.MySQLRangeCut, isLow bool) (Edge, error) {
	switch cut := cut.(type) {
	case sql.Below:
		return edgeAt(ctx, codec, cut.Key, isLow)
	case sql.Above:
		return edgeAt(ctx, codec, cut.Key, !isLow)
	case sql.AboveNull:
		return Edge{Set: true, Inclusive: !isLow}, nil
	default:
		return Edge{}, nil
	}
}

func edgeAt(ctx *sql.Context, codec layout.Codec, value any, inclusive bool) (Edge, error) {
	if text, ok := value.(string); ok && scalar.OrdersUnlikeKeys(codec.Type) { // which may be too long for the column
		return Edge{Field: textEdge(text).Field, Set: true, Inclusive: inclusive}, nil
	}
	field, err := codec.Append(ctx, nil, nil, value)
	return Edge{Field: field, Set: true, Inclusive: inclusive}, err
}

// widenToPrefix turns an interval of whole values into one that holds all their prefixes.
//
// A prefix is cut by bytes, but a collation weighs runes: under it, equal texts may keep different numbers of runes,
// the last of them broken. So, unless equal means identical, only the runes that always survive the cut can be used.
func (iv *Interval) widenToPrefix(field layout.KeyField) {
	byBytes := iv.Order.Collation == nil || iv.isPoint() && !scalar.IsLenient(field.Codec.Type)
	if !byBytes {
		iv.Runes = field.Prefix / utf8.UTFMax
	}
	for _, e := range []*Edge{&iv.Low, &iv.High} {
		switch {
		case e.Field == nil:
		case byBytes:
			e.Field, e.Inclusive = e.Field[:min(len(e.Field), field.Prefix+1)], true
		default:
			e.Field, e.Inclusive = leadingRunes(e.Field, iv.Runes), true
		}
	}
}

// rangeHolds reports whether the given columns of a row lie in r.
func rangeHolds(ctx *sql.Context, r sql.MySQLRange, columns []int, row sql.Row) (bool, error) {
	for i, column := range r {
		value := sql.NullRangeColumnExpr(column.Typ)
		if v := row[columns[i]]; v != nil {
			value = sql.ClosedRangeColumnExpr(v, v, column.Typ)
		}
		if holds, err := value.IsSubsetOf(ctx, column); !holds || err != nil {
			return false, err
		}
	}
	return true, nil
}
