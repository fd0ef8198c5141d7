package functions

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine's conversions to and from dates and JSON misread texts (see operand.go), round large numbers, and print
// otherwise than a result does.
func DateCasts() hook.Correction {
	return hook.Correction{
		Name: "datecasts", Syntax: restateCast, Expression: ConvertOperands,
		Functions: append(formulaFunctions(
			Formula{Names: "date", Fewest: 1, Most: 1, Result: AlwaysOf(types.Date), Evaluate: castToDate},
			Formula{
				Names:    "time",
				Fewest:   1,
				Most:     1,
				Result:   scalar.TimeLike,
				Evaluate: CastToTime(calendar.MaxDigits),
			},
		), sql.Function3{Name: castFunction, Fn: newCast}),
	}
}

const castFunction = "relaychain_cast"

func restateCast(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	cast, ok := node.(*sqlparser.ConvertExpr)
	if !ok {
		return node, nil
	}
	target, digits := strings.ToLower(cast.Type.Type), 0
	if !slices.Contains([]string{"date", "datetime", "time", "year", "json"}, target) {
		return node, nil
	}
	if cast.Type.Length != nil {
		digits, _ = strconv.Atoi(string(cast.Type.Length.Val))
	}
	if digits > calendar.MaxDigits {
		return nil, function.ErrTooHighPrecision.New(digits, "CAST", calendar.MaxDigits)
	}
	return syntax.Apply(castFunction, cast.Expr, sqlparser.NewStrVal([]byte(target)), syntax.Integer(digits)), nil
}

func newCast(ctx *sql.Context, value, target, length sql.Expression) sql.Expression {
	named, _ := scalar.ConstantOperand(ctx, target)
	datetime := clockDigitsType(ctx, []sql.Expression{length})
	return castByName(ctx, value, named.Text(ctx), datetime.(sql.DatetimeType).Precision())
}

func castByName(ctx *sql.Context, value sql.Expression, name string, digits int) sql.Expression {
	f := Formula{Names: "convert", Fewest: 1, Most: 1}
	switch name {
	case "date":
		f.Result, f.Evaluate = AlwaysOf(types.Date), castToDate
	case "time":
		f.Result, f.Evaluate = AlwaysOf(coerce.TimeOf(digits)), CastToTime(digits)
	case "year":
		f.Result, f.Evaluate = AlwaysOf(types.Year), castToYear
	case "json":
		f.Result, f.Evaluate = AlwaysOf(types.JSON), castToJSON
	default:
		name, f.Result, f.Evaluate = "datetime", AlwaysOf(scalar.DatetimeType(digits)), castToDate
	}
	if digits > 0 {
		name += fmt.Sprintf("(%d)", digits)
	}
	f.format = laidOut("convert(%s, " + name + ")")
	return f.Of(ctx, value)
}

// Of is call for a formula that has one name.
func (f Formula) Of(ctx *sql.Context, args ...sql.Expression) sql.Expression {
	return f.callOf(ctx, f.Names, args)
}

func castToDate(c *Evaluation) (any, error) {
	if r, ok := c.Args[0].DateOrZero(c.Ctx); ok {
		return scalar.FitDate(r.Date, c.typ), nil
	}
	return nil, nil
}

func CastToTime(digits int) func(*Evaluation) (any, error) {
	return func(c *Evaluation) (any, error) {
		if clock, ok := c.Args[0].Time(c.Ctx); ok {
			return scalar.TimeValue(clock.Round(calendar.Unit(digits))), nil
		}
		return nil, nil
	}
}

func castToYear(c *Evaluation) (any, error) {
	arg := c.Args[0].Scalar(c.Ctx)
	year := arg.Integer(c.Ctx)
	if types.IsTime(arg.Typ) || coerce.IsTimespan(arg.Typ) {
		r, _ := arg.ParseDate(c.Ctx)
		year = int64(r.Date.Year())
	} else if year > 0 && year < 100 || year == 0 && arg.IsText() && strings.HasPrefix(arg.Text(c.Ctx), "0") {
		year = int64(calendar.FullYear(int(year)))
	}
	if year >= 1901 && year <= 2155 || year == 0 && !arg.IsText() {
		return int16(year), nil
	}
	scalar.WarnOfDate(c.Ctx, "YEAR", arg.Text(c.Ctx))
	return nil, nil
}

func castToJSON(c *Evaluation) (any, error) {
	value, err := jsonScalar(c.Ctx, c.Args[0])
	if c.Args[0].IsText() {
		c.name = "cast_as_json"
		value, err = c.Document(0)
	}
	return jsondoc.Document{Value: value}, err
}

// textFunctions are those of the engine's that read their arguments as texts. A formula converts its own.
var textFunctions = strings.Fields(`group_concat regexp_instr regexp_like regexp_replace regexp_substr`)

// ConvertOperands spells out the conversion of a date or a document that stands where a text or a number is wanted.
func ConvertOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	needsIt := func(child sql.Expression) bool {
		_, isStar := child.(*expression.Star)
		return !isStar && child.Resolved() && (scalar.IsMoment(child.Type(ctx)) || types.IsJSON(child.Type(ctx)))
	}
	convert := wantedOperands(ctx, e)
	if isCallOf(e, "char") && !hook.IsDefining(ctx) { // which takes any bytes for a literal such as 0x41
		convert, needsIt = &operandAsText, func(child sql.Expression) bool {
			return child.Resolved() && scalar.IsBytes(child.Type(ctx)) && !scalar.IsLiteralValue(child)
		}
	}
	if convert == nil {
		return e, transform.SameTree, nil
	}
	sortKeys := 0 // which come first, and keep their types
	if call, ok := e.(*aggregation.GroupConcat); ok {
		sortKeys = len(call.Children()) - len(call.OutputExpressions())
	}
	if !slices.ContainsFunc(e.Children()[sortKeys:], needsIt) {
		return e, transform.SameTree, nil
	}
	children := slices.Clone(e.Children())
	for i, child := range children {
		if i >= sortKeys && needsIt(child) {
			children[i] = convert.Of(ctx, child)
		}
	}
	converted, err := e.WithChildren(ctx, children...)
	return converted, transform.NewTree, err
}

func wantedOperands(ctx *sql.Context, e sql.Expression) *Formula {
	switch e := e.(type) {
	case *expression.Like:
		return &operandAsText
	case sql.FunctionExpression:
		if slices.Contains(textFunctions, e.FunctionName()) {
			return &operandAsText
		} else if e.FunctionName() == "point" {
			return &OperandAsNumber
		}
	}
	return nil
}

var (
	operandAsText = Formula{
		Names: "as_text", Fewest: 1, Most: 1, Result: AlwaysOf(types.LongText), format: laidOut("%s"),
		Evaluate: func(c *Evaluation) (any, error) { return c.Args[0].Text(c.Ctx), nil },
	}
	OperandAsNumber = Formula{Names: "as_number", Fewest: 1, Most: 1, Result: numberType, Evaluate: numberValue}
)

func numberType(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch digits := scalar.FractionDigits(ctx, args[0]); {
	case types.IsJSON(args[0].Type(ctx)):
		return types.Float64
	case digits > 0:
		return types.MustCreateDecimalType(uint8(len("YYYYMMDDhhmmss")+digits), uint8(digits))
	}
	return types.Int64
}

func numberValue(c *Evaluation) (any, error) {
	switch number := c.Args[0].Number(c.Ctx); {
	case types.IsFloat(c.typ):
		return number.Float64()
	case types.IsInteger(c.typ):
		return number.Int64()
	default:
		return number, nil
	}
}
