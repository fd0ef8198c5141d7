package functions

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine's functions on numbers give NULL for a text, take a date for the seconds since 1970, and round through
// types that lose digits.
func NumberFunctions() hook.Correction {
	doubles := AlwaysOf(types.Float64)
	definitions := []Formula{
		{Names: "abs", Fewest: 1, Most: 1, Result: likeFirstNumber, compute: absolute},
		{Names: "sign", Fewest: 1, Most: 1, Result: AlwaysOf(types.Int8), compute: signOf},
		{Names: "ceil ceiling", Fewest: 1, Most: 1, Result: wholeType, compute: toPlaces(math.Ceil, apd.RoundCeiling)},
		{Names: "floor", Fewest: 1, Most: 1, Result: wholeType, compute: toPlaces(math.Floor, apd.RoundFloor)},
		{Names: "round", Fewest: 1, Most: 2, Result: roundedType, compute: toPlaces(math.RoundToEven, apd.RoundHalfUp)},
		{Names: "truncate", Fewest: 2, Most: 2, Result: roundedType, compute: toPlaces(math.Trunc, apd.RoundDown)},
		{Names: "pow power", Fewest: 2, Most: 2, Result: doubles, compute: power, format: spaced("power")},
		{Names: "log", Fewest: 1, Most: 2, Result: doubles, compute: logarithm},
		{Names: "ln", Fewest: 1, Most: 1, Result: doubles, compute: ofPositive(math.Log)},
		{Names: "log2", Fewest: 1, Most: 1, Result: doubles, compute: ofPositive(math.Log2)},
		{Names: "log10", Fewest: 1, Most: 1, Result: doubles, compute: ofPositive(commonLogarithm)},
		{Names: "atan atan2", Fewest: 1, Most: 2, Result: doubles, compute: arcTangent},
		{Names: "bit_count", Fewest: 1, Most: 1, Result: AlwaysOf(types.Int32), compute: countBits},
		{
			Names: "bin", Fewest: 1, Most: 1, Result: plainText,
			compute: func(a *formulaArgs) any { return a.rebase(10, 2) },
		},
		{
			Names: "oct", Fewest: 1, Most: 1, Result: plainText,
			compute: func(a *formulaArgs) any { return a.rebase(10, 8) },
		},
		{Names: "conv", Fewest: 3, Most: 3, Result: plainText, compute: convertBase},
		{Names: "format", Fewest: 2, Most: 3, Result: plainText, compute: groupDigits},
	}
	for name, f := range realFunctions {
		definitions = append(definitions, Formula{Names: name, Fewest: 1, Most: 1, Result: doubles, compute: ofReal(f)})
	}
	return hook.Correction{
		Name: "numberfunctions", Syntax: passHexAsNumbers, Functions: formulaFunctions(definitions...),
	}
}

// takesNumbers has the functions, besides the realFunctions, all of whose arguments are numbers.
var takesNumbers = strings.Fields(`abs sign ceil ceiling floor round truncate pow power log ln log2 log10 atan atan2
	bit_count format inet_ntoa rand space last_insert_id`)

// numberPositions has the arguments that are numbers, for functions that take texts too.
var numberPositions = map[string][]int{
	"export_set": {0, 4}, "make_set": {0}, "elt": {0}, "left": {1}, "right": {1}, "repeat": {1}, "lpad": {1},
	"rpad": {1}, "insert": {1, 2}, "locate": {2}, "substring_index": {2}, "mid": {1, 2}, "substring": {1, 2},
	"substr": {1, 2}, "regexp_substr": {2, 3}, "regexp_replace": {3, 4},
}

func TakesNumberAt(function string, position int) bool {
	return realFunctions[function] != nil || slices.Contains(takesNumbers, function) ||
		slices.Contains(numberPositions[function], position)
}

func passHexAsNumbers(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	call, ok := node.(*sqlparser.FuncExpr)
	if !ok {
		return node, nil
	}
	name := call.Name.Lowered()
	for i, argument := range call.Exprs {
		if argument, ok := argument.(*sqlparser.AliasedExpr); ok && TakesNumberAt(name, i) {
			argument.Expr = HexAsNumber(argument.Expr)
		}
	}
	return node, nil
}

// realFunctions give NaN outside their domains.
var realFunctions = map[string]func(float64) float64{
	"sqrt": math.Sqrt, "exp": math.Exp,
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos,
	"cot":     func(x float64) float64 { return 1 / math.Tan(x) },
	"degrees": func(x float64) float64 { return x * (180 / math.Pi) },
	"radians": func(x float64) float64 { return x * (math.Pi / 180) },
}

