package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Sketch has the results of those steps of one row's write that change nothing, which a sketcher has worked out ahead on
// another core. The statement still takes each row through all its steps in order, and a step uses a result only if
// the sketch had the same inputs. So a sketch that is partial or outdated costs time, and cannot change an outcome.
//
// A nil sketch has no results. journal/sketches-on-idle-cores.md has the measurements.
type Sketch struct {
	// Listed has the values of an INSERT, fitted to their columns, and offered is that row once it is filled.
	Listed  coding.NewRow
	Offered RowForms
	// stored is the row under the key when the statement began.
	Sighting edits.Sighting
	Stored   RowForms
	// Revised is stored after the statement's assignments. It has only values, unless they changed it.
	Revised RowForms
	Changed bool
}

// RowForms is one row in the forms that a write needs. Any may be missing.
type RowForms struct {
	Values  sql.Row
	Encoded layout.Row
	// Entries are those of the secondary indexes.
	Entries []tuple.Tuple
}

// has goes by the memory, which is never changed once a sketch is done.
func (f *RowForms) has(values sql.Row) bool {
	return len(values) > 0 && len(f.Values) > 0 && &values[0] == &f.Values[0]
}

func (f *RowForms) is(row layout.Row) bool { return row.Exists() && SameRow(f.Encoded, row) }

// encoding stands for coder.Encode, or gives the zero Row.
func (d *Sketch) encoding(values sql.Row) layout.Row {
	if d == nil || !d.Offered.has(values) {
		return layout.Row{}
	}
	return d.Offered.Encoded
}

// decoding stands for coder.Decode in an INSERT, or gives nil.
func (d *Sketch) decoding(row layout.Row) sql.Row {
	if d == nil || !d.Stored.is(row) {
		return nil
	}
	return d.Stored.Values
}

// keyOf stands for coder.EncodeKey, or gives nil.
func (d *Sketch) keyOf(values sql.Row) tuple.Tuple {
	if d == nil || !d.Stored.has(values) {
		return nil
	}
	return d.Stored.Encoded.Key
}

// Revision stands for the assignments and coder.Revise, or gives nil.
func (d *Sketch) Revision(before sql.Row) (after sql.Row, changed bool) {
	if d == nil || !d.Stored.has(before) {
		return nil, false
	}
	return d.Revised.Values, d.Changed
}

// encodedRevision stands for coder.EncodeRevised, or gives the zero Row.
func (d *Sketch) encodedRevision(stored layout.Row, after sql.Row) layout.Row {
	if d == nil || !d.Revised.has(after) || !d.Stored.is(stored) {
		return layout.Row{}
	}
	return d.Revised.Encoded
}

// entriesOf stands for coder.IndexKey in all secondary indexes, or gives nil.
func (d *Sketch) entriesOf(row layout.Row) []tuple.Tuple {
	if d == nil {
		return nil
	}
	for _, forms := range [...]*RowForms{&d.Revised, &d.Stored, &d.Offered} {
		if forms.Entries != nil && forms.is(row) {
			return forms.Entries
		}
	}
	return nil
}

// Follow makes a sketch the one of the next row. It may be nil.
func (e *Editor) Follow(d *Sketch) {
	if e.Sketch = d; e.Writer == nil {
		return
	}
	if e.Writer.sketch = d; d != nil {
		e.Writer.Rows.Foresee(d.Sighting)
	}
}

// IsComplete reports that a row, if there is one, has all its entries.
func (f *RowForms) IsComplete(l *layout.Layout) bool {
	return !f.Encoded.Exists() || len(f.Entries) == len(l.Indexes)
}

// Entry is the row's in the secondary index at a position, or nil if there is no row.
func (f *RowForms) Entry(position int) tuple.Tuple {
	if !f.Encoded.Exists() {
		return nil
	}
	return f.Entries[position]
}
