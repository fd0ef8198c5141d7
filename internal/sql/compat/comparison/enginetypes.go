package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// equateAsEngineTypes spells out a <=> of two rows that have a time, of which the engine makes NULL if its partner is NULL.
func equateAsEngineTypes(ctx *sql.Context, c test) (sql.Expression, error) {
	if c.isNullSafe() {
		left, right := rowsOf(asRow(ctx, c.sought), asRow(ctx, c.other))
		isClock := func(e sql.Expression) bool { return coerce.IsTimespan(e.Type(ctx)) }
		if len(left) > 1 && slices.ContainsFunc(slices.Concat(left, right), isClock) {
			parts := make([]sql.Expression, len(left))
			for i := range left {
				parts[i] = expression.NewNullSafeEquals(left[i], right[i])
			}
			return expression.JoinAnd(parts...), nil
		}
	}
	return c.withPair(ctx, asEngineTypes(ctx, c.sought, c.other))
}

func asEngineTypes(ctx *sql.Context, left, right sql.Expression) pair {
	switch a, b := left.Type(ctx), right.Type(ctx); {
	case types.IsTuple(a) && types.IsTuple(b) && (hasRoundedTime(a) || hasRoundedTime(b)):
		return pairOf(withEngineTimes(ctx, left), withEngineTimes(ctx, right))
	case a == types.Int64 && b == types.Uint64, a == types.Uint64 && b == types.Int64: // which it would compare as DOUBLEs
		return pairOf(scalar.CastTo(left, types.InternalDecimalType), scalar.CastTo(right, types.InternalDecimalType))
	case isComputedBytes(ctx, left) && types.IsNumber(b):
		return pairOf(scalar.CastTo(left, types.Float64), right)
	case types.IsNumber(a) && isComputedBytes(ctx, right):
		return pairOf(left, scalar.CastTo(right, types.Float64))
	}
	return pair{}
}

func hasRoundedTime(typ sql.Type) bool {
	row, _ := typ.(types.TupleType)
	return coerce.IsRoundedTime(typ) || slices.ContainsFunc(row, hasRoundedTime)
}

// withEngineTimes makes a TIME(6) of each TIME in a row. Where two rows differ in any type, the engine converts all their
// values, and makes NULL of a type that it does not know.
func withEngineTimes(ctx *sql.Context, e sql.Expression) sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		row = slices.Clone(row)
		for i := range row {
			row[i] = withEngineTimes(ctx, row[i])
		}
		return row
	}
	if typ := e.Type(ctx); hasRoundedTime(typ) {
		return scalar.CastTo(e, asEngineTimes(typ))
	}
	return e
}

func asEngineTimes(typ sql.Type) sql.Type {
	if row, ok := typ.(types.TupleType); ok {
		row = slices.Clone(row)
		for i := range row {
			row[i] = asEngineTimes(row[i])
		}
		return row
	} else if coerce.IsRoundedTime(typ) {
		return types.Time
	}
	return typ
}

// isComputedBytes leaves out a literal such as 0x41, which does stand for a binary number.
func isComputedBytes(ctx *sql.Context, e sql.Expression) bool {
	return types.IsText(e.Type(ctx)) && coerce.IsBinary(e.Type(ctx)) && !scalar.IsLiteralValue(e)
}
