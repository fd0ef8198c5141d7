package write

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// sketcher makes sketches on one goroutine, by the code that the statement would run. It drops the result of any step that
// fails or warns, and the statement meets that for itself when it is the row's turn.
type sketcher struct {
	*sketching
	ctx       *sql.Context
	session   quietSession
	coder     *coding.Coder
	constants *literals.Reader
	// statement is not the real one, and formulas are the sketcher's own copy.
	statement statement
	formulas  formulas

	// sketch is that of the present row, and lies in the four slabs.
	sketch  table.Sketch
	bytes   slab[byte]
	values  slab[any]
	flags   slab[bool]
	entries slab[tuple.Tuple]
	scratch layout.Row
}

// errNotSketched ends a step that only the statement itself may take.
var errNotSketched = errors.New("the step is left to its statement")

// statementSession is what the session of a write has to offer.
type statementSession interface {
	sql.Session
	limits.Session
}

// quietSession reads a session's settings, and keeps from it the only changes that values can cause.
type quietSession struct {
	statementSession
	disturbed bool
}

func (q *quietSession) Warn(*sql.Warning) { q.disturbed = true }
func (q *quietSession) Fail(error)        { q.disturbed = true }

// noBlobs keeps sketches small, and free of effects.
type noBlobs struct{}

func (noBlobs) ReadBlob(context.Context, chunk.Addr) ([]byte, error) { return nil, errNotSketched }
func (noBlobs) WriteBlob(context.Context, []byte) (chunk.Addr, error) {
	return chunk.Addr{}, errNotSketched
}

// passes takes the outcome of a step.
func (r *sketcher) passes(err error) bool {
	quiet := err == nil && !r.session.disturbed
	r.session.disturbed = false
	return quiet
}

// sketchListed sketches some rows of an INSERT. It stops at one whose values it cannot take, and returns those left.
func (r *sketcher) sketchListed(plan insertPlan, rows literals.List, part *sketchedPart) (rest literals.List) {
	plan.onDuplicate = r.formulas.assignments
	in := &insertion{statement: &r.statement, insertPlan: plan, coder: r.coder}
	r.constants.Seek(rows)
	for i := range rows.Count {
		listed := r.constants.Rest(1)
		rest = r.constants.Rest(rows.Count - i)
		d := r.begin()
		d.Listed = r.newRow()
		if !r.passes(in.read(r.ctx, r.constants, d.Listed)) {
			return rest
		}
		var row foregoneRow
		if after := r.sketchOffer(in, d); after != nil {
			row = r.foretell(part, d, after)
			if column := r.layout.AutoIncrement; column >= 0 {
				row.given, row.kept = d.Offered.Values[column], after.Values[column]
			}
			row.listed = listed
		}
		r.end(part, i, &row)
	}
	return literals.List{}
}

// sketchOffer returns the row that is to be stored, if the statement would count it as it does a foregone one.
func (r *sketcher) sketchOffer(in *insertion, d *table.Sketch) (after *table.RowForms) {
	row := d.Listed
	if slices.Contains(row.Given, false) {
		if !r.formulas.hasRules {
			return nil
		}
		row.Values = append(r.values.take(len(row.Values))[:0], row.Values...)
	}
	if !r.passes(r.coder.Fill(r.ctx, row, r.needsGivenKey)) {
		return nil
	}
	d.Offered.Values = row.Values
	if d.Offered.Encoded = r.keep(r.coder.Encode(r.ctx, row.Values, r.scratch)); !d.Offered.Encoded.Exists() {
		return nil
	}
	if isTaken := r.sight(d, d.Offered.Encoded.Key) && d.Stored.Encoded.Exists(); !isTaken {
		r.index(&d.Offered)
		return &d.Offered
	} else if in.replaces {
		return r.sketchReplacement(d)
	} else if in.updated == nil || !r.decode(d, nil) || in.onDuplicate == nil {
		return nil
	}
	both := append(append(r.values.take(2 * len(row.Values))[:0], d.Stored.Values...), row.Values...)
	revised, changed, err := in.revise(r.ctx, d.Stored.Values, both)
	if !r.encodeRevision(d, revised, changed, err) || !bytes.Equal(d.Offered.Encoded.Key, d.Stored.Encoded.Key) {
		return nil
	}
	return &d.Revised
}

// sketchReplacement returns the new row if deleting the old one first comes to the same as changing it.
func (r *sketcher) sketchReplacement(d *table.Sketch) (after *table.RowForms) {
	r.index(&d.Offered)
	if !r.decode(d, nil) || !r.isOriginal(d) || coding.AreSameValues(r.ctx, d.Stored.Values, d.Offered.Values) ||
		slices.ContainsFunc(r.layout.Indexes, func(index *layout.Index) bool { return index.Unique }) {
		return nil
	}
	return &d.Offered
}

// needsGivenKey takes the place of insertion.number.
func (r *sketcher) needsGivenKey(_ *sql.Context, row coding.NewRow) error {
	if column := r.coder.Layout.AutoIncrement; row.Given[column] {
		if key, _ := table.CounterBits(row.Values[column]); key != 0 {
			return nil
		}
	}
	return errNotSketched
}

