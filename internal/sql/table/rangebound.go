package table

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
)

const (
	// maxPlannedRanges bounds the index ranges that the engine makes of a filter. It compares each with every other,
	// and cannot be stopped meanwhile.
	maxPlannedRanges = 5000
	// exclusionCost is how much dearer a value is in NOT IN, for each of which the engine sorts the ranges again.
	exclusionCost = 10
)

// BoundedRangeFilter is RangeFilter, and also keeps from the engine the conditions that would make too many ranges.
// Those are tested on the rows, unless listLookup serves them.
type BoundedRangeFilter struct{ RangeFilter }

// Next keeps the longest lists that fit, as they are likely to pick the fewest rows.
func (f BoundedRangeFilter) Next(e sql.Expression) sql.Expression {
	if _, chain := e.(*expression.Or); chain { // each of whose parts comes here in its turn
		e = shallowOr(operandsOf[*expression.Or](e))
	}
	if rangesOf(e) <= maxPlannedRanges {
		return f.RangeFilter.Next(e)
	}
	conditions := operandsOf[*expression.And](e)
	merit := func(e sql.Expression) int {
		if _, excludes := e.(*expression.Not); excludes {
			return 0
		}
		return rangesOf(e)
	}
	slices.SortStableFunc(conditions, func(a, b sql.Expression) int { return cmp.Compare(merit(b), merit(a)) })
	ranges := 1
	for i, condition := range conditions {
		if more := ranges * rangesOf(condition); more <= maxPlannedRanges {
			ranges = more
		} else {
			conditions[i] = expression.NewIsTrue(shallowOr(operandsOf[*expression.Or](condition)))
		}
	}
	return f.RangeFilter.Next(expression.JoinAnd(conditions...))
}

// rangesOf is the most ranges that conditions make together. It does not count far past maxPlannedRanges.
func rangesOf(conditions ...sql.Expression) int {
	product := 1
	for _, condition := range conditions {
		ranges := 1
		switch e := condition.(type) {
		case *expression.And:
			ranges = rangesOf(operandsOf[*expression.And](e)...)
		case *expression.Or:
			ranges = 0
			for _, choice := range operandsOf[*expression.Or](e) {
				ranges += rangesOf(choice)
			}
		case *expression.Not:
			if ranges = rangesOf(e.Child); ranges > 1 {
				ranges *= exclusionCost
			} else if _, unequal := e.Child.(*expression.Equals); unequal {
				ranges = 2
			}
		case *expression.InTuple, *expression.HashInTuple:
			list, _ := e.(expression.Comparer).Right().(expression.Tuple)
			ranges = max(len(list), 1)
		}
		product = min(product*ranges, maxPlannedRanges+1)
	}
	return product
}

// operandsOf flattens a chain of one operator without recursion. The engine makes a chain of a list of rows, however
// long that is.
func operandsOf[Operator sql.Expression](chain sql.Expression) (operands []sql.Expression) {
	for pending := []sql.Expression{chain}; len(pending) > 0; {
		last := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if _, joins := last.(Operator); joins {
			pending = append(pending, last.Children()...)
		} else {
			operands = append(operands, last)
		}
	}
	slices.Reverse(operands)
	return operands
}

func shallowOr(choices []sql.Expression) sql.Expression {
	if len(choices) == 1 {
		return choices[0]
	}
	half := len(choices) / 2
	return expression.NewOr(shallowOr(choices[:half]), shallowOr(choices[half:]))
}
