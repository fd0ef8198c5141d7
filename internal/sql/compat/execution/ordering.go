package execution

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// ordering compares rows that hold the values of its expressions. NULL is less than any value.
type ordering struct {
	exprs []sql.Expression
	types []sql.Type
	// signs are -1 for DESC, and otherwise 1.
	signs []int
}

func (o *ordering) add(ctx *sql.Context, e sql.Expression, order sql.SortOrder) {
	sign := 1
	if order == sql.Descending {
		sign = -1
	}
	o.exprs, o.types, o.signs = append(o.exprs, e), append(o.types, e.Type(ctx)), append(o.signs, sign)
}

// compare looks at as many columns as a has.
func (o ordering) compare(ctx *sql.Context, a, b sql.Row) (int, error) {
	for i := range a {
		if order, err := compareValues(ctx, o.types[i], a[i], b[i]); order != 0 || err != nil {
			return order * o.signs[i], err
		}
	}
	return 0, nil
}

func compareValues(ctx *sql.Context, typ sql.Type, a, b any) (int, error) {
	switch {
	case a == nil && b == nil:
		return 0, nil
	case a == nil:
		return -1, nil
	case b == nil:
		return 1, nil
	}
	if _, text := a.(string); text && a == b { // as most are within a partition, and far cheaper than by weights
		return 0, nil
	}
	return scalar.Comparing(typ).Compare(ctx, a, b)
}

func sortStably[T any](ctx *sql.Context, o ordering, items []T, valuesOf func(T) sql.Row) (failure error) {
	if len(o.exprs) == 0 {
		return nil
	}
	slices.SortStableFunc(items, func(a, b T) int {
		if failure != nil {
			return 0
		}
		order, err := o.compare(ctx, valuesOf(a), valuesOf(b))
		failure = cmp.Or(err, turns.SmallStep(ctx))
		return order
	})
	return failure
}
