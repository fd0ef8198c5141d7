package functions

import (
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's operators let integers wrap around, read a BLOB as a binary number and an ENUM as an integer, and give
// many decimals the wrong places. The planner looks no operator up, so each is restated as a call that prints as it
// did.
func Arithmetic() hook.Correction {
	definitions := []Formula{
		{Names: NegationFunction, Fewest: 1, Most: 1, Result: negatedType, compute: negate, format: prefixed("-")},
		{Names: inversionFunction, Fewest: 1, Most: 1, Result: bitsType, compute: invert, format: prefixed("~")},
		{Names: bitsFunction, Fewest: 1, Most: 1, Result: bitsType, compute: asBits, format: laidOut("%s")},
		{Names: "mod", Fewest: 2, Most: 2, Result: remainderType, compute: remainder},
	}
	for symbol, definition := range Operators {
		definition.Fewest, definition.Most = 2, 2
		definition.format = func(args []string) string { return "(" + args[0] + " " + symbol + " " + args[1] + ")" }
		definitions = append(definitions, definition)
	}
	return hook.Correction{
		Name: "arithmetic", Syntax: callOperators, Functions: formulaFunctions(definitions...),
	}
}

const (
	NegationFunction  = "relaychain_negate"
	inversionFunction = "relaychain_invert"
	bitsFunction      = "relaychain_as_bits"
)

var Operators = map[string]Formula{
	sqlparser.PlusStr: {
		Names: "relaychain_add", Result: sumOrDifferenceType, compute: addition.compute, neverNull: true,
	},
	sqlparser.MinusStr: {
		Names: "relaychain_subtract", Result: sumOrDifferenceType, compute: subtraction.compute, neverNull: true,
	},
	sqlparser.MultStr: {
		Names: "relaychain_multiply", Result: productType, compute: multiplication.compute, neverNull: true,
	},
	sqlparser.DivStr:        {Names: "relaychain_divide", Result: quotientType, compute: quotient},
	sqlparser.IntDivStr:     {Names: "relaychain_div", Result: wholeQuotientType, compute: wholeQuotient},
	sqlparser.ModStr:        {Names: "relaychain_mod", Result: remainderType, compute: remainder},
	sqlparser.BitAndStr:     bitwise("relaychain_and", func(x, y uint64) uint64 { return x & y }),
	sqlparser.BitOrStr:      bitwise("relaychain_or", func(x, y uint64) uint64 { return x | y }),
	sqlparser.BitXorStr:     bitwise("relaychain_xor", func(x, y uint64) uint64 { return x ^ y }),
	sqlparser.ShiftLeftStr:  bitwise("relaychain_shift_left", func(x, y uint64) uint64 { return x << y }),
	sqlparser.ShiftRightStr: bitwise("relaychain_shift_right", func(x, y uint64) uint64 { return x >> y }),
}

func prefixed(symbol string) func([]string) string {
	return func(args []string) string { return symbol + "(" + args[0] + ")" }
}

func callOperators(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.BinaryExpr:
		if operator, ok := Operators[strings.ToLower(n.Operator)]; ok && !syntax.IsIntervalSyntax(n.Left) &&
			!syntax.IsIntervalSyntax(n.Right) {
			return syntax.Apply(operator.Names, HexAsNumber(n.Left), HexAsNumber(n.Right)), nil
		}
	case *sqlparser.FuncExpr:
		if name := n.Name.Lowered(); len(n.Exprs) == 1 && (name == "bit_and" || name == "bit_or" || name == "bit_xor") {
			if argument, ok := n.Exprs[0].(*sqlparser.AliasedExpr); ok {
				argument.Expr = syntax.Apply(bitsFunction, HexAsNumber(argument.Expr))
			}
		}
	case *sqlparser.UnaryExpr:
		// The planner knows a negative literal, as in a default, only in its own form.
		literal, _ := syntax.WithoutParentheses(n.Expr).(*sqlparser.SQLVal)
		if n.Operator == sqlparser.UMinusStr && (literal == nil || literal.Type != sqlparser.FloatVal) {
			return syntax.Apply(NegationFunction, HexAsNumber(n.Expr)), nil
		}
		if n.Operator == sqlparser.TildaStr {
			return syntax.Apply(inversionFunction, HexAsNumber(n.Expr)), nil
		}
	}
	return node, nil
}

// HexAsNumber restates 0x41 as 65. To the planner it is bytes like any others, which are read as digits.
func HexAsNumber(e sqlparser.Expr) sqlparser.Expr {
	literal, ok := syntax.WithoutParentheses(e).(*sqlparser.SQLVal)
	if !ok || literal.Type != sqlparser.HexNum && literal.Type != sqlparser.HexVal {
		return e
	}
	n, _ := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(string(literal.Val)), "0x"), 16, 64)
	return sqlparser.NewIntVal(strconv.AppendUint(nil, n, 10))
}

func classOfOperand(ctx *sql.Context, e sql.Expression) coerce.Class {
	// The planner gives a literal the smallest type that holds it, which may be unsigned.
	if literal, ok := e.(*expression.Literal); ok && types.IsUnsigned(e.Type(ctx)) {
		if n, wide := literal.Value().(uint64); !wide || n <= math.MaxInt64 {
			return coerce.Signed
		}
	}
	return coerce.ClassOf(e.Type(ctx))
}