// commonLogarithm is exact for the powers of ten, which Go's is not.
func commonLogarithm(x float64) float64 {
	if whole := math.Round(math.Log10(x)); math.Pow10(int(whole)) == x {
		return whole
	}
	return math.Log10(x)
}

func (a *formulaArgs) invalidLogarithm() any {
	a.ctx.Warn(scalar.ErInvalidLogarithm, "this logarithm does not exist")
	return nil
}

func ofPositive(f func(float64) float64) func(*formulaArgs) any {
	return func(a *formulaArgs) any {
		if x := a.float(0); x > 0 {
			return f(x)
		}
		return a.invalidLogarithm()
	}
}

func ofReal(f func(float64) float64) func(*formulaArgs) any {
	return func(a *formulaArgs) any {
		if y := f(a.float(0)); !math.IsNaN(y) {
			return y
		}
		return nil
	}
}

// power is exact for whole and half exponents, for which Go's may be off in the last digits.
func power(a *formulaArgs) any {
	const precision, greatestExponent = 128, 1024
	x, y := a.float(0), a.float(1)
	if y == 2 || x == 0 || 2*y != math.Trunc(2*y) || math.Abs(y) > greatestExponent || x < 0 && y != math.Trunc(y) {
		return math.Pow(x, y)
	}
	factor, product := big.NewFloat(x).SetPrec(precision), big.NewFloat(1).SetPrec(precision)
	if y != math.Trunc(y) {
		factor, y = factor.Sqrt(factor), 2*y
	}
	for n := int(math.Abs(y)); n > 0; n, factor = n/2, factor.Mul(factor, factor) {
		if n%2 == 1 {
			product.Mul(product, factor)
		}
	}
	if y < 0 {
		product.Quo(big.NewFloat(1), product)
	}
	result, _ := product.Float64()
	return result
}

func arcTangent(a *formulaArgs) any {
	if len(a.values) == 1 {
		return math.Atan(a.float(0))
	}
	return math.Atan2(a.float(0), a.float(1))
}

func logarithm(a *formulaArgs) any {
	if len(a.values) == 1 {
		return ofPositive(math.Log)(a)
	}
	if base, x := a.float(0), a.float(1); base > 0 && base != 1 && x > 0 {
		return math.Log(x) / math.Log(base)
	}
	return a.invalidLogarithm()
}

// classInFunction differs from an operator's in that a time is a DOUBLE.
func classInFunction(ctx *sql.Context, e sql.Expression) coerce.Class {
	if scalar.IsMoment(e.Type(ctx)) {
		return coerce.Approximate
	}
	return classOfOperand(ctx, e)
}

func likeFirstNumber(ctx *sql.Context, args []sql.Expression) sql.Type {
	return typeOfClass(ctx, classInFunction(ctx, args[0]), args[:1], digitsOfSum)
}

func wholeType(ctx *sql.Context, args []sql.Expression) sql.Type {
	const digitsOfBigint = 18
	switch d, _ := digitsOf(ctx, args[0]); {
	case classInFunction(ctx, args[0]) != coerce.Exact:
		return likeFirstNumber(ctx, args)
	case d.whole < digitsOfBigint:
		return types.Int64
	default:
		return digitCount{whole: d.whole + 1}.decimalType()
	}
}

// roundedType has fewer places than the argument only if a constant says so.
func roundedType(ctx *sql.Context, args []sql.Expression) sql.Type {
	typ := likeFirstNumber(ctx, args)
	if !types.IsDecimal(typ) || len(args) > 1 && !scalar.IsConstant(ctx, args[1]) {
		return typ
	}
	d, _ := digitsOf(ctx, args[0])
	if len(args) == 1 {
		return digitCount{whole: d.whole + 1}.decimalType()
	}
	value, err := args[1].Eval(ctx, nil)
	if value == nil || err != nil {
		return typ
	}
	n, _ := coerce.NumberOf(ctx, value, args[1].Type(ctx))
	wanted, _ := n.Integer(ctx)
	return digitCount{d.whole + 1, int32(min(max(wanted, 0), int64(d.places)))}.decimalType()
}

func absolute(a *formulaArgs) any {
	if types.IsFloat(a.call.typ) {
		return math.Abs(a.float(0))
	}
	return a.exactResult(new(apd.Decimal).Abs(a.decimal(0)))
}

