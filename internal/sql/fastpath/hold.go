package fastpath

import (
	"bytes"
	"slices"
)

// hold keeps all rows until the last has come, so that the statement can still be declined. Then it drops duplicates,
// sorts, and shows those that the LIMIT asks for.
type hold struct {
	// width is how many registers are kept of each row.
	width int
	// distinct has the keys of all outputs, those of the ORDER BY first. It is empty without DISTINCT.
	distinct []sortKey
	// order is empty if the rows come in order.
	order []sortKey
	// keepsTies is set if the engine too leaves rows that sort alike in the order in which they come here.
	keepsTies bool
}

// newHold returns nil if a column must be compared whose fields cannot be.
func (p *planner) newHold(width int, inOrder, sameOrder bool) operator {
	h, sortable := &hold{width: width}, true
	add := func(keys []sortKey, by sortColumn) []sortKey {
		key := sortKey{p.load(by.column), p.describe(by.column).Order, 1}
		if by.descending {
			key.sign = -1
		}
		if slices.ContainsFunc(keys, func(k sortKey) bool { return k.register == key.register }) {
			return keys
		}
		sortable = sortable && isSortable(p.describe(by.column).Codec)
		return append(keys, key)
	}
	if !inOrder {
		for _, by := range p.sortBy {
			h.order = add(h.order, by)
		}
		h.keepsTies = sameOrder && p.limit == noSlot && !slices.ContainsFunc(p.sortBy, p.isIndexed)
	}
	if p.distinct {
		h.distinct = slices.Clone(h.order)
		for _, o := range p.plan.outputs {
			h.distinct = add(h.distinct, sortColumn{column: o.from})
		}
	}
	if !sortable {
		return nil
	}
	return h
}

// isIndexed reports whether the engine might read an index in place of sorting by a column.
func (p *planner) isIndexed(by sortColumn) bool {
	l := p.layouts[by.source]
	for _, index := range append(slices.Clone(l.Indexes), l.Primary) {
		if slices.Contains(index.Declared, by.position) {
			return true
		}
	}
	return false
}

func (h *hold) take(r *run) error {
	r.held, r.places = append(r.held, r.row[:h.width]...), append(r.places, len(r.held))
	if len(h.distinct) == 0 && len(h.order) == 0 && int64(len(r.places)) == r.offset+r.limit {
		return errEnough
	}
	return nil
}

func (h *hold) finish(r *run) (err error) {
	places := r.places
	if len(h.distinct) > 0 {
		if places, err = h.dropDuplicates(r, places); err != nil {
			return err
		}
	}
	if len(h.order) == 0 {
		slices.Sort(places)
	} else if len(h.order) != len(h.distinct) {
		r.sortHeld(places, h.order)
	}
	first := int(min(r.offset, int64(len(places))))
	end := first + int(min(r.limit, int64(len(places)-first)))
	if len(h.order) > 0 && !h.keepsTies && h.hasTies(r, places, end) {
		return errGaveUp
	}
	for _, place := range places[first:end] {
		if err := r.show(r.held[place:]); err != nil {
			return err
		}
	}
	return nil
}

// dropDuplicates gives up at rows that are equal but look different, since the engine might show either.
func (h *hold) dropDuplicates(r *run, places []int) ([]int, error) {
	r.sortHeld(places, h.distinct)
	kept := places[:min(1, len(places))]
	for _, place := range places[len(kept):] {
		previous, row := r.held[kept[len(kept)-1]:], r.held[place:]
		if compareRows(previous, row, h.distinct) != 0 {
			kept = append(kept, place)
		} else if !r.plan.lookAlike(previous, row) {
			return nil, errGaveUp
		}
	}
	return kept, nil
}

// hasTies reports whether the rows before end would look different if those that sort alike changed places.
func (h *hold) hasTies(r *run, places []int, end int) bool {
	for i := 1; i < len(places); i++ {
		previous, row := r.held[places[i-1]:], r.held[places[i]:]
		tied := compareRows(previous, row, h.order) == 0
		if tied && !r.plan.lookAlike(previous, row) {
			return true
		}
		if !tied && i >= end {
			break
		}
	}
	return false
}

func (p *plan) lookAlike(a, b [][]byte) bool {
	return !slices.ContainsFunc(p.outputs, func(o output) bool {
		return o.kind == columnItem && !bytes.Equal(a[o.register], b[o.register])
	})
}
