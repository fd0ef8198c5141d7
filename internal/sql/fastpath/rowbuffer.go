package fastpath

import (
	"bytes"
	"slices"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/table/pushdown"
)

// rowBuffer keeps all rows until the last has come, so that the statement can still be declined. Then it drops
// duplicates, sorts, and shows those that the LIMIT asks for.
type rowBuffer struct {
	// width is how many registers are kept of each row.
	width int
	// distinct has the keys of all outputs, those of the ORDER BY first. It is empty without DISTINCT.
	distinct []sortKey
	// order is empty if the rows come in order.
	order []sortKey
	// keepsTies is set if the engine too leaves rows that sort alike in the order in which they come here.
	keepsTies bool
}

// newRowBuffer returns nil if a column must be compared whose fields cannot be.
func (p *planner) newRowBuffer(width int, inOrder, sameOrder bool) operator {
	b, sortable := &rowBuffer{width: width}, true
	add := func(keys []sortKey, by sortColumn) []sortKey {
		key := sortKey{p.load(by.column), p.describe(by.column).Order, 1}
		if by.descending {
			key.sign = -1
		}
		if slices.ContainsFunc(keys, func(k sortKey) bool { return k.register == key.register }) {
			return keys
		}
		sortable = sortable && pushdown.IsSortable(p.describe(by.column).Codec)
		return append(keys, key)
	}
	if !inOrder {
		for _, by := range p.sortBy {
			b.order = add(b.order, by)
		}
		b.keepsTies = sameOrder && p.limit == noSlot && !slices.ContainsFunc(p.sortBy, p.isIndexed)
	}
	if p.distinct {
		b.distinct = slices.Clone(b.order)
		for _, o := range p.plan.outputs {
			b.distinct = add(b.distinct, sortColumn{column: o.from})
		}
	}
	if !sortable {
		return nil
	}
	return b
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

func (b *rowBuffer) take(r *run) error {
	if !r.hold(r.row[:b.width]) {
		return ErrDeclined
	}
	if len(b.distinct) == 0 && len(b.order) == 0 && int64(len(r.places)) == r.offset+r.limit {
		return errEnough
	}
	return nil
}

// hold keeps a copy of a row, as a field would keep its whole leaf in memory. It reports false if the node has none to lend.
func (r *run) hold(row [][]byte) bool {
	const leastCopies, fieldBytes, rowBytes = 16 << 10, 32, 24
	r.places = append(r.places, len(r.held))
	r.heldBytes += int64(rowBytes + fieldBytes*len(row))
	for _, field := range row {
		if field != nil {
			if cap(r.copies)-len(r.copies) <= len(field) {
				r.copies = make([]byte, 0, len(field)+min(max(2*cap(r.copies), leastCopies), memory.Large/2))
			}
			start := len(r.copies)
			r.copies = append(r.copies, field...)
			field, r.heldBytes = r.copies[start:], r.heldBytes+int64(len(field))
		}
		r.held = append(r.held, field)
	}
	return r.heldBytes < memory.Large || memory.ClientOf(r.ctx).Borrow(r.heldBytes)
}

func (b *rowBuffer) finish(r *run) (err error) {
	places := r.places
	if len(b.distinct) > 0 {
		if places, err = b.dropDuplicates(r, places); err != nil {
			return err
		}
	}
	if len(b.order) == 0 {
		slices.Sort(places)
	} else if len(b.order) != len(b.distinct) {
		r.sortHeld(places, b.order)
	}
	first := int(min(r.offset, int64(len(places))))
	end := first + int(min(r.limit, int64(len(places)-first)))
	if len(b.order) > 0 && !b.keepsTies && b.hasTies(r, places, end) {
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
func (b *rowBuffer) dropDuplicates(r *run, places []int) ([]int, error) {
	r.sortHeld(places, b.distinct)
	kept := places[:min(1, len(places))]
	for _, place := range places[len(kept):] {
		previous, row := r.held[kept[len(kept)-1]:], r.held[place:]
		if compareRows(previous, row, b.distinct) != 0 {
			kept = append(kept, place)
		} else if !r.plan.lookAlike(previous, row) {
			return nil, errGaveUp
		}
	}
	return kept, nil
}

// hasTies reports whether the rows before end would look different if those that sort alike changed places.
func (b *rowBuffer) hasTies(r *run, places []int, end int) bool {
	for i := 1; i < len(places); i++ {
		previous, row := r.held[places[i-1]:], r.held[places[i]:]
		tied := compareRows(previous, row, b.order) == 0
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
