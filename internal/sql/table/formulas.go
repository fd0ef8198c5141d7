package table

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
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
// A clone is built anew, and takes its types from the context. So that must be of the kind that built the original.
func (f formulas) clone(ctx *sql.Context) (_ formulas, failure error) {
	clone := func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if e != nil && failure == nil {
			e, failure = transform.Clone(ctx, e)
		}
		return e
	}
	f.assignments = slices.Clone(f.assignments)
	for i, a := range f.assignments {
		f.assignments[i].value = clone(ctx, a.value)
	}
	if f.rules != nil {
		r, defining := *f.rules, tabledef.ForDefinitions(ctx)
		r.values, r.updates = slices.Clone(r.values), slices.Clone(r.updates)
		for i := range r.values {
			r.values[i], r.updates[i] = clone(defining, r.values[i]), clone(defining, r.updates[i])
		}
		f.rules = &r
	}
	return f, failure
}
