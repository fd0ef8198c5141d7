package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// NumberPairs gives one type to each two operands that are compared as numbers, in every form of comparison. Left to itself the
// engine compares wide integers of two types as DOUBLEs, a float with a decimal as decimals, and reads '12E' as 0 and 'NaN' as no
// number.
func NumberPairs() hook.Correction {
	return hook.Correction{
		Name: "numberpairs",
		Expression: func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if hook.IsDefining(ctx) {
				return e, transform.SameTree, nil
			}
			return pairNumbers(ctx, e)
		},
	}
}

// WithNumberPairs has a check or a formula compare numbers as a query does. The keys of a virtual column are computed without it, as
// Dolt computes them.
func WithNumberPairs(ctx *sql.Context, definition sql.Expression) (sql.Expression, error) {
	paired, _, err := transform.Expr(ctx, definition, pairNumbers)
	return paired, err
}

func pairNumbers(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if n, ok := e.(nullIf); ok && !n.pairsNumbers {
		n.pairsNumbers = true
		return n, transform.NewTree, nil
	}
	if tested, same, err := withTextsTested(ctx, e); same == transform.NewTree || err != nil {
		return tested, same, err
	}
	return inEveryForm(ctx, e, asOneNumberType)
}

// asOneNumberType leaves a pair alone that the engine compares rightly.
func asOneNumberType(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	if left, right, same := besideNumber(ctx, left, right); same == transform.NewTree {
		return left, right, same
	}
	right, left, same = besideNumber(ctx, right, left)
	return left, right, same
}

func besideNumber(ctx *sql.Context, number, other sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	as := func(typ sql.Type) (_, _ sql.Expression, same transform.TreeIdentity) {
		return inType(ctx, number, typ), inType(ctx, other, typ), transform.NewTree
	}
	switch own, given := number.Type(ctx), other.Type(ctx); {
	case !types.IsNumber(own) || own.Equals(given):
	case coerce.IsMember(given) && (!types.IsInteger(own) || !isFixed(ctx, number)): // to which the engine would round the number
		return as(types.Float64)
	case isWideInteger(own) && isWideInteger(given):
		if left, right := asUnsigned(number), asUnsigned(other); left.Type(ctx).Equals(right.Type(ctx)) {
			return left, right, transform.NewTree
		}
		return as(types.InternalDecimalType)
	case types.IsFloat(own) && types.IsDecimal(given):
		// A constant stays a bound for the decimal's index, and so a scan must compare as that does: see fitNumber.
		if !isFixed(ctx, number) {
			return as(types.Float64)
		}
	case types.IsDecimal(own) && types.IsTextOnly(given) && isFixed(ctx, other):
		return WithAllDigits(ctx, number), nearestDecimal.Of(ctx, other), transform.NewTree
	case types.IsText(given) && types.IsDecimal(comparedAs(given, own)) && !scalar.IsConstant(ctx, number) && !scalar.IsConstant(ctx, other):
		return number, Converted{other, types.InternalDecimalType}, transform.NewTree
	case types.IsTextOnly(given), types.IsText(given) && !scalar.IsLiteralValue(other):
		return as(types.Float64)
	}
	return number, other, transform.SameTree
}

// isWideInteger picks the types that have neighbours which are one DOUBLE.
func isWideInteger(typ sql.Type) bool {
	const bitsOfDouble = 53
	if bits, ok := typ.(types.BitType); ok {
		return bits.NumberOfBits() > bitsOfDouble
	}
	return typ.Type() == sqltypes.Int64 || typ.Type() == sqltypes.Uint64
}

// asUnsigned retypes a literal where it can, which spares a cast for each row.
func asUnsigned(e sql.Expression) sql.Expression {
	if literal, ok := e.(*expression.Literal); ok {
		if n, ok := coerce.Int64(literal.Value()); ok && n >= 0 {
			return expression.NewLiteral(uint64(n), types.Uint64)
		}
	}
	return e
}

func inType(ctx *sql.Context, e sql.Expression, typ sql.Type) sql.Expression {
	if e.Type(ctx).Equals(typ) {
		return e
	}
	return scalar.CastTo(e, typ)
}
