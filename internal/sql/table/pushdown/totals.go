package pushdown

import (
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
)

// Totals is a Shortcut that adds rows to aggregates of integers.
type Totals struct {
	// Subtotals has one for each aggregate.
	Subtotals []functions.Subtotal
	terms     []integer
	// sure passes the rows that the engine's own filter would.
	sure    Filter
	joining sync.Mutex
}

// NewTotals returns nil unless it can compute all the aggregates. sure is from Sure.
func NewTotals(ctx *sql.Context, aggregates []sql.Expression, columns Columns, sure Filter) *Totals {
	s, t := translator{ctx, columns}, &Totals{Subtotals: make([]functions.Subtotal, len(aggregates)), sure: sure}
	for _, aggregate := range aggregates {
		term, ok := s.termOf(aggregate)
		if !ok {
			return nil
		}
		t.terms = append(t.terms, term)
	}
	return t
}

// termOf takes only the aggregates whose tallies are a functions.Absorber.
func (s translator) termOf(aggregate sql.Expression) (_ integer, ok bool) {
	switch a := aggregate.(type) {
	case *aggregation.Count:
		if field, ok := a.Child.(*expression.GetField); ok {
			column, output := s.column(field)
			return integer{of: func(r Row) (int64, bool) { return 0, r.Field(output) == nil }}, column != nil
		}
		return s.integer(a.Child)
	case functions.TypedAggregate:
		if argument, _ := functions.Extreme(a); argument == nil && types.IsDecimal(a.Type(s.ctx)) {
			return s.integer(a.Children()[0])
		} else if field, ok := argument.(*expression.GetField); ok {
			return s.integerColumn(field)
		}
	}
	return integer{}, false
}

// Takes implements Shortcut.
func (t *Totals) Takes(row Row) bool {
	if !t.sure.Passes(row) {
		return false
	}
	for i := range t.terms {
		if n, null := t.terms[i].of(row); !null {
			t.Subtotals[i].Add(n)
		}
	}
	return true
}

// Fork implements Shortcut.
func (t *Totals) Fork() (_ Shortcut, join func()) {
	fork := &Totals{Subtotals: make([]functions.Subtotal, len(t.terms)), terms: t.terms, sure: t.sure}
	return fork, func() {
		t.joining.Lock()
		defer t.joining.Unlock()
		for i, part := range fork.Subtotals {
			t.Subtotals[i].Merge(part)
		}
	}
}
