package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// sketch has the results of those steps of one row's write that change nothing, which a sketcher has worked out ahead on
// another core. The statement still takes each row through all its steps in order, and a step uses a result only if
// the sketch had the same inputs. So a sketch that is partial or outdated costs time, and cannot change an outcome.
//
// A nil sketch has no results. journal/sketches-on-idle-cores.md has the measurements.
type sketch struct {
	// listed has the values of an INSERT, fitted to their columns, and offered is that row once it is filled.
	listed  newRow
	offered rowForms
	// stored is the row under the key when the statement began.
	sighting edits.Sighting
	stored   rowForms
	// revised is stored after the statement's assignments. It has only values, unless they changed it.
	revised rowForms
	changed bool
}

// rowForms is one row in the forms that a write needs. Any may be missing.
type rowForms struct {
	values  sql.Row
	encoded layout.Row
	// entries are those of the secondary indexes.
	entries []tuple.Tuple
}

// has goes by the memory, which is never changed once a sketch is done.
func (f *rowForms) has(values sql.Row) bool {
	return len(values) > 0 && len(f.values) > 0 && &values[0] == &f.values[0]
}

func (f *rowForms) is(row layout.Row) bool { return row.Exists() && sameRow(f.encoded, row) }

// encoding stands for coder.Encode, or gives the zero Row.
func (d *sketch) encoding(values sql.Row) layout.Row {
	if d == nil || !d.offered.has(values) {
		return layout.Row{}
	}
	return d.offered.encoded
}

// decoding stands for coder.Decode in an INSERT, or gives nil.
func (d *sketch) decoding(row layout.Row) sql.Row {
	if d == nil || !d.stored.is(row) {
		return nil
	}
	return d.stored.values
}

// keyOf stands for coder.EncodeKey, or gives nil.
func (d *sketch) keyOf(values sql.Row) tuple.Tuple {
	if d == nil || !d.stored.has(values) {
		return nil
	}
	return d.stored.encoded.Key
}

// revision stands for the assignments and coder.Revise, or gives nil.
func (d *sketch) revision(before sql.Row) (after sql.Row, changed bool) {
	if d == nil || !d.stored.has(before) {
		return nil, false
	}
	return d.revised.values, d.changed
}

// encodedRevision stands for coder.EncodeRevised, or gives the zero Row.
func (d *sketch) encodedRevision(stored layout.Row, after sql.Row) layout.Row {
	if d == nil || !d.revised.has(after) || !d.stored.is(stored) {
		return layout.Row{}
	}
	return d.revised.encoded
}

// entriesOf stands for coder.IndexKey in all secondary indexes, or gives nil.
func (d *sketch) entriesOf(row layout.Row) []tuple.Tuple {
	if d == nil {
		return nil
	}
	for _, forms := range [...]*rowForms{&d.revised, &d.stored, &d.offered} {
		if forms.entries != nil && forms.is(row) {
			return forms.entries
		}
	}
	return nil
}

// follow makes a sketch the one of the next row. It may be nil.
func (e *editor) follow(d *sketch) {
	if e.sketch = d; e.writer == nil {
		return
	}
	if e.writer.sketch = d; d != nil {
		e.writer.rows.Foresee(d.sighting)
	}
}