func signOf(a *formulaArgs) any { return cmp.Compare(a.float(0), 0) }

func toPlaces(approximate func(float64) float64, exact apd.Rounder) func(*formulaArgs) any {
	const beyondAllDigits = 400
	return func(a *formulaArgs) any {
		places := min(max(a.countOr(1, 0), -beyondAllDigits), beyondAllDigits)
		if types.IsFloat(a.call.typ) {
			return roundFloat(a.float(0), places, approximate)
		}
		return a.exactResult(coerce.Round(a.decimal(0), int32(min(places, types.DecimalTypeMaxScale)), exact))
	}
}

func roundFloat(x float64, places int, toWhole func(float64) float64) float64 {
	switch unit := math.Pow10(max(places, -places)); {
	case places < 0 && math.IsInf(unit, 0):
		return 0
	case places < 0:
		return toWhole(x/unit) * unit
	case math.IsInf(x*unit, 0) || math.IsInf(unit, 0):
		return x
	default:
		return toWhole(x*unit) / unit
	}
}

func countBits(a *formulaArgs) any {
	if !a.isByteString(0) {
		return bits.OnesCount64(a.bits(0))
	}
	ones := 0
	for _, b := range []byte(a.bytes(0)) {
		ones += bits.OnesCount8(b)
	}
	return ones
}

func digitsInBase(n uint64, base int) string { return strings.ToUpper(strconv.FormatUint(n, base)) }

func convertBase(a *formulaArgs) any { return a.rebase(a.count(1), a.count(2)) }

// rebase reads the digits that the first argument begins with. A negative base stands for signed numbers.
func (a *formulaArgs) rebase(from, to int) any {
	const alphabet = "0123456789abcdefghijklmnopqrstuvwxyz"
	fromBase, toBase, text := max(from, -from), max(to, -to), a.text(0)
	if min(fromBase, toBase) < 2 || max(fromBase, toBase) > len(alphabet) || text == "" {
		return nil
	}
	text, negative := strings.CutPrefix(strings.ToLower(strings.TrimLeft(text, " \t\n\r")), "-")
	text = strings.TrimPrefix(text, "+")
	n, overflow := strconv.ParseUint("0"+strings.TrimSuffix(text, strings.TrimLeft(text, alphabet[:fromBase])),
		fromBase, 64)
	switch {
	case types.IsBit(a.call.argTypes[0]):
		n = a.bits(0)
	case from < 0 && negative:
		n = -min(n, 1<<63)
	case from < 0:
		n = min(n, math.MaxInt64)
	case negative && overflow != nil:
		n = 0
	case negative:
		n = -n
	}
	if to < 0 && n > math.MaxInt64 {
		return "-" + digitsInBase(-n, toBase)
	}
	return digitsInBase(n, toBase)
}

// separatorsByLocale has the sign between thousands, and the decimal point.
var separatorsByLocale = map[string][2]string{
	"en_us": {",", "."}, "en_gb": {",", "."}, "ja_jp": {",", "."}, "zh_cn": {",", "."},
	"de_de": {".", ","}, "da_dk": {".", ","},
}

func groupDigits(a *formulaArgs) any {
	separators, known := separatorsByLocale["en_us"], true
	if len(a.values) > 2 {
		separators, known = separatorsByLocale[strings.ToLower(a.text(2))]
	}
	if !known {
		return a.fail(hook.Unsupported("FORMAT knows the locales en_US, en_GB, da_DK, de_DE, ja_JP and zh_CN"))
	}
	places := min(max(a.count(1), 0), types.DecimalTypeMaxScale)
	negativeZero := false
	if classInFunction(a.ctx, a.call.args[0]) == coerce.Approximate {
		rounded := roundFloat(a.float(0), places, math.RoundToEven)
		a.values[0], negativeZero = rounded, math.Signbit(rounded)
	}
	text := coerce.Round(a.decimal(0), int32(places), apd.RoundHalfUp).Text('f')
	text, negative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(text, ".")
	var groups []string
	for end := len(whole); end > 0; end -= 3 {
		groups = append(groups, whole[max(end-3, 0):end])
	}
	slices.Reverse(groups)
	text = strings.Join(groups, separators[0])
	if places > 0 {
		text += separators[1] + fraction
	}
	if negative || negativeZero {
		return "-" + text
	}
	return text
}
