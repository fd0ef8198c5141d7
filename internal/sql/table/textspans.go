package table

import (
	"math"
	"slices"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Keys are stored in Dolt's order, in which trailing spaces always count and each character has one weight. Where a
// column's collation has another order, a search covers more keys than its range, and tests each.

// widenedSpans returns spans that hold the keys of all rows in the intervals, where an index cuts texts or has them
// out of order.
//
// A text among the leading points stands for its spellings, after each of which the next field still narrows the
// search. A range of texts after those points gives several spans. Any later field only filters.
func widenedSpans(index *layout.Index, fields []Interval) (spans []Span) {
	leading, spelt, stretched := true, 0, 0
	var stretches []textorder.Stretch
	for i, field := range index.Fields[:len(fields)] {
		iv := &fields[i]
		order, differs := edits.TextOrder(field)
		if !differs || iv.Low.Field == nil && iv.High.Field == nil {
			if field.Prefix > 0 {
				iv.widenToPrefix(field)
			}
			leading = leading && iv.isPoint()
			continue
		}
		exact, depth := &textInterval{order, iv.Low, iv.High}, field.Prefix/utf8.UTFMax
		if field.Prefix == 0 { // or else the rows are tested instead
			iv.texts, depth = exact, math.MaxInt
		}
		switch {
		case leading && field.Prefix == 0 && exact.isPoint():
			iv.Low = textEdge(order.Plain(iv.Low.text()))
			iv.High, spelt = iv.Low, i+1
			continue
		case leading && (iv.High.Field != nil || !iv.High.Set):
			stretches, stretched = order.Stretches(exact.stretch(), depth), i
		}
		leading = false
		iv.widenToAllTexts()
	}
	if stretches == nil {
		spans = append(spans, NewSpan(fields))
	}
	for i, stretch := range stretches {
		narrow := slices.Clone(fields)
		if i > 0 || stretch.Low != "" { // the first stretch keeps any NULLs
			narrow[stretched].Low = textEdge(stretch.Low)
		}
		if !stretch.Endless {
			narrow[stretched].High = textEdge(stretch.High)
		}
		spans = append(spans, Span{fields: narrow, contiguous: stretched + 1})
	}
	for i := range spans {
		spans[i].spelt = spelt
	}
	return spans
}

// widenToAllTexts keeps only what an interval says of NULL.
func (iv *Interval) widenToAllTexts() {
	if iv.Low.Field != nil {
		iv.Low = Edge{Set: true}
	}
	if iv.High.Field != nil {
		iv.High = Edge{}
	}
}

// textInterval is a range of texts in SQL's order.
type textInterval struct {
	order     textorder.Order
	low, high Edge
}

func (t *textInterval) isPoint() bool {
	return t.low.Field != nil && t.high.Field != nil && t.low.Inclusive && t.high.Inclusive &&
		t.order.Compare(t.low.text(), t.high.text()) == 0
}

func (t *textInterval) stretch() textorder.Stretch {
	return textorder.Stretch{Low: t.low.text(), High: t.high.text(), Endless: t.high.Field == nil}
}

// holds is true for NULL, which the widened interval has judged.
func (t *textInterval) holds(field []byte) bool {
	if field == nil {
		return true
	}
	text := Edge{Field: field}.text()
	within := func(e Edge, side int) bool {
		if e.Field == nil {
			return true
		}
		order := t.order.Compare(text, e.text())
		return order == side || order == 0 && e.Inclusive
	}
	return within(t.low, above) && within(t.high, below)
}

// needsPreparing reports whether the first span depends on how the index spells or orders texts.
func (r *Rows) needsPreparing() bool {
	s, agreed := &r.Spans[0], r.Index.AgreedFields
	// A partial read counts on having passed only lower keys.
	return s.entries == nil && (s.spelt > 0 || s.contiguous > agreed || r.partial != nil && agreed < len(r.Index.Fields))
}

// prepare gives the first span a tree that is in order, and the spellings that it has of the span's leading points.
func (r *Rows) prepare(ctx *sql.Context) error {
	s := &r.Spans[0]
	entries, err := r.table.Maps[r.position].Sorted(ctx, r.storage, r.Index)
	if err != nil {
		return err
	}
	if s.spelt > 0 {
		points := make([][]byte, s.spelt)
		for i := range points {
			points[i] = s.fields[i].Low.Field
		}
		spellings, err := edits.Twins(ctx, entries, r.Index, points)
		if err != nil {
			return err
		}
		s.spellings, s.spelt = spellings, 0
		s.nextSpelling()
	}
	s.entries = &entries
	return nil
}

// treeOf returns the tree in which to read a span.
func (r *Rows) treeOf(ctx *sql.Context, s *Span) (tree.Tree, error) {
	if s.entries != nil {
		return *s.entries, nil
	}
	return r.table.Maps[r.position].Tree(ctx, r.storage, r.Index)
}

// nextSpelling leaves the intervals as they are for the span's copies.
func (s *Span) nextSpelling() {
	s.fields = slices.Clone(s.fields)
	for i, field := range s.spellings[0] {
		s.fields[i].Low.Field, s.fields[i].High.Field = field, field
	}
	s.spellings, s.key = s.spellings[1:], nil
}

func (e Edge) text() string { return string(e.Field[:max(len(e.Field)-1, 0)]) }

func textEdge(text string) Edge {
	return Edge{Field: append([]byte(text), 0), Set: true, Inclusive: true}
}
