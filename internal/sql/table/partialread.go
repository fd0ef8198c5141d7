package table

import "github.com/relaychain/relaychain/internal/sql/table/layout"

// A write that takes the first rows of a range, as with a LIMIT or MIN, does not depend on the rest. So such a read goes
// into the footprint only when that is asked for, as far as it has got by then.

// maxPartialReads bounds those that are kept. Any further read counts whole.
const maxPartialReads = 16

type partialRead struct {
	// rows do the reading, and may be a copy of those that were started. If several copies do, it counts whole.
	rows    *Rows
	several bool
	table   string
	index   *layout.Index
	whole   KeyRange
}

func (p *partialRead) noteReader(rows *Rows) {
	if p != nil {
		p.several = p.several || p.rows != nil && p.rows != rows
		p.rows = rows
	}
}

// protectRows is protectRead for rows that are about to start.
func (r *Root) protectRows(table string, l *layout.Layout, index *layout.Index, rows *Rows) {
	p := &r.Protection
	rows.partial = nil
	if r.ReadMode() != WritersReads || r.standsInFor != nil || IsSystemTable(table) || !SpansSortKeys(index) ||
		len(p.partial) == maxPartialReads || len(rows.Spans) != 1 || rows.Spans[0].spelt > 0 ||
		rows.Spans[0].OnlyKey(len(index.Declared)) != nil {
		r.protectRead(table, l, index, rows.Spans)
		return
	}
	rows.partial = &partialRead{table: table, index: index, whole: rows.Spans[0].keys()}
	p.partial = append(p.partial, rows.partial)
}

// keepPartialReads is for a moment between two statements.
func (p *protection) keepPartialReads() {
	for _, read := range p.partial {
		keys := read.whole
		// Rows that were finished, handed to other cores or used again have no cursor of this read.
		rows := read.rows
		if rows != nil && !read.several && rows.partial == read && rows.cursor != nil && rows.cursor.Valid() {
			last := read.index.Order.AppendSortKey(nil, rows.cursor.Key())
			if reached := keysBetween(last, last); rows.reverse {
				keys.Low = reached.Low
			} else {
				keys.High = reached.High
			}
		}
		p.add(read.table, read.index.Name, keys)
	}
	p.partial = nil
}
