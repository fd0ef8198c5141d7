package functions

import (
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's casts to texts and numbers ignore sizes and character sets, cut characters in two, and give NULL or 0
// for what they cannot convert. Each is restated as a call with the value and the parts of the type.
func Casts() hook.Correction {
	return hook.Correction{Name: "casts", Syntax: callCasts, Functions: []sql.Function{
		sql.FunctionN{Name: ConvertFunction, Fn: newCastCall}, sql.Function1{Name: binaryFunction, Fn: newBinary},
	}}
}

const (
	ConvertFunction = "relaychain_convert"
	binaryFunction  = "relaychain_binary"
)

func callCasts(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var n *sqlparser.ConvertExpr
	switch e := node.(type) {
	case *sqlparser.ConvertExpr:
		n = e
	case *sqlparser.ConvertUsingExpr:
		n = &sqlparser.ConvertExpr{Expr: e.Expr, Type: &sqlparser.ConvertType{Type: "char", Charset: e.Type}}
	case *sqlparser.UnaryExpr:
		if e.Operator == sqlparser.BinaryStr {
			return syntax.Apply(binaryFunction, e.Expr), nil
		}
	}
	if n == nil {
		return node, nil
	}
	name, operand := strings.ToLower(n.Type.Type), n.Expr
	switch name {
	case "signed", "unsigned", "decimal", "double", "real", "float":
		operand = HexAsNumber(operand)
	case "char", "nchar", "binary":
	default:
		return node, nil
	}
	size := func(given *sqlparser.SQLVal) sqlparser.Expr {
		if given == nil {
			return syntax.Integer(-1)
		}
		return given
	}
	return syntax.Apply(
		ConvertFunction,
		operand,
		sqlparser.NewStrVal([]byte(name)),
		size(n.Type.Length),
		size(n.Type.Scale),
		sqlparser.NewStrVal([]byte(n.Type.Charset)),
	), nil
}

// newBinary is the operator BINARY. The engine's is right only for a value that it holds as those bytes.
func newBinary(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e.Resolved() {
		text, isText := e.Type(ctx).(sql.StringType)
		if !isText || text.CharacterSet() != sql.CharacterSet_utf8mb4 && !coerce.IsBinary(text) {
			if cast, err := (castTarget{name: "binary", length: -1, places: -1}).of(ctx, e); err == nil {
				return cast
			}
		}
	}
	return expression.NewBinary(e)
}

// Cast is what CAST makes of an expression, for a DATE, a DATETIME, a TIME, a DECIMAL, a FLOAT or a DOUBLE.
func Cast(ctx *sql.Context, e sql.Expression, to sql.Type) (sql.Expression, error) {
	places, known := coerce.Places(to)
	if !known {
		places = calendar.MaxDigits
	}
	switch {
	case types.IsDateType(to):
		return castByName(ctx, e, "date", 0), nil
	case types.IsTime(to):
		return castByName(ctx, e, "datetime", int(places)), nil
	case coerce.IsTimespan(to):
		return castByName(ctx, e, "time", int(places)), nil
	case types.IsDecimal(to):
		exact := to.(sql.DecimalType)
		return castTarget{name: "decimal", length: int(exact.Precision()), places: int(exact.Scale())}.of(ctx, e)
	case to == types.Float32:
		return castTarget{name: "float", length: -1, places: -1}.of(ctx, e)
	}
	return castTarget{name: "double", length: -1, places: -1}.of(ctx, e)
}

// castTarget has -1 for a size that was not given.
type castTarget struct {
	name, charset  string
	length, places int
}

func (t castTarget) format(args []string) string {
	text := "convert(" + args[0] + ", " + t.name
	if t.places > 0 {
		text += fmt.Sprintf("(%d,%d)", t.length, t.places)
	} else if t.length >= 0 {
		text += fmt.Sprintf("(%d)", t.length)
	}
	if t.charset != "" {
		text += " character set " + t.charset
	}
	return text + ")"
}

func newCastCall(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	parts := &formulaArgs{ctx: ctx, call: &FormulaCall{typ: types.LongText}}
	for _, arg := range args[min(len(args), 1):] {
		if literal, ok := arg.(*expression.Literal); ok && literal.Value() != nil {
			parts.values, parts.call.argTypes = append(parts.values, literal.Value()),
				append(parts.call.argTypes, arg.Type(ctx))
		}
	}
	if len(parts.values) != 4 {
		return nil, sql.ErrInvalidArgument.New(ConvertFunction)
	}
	target := castTarget{name: parts.text(0), length: parts.count(1), places: parts.count(2), charset: parts.text(3)}
	return target.of(ctx, args[0])
}

func (t castTarget) of(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	typ, compute, err := t.conversion(ctx)
	if err != nil {
		return nil, err
	}
	definition := &Formula{Fewest: 1, Most: 1, Result: AlwaysOf(typ), compute: compute, format: t.format}
	definition.namesCharset, definition.castLength = t.charset != "", t.length
	return (&FormulaCall{Formula: definition, Name: ConvertFunction}).WithChildren(ctx, e)
}

func (t castTarget) conversion(ctx *sql.Context) (sql.Type, func(*formulaArgs) any, error) {
	const floatBits = 24
	switch {
	case t.name == "signed":
		return types.Int64, toSigned, nil
	case t.name == "unsigned":
		return types.Uint64, toUnsigned, nil
	case t.name == "float" && t.length <= floatBits:
		return types.Float32, toFloat, nil
	case t.name == "double", t.name == "real", t.name == "float":
		return types.Float64, func(a *formulaArgs) any { return a.float(0) }, nil
	case t.name == "decimal":
		if t.length <= 0 {
			t.length = 10
		}
		typ, err := types.CreateDecimalType(uint8(min(t.length, math.MaxUint8)),
			uint8(min(max(t.places, 0), math.MaxUint8)))
		return typ, toDecimal, err
	case t.name == "binary" || strings.EqualFold(t.charset, "binary"):
		return types.LongBlob, t.toBytes, nil
	case t.charset == "":
		return plainText(ctx, nil), t.toText, nil
	}
	charset, err := sql.ParseCharacterSet(strings.ToLower(t.charset))
	if err != nil || charset.Encoder() == nil {
		return nil, nil, hook.Unsupported("the character set %s is not supported", t.charset)
	}
	return types.CreateLongText(charset.DefaultCollation()), t.toText, nil
}

func toSigned(a *formulaArgs) any {
	return int64(a.bits(0))
}

func toUnsigned(a *formulaArgs) any {
	if types.IsDecimal(a.call.argTypes[0]) && a.decimal(0).Sign() > 0 {
		if n, fits := coerce.IntegerOf(coerce.Round(a.decimal(0), 0, apd.RoundHalfUp), true); fits {
			return n
		}
		return uint64(math.MaxUint64)
	}
	return a.bits(0)
}

func toFloat(a *formulaArgs) any {
	if f := a.float(0); math.Abs(f) <= math.MaxFloat32 {
		return float32(f)
	}
	return a.fail(a.call.outOfRange())
}

// toDecimal gives the nearest value of the type.
func toDecimal(a *formulaArgs) any {
	const erWarnDataOutOfRange = 1264
	typ := a.call.typ.(sql.DecimalType)
	d, limit := coerce.Round(a.decimal(0), int32(typ.Scale()), apd.RoundHalfUp),
		coerce.PowerOfTen(int32(typ.Precision()))
	if d.Coeff.Cmp(limit) >= 0 {
		a.ctx.Warn(erWarnDataOutOfRange, "the number does not fit %s", typ)
		d.Coeff.Sub(limit, apd.NewBigInt(1))
	}
	return d
}

func (t castTarget) toBytes(a *formulaArgs) any {
	data := a.bytes(0)
	if t.length < 0 {
		return data
	}
	return data[:min(t.length, len(data))] + a.repeat("\x00", t.length-len(data))
}

// toText gives NULL for bytes that are not of the character set, and a question mark for a character that it lacks.
func (t castTarget) toText(a *formulaArgs) any {
	text, charset := a.text(0), a.call.typ.(sql.StringType).CharacterSet()
	if charset != sql.CharacterSet_utf8mb4 && charset.Encoder() != nil {
		data := []byte(text)
		if !coerce.IsBinary(a.call.argTypes[0]) {
			data = coerce.Encoded(text, charset)
		}
		var valid bool
		if text, valid = coerce.Decoded(string(data), charset); !valid {
			return nil
		}
	}
	if !utf8.ValidString(text) {
		return nil
	}
	if end := (characters{text: text}).offset(t.length); t.length >= 0 && end < len(text) {
		a.ctx.Warn(mysql.ERTruncatedWrongValue, "'%.128s' does not fit CHAR(%d)", text, t.length)
		return text[:end]
	}
	return text
}

// IsCast recognises a cast to a text, to bytes or to a number.
func IsCast(e sql.Expression) bool {
	call, ok := e.(*FormulaCall)
	return ok && call.Name == ConvertFunction
}

// NamesCharset recognises a cast to a text that says which character set that has.
func NamesCharset(e sql.Expression) bool {
	call, ok := e.(*FormulaCall)
	return ok && call.namesCharset
}

// CastLength is the n of CAST(... AS CHAR(n)), and 0 for an expression that is no cast with a length.
func CastLength(e sql.Expression) int {
	if call, ok := e.(*FormulaCall); ok {
		return max(call.castLength, 0)
	}
	return 0
}
