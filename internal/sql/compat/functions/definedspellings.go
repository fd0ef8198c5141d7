package functions

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// SpellAsInQuery restates a call that has another value in a table's definition than in a query: see hook.IsDefining. The
// new spelling has the query's value in both, and is left alone in its turn.
func SpellAsInQuery(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if call, ok := e.(sql.FunctionExpression); ok && matchesTexts(ctx, call) {
		if err := refuseRecodedBesideBytes(ctx, call.Children()); err != nil {
			return nil, transform.SameTree, err
		}
	}
	var spelt sql.Expression
	var err error
	switch e := e.(type) {
	case *FormulaCall:
		switch e.Name {
		case "least", "greatest":
			spelt, err = e.overDatesOfOneType(ctx)
		default:
			spelt, err = e.overCounts(ctx, roundedToEven)
		}
	case *expression.Between:
		spelt, err = betweenDigits(ctx, e)
	case *expression.Like:
		spelt, err = likeBytes(ctx, e)
	case expression.Comparer:
		spelt, err = memberBesideBytes(ctx, e)
	default:
		if isCallOf(e, "coalesce") {
			spelt, err = overFloatsAlone(ctx, e.Children())
		}
	}
	return unlessNil(e, spelt, err)
}

// SpellCountsAsStored is the reverse of SpellAsInQuery for the floats that a call reads as integers.
func SpellCountsAsStored(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	call, ours := e.(*FormulaCall)
	if !ours {
		return e, transform.SameTree, nil
	}
	spelt, err := call.overCounts(ctx, roundedAway)
	return unlessNil(e, spelt, err)
}

func unlessNil(e, spelt sql.Expression, err error) (sql.Expression, transform.TreeIdentity, error) {
	if spelt == nil {
		return e, transform.SameTree, err
	}
	return spelt, transform.NewTree, err
}

// roundedToEven is IF(MOD(ABS(x), 2) - 0.5, ROUND(x), TRUNCATE(x, 0)). Dolt's ROUND takes a half away from zero, and has to
// give the same key for an index.
func roundedToEven(ctx *sql.Context, x sql.Expression) (_ sql.Expression, err error) {
	call := func(name string, args ...sql.Expression) (e sql.Expression) {
		if err == nil {
			e, err = BuiltIn(ctx, name, args...)
		}
		return e
	}
	half := expression.NewLiteral(apd.New(5, -1), types.MustCreateDecimalType(2, 1))
	fromHalf := call(Operators[sqlparser.MinusStr].Names, call("mod", call("abs", x), whole(2)), half)
	rounded := call("if", fromHalf, call("round", x), call("truncate", x, whole(0)))
	return rounded, err
}

func whole(n int8) sql.Expression { return expression.NewLiteral(n, types.Int8) }

// roundedAway makes a count whole as a table's definition does.
func roundedAway(ctx *sql.Context, x sql.Expression) (sql.Expression, error) {
	return Cast(ctx, x, types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, 0))
}

// These give nil for a call that stays as it is.

func (c *FormulaCall) overCounts(ctx *sql.Context, round func(*sql.Context, sql.Expression) (sql.Expression, error)) (_ sql.Expression, err error) {
	args, changed := slices.Clone(c.args), false
	for _, i := range c.counts {
		if IsFloatWithFraction(ctx, args[i]) {
			if args[i], err = round(ctx, args[i]); err != nil {
				return nil, err
			}
			changed = true
		}
	}
	if !changed {
		return nil, nil
	}
	return c.WithChildren(ctx, args...)
}

