package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// IF, IFNULL, COALESCE and CASE choose one of several values. Where those differ in type, the engine gives an ENUM as
// its number, a date with a time, and a decimal with the wrong places. So here they are brought to one type first.
func Choices() hook.Correction {
	return hook.Correction{Name: "choices", Expression: SettleChoices, Syntax: callCase, Functions: []sql.Function{
		sql.FunctionN{Name: "coalesce", Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
			return newCoalesce(ctx, OfOneType(ctx, args...))
		}},
		sql.Function2{Name: "ifnull", Fn: func(ctx *sql.Context, value, otherwise sql.Expression) sql.Expression {
			results := OfOneType(ctx, value, otherwise)
			if HasDocument(ctx, results) {
				choice, _ := newCoalesce(ctx, results) // which fails only without arguments
				return choice
			}
			return function.NewIfNull(ctx, results[0], results[1])
		}},
		sql.Function3{Name: "if", Fn: func(ctx *sql.Context, condition, then, otherwise sql.Expression) sql.Expression {
			results := asBranches(ctx, then, otherwise)
			if HasDocument(ctx, results) {
				return expression.NewCase(nil, []expression.CaseBranch{{Cond: condition, Value: results[0]}},
					results[1])
			}
			return function.NewIf(ctx, condition, results[0], results[1])
		}},
		sql.Function1{Name: CaseFunction, Fn: caseOfOneType},
	}}
}

// firstKnown is a COALESCE of values that have one type, which the engine's would not keep.
type firstKnown struct{ *function.Coalesce }

func newCoalesce(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	call, err := function.NewCoalesce(ctx, args...)
	if err != nil || !expression.ExpressionsResolved(args...) || !changesBesideNull(ctx, args[0].Type(ctx)) ||
		slices.ContainsFunc(args, func(e sql.Expression) bool { return !e.Type(ctx).Equals(args[0].Type(ctx)) }) {
		return call, err
	}
	return firstKnown{call.(*function.Coalesce)}, nil
}

func (f firstKnown) Type(ctx *sql.Context) sql.Type { return f.Children()[0].Type(ctx) }

func (f firstKnown) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newCoalesce(ctx, children)
}

func (f firstKnown) Eval(ctx *sql.Context, row sql.Row) (value any, err error) {
	for _, e := range f.Children() {
		if value, err = e.Eval(ctx, row); value != nil || err != nil {
			break
		}
	}
	return value, err
}

// HasDocument picks the results for which the engine's IF and IFNULL would make the JSON value null of a NULL.
func HasDocument(ctx *sql.Context, results []sql.Expression) bool {
	return expression.ExpressionsResolved(results...) &&
		slices.ContainsFunc(results, func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) })
}

const CaseFunction = "relaychain_case"

func callCase(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if n, ok := node.(*sqlparser.CaseExpr); ok {
		return syntax.Apply(CaseFunction, n), nil
	}
	return node, nil
}

func caseOfOneType(ctx *sql.Context, e sql.Expression) sql.Expression {
	c, ok := e.(*expression.Case)
	if !ok {
		return e
	}
	results := asBranches(ctx, ResultsOfCase(c)...)
	branches, otherwise := slices.Clone(c.Branches), c.Else
	for i := range branches {
		branches[i].Value = results[i]
	}
	if otherwise != nil {
		otherwise = results[len(branches)]
	}
	return expression.NewCase(c.Expr, branches, otherwise)
}

func ResultsOfCase(c *expression.Case) (results []sql.Expression) {
	for _, branch := range c.Branches {
		results = append(results, branch.Value)
	}
	if c.Else != nil {
		results = append(results, c.Else)
	}
	return results
}

// asBranches is OfOneType, except that a number is shown with its own places, as by MySQL's IF and CASE.
func asBranches(ctx *sql.Context, results ...sql.Expression) []sql.Expression {
	converted := OfOneType(ctx, results...)
	for i, e := range converted {
		if c, ok := e.(*scalar.Cast); ok && types.IsDecimal(c.Typ) {
			converted[i] = &scalar.Cast{UnaryExpressionStub: c.UnaryExpressionStub, Typ: types.InternalDecimalType}
		}
	}
	return converted
}

// StoredType gives an IF or a CASE of decimals the places of its longest result, which a column must have fixed.
func StoredType(ctx *sql.Context, e sql.Expression, typ sql.Type) sql.Type {
	var results []sql.Expression
	switch e := e.(type) {
	case *expression.Alias:
		return StoredType(ctx, e.Child, typ)
	case *expression.Case:
		results = ResultsOfCase(e)
	case *function.If:
		results = slices.Clone(e.Children()[1:])
	}
	if results == nil || !types.IsDecimal(typ) {
		return typ
	}
	for i, result := range results {
		if c, ok := result.(*scalar.Cast); ok {
			results[i] = c.Child
		}
	}
	if common := typeOfChoice(ctx, results); common != nil && types.IsDecimal(common) {
		return common
	}
	return typ
}

