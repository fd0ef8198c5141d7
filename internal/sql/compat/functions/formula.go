package functions

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/icu"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Formula defines one of our functions. Its arguments may be of any type, and are converted as in MySQL.
type Formula struct {
	// Names has the function's name, and then its synonyms.
	Names string
	// Fewest and Most count the arguments.
	Fewest, Most int
	Result       resultType
	// takesNull marks a function that is called with NULL too. Any other is NULL if an argument is.
	takesNull bool
	// neverNull marks one that is NULL only if an argument is.
	neverNull bool
	// readsClock marks one whose result depends on when the statement runs.
	readsClock bool
	// namesCharset marks a cast whose collation goes before that of a literal.
	namesCharset bool
	// castLength is the length that a cast names, if it is positive.
	castLength int
	// cases is for UPPER and LOWER.
	cases caseRule
	// counts are the positions of the arguments that Evaluate reads as integers.
	counts []int
	// A formula has compute if it reads its arguments as texts and numbers, and evaluate if as dates and documents.
	compute  func(*formulaArgs) any
	Evaluate func(*Evaluation) (any, error)
	// format is for what is not written as a call. A table's definition is stored as it prints.
	format func(args []string) string
}

// resultType is called once all arguments have their types.
type resultType func(ctx *sql.Context, args []sql.Expression) sql.Type

const anyNumberOfArguments = math.MaxInt

func AlwaysOf(typ sql.Type) resultType {
	return func(*sql.Context, []sql.Expression) sql.Type { return typ }
}

// spaced prints a call as the engine does for some functions.
func spaced(name string) func([]string) string {
	return func(args []string) string { return name + "(" + strings.Join(args, ", ") + ")" }
}

func unspaced(name string) func([]string) string {
	return func(args []string) string { return name + "(" + strings.Join(args, ",") + ")" }
}

// laidOut prints a call by a format that has a %s for each argument.
func laidOut(layout string) func([]string) string {
	return func(args []string) string {
		values := make([]any, len(args))
		for i, arg := range args {
			values[i] = arg
		}
		return fmt.Sprintf(layout, values...)
	}
}

// call is for a formula with one name.
func (f Formula) call(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	return (&FormulaCall{Formula: &f, Name: f.Names}).WithChildren(ctx, args...)
}

func (f *Formula) callOf(ctx *sql.Context, name string, args []sql.Expression) sql.Expression {
	call := &FormulaCall{Formula: f, Name: name, args: slices.Clone(args), isDefined: hook.IsDefining(ctx)}
	if strings.HasPrefix(name, "json_") {
		call.paths = make([]jsondoc.LastPath, len(args))
	}
	if expression.ExpressionsResolved(args...) {
		for _, arg := range args {
			call.argTypes = append(call.argTypes, operandType(ctx, arg))
		}
		call.typ = f.Result(ctx, args)
		for _, arg := range args {
			call.operands = append(call.operands, call.operandFor(ctx, arg))
		}
	}
	if f.readsClock {
		return clockCall{call}
	}
	return call
}

// operandFor lets a decimal keep the further places that a division has, where a number is computed from it.
func (c *FormulaCall) operandFor(ctx *sql.Context, arg sql.Expression) sql.Expression {
	inner, _ := arg.(*FormulaCall)
	switch exact := types.IsDecimal(c.typ) || types.IsInteger(c.typ); {
	case c.compute == nil || !types.IsDecimal(arg.Type(ctx)):
		return arg
	case AverageIn(arg) != nil && (types.IsFloat(c.typ) || c.Name == "format"):
		return AverageIn(arg)
	case exact && inner != nil:
		return UnroundedCall{inner}
	case exact || types.IsFloat(c.typ):
		return WithFurtherPlaces(ctx, arg)
	}
	return arg
}

// clockCall is a type of its own, since the planner distrusts any that has this method.
type clockCall struct{ *FormulaCall }

func (clockCall) IsNonDeterministic() bool { return true }

func formulaFunctions(definitions ...Formula) (functions []sql.Function) {
	for _, definition := range definitions {
		for name := range strings.FieldsSeq(definition.Names) {
			call := &FormulaCall{Formula: &definition, Name: name}
			functions = append(functions, sql.FunctionN{Name: name, Fn: call.WithChildren})
		}
	}
	return functions
}