// sketchSought sketches some rows of an UPDATE or a DELETE. It gives no stored values to a row that is not wanted.
func (r *sketcher) sketchSought(sought *table.Rows, unread []int, part *sketchedPart) {
	assignments := bindConstants(r.formulas.assignments, r.write, r.constants, r.coder.Layout)
	t := &updateTarget{target: &target{coder: r.coder}, assignments: assignments, columns: columnsOf(assignments)}
	for i := range sought.Spans {
		var row foregoneRow
		d, key := r.begin(), sought.Spans[i].OnlyKey(len(sought.Index.Fields))
		if key != nil && r.sight(d, key) {
			if sought.Stored = d.Stored.Encoded; sought.Stored.Exists() && sought.Stored.Check() == nil && sought.Filter.Passes(sought) {
				row = r.sketchFound(t, unread, part, d)
			}
		}
		r.end(part, i, &row)
	}
}

func (r *sketcher) sketchFound(t *updateTarget, unread []int, part *sketchedPart, d *table.Sketch) (row foregoneRow) {
	if deletes := len(r.write.Assigned) == 0; deletes {
		r.index(&d.Stored)
		if row = r.foretell(part, d, new(table.RowForms)); row.isKnown {
			return row
		}
	}
	if !r.decode(d, unread) || len(t.assignments) == 0 {
		return row
	}
	after := append(r.values.take(len(d.Stored.Values))[:0], d.Stored.Values...)
	changed, err := r.statement.revise(r.ctx, t, d.Stored.Values, after, after, nil)
	if !r.encodeRevision(d, after, changed, err) {
		return row
	}
	return r.foretell(part, d, &d.Revised)
}

func (r *sketcher) newPart() *sketchedPart {
	part := new(sketchedPart)
	if r.foretells {
		part.scripts = append(make([]edits.Script, 0, 1+len(r.layout.Indexes)), edits.NewScript(r.layout.Primary, literals.PartSize))
		for _, index := range r.layout.Indexes {
			part.scripts = append(part.scripts, edits.NewScript(index, literals.PartSize))
		}
	}
	return part
}

// begin returns the empty sketch of the next row.
func (r *sketcher) begin() *table.Sketch {
	r.sketch = table.Sketch{}
	return &r.sketch
}

// end gives a part its row, or else the sketch. The memory of a sketch that is not needed serves the next, while it is warm.
func (r *sketcher) end(part *sketchedPart, i int, row *foregoneRow) {
	if row.isKnown {
		part.foregone[i] = *row
	} else {
		if part.sketches == nil {
			part.sketches = new([literals.PartSize]table.Sketch)
		}
		part.sketches[i] = r.sketch
	}
	r.bytes.end(!row.isKnown)
	r.values.end(!row.isKnown)
	r.flags.end(!row.isKnown)
	r.entries.end(!row.isKnown)
}

func (r *sketcher) newRow() coding.NewRow {
	r.coder.RowNumber++
	width := len(r.layout.Columns)
	return coding.NewRow{Values: r.values.take(width), Given: r.flags.take(width)}
}

func (r *sketcher) sight(d *table.Sketch, key tuple.Tuple) bool {
	var err error
	d.Sighting, err = r.rows.Sight(r.ctx, r.storage, r.coder.Layout.Primary, key)
	d.Stored.Encoded = d.Sighting.Row
	return r.passes(err)
}

func (r *sketcher) decode(d *table.Sketch, unread []int) bool {
	values := r.values.take(len(r.layout.Columns))
	if r.passes(r.coder.DecodeInto(r.ctx, values, d.Stored.Encoded, unread)) {
		d.Stored.Values = values
		r.index(&d.Stored)
	}
	return d.Stored.Values != nil
}

// encodeRevision reports whether the sketch now has a changed row.
func (r *sketcher) encodeRevision(d *table.Sketch, after sql.Row, changed bool, outcome error) bool {
	if !r.passes(outcome) {
		return false
	}
	if changed {
		d.Revised.Encoded = r.keep(r.coder.EncodeRevised(r.ctx, d.Stored.Encoded, d.Stored.Values, after, r.scratch))
		if !d.Revised.Encoded.Exists() { // the values may be of any size
			return false
		}
		r.index(&d.Revised)
	}
	d.Revised.Values, d.Changed = after, changed
	return changed
}

// keep takes a row that was encoded into scratch. It gives the zero Row if that failed.
func (r *sketcher) keep(row layout.Row, outcome error) layout.Row {
	if !r.passes(outcome) {
		return layout.Row{}
	}
	r.scratch = row
	return layout.Row{Key: r.keepBytes(row.Key), Value: r.keepBytes(row.Value)}
}

func (r *sketcher) keepBytes(data []byte) []byte { return append(r.bytes.take(len(data))[:0], data...) }

func (r *sketcher) index(forms *table.RowForms) {
	indexes := r.coder.Layout.Indexes
	if len(indexes) == 0 || !forms.Encoded.Exists() || forms.Entries != nil {
		return
	}
	entries := r.entries.take(len(indexes))
	for i, index := range indexes {
		entry, err := r.coder.IndexKey(r.ctx, index, forms.Encoded, r.scratch.Key)
		if !r.passes(err) {
			return
		}
		r.scratch.Key, entries[i] = entry, r.keepBytes(entry)
	}
	forms.Entries = entries
}
