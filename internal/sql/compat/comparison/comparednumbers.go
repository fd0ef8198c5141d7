package comparison

import (
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine compares an integer with a text as a DOUBLE, which takes neighbours above 2^53 for each other, and a
// DOUBLE with a decimal as a DECIMAL(65,30), which makes 0 of what does not fit. So a constant beside a number is
// given the type in which MySQL compares the two, before an index is chosen.

var fitNumberPair = eitherWay(fitNumber)

// isFixed reports whether an expression may be evaluated once for the whole statement.
func isFixed(ctx *sql.Context, e sql.Expression) bool {
	return scalar.IsConstant(ctx, e) && !plantree.HasPart(ctx, e, func(e sql.Expression) bool {
		changing, may := e.(sql.NonDeterministicExpression)
		return may && changing.IsNonDeterministic() || plantree.IsVolatileExpression(e) ||
			plantree.IsOfType[sql.WindowAdaptableExpression](e)
	})
}

func fitNumber(ctx *sql.Context, number, constant sql.Expression) pair {
	if !number.Resolved() || !constant.Resolved() || !isFixed(ctx, constant) {
		return pair{}
	}
	if p := memberAsNumber(ctx, number, constant); p.changed() {
		return p
	}
	own, given := number.Type(ctx), constant.Type(ctx)
	if !types.IsNumber(own) || types.IsBit(own) || types.IsYear(own) ||
		!types.IsText(given) && !(types.IsFloat(own) && types.IsDecimal(given)) &&
			!(types.IsDecimal(own) && types.IsFloat(given)) {
		return pair{}
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return pair{}
	}
	if types.IsText(given) && types.IsInteger(own) && plantree.IsOfType[*expression.GetField](number) {
		text, _ := coerce.Text(ctx, value, given) // which is no integer after an error
		if whole := integerLiteral(text); whole != nil {
			return pairOf(number, whole)
		}
	}
	if types.IsTextOnly(given) {
		return pair{}
	}
	read, err := coerce.NumberOf(ctx, value, given)
	if err != nil {
		return pair{}
	}
	double := read.Float(ctx)
	if types.IsFloat(given) {
		// The digits of such a DOUBLE fit the engine's decimal, and an index of the column can be searched for them.
		if size := math.Abs(double); size == 0 || size > 1e-12 && size < 1e30 {
			return pair{}
		}
		number = Converted{number, types.Float64}
	}
	return pairOf(number, expression.NewLiteral(double, types.Float64))
}

// integerLiteral is nil unless the text is an integer of 64 bits, which may have a fraction of zeros.
func integerLiteral(text string) sql.Expression {
	const longest = 100
	digits, fraction, _ := strings.Cut(strings.TrimSpace(text), ".")
	if len(digits) > longest || strings.Trim(fraction, "0") != "" {
		return nil
	}
	switch whole, ok := new(big.Int).SetString(digits, 10); {
	case ok && whole.IsInt64():
		return expression.NewLiteral(whole.Int64(), types.Int64)
	case ok && whole.IsUint64():
		return expression.NewLiteral(whole.Uint64(), types.Uint64)
	}
	return nil
}

// fitListedNumbers keeps a list a list, where only its items change.
func fitListedNumbers(ctx *sql.Context, c test) (sql.Expression, error) {
	items, changed := slices.Clone(c.others()), false
	for i, item := range items {
		if p := inRows(ctx, c.sought, item, fitPair); p.changed() {
			if p.left.String() != c.sought.String() {
				return apart(ctx, c)
			}
			items[i], changed = p.right, true
		}
	}
	if !changed {
		return nil, nil
	}
	return c.with(ctx, c.sought, items...)
}

// fitEnds makes a number of a text between a number and another text, since MySQL compares all three as numbers.
func fitEnds(ctx *sql.Context, c test) (sql.Expression, error) {
	ends := c.others()
	lower, upper := KindOf(ends[0].Type(ctx)), KindOf(ends[1].Type(ctx))
	if KindOf(c.sought.Type(ctx)) != textKind || min(lower, upper) != NumberKind || max(lower, upper) != textKind {
		return apart(ctx, c)
	}
	return c.with(ctx, Converted{c.sought, types.Float64}, ends...)
}
