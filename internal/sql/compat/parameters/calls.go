package parameters

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// role is how a function gives types to the parameters among its arguments.
type role uint8

const (
	// chooses is for one that gives any of its arguments, and keepsFirst for one whose result is like the first.
	chooses role = iota + 1
	keepsFirst
	// computes is for one whose arguments are amounts of one type, and computesFirst where only the first is.
	computes
	computesFirst
	// rounds is computesFirst, with a DECIMAL unless something says otherwise.
	rounds
	// divides is computes, with a result that has places.
	divides
	takesBits
	// takesTexts is for one that reads bytes as a text.
	takesTexts
	// takesBytes is for one that knows bytes only as a slice.
	takesBytes
)

var roles = func() map[string]role {
	operators := func(symbols ...string) (names string) {
		for _, symbol := range symbols {
			names += " " + functions.Operators[symbol].Names
		}
		return names
	}
	byName := make(map[string]role)
	for r, names := range map[role]string{
		chooses:       "greatest least coalesce ifnull",
		keepsFirst:    "min max",
		computes:      "mod" + operators(sqlparser.PlusStr, sqlparser.MinusStr, sqlparser.MultStr, sqlparser.ModStr),
		computesFirst: "abs floor ceil ceiling sum " + functions.NegationFunction,
		rounds:        "round truncate",
		divides:       operators(sqlparser.DivStr),
		takesBits: operators(sqlparser.BitAndStr, sqlparser.BitOrStr, sqlparser.BitXorStr, sqlparser.ShiftLeftStr,
			sqlparser.ShiftRightStr),
		takesTexts: "concat concat_ws upper ucase lower lcase replace locate instr find_in_set " +
			"regexp_like regexp_instr regexp_substr regexp_replace",
		takesBytes: "inet6_ntoa is_ipv4_mapped is_ipv4_compat json_array json_object json_set json_insert json_replace",
	} {
		for name := range strings.FieldsSeq(names) {
			byName[name] = r
		}
	}
	return byName
}()

// call reports false for an expression that says nothing of the types of its arguments.
func (d deriver) call(e sql.Expression) (_ operand, known bool) {
	switch e := e.(type) {
	case functions.TypedAggregate:
		return d.call(e.Aggregation)
	case *window.Lag:
		return d.inWindow(e.ChildExpressions, e.Window()), true
	case *window.Lead:
		return d.inWindow(e.ChildExpressions, e.Window()), true
	case *expression.Like, *expression.MatchAgainst:
		d.readTexts(computedWith(d.operandsOf(e.Children()...)))
		return operand{typ: d.ownType(e)}, true
	case *expression.CollatedExpression:
		d.readTexts(d.operandsOf(e.Children()...))
		return operand{typ: types.LongText}, true
	case sql.FunctionExpression:
		if len(e.Children()) > 0 {
			return d.function(e, strings.ToLower(e.FunctionName()), e.Children())
		}
	}
	return operand{}, false
}

func (d deriver) inWindow(results []sql.Expression, over *sql.WindowDefinition) operand {
	d.inResults(over.ToExpressions(), nil)
	return d.choose(d.operandsOf(results...))
}

func (d deriver) function(e sql.Expression, name string, args []sql.Expression) (result operand, known bool) {
	first := func() []operand {
		d.inResults(args[1:], nil)
		return d.operandsOf(args[0])
	}
	switch r := roles[name]; {
	case r == chooses:
		return d.choose(d.operandsOf(args...)), true
	case name == "if":
		d.inResults(args[:1], nil)
		return d.choose(d.operandsOf(args[1:]...)), true
	case name == "nullif":
		operands := d.operandsOf(args...)
		if operands[0].typ == nil {
			return d.choose(operands), true
		}
		d.compare(operands)
		return operand{typ: operands[0].typ}, true
	case r == keepsFirst:
		return d.choose(first()), true
	case r == computes:
		return d.compute(d.operandsOf(args...), nil), true
	case r == computesFirst:
		return d.compute(first(), nil), true
	case r == rounds:
		return d.compute(first(), types.InternalDecimalType), true
	case r == divides:
		return withPlaces(d.compute(d.operandsOf(args...), nil)), true
	case name == "avg", name == functions.AverageFunction:
		return withPlaces(d.compute(first(), nil)), true
	case r == takesBits, name == functions.Operators[sqlparser.IntDivStr].Names:
		operands := d.operandsOf(args...)
		if slices.ContainsFunc(operands, isBytes) {
			return d.choose(operands), true
		}
		d.settle(d.compute(operands, nil), types.Int64)
		return operand{typ: types.Int64}, true
	case name == "strcmp":
		d.readTexts(d.operandsOf(args...))
	case r == takesTexts:
		d.readTexts(computedWith(d.operandsOf(args...)))
	case r == takesBytes:
		for _, o := range d.operandsOf(args...) {
			d.settle(o, types.MediumBlob)
		}
	case name == "field":
		d.compare(d.operandsOf(args...))
	case name == "format":
		d.settle(d.compute(first(), nil), types.InternalDecimalType)
	case name == functions.ConvertFunction && types.IsNumber(d.ownType(e)):
		d.settle(d.choose(first()), d.ownType(e))
	default:
		return operand{}, false
	}
	return operand{typ: d.ownType(e)}, true
}

// compute is choose for amounts, which have another type if none is found for them.
func (d deriver) compute(operands []operand, otherwise sql.Type) operand {
	for i := range operands {
		o := &operands[i]
		if o.typ != nil {
			o.typ = numberType(o.typ)
		}
		for j := range o.open {
			o.open[j].isAmount, o.open[j].otherwise = true, cmp.Or(o.open[j].otherwise, otherwise)
		}
	}
	return d.choose(operands)
}

func withPlaces(o operand) operand {
	if o.typ != nil {
		o.typ = numberType(o.typ, types.InternalDecimalType)
	}
	return o
}

// readTexts gives parameters the character set of the first text beside them, unless there are bytes too.
func (d deriver) readTexts(operands []operand) {
	var typ sql.Type = types.LongText
	if slices.ContainsFunc(operands, isBytes) {
		typ = nil
	} else if i := slices.IndexFunc(operands, isText); i >= 0 {
		typ = operands[i].typ
	}
	for _, o := range operands {
		d.settle(o, typ)
	}
}

// computedWith marks operands whose parameters are not compared as they stand.
func computedWith(operands []operand) []operand {
	for _, o := range operands {
		for i := range o.open {
			o.open[i].isInside = true
		}
	}
	return operands
}

func isBytes(o operand) bool { return o.typ != nil && scalar.IsBytes(o.typ) }

func isText(o operand) bool { return o.typ != nil && scalar.HasCollation(o.typ) }

// numberType is the widest of the class in which values of some types are computed with.
func numberType(of ...sql.Type) sql.Type {
	class := coerce.Signed
	for _, typ := range of {
		class = max(class, coerce.ClassOf(typ))
	}
	return [...]sql.Type{
		coerce.Signed: types.Int64, coerce.Unsigned: types.Uint64,
		coerce.Exact: types.InternalDecimalType, coerce.Approximate: types.Float64,
	}[class]
}
