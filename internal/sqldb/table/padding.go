package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sqldb/compat"
	"github.com/relaychain/relaychain/internal/sqldb/compat/padspace"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Keys are stored in Dolt's order, in which trailing spaces always count. Where a column's collation ignores them, a
// search covers more keys than its range, and tests their rows.

// hasPadding reports whether SQL ignores trailing spaces in a declared column, and so orders the entries otherwise.
func hasPadding(index *layout.Index) bool {
	return slices.ContainsFunc(index.Fields[:len(index.Declared)], func(f layout.KeyField) bool {
		return compat.Pads(f.Codec.Type)
	})
}

// paddedSpans returns spans that hold all keys whose fields lie in the intervals if texts are padded.
//
// A text among the leading points gives two: the text alone, after which the next field still narrows the search, and
// the few keys that add spaces to it.
func paddedSpans(index *layout.Index, fields []interval) (spans []span) {
	wide, leading := slices.Clone(fields), !index.HasPrefix
	for i, field := range index.Fields[:len(fields)] {
		if compat.Pads(field.Codec.Type) {
			wide[i].widenForPadding(paddingOf(field))
		}
		if field.Prefix > 0 {
			wide[i].widenToPrefix(field)
		}
	}
	for i := 0; i < len(fields) && leading; i++ {
		point := fields[i]
		if leading = point.isPoint(); !leading || !compat.Pads(index.Fields[i].Codec.Type) || point.low.field == nil {
			continue
		}
		order := paddingOf(index.Fields[i])
		text := order.Trim(point.low.text())
		wide[i].low, wide[i].high = textEdge(text+" "), textEdge(order.Ceiling(text+" "))
		spans = append(spans, newSpan(slices.Clone(wide)))
		wide[i].low, wide[i].high = textEdge(text), textEdge(text)
	}
	spans = append(spans, newSpan(wide))
	slices.Reverse(spans)
	return spans
}

func paddingOf(field layout.KeyField) padspace.Order {
	return padspace.Of(field.Codec.Type.(sql.StringType).Collation())
}

func (iv *interval) widenForPadding(order padspace.Order) {
	if iv.low.field != nil {
		iv.low = textEdge(order.Floor(iv.low.text()))
	}
	if iv.high.field != nil {
		iv.high = textEdge(order.Ceiling(iv.high.text()))
	}
}

func (e edge) text() string { return string(e.field[:len(e.field)-1]) }

func textEdge(text string) edge {
	return edge{field: append([]byte(text), 0), set: true, inclusive: true}
}
