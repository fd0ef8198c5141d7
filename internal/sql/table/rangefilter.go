package table

import (
	"context"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// RangeFilter restates the conditions that the engine would turn into wrong index ranges. It belongs in
// sql.EngineOverrides.CostedIndexScanExpressionFilter.
//
// The engine rounds a bound to the column's type, so `price > 1.005` would become `price > 1.01` and lose rows; and it
// takes `height <> 2.5` to hold for every number. A condition wrapped in IS TRUE makes no range, and is tested on the
// rows.
type RangeFilter struct{}

// Next keeps conjunctions leaning left: of any other shape the engine forgets which parts it must test again.
func (RangeFilter) Next(e sql.Expression) sql.Expression {
	conditions, changed := appendSafe(nil, e)
	if !changed {
		return e
	}
	return expression.JoinAnd(conditions...)
}

func appendSafe(dst []sql.Expression, e sql.Expression) (_ []sql.Expression, changed bool) {
	// The planner panics on a second equality for one binary column.
	if column := fixedBinary(e); column != 0 &&
		slices.ContainsFunc(dst, func(earlier sql.Expression) bool { return fixedBinary(earlier) == column }) {
		return append(dst, expression.NewIsTrue(e)), true
	}
	if missesMembers(e) || hasUnfitBound(e, false) {
		return append(dst, expression.NewIsTrue(e)), true
	}
	switch e := e.(type) {
	case *expression.And:
		dst, left := appendSafe(dst, e.LeftChild)
		dst, right := appendSafe(dst, e.RightChild)
		return dst, left || right
	case *expression.GreaterThan:
		if comparesColumn(e, rounds) {
			return append(dst, expression.NewGreaterThanOrEqual(e.Left(), e.Right()), expression.NewIsTrue(e)), true
		}
	case *expression.LessThan:
		if comparesColumn(e, rounds) {
			return append(dst, expression.NewLessThanOrEqual(e.Left(), e.Right()), expression.NewIsTrue(e)), true
		}
	case *expression.InTuple:
		if comparesColumn(e, func(typ sql.Type) bool { return typ.Type() == sqltypes.Float32 }) {
			return append(dst, expression.NewIsTrue(e)), true
		}
		// The engine sorts a lone list by its bytes, so that 'a' and 'A' would each find the rows of both.
		if list, ok := e.Right().(expression.Tuple); ok && len(list) > 1 && comparesColumn(e, scalar.IsLenient) {
			half := len(list) / 2
			either := expression.NewOr(expression.NewInTuple(e.Left(), list[:half]),
				expression.NewInTuple(e.Left(), list[half:]))
			return append(dst, either), true
		}
	case *expression.Not:
		if comparison, ok := e.Child.(expression.Comparer); ok &&
			(comparesColumn(comparison, rounds) || comparesColumn(comparison, types.IsFloat)) {
			return append(dst, expression.NewIsTrue(e)), true
		}
	}
	return append(dst, e), false
}

// hasUnfitBound reports whether a column is compared with a constant of which the engine cannot make the end of a range:
// it converts the constant to the column's type, which is not how the two are compared, or fails.
func hasUnfitBound(e sql.Expression, negated bool) bool {
	var operands []sql.Expression
	switch e := e.(type) {
	case *expression.Not:
		return hasUnfitBound(e.Child, !negated)
	case *expression.Between, expression.Comparer:
		operands = e.Children()
		if list, ok := operands[1].(expression.Tuple); ok {
			operands = slices.Concat(operands[:1], list)
		}
	}
	column := slices.IndexFunc(operands, func(operand sql.Expression) bool {
		_, ok := operand.(*expression.GetField)
		return ok
	})
	return column >= 0 && slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		literal, ok := operand.(*expression.Literal)
		return ok && literal.Value() != nil && !fitsBound(operands[column].Type(nil), literal, negated)
	})
}

func fitsBound(column sql.Type, bound *expression.Literal, negated bool) bool {
	given := bound.Type(nil)
	switch {
	case column.Equals(given):
		return true
	case types.IsText(column):
		return types.IsText(given) || types.IsGeometry(given)
	case types.IsTime(column):
		date, _ := bound.Value().(time.Time)
		return types.IsTime(given) && !roundsPastLastYear(date)
	case types.IsInteger(column), types.IsFloat(column):
		return types.IsNumber(given) || types.IsText(given) && !negated
	}
	number, _ := coerce.Int64(bound.Value())
	sameKind := types.IsBit(column) && (types.IsUnsigned(given) || types.IsSigned(given) && number >= 0) || // or it wraps around
		types.IsDecimal(column) && (types.IsNumber(given) || types.IsText(given)) ||
		(types.IsEnum(column) || types.IsSet(column)) && types.IsText(given) ||
		types.IsTimespan(column) && types.IsTimespan(given)
	if !sameKind {
		return false
	}
	_, inRange, err := column.Convert(context.Background(), bound.Value())
	return err == nil && inRange == sql.InRange
}

func roundsPastLastYear(date time.Time) bool {
	const lastYear = 9999
	return date.Round(time.Second).Year() > lastYear
}

// missesMembers is for an ENUM or a SET and texts. Its index is in the order of the numbers, and the planner fails on a
// text that names no member.
func missesMembers(e sql.Expression) bool {
	var operands []sql.Expression
	switch e := e.(type) {
	case *expression.Not:
		return missesMembers(e.Child)
	case *expression.Between:
		operands = e.Children()
	case expression.Comparer:
		list, ok := e.Right().(expression.Tuple)
		if !ok {
			list = expression.Tuple{e.Right()}
		}
		operands = append([]sql.Expression{e.Left()}, list...)
	}
	column := slices.IndexFunc(operands, func(operand sql.Expression) bool {
		field, ok := operand.(*expression.GetField)
		return ok && (types.IsEnum(field.Type(nil)) || types.IsSet(field.Type(nil)))
	})
	return column >= 0 && slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		switch literal, isLiteral := operand.(*expression.Literal); e.(type) {
		case *expression.Equals, *expression.NullSafeEquals, *expression.InTuple, *expression.HashInTuple:
			if !isLiteral {
				return false
			}
			_, _, err := operands[column].Type(nil).Convert(context.Background(), literal.Value())
			return err != nil
		default:
			return operand != operands[column] && (!isLiteral || types.IsText(literal.Type(nil)))
		}
	})
}

// fixedBinary returns the binary column in an =, a <=> or an IN, or else 0.
func fixedBinary(e sql.Expression) sql.ColumnId {
	switch e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.InTuple:
		for _, side := range e.Children() {
			if column, ok := side.(*expression.GetField); ok && types.IsBinaryType(column.Type(nil)) {
				return column.Id()
			}
		}
	}
	return 0
}

func comparesColumn(comparison expression.Comparer, hasType func(sql.Type) bool) bool {
	for _, side := range []sql.Expression{comparison.Left(), comparison.Right()} {
		if column, ok := side.(*expression.GetField); ok && hasType(column.Type(nil)) {
			return true
		}
	}
	return false
}

// rounds reports whether converting a value to the type may change it to a neighbour.
func rounds(typ sql.Type) bool {
	switch typ.Type() {
	case sqltypes.Decimal, sqltypes.Float32, sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp, sqltypes.Binary:
		return true
	default:
		return false
	}
}
