package compat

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
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
)

// The engine's conversions to and from dates and JSON misread texts (see operand.go), round large numbers, and print
// otherwise than a result does.
func init() {
	register(Correction{
		Name: "datecasts", Order: -1, Syntax: restateCast, Expression: convertOperands,
		Functions: append(formulaFunctions(
			formula{names: "date", fewest: 1, most: 1, result: alwaysOf(types.Date), evaluate: castToDate},
			formula{names: "time", fewest: 1, most: 1, result: timeLike, evaluate: castToTime(calendar.MaxDigits)},
		), sql.Function3{Name: castFunction, Fn: newCast}),
	})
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
	return apply(castFunction, cast.Expr, sqlparser.NewStrVal([]byte(target)), integer(digits)), nil
}

func newCast(ctx *sql.Context, value, target, length sql.Expression) sql.Expression {
	named, _ := constantOperand(ctx, target)
	datetime := clockDigitsType(ctx, []sql.Expression{length})
	name, digits := named.text(ctx), datetime.(sql.DatetimeType).Precision()
	f := formula{names: "convert", fewest: 1, most: 1}
	switch name {
	case "date":
		f.result, f.evaluate = alwaysOf(types.Date), castToDate
	case "time":
		f.result, f.evaluate = alwaysOf(timeType(digits)), castToTime(digits)
	case "year":
		f.result, f.evaluate = alwaysOf(types.Year), castToYear
	case "json":
		f.result, f.evaluate = alwaysOf(types.JSON), castToJSON
	default:
		name, f.result, f.evaluate = "datetime", alwaysOf(datetime), castToDate
	}
	if digits > 0 {
		name += fmt.Sprintf("(%d)", digits)
	}
	f.format = laidOut("convert(%s, " + name + ")")
	return f.of(ctx, value)
}

// of is call for a function that takes one argument.
func (f formula) of(ctx *sql.Context, arg sql.Expression) sql.Expression {
	return f.callOf(ctx, f.names, []sql.Expression{arg})
}

func castToDate(c *evaluation) (any, error) {
	if r, ok := c.args[0].dateOrZero(c.ctx); ok {
		return fitDate(r.Date, c.typ), nil
	}
	return nil, nil
}

func castToTime(digits int) func(*evaluation) (any, error) {
	return func(c *evaluation) (any, error) {
		if clock, ok := c.args[0].time(c.ctx); ok {
			return timeValue(clock.Round(calendar.Unit(digits))), nil
		}
		return nil, nil
	}
}

func castToYear(c *evaluation) (any, error) {
	arg := c.args[0].scalar(c.ctx)
	year := arg.integer(c.ctx)
	if types.IsTime(arg.typ) || coerce.IsTimespan(arg.typ) {
		r, _ := arg.parseDate(c.ctx)
		year = int64(r.Date.Year())
	} else if year > 0 && year < 100 || year == 0 && arg.isText() && strings.HasPrefix(arg.text(c.ctx), "0") {
		year = int64(calendar.FullYear(int(year)))
	}
	if year >= 1901 && year <= 2155 || year == 0 && !arg.isText() {
		return int16(year), nil
	}
	warnOfDate(c.ctx, "YEAR", arg.text(c.ctx))
	return nil, nil
}

func castToJSON(c *evaluation) (any, error) {
	value, err := c.args[0].jsonScalar(c.ctx)
	if c.args[0].isText() {
		c.name = "cast_as_json"
		value, err = c.document(0)
	}
	return jsondoc.Document{Value: value}, err
}

// textFunctions are those of the engine's that read their arguments as texts. A formula converts its own.
var textFunctions = strings.Fields(`group_concat regexp_instr regexp_like regexp_replace regexp_substr`)

// convertOperands spells out the conversion of a date or a document that stands where a text or a number is wanted.
func convertOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	needsIt := func(child sql.Expression) bool {
		_, isStar := child.(*expression.Star)
		return !isStar && child.Resolved() && (isMoment(child.Type(ctx)) || types.IsJSON(child.Type(ctx)))
	}
	convert := wantedOperands(ctx, e)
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
			children[i] = convert.of(ctx, child)
		}
	}
	converted, err := e.WithChildren(ctx, children...)
	return converted, transform.NewTree, err
}

func wantedOperands(ctx *sql.Context, e sql.Expression) *formula {
	switch e := e.(type) {
	case *expression.Like:
		return &operandAsText
	case sql.FunctionExpression:
		if slices.Contains(textFunctions, e.FunctionName()) {
			return &operandAsText
		} else if e.FunctionName() == "point" {
			return &operandAsNumber
		}
	}
	return nil
}

var (
	operandAsText = formula{
		names: "as_text", fewest: 1, most: 1, result: alwaysOf(types.LongText), format: laidOut("%s"),
		evaluate: func(c *evaluation) (any, error) { return c.args[0].text(c.ctx), nil },
	}
	operandAsNumber = formula{names: "as_number", fewest: 1, most: 1, result: numberType, evaluate: numberValue}
)

func numberType(ctx *sql.Context, args []sql.Expression) sql.Type {
	switch digits := fractionDigits(ctx, args[0]); {
	case types.IsJSON(args[0].Type(ctx)):
		return types.Float64
	case digits > 0:
		return types.MustCreateDecimalType(uint8(len("YYYYMMDDhhmmss")+digits), uint8(digits))
	}
	return types.Int64
}

func numberValue(c *evaluation) (any, error) {
	switch number := c.args[0].number(c.ctx); {
	case types.IsFloat(c.typ):
		return number.Float64()
	case types.IsInteger(c.typ):
		return number.Int64()
	default:
		return number, nil
	}
}