// typeOfClass has the digits that a function makes of those of the arguments, if it is a decimal.
func typeOfClass(
	ctx *sql.Context, class coerce.Class, args []sql.Expression, combine func(x, y digitCount) digitCount,
) sql.Type {
	switch class {
	case coerce.Signed:
		return types.Int64
	case coerce.Unsigned:
		return types.Uint64
	case coerce.Approximate:
		return types.Float64
	}
	x, xKnown := digitsOf(ctx, args[0])
	y, yKnown := digitsOf(ctx, args[len(args)-1])
	if !xKnown || !yKnown {
		return types.InternalDecimalType
	}
	return combine(x, y).decimalType()
}

func greaterClass(ctx *sql.Context, args []sql.Expression) coerce.Class {
	return max(classOfOperand(ctx, args[0]), classOfOperand(ctx, args[1]))
}

func digitsOfSum(x, y digitCount) digitCount {
	return digitCount{max(x.whole, y.whole) + 1, max(x.places, y.places)}
}

func sumOrDifferenceType(ctx *sql.Context, args []sql.Expression) sql.Type {
	return typeOfClass(ctx, greaterClass(ctx, args), args, digitsOfSum)
}

func productType(ctx *sql.Context, args []sql.Expression) sql.Type {
	return typeOfClass(ctx, greaterClass(ctx, args), args, func(x, y digitCount) digitCount {
		return digitCount{x.whole + y.whole, x.places + y.places}
	})
}

// QuotientPlaces is how many more places a quotient has than the dividend.
const QuotientPlaces = 4

func quotientType(ctx *sql.Context, args []sql.Expression) sql.Type {
	class := max(greaterClass(ctx, args), coerce.Exact)
	if class == coerce.Exact && hasOpenPlaces(ctx, args[0]) {
		return types.InternalDecimalType
	}
	return typeOfClass(ctx, class, args, func(x, y digitCount) digitCount {
		return digitCount{x.whole + y.places + 1, x.places + QuotientPlaces}
	})
}

func wholeQuotientType(ctx *sql.Context, args []sql.Expression) sql.Type {
	if classOfOperand(ctx, args[0]) == coerce.Unsigned || classOfOperand(ctx, args[1]) == coerce.Unsigned {
		return types.Uint64
	}
	return types.Int64
}

func remainderType(ctx *sql.Context, args []sql.Expression) sql.Type {
	class := greaterClass(ctx, args)
	if class == coerce.Unsigned {
		class = classOfOperand(ctx, args[0])
	}
	return typeOfClass(ctx, class, args, digitsOfSum)
}

func negatedType(ctx *sql.Context, args []sql.Expression) sql.Type {
	class := classInFunction(ctx, args[0])
	if literal, ok := args[0].(*expression.Literal); ok &&
		(class == coerce.Unsigned || literal.Value() == int64(math.MinInt64)) {
		class = coerce.Exact
	} else if class == coerce.Unsigned {
		class = coerce.Signed
	}
	return typeOfClass(ctx, class, args, digitsOfSum)
}

func bitsType(*sql.Context, []sql.Expression) sql.Type { return types.Uint64 }

// ringOperation is +, - or *, in each class. Integers that may overflow are computed as decimals.
type ringOperation struct {
	small func(x, y int64) int64
	exact func(c *apd.Context, result, x, y *apd.Decimal) (apd.Condition, error)
	float func(x, y float64) float64
}

var (
	addition = ringOperation{
		func(x, y int64) int64 { return x + y }, (*apd.Context).Add, func(x, y float64) float64 { return x + y },
	}
	subtraction = ringOperation{
		func(x, y int64) int64 { return x - y }, (*apd.Context).Sub, func(x, y float64) float64 { return x - y },
	}
	multiplication = ringOperation{
		func(x, y int64) int64 { return x * y }, (*apd.Context).Mul, func(x, y float64) float64 { return x * y },
	}
)

func (op ringOperation) compute(a *formulaArgs) any {
	if x, y, ok := a.smallIntegers(); ok {
		return op.small(x, y)
	}
	if types.IsFloat(a.call.typ) {
		return op.float(a.float(0), a.float(1))
	}
	result := new(apd.Decimal)
	_, err := op.exact(&apd.BaseContext, result, a.decimal(0), a.decimal(1))
	a.fail(err)
	return a.exactResult(result)
}

// smallIntegers gives two operands of 32 bits, if the result is signed. No operator overflows with those.
func (a *formulaArgs) smallIntegers() (x, y int64, ok bool) {
	x, xSmall := coerce.Int64(a.values[0])
	y, ySmall := coerce.Int64(a.values[1])
	return x, y, xSmall && ySmall && min(x, y) >= math.MinInt32 && max(x, y) <= math.MaxInt32 &&
		a.call.typ == types.Int64
}

