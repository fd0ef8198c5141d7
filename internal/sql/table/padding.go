package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/compat/padspace"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Keys are stored in Dolt's order, in which trailing spaces always count. Where a column's collation ignores them, a
// search covers more keys than its range, and tests each.

// hasPadding reports whether SQL ignores trailing spaces in a declared column, and so orders the entries otherwise.
func hasPadding(index *layout.Index) bool {
	return slices.ContainsFunc(index.Fields[:len(index.Declared)], func(f layout.KeyField) bool {
		return compat.Pads(f.Codec.Type)
	})
}

// widenedSpans returns spans that hold the keys of all rows in the intervals, where an index pads texts or cuts them.
//
// A text among the leading points gives two: the text alone, after which the next field still narrows the search, and
// the few keys that add spaces to it.
func widenedSpans(index *layout.Index, fields []interval) (spans []span) {
	wide, leading := slices.Clone(fields), !index.HasPrefix
	for i, field := range index.Fields[:len(fields)] {
		if compat.Pads(field.Codec.Type) {
			wide[i].widenForPadding(paddingOf(field))
		}
		if field.Prefix > 0 {
			wide[i].padded = nil // the rows are tested instead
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

// paddedInterval is a range of texts in the order that pads them.
type paddedInterval struct {
	order     padspace.Order
	low, high edge
}

// holds is true for NULL, which the widened interval has judged.
func (p *paddedInterval) holds(field []byte) bool {
	if field == nil {
		return true
	}
	text := edge{field: field}.text()
	within := func(e edge, side int) bool {
		if e.field == nil {
			return true
		}
		order := p.order.Compare(text, e.text())
		return order == side || order == 0 && e.inclusive
	}
	return within(p.low, above) && within(p.high, below)
}

func (iv *interval) widenForPadding(order padspace.Order) {
	iv.padded = &paddedInterval{order, iv.low, iv.high}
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
