package table

import (
	"context"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// sketcher makes sketches on one goroutine, by the code that the statement would run. It drops the result of any step that
// fails or warns, and the statement meets that for itself when it is the row's turn.
type sketcher struct {
	*sketching
	ctx       *sql.Context
	session   quietSession
	coder     *coder
	constants *literals.Reader
	// statement is not the real one, and formulas are the sketcher's own copy.
	statement statement
	formulas  formulas

	kept    keeper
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
func (r *sketcher) sketchListed(plan insertPlan, rows literals.List, sketches []sketch) (rest literals.List) {
	plan.onDuplicate = r.formulas.assignments
	in := &insertion{statement: &r.statement, insertPlan: plan, coder: r.coder}
	r.constants.Seek(rows)
	for i := range sketches {
		rest = r.constants.Rest(rows.Count - i)
		row, err := in.read(r.ctx, r.constants)
		if !r.passes(err) {
			return rest
		}
		sketches[i].listed = row
		r.sketchOffer(in, &sketches[i])
	}
	return literals.List{}
}

func (r *sketcher) sketchOffer(in *insertion, d *sketch) {
	row := d.listed
	if slices.Contains(row.given, false) {
		if !r.formulas.hasRules {
			return
		}
		row.values = row.values.Copy()
	}
	if !r.passes(r.coder.fill(r.ctx, row, r.needsGivenKey)) {
		return
	}
	d.offered.values = row.values
	if d.offered.encoded = r.keep(r.coder.Encode(r.ctx, row.values, r.scratch)); !d.offered.encoded.Exists() {
		return
	}
	isTaken := r.sight(d, d.offered.encoded.Key) && d.stored.encoded.Exists()
	if !isTaken || in.replaces {
		r.index(&d.offered)
	}
	if !isTaken || !in.replaces && in.updated == nil || !r.decode(d, nil) || in.onDuplicate == nil {
		return
	}
	after, changed, err := in.revise(r.ctx, d.stored.values, row.values, nil)
	r.encodeRevision(d, after, changed, err)
}

// needsGivenKey takes the place of insertion.number.
func (r *sketcher) needsGivenKey(_ *sql.Context, row newRow) error {
	if column := r.coder.layout.AutoIncrement; row.given[column] {
		if key, _ := keyOf(row.values[column]); key != 0 {
			return nil
		}
	}
	return errNotSketched
}

// sketchSought sketches some rows of an UPDATE or a DELETE. It gives no stored values to a row that is not wanted.
func (r *sketcher) sketchSought(sought *Rows, unread []int, sketches []sketch) {
	assignments := bindConstants(r.formulas.assignments, r.write, r.constants, r.coder.layout)
	t := &updateTarget{target: &target{coder: r.coder}, assignments: assignments, columns: columnsOf(assignments)}
	for i := range sketches {
		d, key := &sketches[i], sought.spans[i].onlyKey(len(sought.index.Fields))
		if key == nil || !r.sight(d, key) {
			continue
		}
		sought.row = d.stored.encoded
		if !sought.row.Exists() || sought.row.Check() != nil || !sought.filter.Passes(sought) ||
			!r.decode(d, unread) || len(assignments) == 0 {
			continue
		}
		after := d.stored.values.Copy()
		changed, err := r.statement.revise(r.ctx, t, d.stored.values, after, after, nil)
		r.encodeRevision(d, after, changed, err)
	}
}

func (r *sketcher) sight(d *sketch, key tuple.Tuple) bool {
	var err error
	d.sighting, err = r.rows.Sight(r.ctx, r.storage, r.coder.layout.Primary, key)
	d.stored.encoded = d.sighting.Row
	return r.passes(err)
}

func (r *sketcher) decode(d *sketch, unread []int) bool {
	values, err := r.coder.DecodeExcept(r.ctx, d.stored.encoded, unread)
	if r.passes(err) {
		d.stored.values = values
		r.index(&d.stored)
	}
	return d.stored.values != nil
}

func (r *sketcher) encodeRevision(d *sketch, after sql.Row, changed bool, outcome error) {
	if !r.passes(outcome) {
		return
	}
	if changed {
		d.revised.encoded = r.keep(r.coder.EncodeRevised(r.ctx, d.stored.encoded, d.stored.values, after, r.scratch))
		if !d.revised.encoded.Exists() { // the values may be of any size
			return
		}
		r.index(&d.revised)
	}
	d.revised.values, d.changed = after, changed
}

// keep takes a row that was encoded into scratch. It gives the zero Row if that failed.
func (r *sketcher) keep(row layout.Row, outcome error) layout.Row {
	if !r.passes(outcome) {
		return layout.Row{}
	}
	r.scratch = row
	return layout.Row{Key: r.kept.keep(row.Key), Value: r.kept.keep(row.Value)}
}

func (r *sketcher) index(forms *rowForms) {
	indexes := r.coder.layout.Indexes
	if len(indexes) == 0 || !forms.encoded.Exists() {
		return
	}
	entries := make([]tuple.Tuple, len(indexes))
	for i, index := range indexes {
		entry, err := r.coder.IndexKey(r.ctx, index, forms.encoded, r.scratch.Key)
		if !r.passes(err) {
			return
		}
		r.scratch.Key, entries[i] = entry, r.kept.keep(entry)
	}
	forms.entries = entries
}