// exactResult makes an integer of a decimal, if that is the type of the call.
func (a *formulaArgs) exactResult(d *apd.Decimal) any {
	if types.IsDecimal(a.call.typ) {
		return d
	}
	n, fits := coerce.IntegerOf(coerce.Round(d, 0, apd.RoundHalfUp), a.call.typ == types.Uint64)
	if !fits {
		return a.fail(a.call.outOfRange())
	}
	return n
}

func (a *formulaArgs) divisionByZero() any {
	a.ctx.Warn(expression.ERDivisionByZero, "a number was divided by zero")
	return nil
}

// truncatedQuotient has exactly so many places.
func truncatedQuotient(x, y *apd.Decimal, places int32) *apd.Decimal {
	result := &apd.Decimal{Exponent: -places, Negative: x.Negative != y.Negative}
	shift := x.Exponent - y.Exponent + places
	result.Coeff.Mul(&x.Coeff, coerce.PowerOfTen(max(shift, 0)))
	result.Coeff.Quo(&result.Coeff, new(apd.BigInt).Mul(&y.Coeff, coerce.PowerOfTen(max(-shift, 0))))
	return result
}

func inGroups(places int32) int32 { return (places + 8) / 9 * 9 }

// quotient computes places in groups of nine, as MySQL does. They show in what is computed from it.
func quotient(a *formulaArgs) any {
	if types.IsFloat(a.call.typ) {
		if divisor := a.float(1); divisor != 0 {
			return a.float(0) / divisor
		}
		return a.divisionByZero()
	}
	x, y := a.decimal(0), a.decimal(1)
	if y.IsZero() {
		return a.divisionByZero()
	}
	xPlaces, yPlaces := max(-x.Exponent, 0), max(-y.Exponent, 0)
	result := truncatedQuotient(x, y,
		max(inGroups(xPlaces)+inGroups(yPlaces), inGroups(xPlaces+yPlaces+QuotientPlaces)))
	if _, known := coerce.Places(a.call.typ); !known && !hasOpenPlaces(a.ctx, a.call.args[0]) {
		return coerce.Round(result, xPlaces+QuotientPlaces, apd.RoundHalfUp)
	}
	return result
}

func wholeQuotient(a *formulaArgs) any {
	if x, y, ok := a.smallIntegers(); ok && y != 0 {
		return x / y
	}
	if y := a.decimal(1); !y.IsZero() {
		return a.exactResult(truncatedQuotient(a.decimal(0), y, 0))
	}
	return a.divisionByZero()
}

func remainder(a *formulaArgs) any {
	if x, y, ok := a.smallIntegers(); ok && y != 0 {
		return x % y
	}
	if types.IsFloat(a.call.typ) {
		if divisor := a.float(1); divisor != 0 {
			return math.Mod(a.float(0), divisor)
		}
		return a.divisionByZero()
	}
	x, y := a.decimal(0), a.decimal(1)
	if y.IsZero() {
		return a.divisionByZero()
	}
	result, steps := truncatedQuotient(x, y, 0), apd.MakeErrDecimal(&apd.BaseContext)
	steps.Sub(result, x, steps.Mul(result, result, y))
	a.fail(steps.Err())
	return a.exactResult(result)
}

func negate(a *formulaArgs) any {
	if types.IsFloat(a.call.typ) {
		return -a.float(0)
	}
	return a.exactResult(new(apd.Decimal).Neg(a.decimal(0)))
}

var errBitsOfBytes = hook.Unsupported("bit operators take numbers, not binary strings")

// asBits reads the argument of BIT_AND, BIT_OR or BIT_XOR as the operators do.
func asBits(a *formulaArgs) any {
	if a.isByteString(0) {
		return a.fail(errBitsOfBytes)
	}
	return a.bits(0)
}

func invert(a *formulaArgs) any {
	if a.isByteString(0) {
		return a.fail(errBitsOfBytes)
	}
	return ^a.bits(0)
}

func (a *formulaArgs) isByteString(i int) bool {
	return coerce.IsBinary(a.call.argTypes[i]) && !types.IsBit(a.call.argTypes[i])
}

// bitwise refuses the operands for which MySQL's result would be a binary string.
func bitwise(name string, combine func(x, y uint64) uint64) Formula {
	return Formula{Names: name, Result: bitsType, neverNull: true, compute: func(a *formulaArgs) any {
		if a.isByteString(0) && (a.isByteString(1) || strings.Contains(name, "shift")) {
			return a.fail(errBitsOfBytes)
		}
		return combine(a.bits(0), a.bits(1))
	}}
}

// OperatorOf returns the sign of an arithmetic operation on two operands, such as "+", and "" for any other expression.
func OperatorOf(e sql.Expression) string {
	if call, ok := e.(*FormulaCall); ok {
		if call.Name == "mod" {
			return sqlparser.ModStr
		}
		for symbol, operator := range Operators {
			if operator.Names == call.Name {
				return symbol
			}
		}
	}
	return ""
}

// IsOperator recognises the name of a call that an operator of numbers has become.
func IsOperator(name string) bool {
	if !strings.HasPrefix(name, "relaychain_") {
		return false
	}
	for _, operator := range Operators {
		if operator.Names == name {
			return true
		}
	}
	return name == NegationFunction || name == inversionFunction
}