// betweenDigits has bytes beside a number read as its digits, and a document as a number.
func betweenDigits(ctx *sql.Context, between *expression.Between) (_ sql.Expression, err error) {
	operands := between.Children()
	isNumber := func(e sql.Expression) bool { return types.IsNumber(e.Type(ctx)) }
	isLong := func(e sql.Expression) bool { return e.Type(ctx) == types.Int64 || e.Type(ctx) == types.Uint64 } // which a sum would round
	isDocument := func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) }
	isMisread := func(e sql.Expression) bool {
		return scalar.IsBytes(e.Type(ctx)) && !scalar.IsLiteralValue(e) || isDocument(e)
	}
	if !slices.ContainsFunc(operands, isNumber) || !slices.ContainsFunc(operands, isMisread) {
		return nil, nil
	}
	if slices.ContainsFunc(operands, isDocument) && slices.ContainsFunc(operands, isLong) {
		return nil, hook.Unsupported("a formula or a check cannot have a JSON value and a BIGINT in one BETWEEN; " +
			"CAST the value to a DECIMAL, or say >= and <=")
	}
	for i, operand := range operands {
		if IsCoalescedDocument(ctx, operand) {
			return nil, hook.Unsupported("a formula or a check cannot have COALESCE or IFNULL of JSON values in a BETWEEN of numbers; " +
				"take their texts with ->>")
		}
		if isMisread(operand) {
			if operands[i], err = BuiltIn(ctx, Operators[sqlparser.PlusStr].Names, operand, whole(0)); err != nil {
				return nil, err
			}
		}
	}
	return between.WithChildren(ctx, operands...)
}

// IsCoalescedDocument picks the documents of which MySQL makes a number by way of their text, so that "15" with its quotes is 0.
func IsCoalescedDocument(ctx *sql.Context, e sql.Expression) bool {
	return isCallOf(e, "coalesce", "ifnull") && types.IsJSON(e.Type(ctx))
}

// winsAsBytes picks the bytes of a column or a cast, which do not yield to a text.
func winsAsBytes(ctx *sql.Context, e sql.Expression) bool {
	return scalar.IsBytes(e.Type(ctx)) && (plantree.IsOfType[*expression.GetField](e) || plantree.IsOfType[*expression.Binary](e) || IsCast(e))
}

// memberBesideBytes has the name of an ENUM or a SET compared as bytes, with those of a column or a cast.
func memberBesideBytes(ctx *sql.Context, comparison sql.Expression) (sql.Expression, error) {
	wins := func(e sql.Expression) bool { return winsAsBytes(ctx, e) }
	sides := comparison.Children()
	for i, side := range sides {
		others := []sql.Expression{sides[1-i]}
		if list, ok := others[0].(expression.Tuple); ok {
			others = list
		}
		isNumber := func(e sql.Expression) bool { return types.IsNumber(e.Type(ctx)) } // beside which a member is one too
		if coerce.IsMember(side.Type(ctx)) && slices.ContainsFunc(others, wins) && !slices.ContainsFunc(others, isNumber) {
			sides[i] = newBinary(ctx, side)
			return comparison.WithChildren(ctx, sides...)
		}
	}
	return nil, nil
}

// matchesTexts picks the calls that compare their arguments, and those that cut one out of a text that is not bytes.
func matchesTexts(ctx *sql.Context, call sql.FunctionExpression) bool {
	if isCallOf(call, "replace", "substring_index") || strings.HasPrefix(call.FunctionName(), TrimFunction) {
		return !scalar.IsBytes(call.Children()[0].Type(ctx))
	}
	return isCallOf(call, "strcmp", "field", "find_in_set", "locate", "instr")
}

// refuseRecodedBesideBytes is for what a definition would compute from the UTF-8 of a text, and a query from its own bytes.
func refuseRecodedBesideBytes(ctx *sql.Context, operands []sql.Expression) error {
	if slices.ContainsFunc(operands, func(e sql.Expression) bool { return scalar.IsBytes(e.Type(ctx)) }) &&
		slices.ContainsFunc(operands, func(e sql.Expression) bool { return scalar.IsRecoded(e.Type(ctx)) }) {
		return hook.Unsupported("a formula or a check cannot match bytes with a text that is not UTF-8; CAST that AS BINARY")
	}
	return nil
}