// FormulaCall is a call of a formula.
type FormulaCall struct {
	*Formula
	Name string
	args []sql.Expression
	// typ, argTypes and operands are nil until the arguments are resolved.
	typ      sql.Type
	argTypes []sql.Type
	// operands are the arguments as they are evaluated.
	operands []sql.Expression
	// isDefined marks a call in a table's definition: see hook.IsDefining.
	isDefined bool
	// pattern is the regular expression of the last row, which the next need not compile again.
	pattern atomic.Pointer[icu.Pattern]
	// paths has the last row's path for each argument of a JSON function.
	paths []jsondoc.LastPath
}

func (c *FormulaCall) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	if len(args) < c.Fewest || len(args) > c.Most {
		return nil, sql.ErrInvalidArgumentNumber.New(c.Name, min(max(len(args), c.Fewest), c.Most), len(args))
	}
	for _, arg := range args {
		if arg.Resolved() && types.IsTuple(arg.Type(ctx)) {
			return nil, sql.ErrInvalidOperandColumns.New(1, types.NumColumns(arg.Type(ctx)))
		}
	}
	rebuilt := c.callOf(ctx, c.Name, args)
	if call, ok := rebuilt.(*FormulaCall); ok && c.isDefined {
		call.isDefined = true
	}
	return rebuilt, nil
}

// operandType gives a decimal literal the places that it was written with.
func operandType(ctx *sql.Context, e sql.Expression) sql.Type {
	if literal, ok := e.(*expression.Literal); ok {
		if d, ok := literal.Value().(*apd.Decimal); ok {
			return digitCount{int32(d.NumDigits()) + d.Exponent, -d.Exponent}.decimalType()
		}
	}
	if plantree.IsOfType[*expression.Case](e) || plantree.IsOfType[*function.If](e) {
		if plantree.HasPart(ctx, e, func(part sql.Expression) bool { return AverageIn(part) != nil }) {
			return StoredType(ctx, e, e.Type(ctx))
		}
	}
	return e.Type(ctx)
}

// digitCount has the digits that a number may have before and after the point.
type digitCount struct{ whole, places int32 }

func digitsOf(ctx *sql.Context, e sql.Expression) (_ digitCount, known bool) {
	typ := operandType(ctx, e)
	places, known := coerce.Places(typ)
	if decimal, ok := typ.(sql.DecimalType); ok {
		return digitCount{int32(decimal.Precision()) - places, places}, known
	}
	const ofAnyInteger = 20
	return digitCount{int32(min(typ.MaxTextResponseByteLength(ctx), ofAnyInteger)), places}, known
}

func (d digitCount) decimalType() sql.Type {
	places := min(max(d.places, 0), types.DecimalTypeMaxScale)
	precision := min(max(d.whole, 1)+places, types.DecimalTypeMaxPrecision)
	return types.MustCreateDecimalType(uint8(precision), uint8(places))
}

func (c *FormulaCall) FunctionName() string { return c.Name }

func (c *FormulaCall) Description() string { return "" }

func (c *FormulaCall) Children() []sql.Expression { return c.args }

func (c *FormulaCall) Resolved() bool { return c.typ != nil }

func (c *FormulaCall) Type(*sql.Context) sql.Type { return cmp.Or[sql.Type](c.typ, types.Null) }

func (c *FormulaCall) IsNullable(ctx *sql.Context) bool {
	return !c.neverNull || slices.ContainsFunc(c.args, func(arg sql.Expression) bool { return arg.IsNullable(ctx) })
}

// Operator is what tells calls of one Go type apart when the planner looks for an index on an expression.
func (c *FormulaCall) Operator() string { return c.shape() }

// shape prints the call without its arguments.
func (c *FormulaCall) shape() string {
	return c.print(slices.Repeat([]string{"..."}, len(c.args)))
}

func (c *FormulaCall) String() string {
	args := make([]string, len(c.args))
	for i, arg := range c.args {
		args[i] = arg.String()
	}
	return c.print(args)
}

