package fastpath

import (
	"iter"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// list is an IN of several values. The run has their fields at the index, in order, and equal ones once.
type list struct {
	slots []slot
	codec layout.Codec
	order tuple.FieldOrder
	index int
}

func (p *planner) newList(t term, order tuple.FieldOrder) *list {
	l := &list{t.values, p.describe(t.left).Codec, order, len(p.plan.lists)}
	p.plan.lists = append(p.plan.lists, l)
	return l
}

// literalsAt yields the literals of some slots, and those that follow them in a list.
func (r *run) literalsAt(slots []slot) iter.Seq[*literal] {
	return func(yield func(*literal) bool) {
		for _, at := range slots {
			l := &r.literals[at]
			if !yield(l) {
				return
			}
			for i := range l.more {
				if !yield(&l.more[i]) {
					return
				}
			}
		}
	}
}

// loadLists reports false for a literal that is not a value of its column's type.
func (r *run) loadLists() bool {
	r.lists, r.listed = r.lists[:0], r.listed[:0]
	for _, list := range r.plan.lists {
		first := len(r.listed)
		for l := range r.literalsAt(list.slots) {
			field, ok := r.encode(list.codec, l)
			if !ok {
				return false
			}
			r.listed = append(r.listed, field)
		}
		fields := r.listed[first:]
		slices.SortFunc(fields, list.order.Compare)
		r.lists = append(r.lists, slices.CompactFunc(fields, func(a, b []byte) bool { return list.order.Compare(a, b) == 0 }))
	}
	return true
}

func (l *list) has(r *run, field []byte) bool {
	_, found := slices.BinarySearchFunc(r.lists[l.index], field, l.order.Compare)
	return found
}