// likeBytes keeps computed bytes from yielding to a constant text.
func likeBytes(ctx *sql.Context, like *expression.Like) (sql.Expression, error) {
	sides := like.Children()
	isColumnBesideBytes := func(e, other sql.Expression) bool {
		return plantree.IsOfType[*expression.GetField](e) && scalar.IsRecoded(e.Type(ctx)) && !coerce.IsMember(e.Type(ctx)) &&
			winsAsBytes(ctx, other)
	}
	if err := refuseRecodedBesideBytes(ctx, sides); err != nil &&
		!isColumnBesideBytes(sides[0], sides[1]) && !isColumnBesideBytes(sides[1], sides[0]) {
		return nil, err
	}
	for i, side := range sides {
		if scalar.IsBytes(side.Type(ctx)) && !scalar.IsLiteralValue(side) && plantree.IsOfType[*expression.Literal](sides[1-i]) &&
			(&patternMatch{Like: like, isDefined: true}).collation(ctx) != sql.Collation_binary {
			sides[i] = expression.NewBinary(side)
			return like.WithChildren(ctx, sides...)
		}
	}
	return nil, nil
}

func (c *FormulaCall) overDatesOfOneType(ctx *sql.Context) (_ sql.Expression, err error) {
	if !c.isAmongDates() {
		return nil, nil
	}
	typ, args, changed := c.typeOfDates(ctx), slices.Clone(c.args), false
	for i, arg := range args {
		if !isSpeltAs(ctx, arg, typ) {
			if args[i], err = Cast(ctx, arg, typ); err != nil {
				return nil, err
			}
			changed = true
		}
	}
	if !changed {
		return nil, nil
	}
	extreme, err := c.WithChildren(ctx, args...)
	if err != nil || types.IsText(extreme.Type(ctx)) {
		return extreme, err
	}
	return BuiltIn(ctx, "concat", extreme)
}

// isSpeltAs reports whether an expression has the text that its date has in a type.
func isSpeltAs(ctx *sql.Context, e sql.Expression, typ sql.Type) bool {
	if literal, ok := scalar.ConstantOperand(ctx, e); ok && literal.IsText() {
		r, valid := calendar.ParseDate(literal.Text(ctx))
		return valid && literal.Text(ctx) == scalar.Operand{Value: r.Date, Typ: typ}.Text(ctx)
	}
	own, isDate := e.Type(ctx).(sql.DatetimeType)
	return isDate && types.IsDateType(own) == types.IsDateType(typ) && own.Precision() == typ.(sql.DatetimeType).Precision()
}

func overFloatsAlone(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	known := slices.DeleteFunc(slices.Clone(args), func(e sql.Expression) bool {
		if cast, ok := e.(*scalar.Cast); ok {
			e = cast.Child
		}
		return types.IsNullType(e.Type(ctx))
	})
	if len(known) == len(args) || !slices.ContainsFunc(known, func(e sql.Expression) bool { return e.Type(ctx) == types.Float32 }) {
		return nil, nil
	}
	return BuiltIn(ctx, "coalesce", known...)
}

// IsFloatWithFraction picks a FLOAT or a DOUBLE that has not been made whole.
func IsFloatWithFraction(ctx *sql.Context, e sql.Expression) bool {
	args := e.Children()
	switch {
	case !types.IsFloat(e.Type(ctx)):
		return false
	case isCallOf(e, "if"):
		return slices.ContainsFunc(args[1:], func(result sql.Expression) bool {
			return !types.IsFloat(result.Type(ctx)) || IsFloatWithFraction(ctx, result)
		})
	case isCallOf(e, "truncate"):
		return args[1].String() != "0"
	}
	return len(args) != 1 || !isCallOf(e, "round", "floor", "ceil", "ceiling")
}

func isCallOf(e sql.Expression, names ...string) bool {
	call, ok := e.(sql.FunctionExpression)
	return ok && slices.Contains(names, call.FunctionName())
}

// BuiltIn calls a function that exists.
func BuiltIn(ctx *sql.Context, name string, args ...sql.Expression) (sql.Expression, error) {
	i := slices.IndexFunc(function.BuiltIns, func(f sql.Function) bool { return f.FunctionName() == name })
	return function.BuiltIns[i].NewInstance(ctx, args)
}