func (c *FormulaCall) print(args []string) string {
	if c.format != nil {
		return c.format(args)
	}
	if ChangesCase(c) && c.cases != ordinaryCases && HasTurkishCases(c.typ) { // so that the planner does not take it for the expression of an index, which is in lower case
		return unspaced(strings.ToUpper(c.Name))(args)
	}
	if c.Evaluate != nil {
		return spaced(c.Name)(args)
	}
	return unspaced(c.Name)(args)
}

func (c *FormulaCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if c.Evaluate != nil {
		return c.Type(ctx).CollationCoercibility(ctx)
	}
	text, ok := c.typ.(sql.StringType)
	if !ok {
		return sql.Collation_binary, scalar.OfNumber
	}
	collation, coercibility := SharedCollation(ctx, c.args)
	if collation != text.Collation() {
		coercibility = scalar.OfLiteral
	}
	if c.namesCharset {
		coercibility = min(coercibility, scalar.OfLiteral-1)
	}
	return text.Collation(), coercibility
}

// Eval rounds a decimal to the places of its type.
func (c *FormulaCall) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := c.unrounded(ctx, row)
	if d, ok := value.(*apd.Decimal); ok && c.compute != nil {
		places, known := coerce.Places(c.typ)
		if !known {
			places = min(max(-d.Exponent, 0), places)
		}
		if places != -d.Exponent || d.IsZero() {
			value = coerce.Round(d, places, apd.RoundHalfUp)
		}
	}
	return value, err
}

// unrounded keeps the further places that a division has, which go into whatever is computed from it.
func (c *FormulaCall) unrounded(ctx *sql.Context, row sql.Row) (_ any, err error) {
	a := &formulaArgs{ctx: ctx, call: c}
	a.values = a.room[:0]
	operands := c.operands
	if operands == nil {
		operands = c.args
	}
	for _, operand := range operands {
		value, err := operand.Eval(ctx, row)
		if err != nil || value == nil && !c.takesNull {
			return nil, err
		}
		if err := limits.Hold(ctx, value); err != nil {
			return nil, err
		}
		a.values = append(a.values, value)
	}
	if err := turns.SmallStep(ctx); err != nil {
		return nil, err
	}
	if c.Evaluate != nil {
		return c.overOperands(ctx, a.values)
	}
	result := c.compute(a)
	if err := cmp.Or(a.err, limits.Hold(ctx, result)); err != nil {
		return nil, err
	}
	switch v := result.(type) {
	case string:
		if coerce.IsBinary(c.typ) {
			return []byte(v), nil
		}
	case int:
		return resultOfType(ctx, c.typ, v)
	case float64:
		if math.IsInf(v, 0) || math.IsNaN(v) {
			return nil, c.outOfRange()
		}
	case *apd.Decimal:
		if v.NumDigits()+int64(v.Exponent) > types.DecimalTypeMaxPrecision {
			return nil, c.outOfRange()
		}
	}
	return result, nil
}

// Evaluation is one call of a formula on dates or documents.
type Evaluation struct {
	Ctx  *sql.Context
	name string
	// typ is that of the result.
	typ   sql.Type
	Args  []scalar.Operand
	paths []jsondoc.LastPath
	room  [2]scalar.Operand
}

// asCount rounds a float to the even neighbour, as MySQL does. Dolt and a table's definition round away from zero.
func asCount(value any) any {
	switch v := value.(type) {
	case float64:
		return math.RoundToEven(v)
	case float32:
		return float32(math.RoundToEven(float64(v)))
	}
	return value
}

func (c *FormulaCall) overOperands(ctx *sql.Context, values []any) (_ any, err error) {
	call := &Evaluation{Ctx: ctx, name: c.Name, typ: c.typ, paths: c.paths}
	call.Args = slices.Grow(call.room[:0], len(values))[:len(values)]
	for i, value := range values {
		if !c.isDefined && slices.Contains(c.counts, i) {
			value = asCount(value)
		} else if !c.isDefined {
			value = coerce.AsShown(value, c.argTypes[i])
		}
		if call.Args[i], err = scalar.NewOperand(ctx, value, c.args[i].Type(ctx)); err != nil {
			return nil, err
		}
	}
	return c.Evaluate(call)
}

func resultOfType(ctx *sql.Context, typ sql.Type, n int) (any, error) {
	value, _, err := typ.Convert(ctx, n)
	return value, err
}

