package typing

import (
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine compares an integer with a text as a DOUBLE, which takes neighbours above 2^53 for each other, and a
// DOUBLE with a decimal as a DECIMAL(65,30), which makes 0 of what does not fit. So a constant beside a number is
// given the type in which MySQL compares the two, before an index is chosen.

// fitNumberPair leaves a pair alone unless just one of the two is a constant.
func fitNumberPair(ctx *sql.Context, a, b sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	if !a.Resolved() || !b.Resolved() {
		return a, b, transform.SameTree
	}
	if isFixed(ctx, b) {
		if left, right, same := fitNumber(ctx, a, b); same == transform.NewTree {
			return left, right, same
		}
	}
	if isFixed(ctx, a) {
		b, a, same = fitNumber(ctx, b, a)
		return a, b, same
	}
	return a, b, transform.SameTree
}

// isFixed reports whether an expression may be evaluated once for the whole statement.
func isFixed(ctx *sql.Context, e sql.Expression) bool {
	return scalar.IsConstant(ctx, e) && !plantree.HasPart(ctx, e, func(e sql.Expression) bool {
		changing, may := e.(sql.NonDeterministicExpression)
		return may && changing.IsNonDeterministic() || plantree.IsVolatileExpression(e) ||
			plantree.IsOfType[sql.WindowAdaptableExpression](e)
	})
}

func fitNumber(ctx *sql.Context, number, constant sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	own, given := number.Type(ctx), constant.Type(ctx)
	if coerce.IsMember(own) && (types.IsDecimal(given) || types.IsFloat(given)) { // which the engine would round
		return Converted{number, types.Float64}, constant, transform.NewTree
	}
	if !hook.IsDefining(ctx) {
		if exact := exactBound(ctx, number, constant); exact != nil {
			return number, exact, transform.NewTree
		}
	}
	if !types.IsNumber(own) || types.IsBit(own) || types.IsYear(own) ||
		!types.IsText(given) && !(types.IsFloat(own) && types.IsDecimal(given)) &&
			!(types.IsDecimal(own) && types.IsFloat(given)) {
		return number, constant, transform.SameTree
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return number, constant, transform.SameTree
	}
	if types.IsText(given) && types.IsInteger(own) && plantree.IsOfType[*expression.GetField](number) {
		text, _ := coerce.Text(ctx, value, given) // which is no integer after an error
		if whole := integerLiteral(text); whole != nil {
			return number, whole, transform.NewTree
		}
	}
	if types.IsTextOnly(given) {
		return number, constant, transform.SameTree
	}
	read, err := coerce.NumberOf(ctx, value, given)
	if err != nil {
		return number, constant, transform.SameTree
	}
	double := read.Float(ctx)
	if types.IsFloat(given) {
		// The digits of such a DOUBLE fit the engine's decimal, and an index of the column can be searched for them.
		if size := math.Abs(double); size == 0 || size > 1e-12 && size < 1e30 {
			return number, constant, transform.SameTree
		}
		number = Converted{number, types.Float64}
	}
	return number, expression.NewLiteral(double, types.Float64), transform.NewTree
}

var plainNumber = regexp.MustCompile(`^\s*[-+]?(\d+\.?\d*|\.\d+)\s*$`)

// exactBound restates a constant beside a column of numbers, so that an index is searched for just what a scan compares with. It is
// nil if the constant may stay. The engine misreads some texts, and wraps a DOUBLE at the end of the integers around.
func exactBound(ctx *sql.Context, column, constant sql.Expression) sql.Expression {
	const exactDoubles = 1 << 53
	own, given := column.Type(ctx), constant.Type(ctx)
	isWhole := types.IsInteger(own)
	if !plantree.IsOfType[*expression.GetField](column) || !types.IsNumber(own) ||
		!types.IsTextOnly(given) && !(isWhole && types.IsFloat(given)) {
		return nil
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return nil
	}
	if text, isText := value.(string); isText && (plainNumber.MatchString(text) || integerLiteral(text) != nil) {
		return nil
	}
	read, err := coerce.NumberOf(ctx, value, given)
	if err != nil {
		return nil
	}
	switch double := read.Float(ctx); {
	case isWhole && math.Abs(double) >= exactDoubles:
		digits := strconv.FormatFloat(min(max(double, -beyondIntegers), beyondIntegers), 'f', 0, 64)
		if whole := integerLiteral(digits); whole != nil {
			return whole
		}
		beyond, _, _ := apd.NewFromString(digits)
		return expression.NewLiteral(beyond, types.InternalDecimalType)
	case types.IsTextOnly(given):
		return expression.NewLiteral(double, types.Float64)
	}
	return nil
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
func fitListedNumbers(ctx *sql.Context, in *expression.InTuple) (sql.Expression, transform.TreeIdentity, error) {
	list, _ := in.Right().(expression.Tuple)
	list, allSame := slices.Clone(list), transform.SameTree
	for i, item := range list {
		left, right, same := EachPair(in.Left(), item, fitPair(ctx))
		if same == transform.NewTree && left.String() != in.Left().String() {
			return byParts(ctx, in, FitConstants, anyOf, Equalities(in.Left(), in.Right().Children()))
		}
		list[i], allSame = right, allSame && same
	}
	if allSame == transform.SameTree {
		return in, allSame, nil
	}
	return expression.NewInTuple(in.Left(), list), allSame, nil
}

// betweenAsNumbers is for a text between a number and another text. MySQL compares all three as numbers.
func betweenAsNumbers(ctx *sql.Context, between *expression.Between) *expression.Between {
	lower, upper := KindOf(between.Lower.Type(ctx)), KindOf(between.Upper.Type(ctx))
	if KindOf(between.Val.Type(ctx)) != textKind || min(lower, upper) != NumberKind || max(lower, upper) != textKind {
		return between
	}
	return expression.NewBetween(Converted{between.Val, types.Float64}, between.Lower, between.Upper)
}
