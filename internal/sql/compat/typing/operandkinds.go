package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// The engine cannot take a TIME or a document for a condition, misspells most values that are not texts for LIKE and
// some functions. Its comparisons of numbers are mended here only for the keys of virtual columns: all else has NumberPairs.
func OperandKinds() hook.Correction {
	return hook.Correction{Name: "operandkinds", Expression: castOperands}
}

func castOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Not, *expression.And, *expression.Or, *expression.Xor, *expression.IsTrue:
		if isDocument := func(e sql.Expression) bool { return types.IsJSON(e.Type(ctx)) }; slices.ContainsFunc(
			e.Children(),
			isDocument,
		) {
			return withDocumentsTested(ctx, e)
		}
		return castChildren(ctx, e, len(e.Children()), coerce.IsTimespan, types.Float64)
	case *function.If:
		return castChildren(ctx, e, 1, lacksTruth, types.Float64)
	case *expression.Case:
		return withNumbersForConditions(ctx, e, lacksTruth)
	case *expression.Like:
		return castChildren(ctx, e, 2, isMisspelt, types.LongText)
	case sql.FunctionExpression:
		switch e.FunctionName() {
		case "compress":
			return castChildren(ctx, e, 1,
				func(typ sql.Type) bool { return isMisspelt(typ) || scalar.IsMoment(typ) }, types.LongText)
		case "is_ipv6", "is_uuid":
			return castChildren(ctx, e, 1,
				func(typ sql.Type) bool { return isMisspelt(typ) || coerce.IsBinary(typ) }, types.LongText)
		}
	case *expression.Between:
		if slices.ContainsFunc(e.Children(), func(operand sql.Expression) bool { return isComputedBytes(ctx, operand) }) &&
			!hook.IsDefining(ctx) {
			return byParts(ctx, e, castOperands, AllOf, boundsOf(e))
		}
	case *plan.InSubquery, *expression.InTuple, *expression.HashInTuple:
	case expression.Comparer:
		if plantree.IsOfType[*expression.NullSafeEquals](e) {
			if pairs := pairsWithTimes(ctx, e); pairs != nil {
				return AllOf(pairs...), transform.NewTree, nil
			}
		}
		switch a, b := e.Left().Type(ctx), e.Right().Type(ctx); {
		case types.IsTuple(a) && types.IsTuple(b) && (hasRoundedTime(a) || hasRoundedTime(b)):
			compared, err := e.WithChildren(ctx, withEngineTimes(ctx, e.Left()), withEngineTimes(ctx, e.Right()))
			return compared, transform.NewTree, err
		case a == types.Int64 && b == types.Uint64, a == types.Uint64 && b == types.Int64:
			return castChildren(ctx, e, 2, types.IsInteger, types.InternalDecimalType)
		case isComputedBytes(ctx, e.Left()) && types.IsNumber(b), types.IsNumber(a) && isComputedBytes(ctx, e.Right()):
			return castChildren(ctx, e, 2, types.IsText, types.Float64)
		}
	}
	return e, transform.SameTree, nil
}

// withDocumentsTested is for the operands of a logical operator.
func withDocumentsTested(ctx *sql.Context, logic sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	conditions := slices.Clone(logic.Children())
	for i, condition := range conditions {
		if types.IsJSON(condition.Type(ctx)) {
			conditions[i] = isNotZero(ctx, condition)
		}
	}
	tested, err := logic.WithChildren(ctx, conditions...)
	return tested, transform.NewTree, err
}

// pairsWithTimes spells out a <=> of two rows that have a time, of which the engine makes NULL if its partner is NULL.
func pairsWithTimes(ctx *sql.Context, comparison expression.Comparer) (pairs []sql.Expression) {
	left, right := ColumnsOfRow(AsRow(ctx, comparison.Left())), ColumnsOfRow(AsRow(ctx, comparison.Right()))
	isTime := func(e sql.Expression) bool { return coerce.IsTimespan(e.Type(ctx)) }
	if len(left) > 1 && len(left) == len(right) && slices.ContainsFunc(slices.Concat(left, right), isTime) {
		for i := range left {
			pairs = append(pairs, expression.NewNullSafeEquals(left[i], right[i]))
		}
	}
	return pairs
}

func hasRoundedTime(typ sql.Type) bool {
	row, _ := typ.(types.TupleType)
	return coerce.IsRoundedTime(typ) || slices.ContainsFunc(row, hasRoundedTime)
}

// withEngineTimes makes a TIME(6) of each TIME in a row. Where two rows differ in any type, the engine converts all their
// values, and makes NULL of a type that it does not know.
func withEngineTimes(ctx *sql.Context, e sql.Expression) sql.Expression {
	if row, ok := e.(expression.Tuple); ok {
		row = slices.Clone(row)
		for i := range row {
			row[i] = withEngineTimes(ctx, row[i])
		}
		return row
	}
	if typ := e.Type(ctx); hasRoundedTime(typ) {
		return scalar.CastTo(e, asEngineTimes(typ))
	}
	return e
}

func asEngineTimes(typ sql.Type) sql.Type {
	if row, ok := typ.(types.TupleType); ok {
		row = slices.Clone(row)
		for i := range row {
			row[i] = asEngineTimes(row[i])
		}
		return row
	} else if coerce.IsRoundedTime(typ) {
		return types.Time
	}
	return typ
}

// isComputedBytes leaves out a literal such as 0x41, which does stand for a binary number.
func isComputedBytes(ctx *sql.Context, e sql.Expression) bool {
	return types.IsText(e.Type(ctx)) && coerce.IsBinary(e.Type(ctx)) && !scalar.IsLiteralValue(e)
}

func isMisspelt(typ sql.Type) bool {
	return types.IsFloat(typ) || types.IsBit(typ) || coerce.IsMember(typ)
}

// castChildren casts those among the first so many children whose types need it.
func castChildren(
	ctx *sql.Context, e sql.Expression, first int, needsCast func(sql.Type) bool, to sql.Type,
) (sql.Expression, transform.TreeIdentity, error) {
	children, same := e.Children(), transform.SameTree
	for i, child := range children[:first] {
		if from := child.Type(ctx); needsCast(from) {
			typ := to
			if coerce.IsMember(from) {
				typ = functions.LongStringOf(from.(sql.TypeWithCollation).Collation())
			}
			children, same = slices.Clone(children), transform.NewTree
			children[i] = scalar.CastTo(child, typ)
		}
	}
	if same == transform.SameTree {
		return e, same, nil
	}
	converted, err := e.WithChildren(ctx, children...)
	return converted, same, err
}
