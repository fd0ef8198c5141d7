package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

const constantFunction = "relaychain_constant"

func keepComparedDigits(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if comparison, ok := node.(*sqlparser.ComparisonExpr); ok {
		comparison.Left, comparison.Right = keepDigits(comparison.Left), keepDigits(comparison.Right)
	}
	return node, nil
}

// keepDigits hides a literal or a parameter, if it is a decimal, from the planner, which would round it to the scale of
// the column that it is compared with.
func keepDigits(operand sqlparser.Expr) sqlparser.Expr {
	inner := operand
	for parenthesis, ok := inner.(*sqlparser.ParenExpr); ok; parenthesis, ok = inner.(*sqlparser.ParenExpr) {
		inner = parenthesis.Expr
	}
	if value, ok := inner.(*sqlparser.SQLVal); ok &&
		(value.Type == sqlparser.FloatVal || value.Type == sqlparser.ValArg) {
		return syntax.Apply(constantFunction, operand)
	}
	return operand
}

func hideDecimal(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsDecimal(e.Type(ctx)) {
		return plantree.Tagged{Expression: e, Tag: "0"}
	}
	return e
}

// compareAllDigits mends a comparison with a DECIMAL column, to whose scale the engine rounds the other side.
func compareAllDigits(ctx *sql.Context, c test) (sql.Expression, error) {
	switch {
	case c.form == cases && hasScale(ctx, c.sought):
		return c.with(ctx, WithAllDigits(ctx, c.sought), c.others()...)
	case c.form == cases || !slices.ContainsFunc(c.Children(), func(e sql.Expression) bool { return hasScale(ctx, e) }):
		return nil, nil
	}
	return c.with(ctx, WithAllDigits(ctx, c.sought), WithAllDigits(ctx, c.others()).Children()...)
}

// hasScale reports whether an operand has a DECIMAL type of less than the greatest size.
func hasScale(ctx *sql.Context, operand sql.Expression) bool {
	if row, ok := operand.(expression.Tuple); ok {
		return slices.ContainsFunc(row, func(e sql.Expression) bool { return hasScale(ctx, e) })
	}
	typ := operand.Type(ctx)
	return types.IsDecimal(typ) && !typ.Equals(types.InternalDecimalType)
}

// WithAllDigits keeps a DECIMAL operand from rounding what it is compared with, and hides it from indexes.
func WithAllDigits(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if !hasScale(ctx, operand) {
		return operand
	}
	if call, ok := operand.(*functions.FormulaCall); ok &&
		functions.AverageIn(call) != nil { // a quotient is compared as it is shown
		return functions.UnroundedCall{FormulaCall: call}
	}
	row, ok := operand.(expression.Tuple)
	if !ok {
		return AllDigits{operand}
	}
	row = slices.Clone(row)
	for i := range row {
		row[i] = WithAllDigits(ctx, row[i])
	}
	return row
}

// AllDigits is a decimal whose type rounds nothing.
type AllDigits struct{ sql.Expression }

func (d AllDigits) Type(*sql.Context) sql.Type { return types.InternalDecimalType }

func (d AllDigits) Children() []sql.Expression { return []sql.Expression{d.Expression} }

func (d AllDigits) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return AllDigits{children[0]}, nil
}