func (c *FormulaCall) outOfRange() error {
	const erDataOutOfRange = 1690
	name, _, _ := strings.Cut(strings.ToUpper(c.typ.String()), "(")
	return mysql.NewSQLError(erDataOutOfRange, "22003", "the result of %s does not fit a %s", c.shape(), name)
}

// UnroundedCall is a call whose result keeps all its places.
type UnroundedCall struct{ *FormulaCall }

func (u UnroundedCall) Type(*sql.Context) sql.Type { return types.InternalDecimalType }

func (u UnroundedCall) Eval(ctx *sql.Context, row sql.Row) (any, error) { return u.unrounded(ctx, row) }

func (u UnroundedCall) WithChildren(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	call, err := u.FormulaCall.WithChildren(ctx, args...)
	if err != nil {
		return nil, err
	}
	return UnroundedCall{call.(*FormulaCall)}, nil
}

// formulaArgs are the values of one call. A conversion that fails gives a zero, and fails the call.
type formulaArgs struct {
	ctx    *sql.Context
	call   *FormulaCall
	values []any
	room   [3]any
	err    error
}

func (a *formulaArgs) fail(err error) any {
	a.err = cmp.Or(a.err, err)
	return nil
}

// text is in UTF-8, unless the result is binary.
func (a *formulaArgs) text(i int) string {
	if coerce.IsBinary(a.call.typ) {
		return a.bytes(i)
	}
	text, err := coerce.Text(a.ctx, a.values[i], a.call.argTypes[i])
	a.fail(err)
	return text
}

func (a *formulaArgs) bytes(i int) string {
	data, err := coerce.Bytes(a.ctx, a.values[i], a.call.argTypes[i])
	a.fail(err)
	return data
}

func (a *formulaArgs) number(i int) coerce.Number {
	n, err := coerce.NumberOf(a.ctx, a.values[i], a.call.argTypes[i])
	a.fail(err)
	return n
}

func (a *formulaArgs) float(i int) float64 { return a.number(i).Float(a.ctx) }

func (a *formulaArgs) decimal(i int) *apd.Decimal { return a.number(i).Decimal(a.ctx) }

// bits takes a negative number in two's complement.
func (a *formulaArgs) bits(i int) uint64 {
	a.values[i] = coerce.ToWholeSeconds(a.values[i])
	bits, _ := a.number(i).Integer(a.ctx)
	return uint64(bits)
}

// count is for a length or a position, for which all beyond 32 bits are alike.
func (a *formulaArgs) count(i int) int {
	n, large := a.number(i).Integer(a.ctx)
	if large {
		return math.MaxInt32
	}
	return int(min(max(n, -math.MaxInt32), math.MaxInt32))
}

func (a *formulaArgs) countOr(i, otherwise int) int {
	if i < len(a.values) {
		return a.count(i)
	}
	return otherwise
}

// SharedCollation is that of a text which is put together from others. Bytes make it binary.
func SharedCollation(ctx *sql.Context, parts []sql.Expression) (collation sql.CollationID, coercibility byte) {
	collation, coercibility = ctx.GetCollation(), scalar.OfNumber
	for _, part := range parts {
		typ := part.Type(ctx)
		next, strength := scalar.CoercibilityOf(ctx, part)
		switch {
		case coerce.IsBinary(typ):
			return sql.Collation_binary, min(strength, scalar.OfLiteral)
		case coerce.IsMember(typ):
			next, strength = typ.(sql.TypeWithCollation).Collation(), scalar.OfColumn
		case types.IsJSON(typ):
			next, strength = sql.Collation_utf8mb4_bin, scalar.OfColumn
		case !types.IsTextOnly(typ):
			continue
		case next == sql.Collation_binary:
			next, strength = scalar.TextCollation(typ), scalar.OfLiteral
		}
		collation, coercibility = scalar.Stronger(collation, coercibility, next, min(strength, scalar.OfLiteral))
	}
	return collation, min(coercibility, scalar.OfLiteral)
}

func LongStringOf(collation sql.CollationID) sql.Type {
	if collation == sql.Collation_binary {
		return types.LongBlob
	}
	return types.CreateLongText(collation)
}
