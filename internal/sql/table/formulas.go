package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// formulas are the expressions of a write that sketchers may evaluate: those which call only repeatable functions.
type formulas struct {
	// assignments are nil unless there are rules too, since those complete a change.
	assignments []assignment
	// rules may be nil with hasRules, if no column has an expression. A sketcher never tests checks, and meets no virtual column.
	rules    *rules
	hasRules bool
}

// clone gives expressions for another goroutine, since the engine's note things in themselves as they run.
func (f formulas) clone(ctx *sql.Context) (_ formulas, failure error) {
	clone := func(e sql.Expression) sql.Expression {
		if e != nil && failure == nil {
			e, failure = transform.Clone(ctx, e)
		}
		return e
	}
	f.assignments = slices.Clone(f.assignments)
	for i, a := range f.assignments {
		f.assignments[i].value = clone(a.value)
	}
	if f.rules != nil {
		r := *f.rules
		r.values, r.updates = slices.Clone(r.values), slices.Clone(r.updates)
		for i := range r.values {
			r.values[i], r.updates[i] = clone(r.values[i]), clone(r.updates[i])
		}
		f.rules = &r
	}
	return f, failure
}
