package write

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/tabledef"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
)

// formulas are the expressions of a write that sketchers may evaluate: those which call only repeatable functions.
type formulas struct {
	// assignments are nil unless there are rules too, since those complete a change.
	assignments []assignment
	// rules may be nil with hasRules, if no column has an expression. A sketcher never tests checks, and meets no virtual column.
	rules    *coding.Rules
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
		r.Values, r.Updates = slices.Clone(r.Values), slices.Clone(r.Updates)
		for i := range r.Values {
			r.Values[i], r.Updates[i] = clone(defining, r.Values[i]), clone(defining, r.Updates[i])
		}
		f.rules = &r
	}
	return f, failure
}
