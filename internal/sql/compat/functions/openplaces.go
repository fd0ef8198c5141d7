package functions

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// MySQL gives a decimal parameter or variable 30 places, however it is spelt. So a quotient of one is not rounded.

const openPlacesTag = "any places"

// WithOpenPlaces marks the value of such a parameter.
func WithOpenPlaces(value any) sql.Expression {
	return plantree.Tagged{Expression: expression.NewLiteral(value, types.InternalDecimalType), Tag: openPlacesTag}
}

// hasOpenPlaces reports whether a number takes its places from such a value.
func hasOpenPlaces(ctx *sql.Context, e sql.Expression) bool {
	if !types.IsDecimal(e.Type(ctx)) || IsCast(e) {
		return false
	}
	switch e := e.(type) {
	case *expression.UserVar:
		return true
	case plantree.Tagged:
		if e.Tag == openPlacesTag {
			return true
		}
	case sql.FunctionExpression:
		if slices.Contains([]string{"round", "truncate", "floor", "ceil", "ceiling"}, e.FunctionName()) {
			return false
		}
	}
	return slices.ContainsFunc(e.Children(), func(operand sql.Expression) bool { return hasOpenPlaces(ctx, operand) })
}
