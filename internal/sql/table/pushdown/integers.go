package pushdown

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
)

// integer is an expression that is computed from stored fields, with the very result that the engine would get.
type integer struct {
	of func(Row) (value int64, null bool)
	// bits bounds the value's magnitude, so that whatever could overflow is left to the engine.
	bits int
}

// exactTest translates AND, OR, IS NULL and comparisons of integers, or returns nil. Unknown counts as false, which
// is right as long as no NOT is above it.
func (s translator) exactTest(e sql.Expression) test {
	switch e := e.(type) {
	case *expression.And:
		if a, b := s.exactTest(e.LeftChild), s.exactTest(e.RightChild); a != nil && b != nil {
			return func(r Row) bool { return a(r) && b(r) }
		}
	case *expression.Or:
		if a, b := s.exactTest(e.LeftChild), s.exactTest(e.RightChild); a != nil && b != nil {
			return func(r Row) bool { return a(r) || b(r) }
		}
	case *expression.IsNull:
		if n, ok := s.integer(e.Child); ok {
			return func(r Row) bool { _, null := n.of(r); return null }
		}
	case *expression.Not:
		if comparison := comparisonOf(e.Child); comparison != 0 {
			return s.compareIntegers(comparison^(Less|Equal|Greater), e.Child.Children())
		}
	default:
		if comparison := comparisonOf(e); comparison != 0 {
			return s.compareIntegers(comparison, e.Children())
		}
	}
	return nil
}

func (s translator) compareIntegers(comparison Comparison, operands []sql.Expression) test {
	left, right, ok := s.integers(operands[0], operands[1])
	if !ok {
		return nil
	}
	return func(r Row) bool {
		a, aIsNull := left.of(r)
		b, bIsNull := right.of(r)
		return !aIsNull && !bIsNull && comparison.admits(cmp.Compare(a, b))
	}
}

func (s translator) integers(a, b sql.Expression) (left, right integer, ok bool) {
	if left, ok = s.integer(a); ok {
		right, ok = s.integer(b)
	}
	return left, right, ok
}

// integer leaves out BIGINT UNSIGNED, which an int64 does not hold.
func (s translator) integer(e sql.Expression) (_ integer, ok bool) {
	switch e := e.(type) {
	case *expression.GetField:
		return s.integerColumn(e)
	case *expression.Literal:
		if value, ok := s.constant(e); ok {
			return integer{func(Row) (int64, bool) { return value, false }, bits.Len64(uint64(max(value, -value)))},
				true
		}
	}
	switch operator, operands := functions.OperatorOf(e), e.Children(); operator {
	case "%":
		dividend, ok := s.integer(operands[0])
		if divisor, constant := s.constant(operands[1]); ok && constant && divisor > 0 { // zero would raise a warning
			return integer{func(r Row) (int64, bool) {
				value, null := dividend.of(r)
				return value % divisor, null
			}, bits.Len64(uint64(divisor))}, true
		}
	case "+", "-", "*":
		if left, right, ok := s.integers(operands[0], operands[1]); ok && types.IsSigned(e.Type(s.ctx)) {
			return arithmetic(operator, left, right)
		}
	}
	return integer{}, false
}

func (s translator) constant(e sql.Expression) (_ int64, ok bool) {
	literal, ok := e.(*expression.Literal)
	if !ok || literal.Type(s.ctx).Equals(types.Uint64) {
		return 0, false
	}
	value, ok := ExactValue(s.ctx, types.Int64, literal)
	n, _ := value.(int64)
	return n, ok && n != math.MinInt64
}

func (s translator) integerColumn(field *expression.GetField) (_ integer, ok bool) {
	column, output := s.column(field)
	if column == nil || !types.IsInteger(column.Codec.Type) || column.Codec.Encoding == tuple.Uint64 {
		return integer{}, false
	}
	signed := column.Codec.Encoding.IsSigned()
	return integer{func(r Row) (int64, bool) {
		switch stored := r.Field(output); {
		case stored == nil:
			return 0, true
		case signed:
			return tuple.Int(stored), false
		default:
			return int64(tuple.Uint(stored)), false
		}
	}, 8 * column.Codec.Encoding.Width()}, true
}

func arithmetic(operator string, left, right integer) (_ integer, ok bool) {
	var apply func(a, b int64) int64
	size := max(left.bits, right.bits) + 1
	switch operator {
	case "+":
		apply = func(a, b int64) int64 { return a + b }
	case "-":
		apply = func(a, b int64) int64 { return a - b }
	case "*":
		apply, size = func(a, b int64) int64 { return a * b }, left.bits+right.bits
	}
	return integer{func(r Row) (int64, bool) {
		a, aIsNull := left.of(r)
		b, bIsNull := right.of(r)
		return apply(a, b), aIsNull || bIsNull
	}, size}, apply != nil && size < 64
}
