package planning

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// bandOn finds two conditions of numbers or dates, as BETWEEN gives: an expression of the table is at most the first
// value, and one is at least the second. It returns nil unless there are both.
func bandOn(ctx *sql.Context, table sql.Node, conditions []sql.Expression) []equality {
	columns := plantree.ColumnsGivenBy(table)
	fits := func(own, value sql.Expression) bool {
		kind := comparison.KindOf(own.Type(ctx))
		return plantree.IsOfType[*expression.GetField](own) && isOwn(ctx, own, columns) &&
			!plantree.ColumnsUsedBy(ctx, value).
				Intersects(columns) &&
			!plantree.HasPart(ctx, value, plantree.IsVolatileExpression) &&
			(kind == comparison.NumberKind || kind == comparison.DateKind) && kind == comparison.KindOf(value.Type(ctx))
	}
	band := make([]equality, 2)
	for _, condition := range conditions {
		var lesser, greater sql.Expression
		switch sides := condition.Children(); condition.(type) {
		case *expression.LessThan, *expression.LessThanOrEqual:
			lesser, greater = sides[0], sides[1]
		case *expression.GreaterThan, *expression.GreaterThanOrEqual:
			lesser, greater = sides[1], sides[0]
		default:
			continue
		}
		if fits(lesser, greater) {
			band[0] = equality{own: lesser, value: greater}
		} else if fits(greater, lesser) {
			band[1] = equality{own: greater, value: lesser}
		}
	}
	if band[0].own == nil || band[1].own == nil {
		return nil
	}
	return band
}

// rowsByBand finds the rows that may lie in a band. It compares DOUBLEs, in which two values may become equal but never
// change places, so it includes both ends.
type rowsByBand struct {
	band    []equality
	entries []bandEntry
	// positions is nil until the entries are sorted.
	positions []int
}

type bandEntry struct {
	// Once the entries are sorted by low, high is the greatest of this one's and all before it.
	low, high float64
	position  int
}

// placeOf is NaN for NULL, which lies in no band.
func placeOf(ctx *sql.Context, e sql.Expression, row sql.Row) (float64, error) {
	value, err := comparison.WithAllDigits(ctx, e).Eval(ctx, row)
	if _, text := value.(string); text && err == nil && comparison.KindOf(e.Type(ctx)) == comparison.DateKind {
		value, _, err = e.Type(ctx).Convert(ctx, value)
	}
	if value == nil || err != nil {
		return math.NaN(), err
	}
	if moment, ok := value.(time.Time); ok {
		return float64(moment.Unix()), nil
	}
	number, err := coerce.NumberOf(ctx, value, e.Type(ctx))
	return number.Float(ctx), err
}

func (b *rowsByBand) add(ctx *sql.Context, row sql.Row, position int) error {
	low, lowErr := placeOf(ctx, b.band[0].own, row)
	high, highErr := placeOf(ctx, b.band[1].own, row)
	if !math.IsNaN(low) && !math.IsNaN(high) {
		b.entries = append(b.entries, bandEntry{low, high, position})
	}
	return cmp.Or(lowErr, highErr)
}

func (b *rowsByBand) find(ctx *sql.Context, row sql.Row) ([]int, error) {
	if b.positions == nil {
		slices.SortStableFunc(b.entries, func(x, y bandEntry) int { return cmp.Compare(x.low, y.low) })
		for i, entry := range b.entries {
			b.entries[i].high = max(entry.high, b.entries[max(i-1, 0)].high)
			b.positions = append(b.positions, entry.position)
		}
	}
	most, mostErr := placeOf(ctx, b.band[0].value, row)
	least, leastErr := placeOf(ctx, b.band[1].value, row)
	if math.IsNaN(most) || math.IsNaN(least) {
		return nil, cmp.Or(mostErr, leastErr)
	}
	from := sort.Search(len(b.entries), func(i int) bool { return b.entries[i].high >= least })
	to := sort.Search(len(b.entries), func(i int) bool { return b.entries[i].low > most })
	return b.positions[from:max(from, to)], nil
}
