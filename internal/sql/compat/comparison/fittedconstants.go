package comparison

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL reads a constant beside a YEAR column as a year, so 1 is 2001, and bytes beside a BIT column as a number.
// The engine does neither, and fails where an index on the column cannot hold the constant.

func fitCases(ctx *sql.Context, c test) (sql.Expression, error) {
	if c.Resolved() && types.IsJSON(c.sought.Type(ctx)) { // which MySQL compares as a text
		return c.with(ctx, scalar.CastTo(c.sought, types.LongText), c.others()...)
	}
	return apart(ctx, c)
}

func fitItems(ctx *sql.Context, c test) (sql.Expression, error) {
	sought, items := c.sought, c.others()
	if !slices.ContainsFunc(ColumnsOfRow(sought), func(e sql.Expression) bool { return fitsConstants(ctx, e) }) {
		return fitListedNumbers(ctx, c)
	}
	if len(items) > 1 && types.IsYear(sought.Type(ctx)) &&
		slices.ContainsFunc(items, func(item sql.Expression) bool { return types.IsNumber(item.Type(ctx)) }) {
		// With a number among several items, MySQL takes each as it stands.
		sought = Converted{sought, types.Float64}
		if slices.ContainsFunc(items, func(item sql.Expression) bool { return scalar.IsText(ctx, item) }) {
			return AnyOf(Equalities(sought, items)...), nil
		}
	}
	return c.byParts(ctx, anyRowOf, Equalities(sought, items)...)
}

func fitsConstants(ctx *sql.Context, e sql.Expression) bool {
	return plantree.IsOfType[*expression.GetField](e) && (types.IsYear(e.Type(ctx)) || types.IsBit(e.Type(ctx)))
}

func fitPair(ctx *sql.Context, left, right sql.Expression) pair {
	if fitsConstants(ctx, left) {
		return fitConstant(ctx, left, right)
	} else if fitsConstants(ctx, right) {
		return fitConstant(ctx, right, left).swapped()
	}
	return fitNumberPair(ctx, left, right)
}

func fitConstant(ctx *sql.Context, column, constant sql.Expression) pair {
	if !constant.Resolved() || !scalar.IsConstant(ctx, constant) {
		return pair{}
	}
	typ := constant.Type(ctx)
	if typ.Equals(column.Type(ctx)) || !types.IsNumber(typ) && !types.IsText(typ) {
		return pair{}
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return pair{}
	}
	if types.IsBit(column.Type(ctx)) {
		return fitBits(ctx, column, constant, value)
	}
	number, err := coerce.NumberOf(ctx, value, typ)
	if err != nil {
		return pair{}
	}
	text, isText := value.(string)
	exact := number.Float(ctx)
	year := math.Round(exact)
	switch {
	case year > 0 && year < 70, year == 0 && isText && len(text) != len("0000") && strings.HasPrefix(text, "0"):
		year += 2000
	case year >= 70 && year < 100:
		year += 1900
	case year != 0 && (year < 1901 || year > 2155):
		return pairOf(Converted{column, types.Float64}, expression.NewLiteral(exact, types.Float64))
	}
	return pairOf(column, expression.NewLiteral(int16(year), types.Year))
}

func fitBits(ctx *sql.Context, column, constant sql.Expression, value any) pair {
	typ := column.Type(ctx)
	_, inRange, err := typ.Convert(ctx, value)
	bytes, isBytes := value.([]byte)
	if isBytes && len(bytes) <= 8 {
		var number uint64
		for _, b := range bytes {
			number = number<<8 | uint64(b)
		}
		constant = expression.NewLiteral(number, types.Uint64)
	} else if types.IsInteger(constant.Type(ctx)) && err == nil && inRange == sql.InRange || isBytes ||
		types.IsText(constant.Type(ctx)) {
		return pair{}
	}
	return pairOf(scalar.CastTo(column, types.InternalDecimalType), constant)
}