// OfOneType leaves texts as they are, for their collations.
func OfOneType(ctx *sql.Context, results ...sql.Expression) []sql.Expression {
	if !expression.ExpressionsResolved(results...) {
		return results
	}
	results = slices.Clone(results)
	for i, e := range results {
		if plantree.IsOfType[*function.Now](e) && len(e.Children()) > 0 {
			results[i] = scalar.CastTo(e, scalar.DatetimeLike(ctx, results[i:i+1]))
		}
	}
	typ := typeOfChoice(ctx, results)
	i := slices.IndexFunc(results, func(e sql.Expression) bool { return changesBesideNull(ctx, e.Type(ctx)) })
	if typ == nil && i >= 0 {
		typ = results[i].Type(ctx)
	}
	for i, e := range results {
		if own := e.Type(ctx); typ != nil && !own.Equals(typ) && !(types.IsTextOnly(own) && types.IsTextOnly(typ)) {
			results[i] = scalar.CastTo(e, typ)
		} else if mayHaveHiddenDigits(ctx, e) {
			results[i] = scalar.CastTo(e, own)
		}
	}
	return results
}

// mayHaveHiddenDigits picks a column whose time the engine's choice would round: see coerce.AsShown.
func mayHaveHiddenDigits(ctx *sql.Context, e sql.Expression) bool {
	typ, ok := e.Type(ctx).(sql.DatetimeType)
	return ok && !types.IsDateType(typ) && plantree.IsOfType[*expression.GetField](e) && !hook.IsDefining(ctx)
}

// changesBesideNull picks the types that the engine would give up for another, if a NULL is among the results.
func changesBesideNull(ctx *sql.Context, typ sql.Type) bool {
	return scalar.IsMoment(typ) || types.IsYear(typ) || types.IsBit(typ) || types.IsJSON(typ) || typ == types.Float32 && !hook.IsDefining(ctx) ||
		coerce.IsBinary(typ) && !types.IsGeometry(typ)
}

// typeOfChoice returns nil where the engine's choice stands.
func typeOfChoice(ctx *sql.Context, results []sql.Expression) sql.Type {
	results = slices.DeleteFunc(slices.Clone(results),
		func(e sql.Expression) bool { return types.IsNullType(e.Type(ctx)) })
	all := func(holds func(sql.Type) bool) bool {
		return !slices.ContainsFunc(results, func(e sql.Expression) bool { return !holds(e.Type(ctx)) })
	}
	isCounted := func(typ sql.Type) bool { return types.IsNumber(typ) || types.IsBit(typ) || types.IsYear(typ) }
	switch {
	case len(results) == 0, !all(func(typ sql.Type) bool { return !types.IsTuple(typ) && !types.IsDeferredType(typ) }):
		return nil
	case all(func(typ sql.Type) bool { return scalar.IsSameType(results[0].Type(ctx), typ) }) &&
		!all(coerce.IsMember) && !all(types.IsDecimal):
		return nil
	case all(isCounted):
		return typeOfNumbers(ctx, results)
	case all(scalar.IsMoment):
		typ := results[0].Type(ctx)
		for _, e := range results {
			typ = scalar.CommonType(typ, e.Type(ctx))
		}
		return typ
	case all(types.IsGeometry), all(types.IsTextOnly):
		return nil
	}
	collation, _ := SharedCollation(ctx, results)
	return LongStringOf(collation)
}

// typeOfNumbers is one that holds them all.
func typeOfNumbers(ctx *sql.Context, numbers []sql.Expression) sql.Type {
	class, most, signed, large := coerce.Signed, digitCount{}, false, false
	for _, e := range numbers {
		typ := operandType(ctx, e)
		own, _ := digitsOf(ctx, e)
		class, most = max(class, coerce.ClassOf(typ)), digitCount{
			max(most.whole, own.whole), max(most.places, own.places),
		}
		signed, large = signed || types.IsSigned(typ), large || typ.Equals(types.Uint64) || types.IsBit(typ)
	}
	switch {
	case !slices.ContainsFunc(numbers, func(e sql.Expression) bool { return !fitsFloat(e.Type(ctx)) }) &&
		class == coerce.Approximate:
		return types.Float32
	case class == coerce.Approximate:
		return types.Float64
	case class == coerce.Exact, signed && large:
		return most.decimalType()
	case large:
		return types.Uint64
	}
	return types.Int64
}

func fitsFloat(typ sql.Type) bool {
	return types.IsYear(typ) || slices.ContainsFunc([]sql.Type{
		types.Float32, types.Int8, types.Uint8, types.Int16, types.Uint16, types.Int24, types.Uint24,
	}, typ.Equals)
}

// SettledChoice gives one type again to the dates of a COALESCE or an IFNULL, after a correction has changed that of one.
// It is nil for any other expression.
func SettledChoice(ctx *sql.Context, e sql.Expression) sql.Expression {
	call, ok := e.(sql.FunctionExpression)
	if !ok || call.FunctionName() != "coalesce" && call.FunctionName() != "ifnull" || scalar.IsMoment(e.Type(ctx)) ||
		slices.ContainsFunc(e.Children(), func(arg sql.Expression) bool { return !scalar.IsMoment(arg.Type(ctx)) }) {
		return nil
	}
	settled, _ := e.WithChildren(ctx, OfOneType(ctx, e.Children()...)...) // which fails only for another count of them
	return settled
}

// SettleChoices is SettledChoice as a hook.
func SettleChoices(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if settled := SettledChoice(ctx, e); settled != nil {
		return settled, transform.NewTree, nil
	}
	return e, transform.SameTree, nil
}
